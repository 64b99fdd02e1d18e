package obligo.engine.session;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import obligo.model.BadInput;
import obligo.protocol.Answers;
import obligo.protocol.AnswersAhead;
import obligo.protocol.Channel;
import obligo.protocol.DueEpochs;
import obligo.protocol.Frame;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import obligo.protocol.RowOrder;
import org.jspecify.annotations.Nullable;

/** A batch that this monitor has asked of a peer. It outlives their sessions. */
final class OutgoingBatch {
  static final int NO_RELAY = -1;

  int peer;

  /** The hub through which it goes to its node, whenever that hub is not silent. */
  int relay = NO_RELAY;

  final Obligations obligations;

  /** Whether the peer has been asked it in this session, or will be in the next message. */
  boolean hasLeft;

  boolean isCancelled;
  final Peers.Listener listener;

  /** While it follows a watermark, its place among the followers has the newer value. */
  long answeredThrough = -1;

  @Nullable Followers followers;
  int place;

  /** The positions of its last few matches, for {@linkplain Echoes an echo}. */
  int[] lastRows = IntArrays.EMPTY_ARRAY;

  /** Whether a router answers it. A hub that only relays gives a node's answers. */
  private final boolean isOfAHub;

  private final long askedIn;
  private final DueEpochs dueEpochs;
  private final boolean isUrgent;
  private long id;

  /** It is chosen once, so an answer means the same whichever asking it is to. */
  private RowOrder order = RowOrder.AS_IS;

  private boolean isOrdered;
  private boolean wantsWholeKeys;

  private @Nullable AnswersAhead ahead;

  /** What a router has told it. */
  private enum Told {
    NOTHING,
    SOMETHING,
    /** It was then handed back. That stays true, but the next asking will tell it again. */
    IN_AN_EARLIER_ASKING
  }

  private Told told = Told.NOTHING;
  private int refusals;

  OutgoingBatch(
      long id,
      int peer,
      boolean isOfAHub,
      Obligations obligations,
      Peers.Listener listener,
      long present) {
    askedIn = present;
    dueEpochs = new DueEpochs(obligations);
    isUrgent = obligations.isUrgent() || obligations.isOverdue();
    this.id = id;
    this.peer = peer;
    this.isOfAHub = isOfAHub;
    this.obligations = obligations;
    this.listener = listener;
  }

  long id() {
    return id;
  }

  /**
   * Gives it a new number, so that what is still answered under the old one is not heard. Its keys
   * then go whole.
   */
  void renumber(long newId) {
    id = newId;
    wantsWholeKeys = true;
    obligations.setOverdue();
    hasLeft = false;
    isCancelled = false;
  }

  void writeTo(Channel channel) {
    hasLeft = true;
    order = isOrdered ? order : channel.cheapestOrder(obligations);
    isOrdered = true;
    if (wantsWholeKeys) {
      channel.writeWhole(ask(), order);
    } else {
      channel.writeShort(ask(), order);
    }
  }

  /** Its rows as the peer has them. */
  Witnesses.Sent sent() {
    return new Witnesses.Sent(obligations, order);
  }

  /** What asks for all that is unanswered, at the start of a session. */
  Frame.Ask ask() {
    ahead = null;
    return new Frame.Ask(id, isOfAHub ? -1 : answeredThrough, obligations);
  }

  void stopFollowing() {
    if (followers != null) {
      answeredThrough = followers.through(place);
      followers.remove(place);
      followers = null;
    }
  }

  void follow(Followers all) {
    if (isOfAHub || ahead != null || followers != null) {
      throw new BadInput("A batch cannot follow a watermark");
    }
    all.add(this);
  }

  /** The listener of another batch may just have cancelled this one, on hearing the same. */
  void noteRestart() {
    if (isOfAHub && !isCancelled) {
      forgetAnswers();
    }
  }

  private void forgetAnswers() {
    answeredThrough = -1;
    told = Told.NOTHING;
    listener.voided();
  }

  /** True if a router had answered this asking in part. */
  boolean noteHandedBack() {
    boolean wasAnswered = told == Told.SOMETHING;
    told = wasAnswered ? Told.IN_AN_EARLIER_ASKING : told;
    refusals += isOfAHub ? 1 : 0;
    return wasAnswered;
  }

  /** How often a router has handed it back. */
  int refusals() {
    return refusals;
  }

  /** The value with which a state enters a window may bear any earlier epoch. */
  private boolean wasCovered(Matches matches, int row) {
    long epoch = matches.epoch(row);
    return epoch <= answeredThrough && epoch >= obligations.from(matches.obligation(row));
  }

  /**
   * The first epoch by which anything in an answer could have been known, or -1 if it must not
   * wait.
   */
  long oldestNewsIn(Answers answers) {
    if (isUrgent || !answers.gaps().isEmpty()) {
      return -1;
    }
    long oldest = dueEpochs.after(followers == null ? answeredThrough : followers.through(place));
    for (int at = 0; at < answers.matches().size(); at++) {
      oldest = Math.min(oldest, answers.matches().epoch(at));
    }
    return Math.max(askedIn, oldest);
  }

  /** Whether an answer makes progress, but could have been given in this epoch already. */
  boolean getsNoFurtherThan(Answers answers, long epoch) {
    long through = answers.coverage().through();
    return askedIn < epoch
        && through > answeredThrough
        && Math.min(through, obligations.lastEpoch()) < epoch;
  }

  void take(Answers answers, SessionMeter meter) {
    if (isOfAHub && told != Told.SOMETHING && !answers.isEmpty()) {
      if (told == Told.IN_AN_EARLIER_ASKING) {
        forgetAnswers();
      }
      told = Told.SOMETHING;
    } else if (told == Told.IN_AN_EARLIER_ASKING) {
      return;
    }
    long through = answers.coverage().least();
    answeredThrough = followers == null ? answeredThrough : followers.through(place);
    if (through < answeredThrough) {
      throw new BadInput("An answer covers less than the one before it");
    }
    for (int row = 0; row < answers.matches().size(); row++) {
      if (answers.matches().obligation(row) >= obligations.size()) {
        throw new BadInput("An answer has a match for no obligation");
      }
    }
    int count = answers.matches().size();
    if (count > 0 && count <= Echoes.MOST_MATCHES) {
      lastRows = lastRows.length == count ? lastRows : new int[count];
      Arrays.setAll(lastRows, answers.matches()::obligation);
    }
    order.restore(answers.matches());
    for (int row = 0; row < answers.matches().size(); row++) {
      if (wasCovered(answers.matches(), row)) {
        meter.lateMatch(
            "participant %d had answered through epoch %d, and then told of a match in epoch %d"
                .formatted(peer, answeredThrough, answers.matches().epoch(row)));
      }
    }

    answers.matches().restoreNodes(obligations);
    if (ahead == null && !isOfAHub && answers.isAhead()) {
      ahead = new AnswersAhead();
    }
    Answers covered = ahead == null ? answers : ahead.add(answers);
    if (covered != null) {
      ahead = null;
      answeredThrough = through;
      if (followers != null) {
        followers.setThrough(place, through);
      }
      // Its listener may have cancelled it on hearing that the earlier answers are void.
      if (!isCancelled) {
        listener.answered(covered);
      }
    }
  }
}
