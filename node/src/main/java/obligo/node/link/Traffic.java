package obligo.node.link;

/**
 * What one process has sent of one kind of traffic. The sum over all processes counts everything
 * once.
 *
 * @param messages frames: packets of monitors, or calls and their replies
 * @param segments TCP segments, bare acknowledgements and handshakes included
 * @param bytes those segments as IP packets
 * @param dropped messages that were not sent, for want of a connection or of room
 * @param connections open now
 */
public record Traffic(long messages, long segments, long bytes, long dropped, int connections) {}
