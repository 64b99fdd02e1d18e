/** Tells people what a rule will cost, and lends this core's plans and states to a story. */
package obligo.monitor.explain;
