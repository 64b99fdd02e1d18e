package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;

import java.util.Arrays;
import obligo.model.Epochs;

/**
 * An immutable set of epochs, kept as runs, so that a window of hours costs no more than one of 3.
 */
public final class EpochSet {
  public static final EpochSet NONE = new EpochSet(new long[0]);
  public static final EpochSet ALL = of(0, FOREVER);

  /** Each run's first epoch and the epoch after its last. Runs ascend and never touch. */
  private final long[] bounds;

  private EpochSet(long[] bounds) {
    this.bounds = bounds;
  }

  /** The epochs from {@code start} up to, but not including, {@code end}. */
  public static EpochSet of(long start, long end) {
    return new Builder().add(start, end).build();
  }

  public int runs() {
    return bounds.length / 2;
  }

  public long start(int run) {
    return bounds[2 * run];
  }

  public long end(int run) {
    return bounds[2 * run + 1];
  }

  /** How many epochs it has. It must have an end. */
  public long size() {
    long size = 0;
    for (int run = 0; run < runs(); run++) {
      size += end(run) - start(run);
    }
    return size;
  }

  public boolean isEmpty() {
    return bounds.length == 0;
  }

  public boolean contains(long epoch) {
    return (boundsUpTo(epoch) & 1) == 1;
  }

  /** The first member that is not before {@code epoch}, or {@code FOREVER}. */
  public long ceiling(long epoch) {
    int passed = boundsUpTo(epoch);
    return (passed & 1) == 1 ? epoch : boundOrForever(passed);
  }

  /** The last member that is not after {@code epoch}, or -1. */
  public long floor(long epoch) {
    int passed = boundsUpTo(epoch);
    if ((passed & 1) == 1) {
      return epoch;
    }
    return passed == 0 ? -1 : bounds[passed - 1] - 1;
  }

  /** The first epoch from {@code epoch} on that is not a member, or {@code FOREVER}. */
  public long firstMissing(long epoch) {
    int passed = boundsUpTo(epoch);
    return (passed & 1) == 1 ? bounds[passed] : epoch;
  }

  /** Whether some member lies between these two, both included. */
  public boolean meets(long first, long last) {
    if (bounds.length == 0 || bounds[bounds.length - 1] <= first) {
      return false;
    }
    long member = ceiling(first);
    return member <= last && member < FOREVER;
  }

  public EpochSet complement() {
    Builder out = new Builder();
    long start = 0;
    for (int run = 0; run < runs(); run++) {
      out.add(start, start(run));
      start = end(run);
    }
    return out.add(start, FOREVER).build();
  }

  public EpochSet union(EpochSet other) {
    if (isEmpty() || other.isEmpty()) {
      return isEmpty() ? other : this;
    }
    Builder out = new Builder();
    int mine = 0;
    int theirs = 0;
    while (mine < runs() || theirs < other.runs()) {
      if (boundOrForever(2 * mine) <= other.boundOrForever(2 * theirs)) {
        out.add(start(mine), end(mine++));
      } else {
        out.add(other.start(theirs), other.end(theirs++));
      }
    }
    return out.build();
  }

  @SuppressWarnings("ReferenceEquality") // Only spares building an equal set.
  public EpochSet intersection(EpochSet other) {
    if (this == ALL || other.isEmpty()) {
      return other;
    }
    Builder out = new Builder();
    int mine = 0;
    int theirs = 0;
    while (mine < runs() && theirs < other.runs()) {
      out.add(Math.max(start(mine), other.start(theirs)), Math.min(end(mine), other.end(theirs)));
      if (end(mine) <= other.end(theirs)) {
        mine++;
      } else {
        theirs++;
      }
    }
    return out.build();
  }

  public EpochSet without(EpochSet other) {
    return intersection(other.complement());
  }

  /** The epochs t for which some member lies in t+from..t+to. Either bound may be negative. */
  EpochSet seenWithin(long from, long to) {
    if (from == 0 && to == 0) {
      return this;
    }
    Builder out = new Builder();
    for (int run = 0; run < runs(); run++) {
      out.add(start(run) - to, Epochs.plus(end(run), -from));
    }
    return out.build();
  }

  /** The epochs t with a goal at some j of t+from..t+to, and members at all of t..j-1. */
  EpochSet until(long from, long to, EpochSet goals) {
    Builder out = new Builder();
    for (int run = 0; run < runs(); run++) {
      long start = start(run);
      long end = end(run);
      for (int goal = goals.runFrom(start);
          goal < goals.runs() && goals.start(goal) <= end;
          goal++) {
        long goalEnd = Math.min(goals.end(goal), Epochs.plus(end, 1));
        out.add(
            Math.max(start, goals.start(goal) - to), Math.min(end, Epochs.plus(goalEnd, -from)));
      }
    }
    return from == 0 ? out.build().union(goals) : out.build();
  }

  /** The epochs from which members last until a goal, or for ever. */
  EpochSet unless(EpochSet goals) {
    EpochSet reachingAGoal = until(0, FOREVER, goals);
    return isEmpty() || end(runs() - 1) < FOREVER
        ? reachingAGoal
        : reachingAGoal.union(of(start(runs() - 1), FOREVER));
  }

  /** The epochs t with a goal at some j of t-to..t-from, and members at all of j+1..t. */
  EpochSet since(long from, long to, EpochSet goals) {
    Builder out = new Builder();
    for (int run = 0; run < runs(); run++) {
      long start = start(run);
      long end = end(run);
      for (int goal = goals.runFrom(start - 1);
          goal < goals.runs() && goals.start(goal) < end;
          goal++) {
        long goalStart = Math.max(goals.start(goal), start - 1);
        out.add(Math.max(start, goalStart + from), Math.min(end, Epochs.plus(goals.end(goal), to)));
      }
    }
    return from == 0 ? out.build().union(goals) : out.build();
  }

  /** The first run that holds {@code epoch} or lies after it. */
  private int runFrom(long epoch) {
    return boundsUpTo(epoch) / 2;
  }

  private int boundsUpTo(long epoch) {
    int found = Arrays.binarySearch(bounds, epoch);
    return found >= 0 ? found + 1 : -found - 1;
  }

  private long boundOrForever(int bound) {
    return bound < bounds.length ? bounds[bound] : FOREVER;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof EpochSet that && Arrays.equals(bounds, that.bounds);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bounds);
  }

  @Override
  public String toString() {
    return Arrays.toString(bounds);
  }

  /** Takes runs in the order of their starts. They may overlap, be empty, or begin before 0. */
  public static final class Builder {
    private long[] bounds = NONE.bounds;
    private int size;

    public Builder add(long start, long end) {
      long first = Math.max(start, 0);
      if (first >= end) {
        return this;
      }
      if (size > 0 && first <= bounds[size - 1]) {
        bounds[size - 1] = Math.max(bounds[size - 1], end);
        return this;
      }
      if (size == bounds.length) {
        bounds = Arrays.copyOf(bounds, Math.max(2, 2 * size));
      }
      bounds[size++] = first;
      bounds[size++] = end;
      return this;
    }

    public EpochSet build() {
      return size == 0
          ? NONE
          : new EpochSet(size == bounds.length ? bounds : Arrays.copyOf(bounds, size));
    }
  }
}
