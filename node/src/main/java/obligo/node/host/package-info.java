/**
 * This process's replicas, and the threads that run their monitors while they lead. It joins
 * storage and links to the monitors, and knows nothing of HTTP.
 */
package obligo.node.host;
