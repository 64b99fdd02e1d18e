package obligo.node.inquiry;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import obligo.formats.VerdictBlock;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import obligo.storage.LogPartition;
import obligo.storage.StoredBlock;
import org.jspecify.annotations.Nullable;

/**
 * Finds the verdicts of one event's instances, or of one epoch's, in a partition. The log has no
 * index, but it is nearly in the order of the epochs at which its verdicts were decided. So this
 * bisects for an epoch, and reads on from somewhat before. It may miss a verdict that came late,
 * and then says that it has not read all.
 */
public final class LogSearch {
  private static final int READ_BYTES = 128 << 10;
  private static final long MARGIN_VERDICTS = 250_000;
  private static final long MOST_VERDICTS = 10_000_000;

  /** A verdict as the log has it. */
  public record Entry(Verdict verdict, @Nullable Evidence evidence) {}

  private final LogPartition log;
  private final int node;
  private final long epoch;
  private final int index;
  private final BooleanSupplier mayGoOn;
  private final Map<Integer, Entry> found = new HashMap<>();
  private boolean hasReadAll;
  private boolean hasMetAHole;

  /** The node and the index are as a {@link VerdictSink} has them. */
  public LogSearch(LogPartition log, int node, long epoch, int index, BooleanSupplier mayGoOn) {
    this.log = log;
    this.node = node;
    this.epoch = epoch;
    this.index = index;
    this.mayGoOn = mayGoOn;
  }

  /** The verdicts of these rules, by their numbers, which were decided at that epoch or later. */
  public Map<Integer, Entry> find(Set<Integer> rules, long decidedFrom) {
    if (!rules.isEmpty()) {
      long start = startFor(decidedFrom);
      long end = log.end();
      long earlier = Math.max(log.first(), start - MOST_VERDICTS / 4);
      long reached = scan(rules, start, Math.min(end, start + MOST_VERDICTS));
      hasReadAll = scan(rules, earlier, start) >= start && earlier == 0 && reached >= end;
    }
    return found;
  }

  /** The number of a verdict somewhat before those that were decided at an epoch. */
  long startFor(long decidedFrom) {
    return Math.max(log.first(), firstReaching(decidedFrom) - MARGIN_VERDICTS);
  }

  /** Whether the search has met every verdict ever logged, so that what it lacks does not exist. */
  public boolean hasReadAll() {
    return hasReadAll && !hasMetAHole;
  }

  /** Returns how far it has come. */
  private long scan(Set<Integer> rules, long from, long end) {
    VerdictSink keep =
        (rule, itsNode, itsEpoch, itsIndex, verdict, evidence) -> {
          if (itsIndex == index && itsEpoch == epoch && itsNode == node && rules.contains(rule)) {
            found.put(rule, new Entry(verdict, evidence));
          }
        };
    long next = from;
    while (next < end && found.size() < rules.size() && mayGoOn.getAsBoolean()) {
      next = read(next, keep);
    }
    return next;
  }

  private long firstReaching(long wanted) {
    long low = log.first();
    long high = log.end();
    while (high - low > MARGIN_VERDICTS && mayGoOn.getAsBoolean()) {
      long middle = low + (high - low) / 2;
      if (newestEpochAt(middle) < wanted) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Nodes may be far apart in their epochs, so others count only where ours has no verdict. */
  private long newestEpochAt(long number) {
    long[] newest = {-1, -1};
    read(
        number,
        (_, itsNode, itsEpoch, _, _, _) -> {
          int whose = itsNode == node ? 0 : 1;
          newest[whose] = Math.max(newest[whose], itsEpoch);
        });
    return newest[0] >= 0 ? newest[0] : newest[1];
  }

  /** Returns the number after the last that it read. */
  private long read(long from, VerdictSink sink) {
    try {
      List<StoredBlock> blocks = log.read(from, READ_BYTES);
      for (StoredBlock stored : blocks) {
        var block = new VerdictBlock(stored.bytes());
        hasMetAHole |= block.count() < block.span();
        block.replay(sink);
      }
      return blocks.isEmpty() ? Long.MAX_VALUE : blocks.getLast().end();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
