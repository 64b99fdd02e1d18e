package obligo.engine.settler;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import obligo.model.Epochs;
import obligo.protocol.Answerer.Reply;
import obligo.protocol.Answerer.Watermark;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.DueEpochs;
import obligo.protocol.Gap;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import org.jspecify.annotations.Nullable;

/**
 * A batch that a node is answering, with what it has found and not sent. Every epoch through {@link
 * #through} has been searched for all of it, and each is searched once, be it by a lookup or in the
 * {@link Join}.
 */
abstract sealed class OpenBatch permits KeyedBatch, EventFeed, StateFeed {
  /** A batch is brief if most of its open windows end within so many epochs. */
  static final int BRIEF_EPOCHS = 128;

  /** A brief batch that is due again within so many epochs is worth a watermark in each. */
  private static final int SOON_EPOCHS = 4;

  private static final int FEW_DUES = 8;

  /** A batch is mostly over once under one row in so many is open. */
  private static final int OPEN_PART = 3;

  /** One lookup may read at least so many changes of a state. */
  private static final int FEW_CHANGES = 1 << 12;

  private static final Matches NO_MATCHES = new Matches();

  final Obligations rows;

  /** Its stay in a join, if it is in one. */
  Join.@Nullable Member member;

  private final Reply reply;
  private final long lastEpoch;
  private final long bytes;
  private @Nullable DueEpochs dueEpochs;
  private @Nullable Room room;
  private @Nullable Matches matches;
  private List<Gap> gaps = List.of();
  private long through;

  /** The first epoch whose silence the asker may be waiting for, and will not hear by itself. */
  private long due;

  /** When its room must be chosen again. */
  private long briefUntil = Epochs.FOREVER;

  private boolean isFollowing;
  private long duesPassed;
  private boolean isCostly;
  private boolean ended;

  OpenBatch(Request request) {
    rows = request.batch();
    reply = request.reply();
    lastEpoch = rows.lastEpoch();
    bytes = Room.bytesOf(rows);
    through = Math.max(request.answeredThrough(), rows.firstEpoch() - 1);
    due = firstDueOfRows();
  }

  /**
   * Finds the events that a segment has for it after {@link #through} and up to an epoch, and
   * returns the work done. It may put rows off once it holds so many matches.
   */
  abstract int findEvents(Segment segment, long last, int mostMatches);

  /** The segment in which it has put rows off. No other may be searched until that one has been. */
  @Nullable Segment unfinished() {
    return null;
  }

  /** How far the search of that segment goes, which may have grown since it began. */
  long endOfUnfinished() {
    throw new IllegalStateException("No search has been broken off");
  }

  /** Lets go of that segment, since it will search no more. */
  void abandonSearch() {}

  /** See {@link StateHistory#lastToRead}, from the epoch after {@link #through}. */
  long lastStatesToRead(int mostChanges) {
    return Long.MAX_VALUE;
  }

  /** Whether it reads a state whose next epoch was shed and is not kept. */
  final boolean lacksStates() {
    return lastStatesToRead(Integer.MAX_VALUE) <= through;
  }

  /** How many keys of states it has sought since the last call. */
  int takeStateReads() {
    return 0;
  }

  /** Finds the values of its states in the epochs after {@link #through}, up to this one. */
  void findStates(long epoch) {}

  /** Whether all the states that it reads are known through this epoch. */
  boolean hasStatesThrough(long epoch) {
    return true;
  }

  /** Whether a row needs any epoch after this one. */
  boolean isOpenAfter(int row, long epoch) {
    return rows.to(row) > epoch;
  }

  /** Whether no later epoch matters to it. */
  boolean isComplete() {
    return through >= lastEpoch;
  }

  /** The next epoch in which a join must look at it, even if none of its keys comes. */
  long nextAlarm() {
    return Math.min(due, briefUntil);
  }

  /** Notes that a join's newest epoch sets all keys of all states, as a gap does. */
  void noteReset(@Nullable Gap gap) {
    if (gap != null) {
      add(gap);
    }
  }

  final long through() {
    return through;
  }

  final long lastEpoch() {
    return lastEpoch;
  }

  final boolean isPatient() {
    return rows.isPatient() || isCostly;
  }

  /** For one that costs too much, and whose asker can take no declined row. */
  final void becomePatient() {
    isCostly = true;
  }

  /** Whether its last answer has been sent, or no more are wanted. */
  final boolean hasEnded() {
    return ended || reply.isCancelled();
  }

  final boolean hasCredit() {
    return reply.hasCredit();
  }

  /** The matches of its next answer, to be added to. */
  final Matches matches() {
    if (matches == null) {
      matches = new Matches();
    }
    return matches;
  }

  /** How many matches and gaps it holds. */
  final int unsent() {
    return (matches == null ? 0 : matches.size()) + gaps.size();
  }

  /** Searches the segment that holds its next epoch, and returns the work done. */
  final int lookUp(Segment segment, int mostMatches) {
    long last =
        unfinished() != null
            ? endOfUnfinished()
            : Math.min(segment.to(), lastStatesToRead(Math.max(FEW_CHANGES, mostMatches)));
    int work = findEvents(segment, last, mostMatches);
    if (unfinished() == null) {
      for (int i = 0; i < segment.gaps().size() && segment.gaps().get(i).from() <= last; i++) {
        Gap gap = segment.gaps().get(i);
        add(gap.to() <= last ? gap : new Gap(gap.node(), gap.from(), last));
      }
      advance(last);
    } else {
      // They may be shed before it goes on.
      findStates(last);
    }
    return work + takeStateReads();
  }

