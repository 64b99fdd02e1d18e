/**
 * Tells people what a rule will cost, and how an instance came to its verdict. It recomputes all of
 * that from plans and journals, so no running monitor keeps or sends anything for it.
 */
package obligo.monitor.explain;
