package obligo.node.baseline;

/**
 * What central forwarding would send for some events.
 *
 * @param centralBytes for whole events, payload included
 * @param leanCentralBytes for only the declared fields, of the types that some rule mentions
 */
public record Baseline(long events, long centralBytes, long leanCentralBytes) {
  public static final Baseline ZERO = new Baseline(0, 0, 0);

  public Baseline plus(Baseline other) {
    return new Baseline(
        events + other.events,
        centralBytes + other.centralBytes,
        leanCentralBytes + other.leanCentralBytes);
  }
}
