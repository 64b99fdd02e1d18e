package obligo.monitor.pool;

/** Bytes an epoch, roughly, for deciding whether a pool is worth having. */
final class Costs {
  /** A pool must gain clearly to open, and lose clearly to close, so that it does not flap. */
  static final double GAIN_TO_OPEN = 1.2;

  static final double GAIN_TO_STAY = 0.7;

  /** An obligation's fingerprint, sent to one member. */
  private static final int ASK_BYTES = 4;

  /** A pool's obligations come in thin flows, so they are relayed. */
  private static final int POOLED_ASK_BYTES = 8;

  /** A member sends each hub a packet in each epoch. */
  private static final int PACKET_BYTES = 130;

  private Costs() {}

  /** What a pool saves, over what it costs, if it takes this many asks and bytes an epoch. */
  static double gain(int members, double asks, double fedBytes) {
    return asks
        * (ASK_BYTES * members - POOLED_ASK_BYTES)
        / (fedBytes + (double) PACKET_BYTES * members);
  }
}
