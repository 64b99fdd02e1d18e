package obligo.engine.settler;

import static java.util.Objects.requireNonNull;

import java.util.function.Supplier;
import obligo.language.State;
import org.jspecify.annotations.Nullable;

/**
 * A node's states as the durable path reads them, epoch by epoch. For an owner that has been away,
 * the past that was shed is replayed from the last checkpoint, and is shed again behind the reader.
 */
public final class LastingStates {
  private final NodeStates present;
  private final JournalReader journal;
  private final Supplier<NodeStates> atTheCheckpoint;
  private final Supplier<SettlerLimits> limits;
  private @Nullable NodeStates replay;

  LastingStates(
      NodeStates present,
      JournalReader journal,
      Supplier<NodeStates> atTheCheckpoint,
      Supplier<SettlerLimits> limits) {
    this.present = present;
    this.journal = journal;
    this.atTheCheckpoint = atTheCheckpoint;
    this.limits = limits;
  }

  /** Whether an epoch can be read only after {@link #replay}. */
  public boolean isShed(long epoch) {
    return epoch < present.shedUntil();
  }

  /**
   * Reads up to about so many events on the way to some epochs that are shed, and returns how many.
   */
  public long replay(long epoch, long through, long budget) {
    if (replay == null || epoch < replay.shedUntil()) {
      replay = atTheCheckpoint.get();
    }
    var _ = replay.shed(limits.get().stateBytes() / 2, epoch);
    return replay.next() > through ? 0 : replay.catchUp(journal, present.next(), budget);
  }

  /** Frees the heap of a replay. The next one begins at the checkpoint. */
  public void endReplay() {
    replay = null;
  }

  /** Notes that the journal may drop the epochs before this one. */
  void noteCheckpoint(long first) {
    if (replay != null && replay.next() < first) {
      endReplay();
    }
  }

  /** The epochs from this one up to the result can be read now. That may be none. */
  public long endOfReadable(long epoch) {
    if (!isShed(epoch)) {
      return present.next();
    }
    return replay == null || epoch < replay.shedUntil() ? epoch : replay.next();
  }

  /** For reading from an epoch on. It is an error if that is not readable. */
  public StateChanges changesOf(State state, long epoch) {
    return new StateChanges((isShed(epoch) ? requireNonNull(replay) : present).historyOf(state));
  }
}
