package obligo.monitor.obligation;

/**
 * A rendezvous's request for the rest of one event, of which a {@link Feed} has given it only a
 * fingerprint. Both ends use this class, and the reply is written into it.
 */
public final class Fetch {
  /** What the rendezvous has of the event's key. */
  public enum Key {
    /** Only the fingerprint, so the reply brings the rest of the digest. */
    WANTED,
    /** A digest that it has seen before and that fits. One check serves all a reply's guesses. */
    GUESSED,
    KNOWN
  }

  /** The event's place among all that its feed has sent, from 0. */
  public final long number;

  public Key key = Key.KNOWN;

  /** How many bits of the digest the feed sent. */
  public int fedBits;

  /** The {@linkplain obligo.monitor.plan.Index#bit values} that the reply must bring. */
  public long fields;

  /** Whether the node no longer has the event in memory. The reply then says nothing else. */
  public boolean isGone;

  public long high;
  public int low;
  public long[] row = Obligation.NO_BINDINGS;

  public Fetch(long number) {
    this.number = number;
  }
}
