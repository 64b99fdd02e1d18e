package obligo.monitor.obligation;

/** A {@link Feed} as the rendezvous holds it. */
public interface Subscription {
  Feed.Terms terms();

  /** The length of the fingerprints that it wants. */
  int bits();

  /** Takes the fingerprints up to a watermark. Their length may be one that it wanted earlier. */
  void accept(Feed.Keys keys, int bits, long watermark);
}
