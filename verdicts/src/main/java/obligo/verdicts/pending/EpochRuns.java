package obligo.verdicts.pending;

import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A hub's old pending epochs. Neighbours that have the same instances open make one <b>run</b>, so
 * a rule that decides none of its instances takes no more room as time goes on.
 */
final class EpochRuns {
  /** The epochs from {@code first} up to {@code end}, which is left out. */
  record Run(long first, long end, CompactedEpoch each) {}

  private final NavigableMap<Long, Run> byFirst = new TreeMap<>();
  private final PendingWeight weight;
  private long epochs;
  private long openInstances;

  EpochRuns(PendingWeight weight) {
    this.weight = weight;
  }

  /** Oldest first. No two of them could be joined, so equal sets have equal runs. */
  Collection<Run> all() {
    return byFirst.values();
  }

  long epochs() {
    return epochs;
  }

  long openInstances() {
    return openInstances;
  }

  /**
   * Adds epochs that it lacks. They all belong to one version, since the numbers of rules mean
   * something else in the next.
   */
  void add(Run run, long versionStart, long versionEnd) {
    long first = run.first;
    long end = run.end;
    Run before = first > versionStart ? runOf(first - 1) : null;
    if (before != null && areAlike(before, run)) {
      remove(before);
      first = before.first;
    }
    Run after = end < versionEnd ? byFirst.get(end) : null;
    if (after != null && areAlike(after, run)) {
      remove(after);
      end = after.end;
    }
    put(new Run(first, end, run.each));
  }

  /** Takes an epoch out of its run. Returns null if it is in none. */
  @Nullable CompactedEpoch take(long epoch) {
    Run run = runOf(epoch);
    if (run == null) {
      return null;
    }
    remove(run);
    put(new Run(run.first, epoch, run.each));
    put(new Run(epoch + 1, run.end, run.each));
    return run.each;
  }

  private @Nullable Run runOf(long epoch) {
    Map.Entry<Long, Run> floor = byFirst.floorEntry(epoch);
    return floor != null && epoch < floor.getValue().end ? floor.getValue() : null;
  }

  private static boolean areAlike(Run one, Run other) {
    return Arrays.equals(one.each.bytes(), other.each.bytes());
  }

  private void put(Run run) {
    if (run.first < run.end) {
      byFirst.put(run.first, run);
      count(run, 1);
    }
  }

  private void remove(Run run) {
    byFirst.remove(run.first);
    count(run, -1);
  }

  private void count(Run run, int sign) {
    weight.count(run.each, sign);
    epochs += sign * (run.end - run.first);
    openInstances += sign * (run.end - run.first) * run.each.openInstances();
  }
}
