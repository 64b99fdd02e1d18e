package obligo.engine.settler;

import obligo.engine.join.DueEpochs;
import obligo.engine.join.Findings;
import obligo.engine.join.Run;
import obligo.protocol.Answerer.Reply;
import obligo.protocol.Coverage;
import obligo.protocol.Gap;
import org.jspecify.annotations.Nullable;

/**
 * A batch that a node is answering. Every epoch through {@link #through} has been searched for all
 * of it, and each is searched once, be it by a lookup or in a {@link Join}.
 */
abstract sealed class OpenBatch permits KeyedBatch, EventFeed, StateFeed {
  private final Reply reply;
  private final Findings findings;
  private final DueEpochs dueEpochs;
  private final long bytes;
  private final boolean isPatient;
  private @Nullable Room room;
  private long through;
  private long due;
  private boolean ended;

  OpenBatch(Request request) {
    reply = request.reply();
    isPatient = request.batch().isPatient();
    bytes = Room.bytesOf(request.batch());
    findings = new Findings(request.batch());
    dueEpochs = new DueEpochs(request.batch());
    through = Math.max(request.answeredThrough(), findings.firstEpoch() - 1);
    due = dueEpochs.after(through);
  }

  /**
   * Finds the events that a run has for it after {@link #through}, and returns the work done. It
   * may put rows off once it holds so many matches.
   */
  abstract int findEvents(Run run, int mostMatches);

  /** The run in which it has put rows off. No other may be searched until that one has been. */
  @Nullable Run unfinished() {
    return null;
  }

  /** Finds the values of its states in the epochs after {@link #through}, up to this one. */
  abstract void findStates(long epoch);

  /** Whether all the states that it reads are known through this epoch. */
  abstract boolean hasStatesThrough(long epoch);

  final boolean isPatient() {
    return isPatient;
  }

  final Findings findings() {
    return findings;
  }

  final long through() {
    return through;
  }

  /** The first epoch whose silence the asker has yet to hear of and may be waiting for. */
  final long due() {
    return due;
  }

  /** Whether its last answer has been sent, or no more are wanted. */
  final boolean hasEnded() {
    return ended || reply.isCancelled();
  }

  /** Whether no later epoch matters to it. */
  final boolean isComplete() {
    return findings.isCompleteAt(through);
  }

  final boolean hasCredit() {
    return reply.hasCredit();
  }

  /** Searches the run that holds its next epoch, and returns the work done. */
  final int lookUp(Run run, int mostMatches) {
    int work = findEvents(run, mostMatches);
    if (unfinished() == null) {
      noteGaps(run);
      advance(run.span().to());
    }
    return work;
  }

  /** Has it counted in this room from now on, or in none. */
  final void moveTo(@Nullable Room next) {
    if (room != null) {
      room.add(-bytes);
    }
    room = next;
    if (next != null) {
      next.add(bytes);
    }
  }

  /** Moves it to a room, or hands it back if that is full. False if it has thus ended. */
  final boolean waitIn(Room next) {
    // A feed costs little, and what is put off would be searched again and again in vain.
    boolean stays = next == room || !next.isFull() || !(this instanceof KeyedBatch);
    ended =
        !stays && unfinished() == null && reply.handBack(() -> findings.take(Coverage.of(through)));
    moveTo(ended ? null : next);
    return !ended;
  }

  final void noteGaps(Run run) {
    for (Gap gap : run.span().gaps()) {
      findings.add(gap, through + 1);
    }
  }

  /** Notes that all events and gaps through an epoch have been searched, and reads the states. */
  final void advance(long epoch) {
    if (epoch > through) {
      findStates(epoch);
      through = epoch;
    }
  }

  /** Sends an answer if one is due. Only an unfinished run may have been searched beyond it. */
  final void answer() {
    if (!ended && (isComplete() || findings.size() > 0 || due <= through)) {
      ended = isComplete();
      // What is sent ahead is of no use until an answer covers it.
      due = unfinished() == null ? dueEpochs.after(through) : through + 1;
      reply.send(findings.take(ended ? Coverage.EVERYTHING : Coverage.of(through)));
      moveTo(ended ? null : room);
    }
  }
}