  /** Adds what it could read of a gap after {@link #through}. */
  private void add(Gap gap) {
    long from = Math.max(gap.from(), through + 1);
    if (from > Math.min(gap.to(), lastEpoch)) {
      return;
    }
    // A close stays apart, since it tells how far its node came.
    boolean continues =
        gap.to() < Epochs.FOREVER && !gaps.isEmpty() && gaps.getLast().to() == from - 1;
    gaps = gaps.isEmpty() ? new ArrayList<>() : gaps;
    gaps.add(new Gap(gap.node(), continues ? gaps.removeLast().from() : from, gap.to()));
  }

  /** Finds out whether it is brief, which then holds for {@link #BRIEF_EPOCHS}. */
  final boolean reviewBrevity() {
    int majority = 0;
    for (int row = 0; row < rows.size(); row++) {
      long left = rows.to(row) - through;
      majority += left <= 0 ? 0 : left <= BRIEF_EPOCHS ? 1 : -1;
    }
    boolean isBrief = majority > 0 && !isPatient();
    briefUntil = isBrief ? through + BRIEF_EPOCHS : Epochs.FOREVER;
    return isBrief;
  }

  /** Has its room chosen again soon, if it will be mostly over by then. */
  final void reviewWhenMostlyOver() {
    if (isMostlyOverAfter(through + SOON_EPOCHS)) {
      briefUntil = Math.min(briefUntil, through + SOON_EPOCHS);
    }
  }

  final boolean isMostlyOverAfter(long epoch) {
    return OPEN_PART * rowsOpenAfter(epoch).count() < rows.size();
  }

  final IntStream rowsOpenAfter(long epoch) {
    return IntStream.range(0, rows.size()).filter(row -> isOpenAfter(row, epoch));
  }

  /** Ends it, and returns what asks for its open rows. It is an error if anything is unsent. */
  final Request narrow() {
    int[] open = rowsOpenAfter(through).toArray();
    ended = true;
    moveTo(null);
    return new Request(rows.only(open), through, new NarrowedReply(reply, open));
  }

  final boolean hasOverstayed() {
    return through >= briefUntil;
  }

  /** Has it counted in this room from now on, or in none. */
  final void moveTo(@Nullable Room next) {
    if (room != null) {
      room.add(-bytes);
    }
    room = next;
    if (next != null) {
      next.add(bytes);
    } else {
      abandonSearch();
    }
  }

  /** Moves it to a room, or hands it back if that is full. False if it has thus ended. */
  final boolean waitIn(Room next) {
    // A feed costs little, and what is put off would be searched again and again in vain.
    boolean stays = next == room || !next.isFull() || !(this instanceof KeyedBatch);
    ended = !stays && unfinished() == null && reply.handBack(() -> take(Coverage.of(through)));
    moveTo(ended ? null : next);
    return !ended;
  }

  final void leaveJoin() {
    if (member != null) {
      member.leave();
      member = null;
    }
    stopFollowing();
  }

  /** The watermark that tells its silence from now on, if it has just begun to follow one. */
  final @Nullable Watermark beginFollowing() {
    boolean isOftenDue =
        briefUntil < Epochs.FOREVER || rows.isPaced() || !(this instanceof KeyedBatch);
    Watermark watermark =
        isFollowing || !isOftenDue || unsent() > 0
            ? null
            : reply.follow(due - through <= SOON_EPOCHS);
    if (watermark != null) {
      isFollowing = true;
      due = lastEpoch;
    }
    return watermark;
  }

  final void stopFollowing() {
    if (isFollowing) {
      isFollowing = false;
      // The last watermark may not have left yet.
      due = through;
      reply.stopFollowing();
    }
  }

  /** Notes that nothing has happened through an epoch, neither to its keys nor to its states. */
  final void skipTo(long epoch) {
    through = Math.max(through, epoch);
  }

  /** Notes that all events and gaps through an epoch have been searched, and reads the states. */
  final void advance(long epoch) {
    if (epoch > through) {
      findStates(epoch);
      through = epoch;
    }
  }

  /** Sends an answer if one is due. Only an unfinished segment may have been searched beyond it. */
  final void answer() {
    if (ended || !(isComplete() || unsent() > 0 || due <= through)) {
      return;
    }
    ended = isComplete();
    if (ended) {
      moveTo(null);
    } else if (unfinished() != null) {
      // What is sent ahead is of no use until an answer covers it.
      due = through + 1;
    } else if (due <= through) {
      due = nextDue();
    }
    Coverage coverage = ended ? Coverage.EVERYTHING : Coverage.of(through);
    if (unsent() == 0) {
      reply.sendSilence(coverage);
    } else {
      reply.send(take(coverage));
    }
  }

  private long nextDue() {
    // Most batches follow a watermark before it pays to sort their windows.
    if (++duesPassed < FEW_DUES) {
      return firstDueOfRows();
    } else if (dueEpochs == null) {
      dueEpochs = new DueEpochs(rows);
    }
    return dueEpochs.after(through);
  }

  private long firstDueOfRows() {
    long first = rows.isPaced() ? through + 1 : Epochs.FOREVER;
    for (int row = 0; row < rows.size() && first > through + 1; row++) {
      if (rows.to(row) > through) {
        first = Math.min(first, rows.isDueAtEnd(row) ? rows.to(row) : rows.from(row));
      }
    }
    return Math.max(first, through + 1);
  }

  private Answers take(Coverage coverage) {
    var answers =
        new Answers(matches == null ? NO_MATCHES : matches.byObligation(), gaps, coverage);
    matches = null;
    gaps = List.of();
    return answers;
  }
}
