package obligo.transport;

/**
 * Carries packets between monitors. It may drop, delay, repeat and reorder them, but not alter
 * them.
 */
@FunctionalInterface
public interface Wire {
  /** The most that a monitor puts in one packet. */
  int MAX_PACKET_BYTES = 4 << 20;

  /** What a datagram costs beyond its payload, with its share of bare receipts. */
  int USUAL_OVERHEAD_BYTES = 52;

  /** Never blocks. A packet for a replica that runs no monitor is dropped. */
  void send(Address to, byte[] packet);

  /**
   * Whether a packet for this address would leave at once. If not, a connection is begun, and a
   * later call may say yes.
   */
  default boolean prepare(Address to) {
    return true;
  }

  /** About what a packet costs on a busy link, beyond its payload. It never changes. */
  default int overheadBytes() {
    return USUAL_OVERHEAD_BYTES;
  }
}
