/**
 * What the console and the alerts show. It is made from processes' reports and from the verdict
 * log, and sends nothing between monitors.
 */
package obligo.node.watch;
