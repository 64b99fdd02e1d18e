package obligo.engine.owner;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import obligo.language.Place;
import obligo.language.Value.Summary;
import obligo.logic.Formula;
import obligo.logic.SlotUse;
import obligo.model.Epochs;
import obligo.planner.Lookup;
import obligo.planner.Need;
import obligo.planner.Query;
import obligo.planner.RulePlan;
import obligo.planner.Values;
import obligo.protocol.Matches;
import org.jspecify.annotations.Nullable;

/**
 * Adds up the matches of one obligation, whose readers only count or summarize windows. Epochs
 * between which no window begins or ends are read alike, so one total for each node stands for all
 * their matches. A total is dated by its last match, so that one which is told again is still
 * known.
 */
public final class RunningTotals {
  /** A reason names the first matches of each node, so so many stay apart. */
  public static final int KEPT_APART = 8;

  /** A shorter past has few matches, even for the busiest key. */
  public static final int LONG_PAST = 1024;

  private static final int SHORT_SLIDE = 64;

  /** The matches of one node, in epochs that are read alike. */
  private record Run(int obligation, int node, long firstEpoch) {}

  private static final class Total {
    int matches;

    /** Its rows, by their value if different values are counted. */
    final Object2IntMap<Values> rows = new Object2IntOpenHashMap<>(1);
  }

  private final Query.Events query;

  /** The epochs that are read unlike the one before, as the first and last of disjoint ranges. */
  private final NavigableMap<Long, Long> edges = new TreeMap<>();

  private RunningTotals(Query.Events query) {
    this.query = query;
  }

  /** Null unless a total would tell these uses of one slot all that they need. */
  public static @Nullable RunningTotals of(Query query, List<SlotUse> uses) {
    if (!(query instanceof Query.Events events)
        || (events.reported() != null && events.reported().summary() == null)
        || !uses.stream().allMatch(RunningTotals::readsATotal)) {
      return null;
    }
    var totals = new RunningTotals(events);
    for (SlotUse use : uses) {
      totals.keepApart(use.first(), use.first() + use.slide());
      totals.keepApart(use.last() + 1 - use.slide(), use.last() + 1);
    }
    return totals;
  }

  private static boolean readsATotal(SlotUse use) {
    return use.last() < Epochs.FOREVER
        && (use.reader() instanceof Formula.Holds || use.reader() instanceof Formula.Count);
  }

  /**
   * The same for a slot of an instance whose windows count from this epoch. Null too if a window
   * slides so far that most of its epochs would stay apart.
   */
  public static @Nullable RunningTotals of(RulePlan rule, int slot, long anchor) {
    if (slot >= rule.firstStep()) {
      return null;
    }
    List<SlotUse> uses =
        SlotUse.of(rule.formula(), anchor, anchor).stream()
            .filter(use -> use.slot() == slot)
            .toList();
    return uses.stream()
            .allMatch(use -> use.slide() <= Math.max(SHORT_SLIDE, (use.last() - use.first()) / 4))
        ? of(rule.lookups().get(slot).query(), uses)
        : null;
  }

  /**
   * Whether a lookup reads one total of a long past at one node, which could add that up itself.
   * See {@link obligo.protocol.Obligations#takesTotals}.
   */
  public static boolean suitASettler(RulePlan rule, Lookup lookup) {
    if (lookup.first() > -LONG_PAST
        || lookup.need().compareTo(Need.COUNTS) < 0
        || (lookup.place() instanceof Place.Named group && group.members().size() > 1)) {
      return false;
    }
    RunningTotals totals = of(rule, lookup.slot(), 0);
    long end = lookup.last() + 1;
    return totals != null
        && !totals.countsValues()
        && totals.edges.equals(Map.of(lookup.first(), lookup.first(), end, end));
  }

  /** Those that serve all of these readers. Null if one has none, or if there is no reader. */
  public static @Nullable RunningTotals ofAll(
      IntStream readers, IntFunction<@Nullable RunningTotals> ofReader) {
    RunningTotals all = null;
    for (var each = readers.iterator(); each.hasNext(); ) {
      RunningTotals own = ofReader.apply(each.nextInt());
      if (own == null) {
        return null;
      } else if (all == null) {
        all = own;
      } else {
        own.edges.forEach(all::keepApart);
      }
    }
    return all;
  }

  /** Adds none of these epochs to an earlier one. */
  public void keepApart(long first, long last) {
    Map.Entry<Long, Long> before = edges.floorEntry(first);
    long from = before != null && before.getValue() >= first ? before.getKey() : first;
    NavigableMap<Long, Long> covered = edges.subMap(from, true, last, true);
    long to = covered.isEmpty() ? last : Math.max(last, covered.lastEntry().getValue());
    covered.clear();
    edges.put(from, to);
  }

  private long firstAlike(long epoch) {
    Map.Entry<Long, Long> edge = edges.floorEntry(epoch);
    return edge == null ? -1 : Math.min(epoch, edge.getValue());
  }

  /** The same matches in fewer rows. An obligation that has no totals keeps all of its own. */
  public static Matches addUp(Matches all, IntFunction<@Nullable RunningTotals> ofObligation) {
    var fewer = new Matches();
    fewer.reserve(all.size()); // Different values stay as many, and may be much of the heap.
    Map<Run, Total> totals = new HashMap<>();
    for (int row : byEpoch(all)) {
      RunningTotals rules = ofObligation.apply(all.obligation(row));
      if (rules == null || !rules.add(all, row, totals, fewer)) {
        fewer.add(
            all.obligation(row), all.node(row), all.epoch(row), all.value(row), all.report(row));
      }
    }
    return fewer;
  }

  /** The sort is stable, which the changes of a state rest on. */
  private static int[] byEpoch(Matches all) {
    int[] rows = IntStream.range(0, all.size()).toArray();
    IntArrays.stableSort(rows, (one, other) -> Long.compare(all.epoch(one), all.epoch(other)));
    return rows;
  }

  /** False if the match needs a row of its own, which must be the next. */
  private boolean add(Matches all, int row, Map<Run, Total> totals, Matches fewer) {
    var run = new Run(all.obligation(row), all.node(row), firstAlike(all.epoch(row)));
    Total total = totals.computeIfAbsent(run, _ -> new Total());
    if (++total.matches <= KEPT_APART || all.isDeclined(row)) {
      return false;
    }
    Values key = countsValues() ? all.report(row) : Values.NONE;
    int into = total.rows.getOrDefault(key, -1);
    if (into < 0 || !merge(query, fewer, into, all.epoch(row), all.value(row), all.report(row))) {
      total.rows.put(key, fewer.size());
      return false;
    }
    return true;
  }

  private boolean countsValues() {
    return query.reported() != null && query.reported().summary() == Summary.DISTINCT;
  }

  /** Adds a match to a row of the same or an earlier epoch. False if both are needed. */
  public static boolean merge(
      Query.Events query, Matches totals, int row, long epoch, long value, Values report) {
    if (query.reportsEvents()) {
      Values merged = query.merge(totals.report(row), report);
      if (merged == null) {
        return false;
      }
      totals.replaceReport(row, merged);
    } else {
      totals.replaceValue(row, totals.value(row) + value);
    }
    totals.replaceEpoch(row, epoch);
    return true;
  }
}
