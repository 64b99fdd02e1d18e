/**
 * Authenticated connections between processes, and the two protocols on them: packets between
 * monitors, and calls between replicas. Knows nothing of what either carries.
 */
package obligo.node.link;
