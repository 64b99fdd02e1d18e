package obligo.monitor.obligation;

/**
 * How many keys a fingerprint must be told apart from, each as a power of two, rounded up.
 *
 * @param eventBits for the events of one epoch, in the busiest index
 * @param stateBits for the keys of the largest state
 */
public record KeyDensity(int eventBits, int stateBits) {
  /** Assumed until a node has said. It is generous, since too few bits cost a round trip. */
  public static final KeyDensity UNKNOWN = new KeyDensity(14, 20);
}
