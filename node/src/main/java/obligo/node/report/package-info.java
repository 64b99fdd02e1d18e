/** What a process says of itself and of its cluster, and the JSON for it. */
package obligo.node.report;
