/** Lets others count what a monitor sends. Nothing in a monitor depends on the counts. */
package obligo.monitor.metrics;
