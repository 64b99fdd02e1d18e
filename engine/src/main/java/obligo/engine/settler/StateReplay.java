package obligo.engine.settler;

import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Works out the past of a node's states again, from the last checkpoint on, where the disk has had
 * no room for it. What it passes goes to the disk if there is room now. Meanwhile its newest epochs
 * can be read like any other part of the past.
 */
final class StateReplay {
  private final NodeStates present;
  private final JournalReader journal;
  private final Supplier<NodeStates> atTheCheckpoint;
  private final LongSupplier mostBytes;
  private @Nullable NodeStates replay;

  StateReplay(
      NodeStates present,
      JournalReader journal,
      Supplier<NodeStates> atTheCheckpoint,
      LongSupplier mostBytes) {
    this.present = present;
    this.journal = journal;
    this.atTheCheckpoint = atTheCheckpoint;
    this.mostBytes = mostBytes;
  }

  /** Whether some state lacks an epoch, and no replay has it at the moment either. */
  boolean isNeededFor(long epoch) {
    return present.endOfKept(epoch) == epoch;
  }

  /** Reads about so many events on the way to having some epochs, and returns how many. */
  long advance(long from, long through, long budget) {
    if (replay == null || from < replay.shedUntil()) {
      end();
      replay = atTheCheckpoint.get();
      replay.lendToThePast();
    }
    replay.shed(mostBytes.getAsLong(), from);
    return replay.next() > through ? 0 : replay.catchUp(journal, present.shedUntil(), budget);
  }

  /** Frees its heap. It begins at the checkpoint again if it is needed. */
  void end() {
    if (replay != null) {
      replay.takeBackFromThePast();
      replay = null;
    }
  }

  /** Notes that the journal may drop the epochs before this one. */
  void noteCheckpoint(long first) {
    if (replay != null && replay.next() < first) {
      end();
    }
  }
}
