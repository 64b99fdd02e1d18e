package obligo.monitor.obligation;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.StructuredKey;
import obligo.monitor.plan.Template;
import org.jspecify.annotations.Nullable;

/** An obligation as its asker holds it: an owner, or a router that passes it on. */
public abstract non-sealed class OutgoingObligation extends Obligation {
  private @Nullable ObligationSource source;
  private long message = Long.MAX_VALUE;
  private @Nullable StructuredKey structuredKey;
  private long id;
  private boolean unchecked;
  private boolean needsWholeKey;
  private boolean finished;
  private boolean deferred;
  private boolean tooLarge;
  private boolean cancelled;

  /** Its other half, if it was asked of this node's own settler. */
  @Nullable IncomingObligation local;

  protected OutgoingObligation(Template template, long anchor, int span, long from, NodeSet nodes) {
    super(template, anchor, span, from, nodes);
  }

  /** Matches have come. The receiver may keep the object. */
  protected abstract void onMatches(Matches matches);

  /** Its status has changed. */
  protected abstract void onStatus(Status status);

  /** Its source has forgotten it, and it must be asked again {@link #from} its new first epoch. */
  public abstract void onLost();

  /** It has gone again with its whole key, since its fingerprint may have met another's. */
  public void onRepeated() {}

  /** Whether a match is of an epoch of which it has been told that it has had every match. */
  final boolean isUnderWatermark(Matches matches, int match) {
    boolean namesNode = template().selector(matches.slot(match)).byNode();
    return matches.epoch(match) <= (namesNode ? through(matches.node(match)) : through());
  }

  /** Takes one answer. */
  final void accept(@Nullable Matches matches, Status status) {
    if (status != Status.UNCHANGED) {
      deferred = status == Status.DEFERRED;
    }
    if (isOver()) {
      return;
    }
    if (matches != null) {
      onMatches(matches);
    }
    if (status != Status.UNCHANGED) {
      tooLarge |= status == Status.TOO_LARGE;
      finished = status.isFinal();
      onStatus(status);
    }
  }

  /** Notes that it travels to a source in the message with this number. */
  public final void sentTo(ObligationSource to, long number) {
    source = to;
    message = number;
    deferred = false;
  }

  /** Notes that it must wait for credit. Until it is sent, no watermark covers it. */
  public final void withheldFrom(ObligationSource to) {
    sentTo(to, Long.MAX_VALUE);
  }

  public final boolean isWithheld() {
    return source != null && message == Long.MAX_VALUE;
  }

  /** Whether it is withheld from a peer that goes on taking others, so that its turn will come. */
  public final boolean expectsCredit() {
    return source != null && isWithheld() && source.expectsCredit();
  }

  /** Null until it has been asked. */
  public final @Nullable ObligationSource source() {
    return source;
  }

  public final long message() {
    return message;
  }

  /** Its number in its session, once it has been written. */
  public final long id() {
    return id;
  }

  public final void setId(long number) {
    id = number;
  }

  /** Says whether it went as a fingerprint, so that its first matches must be checked. */
  public final void setUnchecked(boolean value) {
    unchecked = value;
  }

  public final boolean takeUnchecked() {
    boolean was = unchecked;
    unchecked = false;
    return was;
  }

  /**
   * Its key as it is, if that is known and may be shorter than its digest. It is taken only once.
   */
  public final @Nullable StructuredKey takeStructuredKey() {
    StructuredKey key = structuredKey;
    structuredKey = null;
    return key;
  }

  public final void setStructuredKey(@Nullable StructuredKey key) {
    structuredKey = key;
  }

  public final boolean hasStructuredKey() {
    return structuredKey != null;
  }

  public final boolean needsWholeKey() {
    return needsWholeKey;
  }

  /** Prepares to go again without a fingerprint. It has had no matches, and keeps its silence. */
  public final void requireWholeKey() {
    needsWholeKey = true;
    from = Math.min(last(), through()) + 1;
  }

  /** Whether it can take many matches from a message that has already brought so many bytes. */
  public boolean hasRoomBehind(long bytesOfOthers) {
    return true;
  }

  /** It had no {@linkplain #hasRoomBehind room} for some matches, and so must not go on. */
  public void onMatchesDropped() {
    throw new IllegalStateException("An obligation that takes all its matches has lost some");
  }

  /** Its source has ended it with {@link Status#REPEAT}. */
  public final void repeatWhole() {
    if (!isOver() && !finishIfAnswered()) {
      needsWholeKey = true;
      detach();
      onLost();
    }
  }

  /** Leaves a source that has forgotten it. */
  public final void detach() {
    from = Math.max(from, resumePoint());
    source = null;
    message = Long.MAX_VALUE;
    deferred = false;
  }

  /** The first epoch that it must ask about again if its source forgets it. */
  protected long resumePoint() {
    return through() + 1;
  }

  /** Nobody needs its answers any more. Tells its source, unless it will soon end by itself. */
  public final void cancel() {
    if (!isOver()) {
      cancelled = true;
      if (source != null) {
        source.cancel(this);
      }
    }
  }

  /** Its asker has no room for its matches. It ends as if its source had said so. */
  protected final void endAsTooLarge() {
    tooLarge = true;
    cancel();
  }

  public final boolean isDeferred() {
    return deferred;
  }

  /** See {@link Status#TOO_LARGE}. */
  public final boolean isTooLarge() {
    return tooLarge;
  }

  public final boolean isFinished() {
    return finished;
  }

  @Override
  public final boolean isOver() {
    return finished || cancelled;
  }

  /** Marks it finished if the watermarks of all its nodes have passed its last epoch. */
  public final boolean finishIfAnswered() {
    finished |= !cancelled && !isFormula() && through() == FOREVER;
    return finished;
  }

  /** The last epoch of which it has had every match, or {@code FOREVER} once no more can come. */
  public final long through() {
    return throughAt(
        source == null ? Watermarks.UNCOVERED : source.watermarks().lowest(nodes(), message));
  }

  /** The same for one of its nodes. */
  public final long through(int node) {
    return through(node, watermarks());
  }

  /** The same under some watermarks that its source has sent. */
  public final long through(int node, Watermarks told) {
    return throughAt(told.at(node, message));
  }

  /**
   * The same for each of its slowest nodes, in ascending order. It takes so many, if it has them.
   */
  public final void listSlowest(long most, LongArrayList through) {
    listSlowest(most, watermarks(), through);
  }

  /** The same under some watermarks that its source has sent. */
  public final void listSlowest(long most, Watermarks told, LongArrayList through) {
    through.clear();
    Watermarks.Spread spread = told.spreadOf(nodes());
    for (int pair = 0; pair < spread.size(); pair++) {
      long epoch = throughAt(spread.at(pair, message));
      int at = through.size();
      while (at > 0 && through.getLong(at - 1) > epoch) {
        at--;
      }
      for (long left = Math.min(spread.nodes(pair), most - at); left > 0; left--) {
        through.add(at, epoch);
      }
    }
    through.size((int) Math.min(through.size(), most));
  }

  private Watermarks watermarks() {
    return source == null ? Watermarks.NONE : source.watermarks();
  }

  private long throughAt(long watermark) {
    if (tooLarge) {
      return -1; // Its matches are dropped, even those that an earlier source gave.
    }
    if (finished) {
      return FOREVER;
    }
    if (deferred || isFormula() || watermark < due()) {
      return from - 1;
    }
    return watermark >= last() ? FOREVER : Math.max(watermark, from - 1);
  }
}
