package obligo.node.link;

/**
 * What the ends of a connection say to each other about the connection itself. These take the
 * lowest tags, and a protocol's tags come after them.
 */
enum ControlFrame {
  /** A flight of the DTLS handshake. */
  HANDSHAKE,

  /** A sealed datagram that takes the connection instead, or as well. */
  DATAGRAM,

  /** How many datagrams have been read, and whether a later one waits behind a hole. */
  RECEIPT,

  /** The generation that has replaced the receiver. Nothing follows it. */
  REPLACED;

  private static final ControlFrame[] ALL = values();
  static final int TAGS = ALL.length;

  static ControlFrame of(long tag) {
    return ALL[(int) tag];
  }

  @SuppressWarnings("EnumOrdinal") // The greeting's version covers their order.
  long tag() {
    return ordinal();
  }
}
