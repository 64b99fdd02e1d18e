package obligo.protocol;

import java.util.function.LongSupplier;
import obligo.model.Epochs;

/** What all the sessions of one monitor share in order to send and take keys short. */
public final class Fingerprints {
  /** The usual setting: a prefix is as long as its node's {@link Crowd} calls for. */
  public static final int ADAPTIVE = -1;

  /** No key is ever guessed. Any higher setting is a fixed length, which forces false matches. */
  public static final int WHOLE_KEYS = 0;

  /** To spell so many keys costs about as much as the two packets in which a hub asks for them. */
  static final int FEW_KEYS = 16;

  private static final int RECENT_EPOCHS = 128;

  private final int setting;
  final KnownKeys known;
  private Crowd crowd = Crowd.UNKNOWN;
  private long newestEpoch = -1;

  public Fingerprints(int setting) {
    this(setting, () -> Long.MAX_VALUE);
  }

  /** A hub remembers keys in no more than so many bytes. */
  public Fingerprints(int setting, LongSupplier knownBytes) {
    this.setting = setting;
    int compared = setting == ADAPTIVE ? Integer.SIZE : Math.min(setting + 2, Integer.SIZE);
    known = new KnownKeys(compared, setting != WHOLE_KEYS, knownBytes);
  }

  private Fingerprints(Fingerprints other) {
    setting = other.setting;
    known = other.known;
  }

  /** For the sessions of another thread of the same router, which guess from the same keys. */
  public Fingerprints forAnotherThread() {
    return new Fingerprints(this);
  }

  /** What this node tells its peers from now on. */
  public void setCrowd(Crowd own) {
    crowd = own;
  }

  /** A message to a hub with no more keys than this has them whole, which saves a round trip. */
  int mostSpelt() {
    return setting == ADAPTIVE ? FEW_KEYS : setting == WHOLE_KEYS ? Integer.MAX_VALUE : 0;
  }

  /**
   * Notes that some peer has answered through an epoch, or that this node has ended it. Answers
   * alone would not do: after a quiet time, a long look-back would pass for a recent window.
   */
  public void noteEpoch(long epoch) {
    newestEpoch = Math.max(newestEpoch, epoch);
  }

  /** None is recent until it knows the time. */
  long firstRecentEpoch() {
    return newestEpoch < 0 ? Epochs.FOREVER : newestEpoch - RECENT_EPOCHS;
  }

  Crowd crowd() {
    return crowd;
  }

  /** How many first bits of its keys a batch has for a node with this crowd; 0 for all. */
  int prefixBits(Obligations batch, Crowd ofPeer) {
    return setting == ADAPTIVE
        ? ofPeer.prefixBitsFor(batch, firstRecentEpoch())
        : Math.min(setting, Long.SIZE - 1);
  }
}
