package obligo.monitor.obligation;

import obligo.monitor.plan.AtomQuery;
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

    /** Whether its asker has stopped taking answers. */
    default boolean isBackedUp() {
      return false;
    }

    /** The answers must not wait for others to travel with, since their room is needed. */
    default void sendAtOnce() {}
  }

  private final Outbox outbox;
  private final long id;
  private final long message;
  private int keyBits = Digests.KEY_BITS;
  private boolean unchecked;
  private @Nullable Matches unsent;
  private @Nullable MatchRoom room;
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

  /** Says where the matches that it has yet to send are counted, before it has any. */
  public void chargeTo(MatchRoom unsentMatches) {
    room = unsentMatches;
  }

  /** Whether an event with its key is a match. The event's row begins at {@code at}. */
  public boolean accepts(long[] rows, int at) {
    AtomQuery atom = template().atom();
    return atom == null || atom.accepts(rows, at, bindings);
  }

  /** It may end as {@link Status#TOO_LARGE} instead, if the match has fields. */
  public void addMatch(long epoch, int node, int slot, int amount, long[] rows, int at) {
    if (!over) {
      long before = MatchRoom.weigh(unsent);
      buffer().add(epoch, node, slot, amount, rows, at);
      added(before, template().selector(slot).fields() != 0);
    }
  }

  /** The same for several. It takes the object over. */
  public void addMatches(Matches matches) {
    if (!over && matches.size() > 0) {
      long before = MatchRoom.weigh(unsent);
      if (unsent == null) {
        unsent = matches;
      } else {
        unsent.addAll(matches);
      }
      added(before, template().bringsFields());
    }
  }

  /** Whether the room that its unsent matches are counted in is full. */
  public boolean lacksRoomForMatches() {
    return room != null && room.isFull();
  }

  /** Whether it has many matches, for which there is no room. */
  public boolean crowdsItsRoom() {
    return MatchRoom.weigh(unsent) > 0 && lacksRoomForMatches();
  }

  /** Whether nobody is taking those. */
  public boolean isPilingUp() {
    return crowdsItsRoom() && outbox.isBackedUp();
  }

  /**
   * Whether it has many matches, and those of others are already far more than their room. Its own
   * are left out, or one with very many could never be answered.
   */
  public boolean overflowsItsRoom() {
    return crowdsItsRoom() && room != null && room.overflowsWithout(MatchRoom.weigh(unsent));
  }

  /** Whether so many bytes of matches would by themselves be far more than its room. */
  public boolean isRoomOverflowedBy(long bytes) {
    return room != null && room.isOverflowedBy(bytes);
  }

  /** Drops its unsent matches, even if they were its last, so that its asker must ask again. */
  void giveBack() {
    takeMatches();
    status = Status.TOO_LARGE;
    deferred = false;
    end();
  }

  public Outbox outbox() {
    return outbox;
  }

  public void setStatus(Status next) {
    if (over) {
      return;
    }
    if (next == Status.REPEAT || next == Status.TOO_LARGE) {
      takeMatches();
    }
    // A deferral that is over before the asker has heard of it need not be mentioned.
    deferred = next == Status.DEFERRED;
    boolean isNews = next.isFinal() || deferred != toldDeferred;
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
    takeMatches();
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
    if (room != null && taken != null && taken.size() > MatchRoom.FEW) {
      room.recount(this, MatchRoom.weigh(taken), 0);
    }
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

  private void added(long bytesBefore, boolean withFields) {
    enqueue();
    long bytes = MatchRoom.weigh(unsent);
    if (bytes > bytesBefore && room != null) {
      room.recount(this, bytesBefore, bytes);
      if (withFields && room.isFull()) {
        setStatus(Status.TOO_LARGE);
      }
    }
  }

  private void enqueue() {
    outbox.hasAnswer(this);
  }
}
