package obligo.verdicts;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongPredicate;

/**
 * Counts the broken and undecided verdicts that an owner has given and the log has yet to
 * acknowledge. The log stores each with its evidence, and applies one record at a time, so millions
 * at once would hold up every other rule of the partition. A rule that fails while the window is
 * filling therefore counts as costly, and costly instances wait while the window is full.
 */
public final class FailureWindow {
  /** How many failures there had been when the producer's changes had this stamp. */
  private record Mark(long stamp, long failures) {}

  private final long size;
  private final Deque<Mark> unlogged = new ArrayDeque<>();
  private long failures;
  private long logged;

  public FailureWindow(long size) {
    this.size = size;
  }

  public long size() {
    return size;
  }

  /** Counts a failure, and returns how many halves of the window are full. */
  public long add() {
    failures++;
    return halves();
  }

  /** Whether the owner should send its records, and have them acknowledged, without delay. */
  public boolean isHalfFull() {
    return halves() >= 1;
  }

  public boolean isFull() {
    return halves() >= 2;
  }

  /** Notes the stamp of all that has been decided so far, and forgets what the log has taken. */
  public void update(long stamp, LongPredicate isLogged) {
    if (failures > (unlogged.isEmpty() ? logged : unlogged.getLast().failures)) {
      if (!unlogged.isEmpty() && unlogged.getLast().stamp == stamp) {
        unlogged.removeLast();
      }
      unlogged.add(new Mark(stamp, failures));
    }
    while (!unlogged.isEmpty() && isLogged.test(unlogged.getFirst().stamp)) {
      logged = unlogged.removeFirst().failures;
    }
  }

  private long halves() {
    return 2 * (failures - logged) / size;
  }
}
