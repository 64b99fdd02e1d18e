package obligo.verdicts;

/**
 * A digest of a lease's stream up to some offset, which is 0 at its start. A monitor that is put
 * back with its memory writes other bytes at the same offsets, and cannot know it.
 */
final class StreamDigest {
  /** A prime. Every digest is below it. */
  static final int MODULUS = Integer.MAX_VALUE;

  private static final long BASE = 257;

  private StreamDigest() {}

  static int extend(int digest, byte[] bytes, int from, int end) {
    int extended = digest;
    for (int at = from; at < end; at++) {
      extended = (int) ((extended * BASE + (bytes[at] & 0xFF)) % MODULUS);
    }
    return extended;
  }
}
