package obligo.node.link;

/**
 * What one process has sent of one kind of traffic. The sum over all processes counts everything
 * once.
 *
 * @param messages packets of monitors, calls and their replies, and what links say themselves:
 *     greetings, and their datagrams' handshakes, probes, bare receipts and repeats
 * @param segments TCP segments, bare acknowledgements and handshakes included
 * @param datagrams UDP datagrams
 * @param bytes those segments and datagrams as IP packets
 * @param crossSiteBytes those of them that went to another site
 * @param dropped messages that were not sent, for want of a connection or of room
 * @param fallbacks how often a link went back to TCP because a datagram was missed or overdue
 * @param connections open now
 */
public record Traffic(
    long messages,
    long segments,
    long datagrams,
    long bytes,
    long crossSiteBytes,
    long dropped,
    long fallbacks,
    int connections) {}
