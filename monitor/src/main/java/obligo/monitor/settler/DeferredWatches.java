package obligo.monitor.settler;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.ToLongFunction;
import obligo.monitor.obligation.IncomingObligation.Outbox;
import obligo.monitor.obligation.MatchRoom;

/** The deferred watches that wait for nothing but their turn, or for room to send their matches. */
final class DeferredWatches {
  private final MatchRoom unsentMatches;
  private final ToLongFunction<Watch> resume;

  /** Those that have had what they waited for. */
  private final Queue<Watch> resumable = new ArrayDeque<>();

  /** Those that test their events. One may take long, so they take turns. */
  private final Queue<Watch> testing = new ArrayDeque<>();

  /** Those that wait until the matches of others have been sent. Their askers take turns. */
  private final SequencedMap<Outbox, Queue<Watch>> awaitingRoom = new LinkedHashMap<>();

  /** {@code resume} takes each watch whose turn has come, and returns its work. */
  DeferredWatches(MatchRoom unsentMatches, ToLongFunction<Watch> resume) {
    this.unsentMatches = unsentMatches;
    this.resume = resume;
  }

  void awaitTurn(Watch watch) {
    (watch.testsEvents ? testing : resumable).add(watch);
  }

  void awaitRoom(Watch watch) {
    awaitingRoom.computeIfAbsent(watch.asked.outbox(), _ -> new ArrayDeque<>()).add(watch);
  }

  /** Whether {@link #resumeSome} has got more to do through what was asked or sent since. */
  boolean canResume() {
    return !testing.isEmpty() || (!awaitingRoom.isEmpty() && !unsentMatches.isFull());
  }

  /** Gives each of its queues so much work. Returns what was done. */
  long resumeSome(long share) {
    return resumeSome(resumable, share) + resumeSome(testing, share) + resumeIntoRoom(share);
  }

  private long resumeSome(Queue<Watch> queue, long share) {
    long done = 0;
    while (done < share && !queue.isEmpty()) {
      done += resume.applyAsLong(queue.remove());
    }
    return done;
  }

  private long resumeIntoRoom(long share) {
    long done = 0;
    while (done < share && !awaitingRoom.isEmpty() && makeRoom()) {
      var turn = awaitingRoom.pollFirstEntry();
      Watch watch = turn.getValue().remove();
      if (!turn.getValue().isEmpty()) {
        awaitingRoom.put(turn.getKey(), turn.getValue());
      }
      done += resume.applyAsLong(watch);
    }
    return done;
  }

  /**
   * An asker that has stopped reading must not hold up one that reads. If only such askers wait,
   * taking their room would gain nothing. Returns whether there is room.
   */
  private boolean makeRoom() {
    if (unsentMatches.isFull() && !awaitingRoom.keySet().stream().allMatch(Outbox::isBackedUp)) {
      unsentMatches.giveBackWhatPilesUp();
    }
    return !unsentMatches.isFull();
  }
}
