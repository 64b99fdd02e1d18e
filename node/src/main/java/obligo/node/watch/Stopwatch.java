package obligo.node.watch;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.stream.Stream;
import obligo.language.Decidability;
import obligo.language.Rule;
import obligo.model.Verdict;
import obligo.node.report.Activity;
import obligo.node.report.Activity.Percentiles;

/**
 * Times a partition's verdicts, as origins (see {@link obligo.node.report.Activity}). Any thread
 * may call {@link #logged}; the rest is for the one that reads behind the log.
 */
public final class Stopwatch {
  /** In {@link #decidableAfter}, a verdict that cannot be timed. */
  public static final long UNKNOWN = -1;

  private static final int SLICE_MS = 1000;
  private static final int WINDOW_MS = 5000;
  private static final int GRAIN_MS = 5;
  private static final int MAX_ORIGINS = 1 << 14;

  private record Stamp(long end, long atMs) {}

  /**
   * How many verdicts had each origin, in grains.
   *
   * @param byTier the same for each of the lower {@link Tiers}
   */
  private record Slice(
      long beganMs, Long2LongOpenHashMap origins, Map<Long, Long2LongOpenHashMap> byTier) {
    Slice(long beganMs) {
      this(beganMs, new Long2LongOpenHashMap(), new HashMap<>());
    }
  }

  private final long epochMs;
  private final Queue<Stamp> stamps = new ArrayBlockingQueue<>(4096);
  private final Deque<Slice> slices = new ArrayDeque<>();
  private Slice current = new Slice(0);
  private long blockMs;

  public Stopwatch(long epochMs) {
    this.epochMs = epochMs;
  }

  /** {@link Decidability#after} for each rule, and within that for each verdict. */
  public static long[] decidableAfter(List<Rule> rules) {
    return rules.stream()
        .flatMapToLong(
            rule ->
                Arrays.stream(Verdict.values()).mapToLong(verdict -> decidableAfter(rule, verdict)))
        .toArray();
  }

  private static long decidableAfter(Rule rule, Verdict verdict) {
    return Decidability.after(rule.formula(), verdict).orElse(UNKNOWN);
  }

  /** The log has reached this end. A stamp that finds no room makes its verdicts look later. */
  public void logged(long end, long nowMs) {
    var _ = stamps.offer(new Stamp(end, nowMs));
  }

  /** The verdicts that follow are of the block with this end. */
  public void beginBlock(long end, long nowMs) {
    Stamp stamp = stamps.peek();
    while (stamp != null && stamp.end < end) {
      stamps.remove();
      stamp = stamps.peek();
    }
    blockMs = stamp == null ? nowMs : stamp.atMs;
    if (slices.isEmpty() || nowMs - slices.getLast().beganMs >= SLICE_MS) {
      expire(nowMs);
      current = new Slice(nowMs);
      slices.add(current);
    }
  }

  /** The reader has come to this end. Commands that logged no verdict leave stamps too. */
  public void readTo(long end) {
    stamps.removeIf(stamp -> stamp.end <= end);
  }

  public void verdict(long decidableEpoch, long tier) {
    if (current.origins.size() < MAX_ORIGINS) {
      long origin = Math.ceilDiv(blockMs - decidableEpoch * epochMs, GRAIN_MS);
      current.origins.addTo(origin, 1);
      if (tier != Tiers.HIGHEST) {
        current.byTier.computeIfAbsent(tier, _ -> new Long2LongOpenHashMap()).addTo(origin, 1);
      }
    }
  }

  /** Over the last few seconds. */
  public Optional<Percentiles> origins(long nowMs) {
    expire(nowMs);
    return percentiles(slices.stream().map(Slice::origins));
  }

  /** The same for each of the lower tiers that has had verdicts. */
  public List<Activity.Tier> originsOfLowerTiers(long nowMs) {
    expire(nowMs);
    return slices.stream()
        .flatMap(slice -> slice.byTier.keySet().stream())
        .distinct()
        .sorted()
        .map(tier -> new Activity.Tier(tier, originsOf(tier).orElseThrow()))
        .toList();
  }

  private Optional<Percentiles> originsOf(long tier) {
    return percentiles(slices.stream().flatMap(slice -> Stream.ofNullable(slice.byTier.get(tier))));
  }

  private static Optional<Percentiles> percentiles(Stream<Long2LongOpenHashMap> counts) {
    TreeMap<Long, Long> all = new TreeMap<>();
    counts.forEach(each -> each.forEach((at, count) -> all.merge(at, count, Long::sum)));
    return all.isEmpty()
        ? Optional.empty()
        : Optional.of(new Percentiles(quantile(all, .99), quantile(all, 1)));
  }

  private void expire(long nowMs) {
    slices.removeIf(slice -> nowMs - slice.beganMs > WINDOW_MS);
  }

  private static long quantile(SortedMap<Long, Long> counts, double share) {
    double left = share * counts.values().stream().mapToLong(Long::longValue).sum();
    for (var origin : counts.entrySet()) {
      left -= origin.getValue();
      if (left <= 0) {
        return origin.getKey() * GRAIN_MS;
      }
    }
    return counts.lastKey() * GRAIN_MS;
  }
}
