package obligo.monitor.settler;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import obligo.model.Batch;
import obligo.model.SavedEpochs;
import obligo.monitor.obligation.IncomingObligation;
import obligo.monitor.plan.Selector;
import org.jspecify.annotations.Nullable;

/**
 * The past of a node's states, once it has outgrown memory. That happens when keys change often, or
 * the low watermark stands still, as it does while any ledger is silent. What is kept is a
 * <b>snapshot</b> of the values in the first epoch that may still be asked about. For obligations
 * about later epochs the journal is replayed from there, with only the keys that they may have.
 */
final class OldStates {
  private final SavedEpochs journal;
  private final long mostReplayBytes;
  private final Consumer<Watch> resume;
  private final Waiters waiting = new Waiters();
  private @Nullable StateSnapshot snapshot;
  private @Nullable Replay replay;

  /** No instance reads before this epoch. */
  private long firstWanted;

  /** No checkpoint that a successor could start from needs the journal before this epoch. */
  private long savedNeedsFrom = FOREVER;

  private long checkpointsTaken;
  private long takenNeedsFrom;

  /** {@code resume} takes each watch that it has {@linkplain #hold held}. */
  OldStates(SavedEpochs journal, long mostReplayBytes, Consumer<Watch> resume) {
    this.mostReplayBytes = mostReplayBytes;
    this.resume = resume;
    this.journal = journal;
  }

  long bytes() {
    return snapshot == null ? 0 : snapshot.bytes();
  }

  @Nullable StateSnapshot snapshot() {
    return snapshot;
  }

  void load(@Nullable StateSnapshot saved) {
    snapshot = saved;
    savedNeedsFrom = needsFrom();
  }

  /** Makes the present states forget what the journal has released. That needs no snapshot. */
  void forgetReleased(States present, long through) {
    if (snapshot == null) {
      present.forgetBefore(Math.min(journal.released(), through));
    }
  }

  /** Makes the present states forget their changes before this epoch. */
  void takeOver(States present, long epoch) {
    forgetReleased(present, epoch);
    long first = present.firstHeld();
    if (snapshot == null && first < epoch) {
      snapshot = new StateSnapshot(present, first, first + 1);
    }
    present.dropBefore(epoch);
  }

  /** Returns what a checkpoint must hold. */
  @Nullable StateSnapshot takeCheckpoint(States present) {
    // A successor may not have heard the low watermark that its journal was trimmed to.
    if (snapshot != null && Math.max(firstWanted, journal.first()) >= present.firstHeld()) {
      present.forgetBefore(present.firstHeld());
      snapshot = null;
    } else if (snapshot != null) {
      present.forgetBefore(snapshot.firstHeld());
    }
    checkpointsTaken++;
    takenNeedsFrom = needsFrom();
    savedNeedsFrom = Math.min(savedNeedsFrom, takenNeedsFrom);
    return snapshot;
  }

  /** What to run once the checkpoint that was taken last has been saved. */
  Runnable whenSaved() {
    long number = checkpointsTaken;
    long needsFrom = takenNeedsFrom;
    return () -> savedNeedsFrom = number == checkpointsTaken ? needsFrom : savedNeedsFrom;
  }

  /** Notes that nobody will ask about earlier epochs, and returns the first that must be kept. */
  long release(long epoch) {
    firstWanted = Math.max(firstWanted, epoch);
    long needed = Math.min(needsFrom(), replay == null ? FOREVER : replay.next());
    return Math.min(Math.min(epoch, savedNeedsFrom), needed);
  }

  /** Whether the journal could drop more if another checkpoint were saved. */
  boolean awaitsACheckpoint() {
    return savedNeedsFrom < Math.min(needsFrom(), firstWanted);
  }

  /** The first epoch whose values it can still tell. */
  long firstReadable() {
    return snapshot == null ? 0 : snapshot.firstHeld();
  }

  /** Holds a watch until its states have been replayed. False if it needs no replay. */
  boolean hold(Watch watch, States present) {
    boolean mustWait = isAwaitedBy(watch, present);
    if (mustWait) {
      waiting.add(watch);
    }
    return mustWait;
  }

  private boolean isAwaitedBy(Watch watch, States present) {
    IncomingObligation asked = watch.asked;
    for (int slot = 0; snapshot != null && slot < asked.template().selectors(); slot++) {
      Selector selector = asked.template().selector(slot);
      if (selector.index().ofState()
          && asked.first(selector) < present.firstHeld()
          && !watch.hasReplayed(Math.min(asked.last(selector), present.firstHeld()))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Moves the snapshot on, and then replays some of the journal for the watches that wait for it.
   * In that order neither holds the other up, since a replay would have to read the same epochs.
   * Returns its work, or 0.
   *
   * @param next the epoch after the last one that the present states have taken
   */
  long read(States present, long next, long budget) {
    long work = 0;
    while (work < budget
        && replay == null
        && snapshot != null
        && snapshot.next() <= Math.min(firstWanted, present.firstHeld())) {
      Batch epoch = journal.read(snapshot.next());
      snapshot.follow(epoch, firstWanted);
      work += 1L + epoch.events().size();
    }
    if (work < budget && replay == null && !waiting.isEmpty()) {
      replay = begin(waiting.takeAll(), present);
      work++;
    }
    Replay pass = replay;
    if (pass != null) {
      while (work < budget && !pass.isDone(next)) {
        Batch epoch = journal.read(pass.next());
        pass.follow(epoch);
        work += 1L + epoch.events().size();
      }
      if (pass.isDone(next)) {
        work += pass.finish(next, resume);
        replay = null;
      }
    }
    return work;
  }

  /** The first epoch that the snapshot needs from the journal. */
  private long needsFrom() {
    return snapshot == null ? FOREVER : snapshot.next();
  }

  private @Nullable Replay begin(List<Watch> held, States present) {
    List<Watch> watches = new ArrayList<>();
    for (Watch each : held) {
      if (!each.asked.isOver() && isAwaitedBy(each, present)) {
        watches.add(each);
      } else {
        resume.accept(each);
      }
    }
    StateSnapshot from = snapshot;
    return from == null || watches.isEmpty() ? null : new Replay(from, watches, mostReplayBytes);
  }
}
