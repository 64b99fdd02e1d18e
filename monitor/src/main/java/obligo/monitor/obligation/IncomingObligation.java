package obligo.monitor.obligation;

import obligo.monitor.plan.Digests;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Template;
import org.jspecify.annotations.Nullable;

/** An obligation as the settler or router holds it that has been asked. */
public final class IncomingObligation extends Obligation {
  /** Takes the obligations that have something to say. */
  public interface Outbox {
    /** It is called for every new match or status. The outbox collects them when it likes. */
    void hasAnswer(IncomingObligation obligation);
  }

  private final Outbox outbox;
  private final long id;
  private final long message;
  private int keyBits = Digests.KEY_BITS;
  private boolean unchecked;
  private @Nullable Matches unsent;
  private Status status = Status.UNCHANGED;
  private boolean deferred;
  private boolean toldDeferred;
  private boolean queued;
  private boolean over;
  private @Nullable Runnable onEnd;

  /** Its other half, if this node's own owner asked it. */
  @Nullable OutgoingObligation asker;

  /** It has this number among those of its outbox, and came in the message with this one. */
  public IncomingObligation(
      Outbox outbox,
      long id,
      long message,
      Template template,
      long anchor,
      int span,
      long from,
      NodeSet nodes) {
    super(template, anchor, span, from, nodes);
    this.outbox = outbox;
    this.id = id;
    this.message = message;
  }

  public long id() {
    return id;
  }

  public long message() {
    return message;
  }

  /** Says that only the first bits of its key's digest are known: a fingerprint. */
  public void setFingerprint(long high, int bits) {
    setKey(high, 0);
    keyBits = bits;
    unchecked = true;
  }

  /** Reads what a match will: see {@link obligo.model.Prefetch}. */
  public long prefetch() {
    return anchor() + keyBits + (unsent == null ? template().selectors() : unsent.prefetch());
  }

  /** How many bits of its key's digest are known. */
  public int keyBits() {
    return keyBits;
  }

  /**
   * Whether a digest may be that of its key. A fingerprint matches too much but never too little,
   * so silence is still proof.
   */
  public boolean mayHaveKey(long high, int low) {
    return keyBits == Digests.KEY_BITS
        ? high == keyHigh && low == keyLow
        : (high ^ keyHigh) >>> (Long.SIZE - keyBits) == 0;
  }

  /**
   * Takes the first key that a fingerprint meets for its own. The asker checks that with the first
   * answer, and asks again if it was not.
   */
  public void bindTo(long high, int low) {
    setKey(high, low);
    keyBits = Digests.KEY_BITS;
  }

  /** True once, for an obligation that came as a fingerprint: its first matches carry a check. */
  public boolean takeUnchecked() {
    boolean was = unchecked;
    unchecked = false;
    return was;
  }

  /** Says what its handler must let go of when it ends, for whatever reason. */
  public void onEnd(Runnable release) {
    onEnd = release;
  }

  public void addMatch(long epoch, int node, int slot, int amount, long[] rows, int at) {
    if (!over) {
      buffer().add(epoch, node, slot, amount, rows, at);
      enqueue();
    }
  }

  /** Takes the object over. */
  public void addMatches(Matches matches) {
    if (!over && matches.size() > 0) {
      if (unsent == null) {
        unsent = matches;
      } else {
        unsent.addAll(matches);
      }
      enqueue();
    }
  }

  public void setStatus(Status next) {
    if (over) {
      return;
    }
    // A deferral that is over before the asker has heard of it need not be mentioned.
    unsent = next == Status.REPEAT ? null : unsent;
    deferred = next == Status.DEFERRED || next == Status.TOO_LARGE;
    boolean isNews = next.isFinal() || next == Status.TOO_LARGE || deferred != toldDeferred;
    status = isNews ? next : Status.UNCHANGED;
    enqueue();
    if (next.isFinal()) {
      end();
    }
  }

  /** Whether the asker takes no watermark to count for it. */
  public boolean wasToldDeferred() {
    return toldDeferred;
  }

  /** The asker no longer wants it. What has not been sent is dropped. */
  public void cancel() {
    unsent = null;
    status = Status.UNCHANGED;
    end();
  }

  /** Nothing more will be added. */
  public void end() {
    if (!over) {
      over = true;
      if (onEnd != null) {
        onEnd.run();
        onEnd = null;
      }
    }
  }

  @Override
  public boolean isOver() {
    return over;
  }

  /**
   * True if it was not yet in its outbox's queue. It counts as queued until its status is taken.
   */
  public boolean markQueued() {
    boolean was = queued;
    queued = true;
    return !was;
  }

  public boolean hasAnswer() {
    return unsent != null || status != Status.UNCHANGED;
  }

  public @Nullable Matches takeMatches() {
    Matches taken = unsent;
    unsent = null;
    return taken;
  }

  public Status takeStatus() {
    Status taken = status;
    status = Status.UNCHANGED;
    queued = false;
    toldDeferred = deferred;
    return taken;
  }

  private Matches buffer() {
    if (unsent == null) {
      unsent = new Matches(template());
    }
    return unsent;
  }

  private void enqueue() {
    outbox.hasAnswer(this);
  }
}
