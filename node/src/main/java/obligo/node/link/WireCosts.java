package obligo.node.link;

import obligo.transport.Wire;

/** What links cost on the wire, over IPv4, for those who estimate it. */
public final class WireCosts {
  /** IP, TCP and TLS around a packet, and its acknowledgement. */
  public static final int BY_CONNECTION_BYTES = 136;

  /** IP, UDP and DTLS around a packet, and its route. A bare receipt is about as long. */
  public static final int BY_DATAGRAM_BYTES = 47;

  /** A longer packet takes the connection. */
  public static final int LONGEST_BY_DATAGRAM = DatagramBudget.MAX_FRAME_BYTES;

  private WireCosts() {}

  /** See {@link Wire#overheadBytes}. */
  public static int usualBytes(boolean datagrams) {
    return datagrams ? Wire.USUAL_OVERHEAD_BYTES : BY_CONNECTION_BYTES;
  }

  /** When a bare receipt leaves, if nothing has gone back since these two packets arrived. */
  public static long receiptDueMs(long firstMs, long lastMs) {
    return DatagramSession.receiptDueMs(firstMs, lastMs);
  }
}
