/**
 * Authenticated connections between processes, and the two protocols on them: packets between
 * monitors, and calls between replicas. A busy connection may send its frames as datagrams, in a
 * {@link obligo.node.link.DatagramSession}. Knows nothing of what either carries.
 */
package obligo.node.link;
