package obligo.engine.owner;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.IntFunction;
import obligo.logic.Facts;
import obligo.logic.LateNodes;
import obligo.logic.NodeGaps;
import obligo.planner.Lookup;
import obligo.planner.Query;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Gap;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import org.jspecify.annotations.Nullable;

/** A batch of obligations with all that has been answered, in a form that instances can read. */
public class AskedBatch implements Peers.Listener {
  private record LateAtAPlace(Coverage.Late[] latestFirst, LateNodes forFacts) {}

  private static final int NONE = -1;
  private static final LateAtAPlace NONE_LATE =
      new LateAtAPlace(new Coverage.Late[0], LateNodes.NONE);
  private static final int EMPTY_BYTES = 400;
  private static final int ROW_BYTES = 64;

  /** To count the matches of a row walks them. */
  public static final int MOST_COUNTED = 32;

  private final Obligations obligations;
  private List<Gap> gaps = List.of();

  /** No gap begins sooner. A late owner hears of every member's close, long after its windows. */
  private long firstGapEpoch = Long.MAX_VALUE;

  /** Its coverage, held in parts so that reading it costs no second look into memory. */
  private long through = Coverage.NOTHING.through();

  private List<Coverage.Late> late = List.of();
  private boolean hasLate;

  /** The late nodes of each place that has been asked about since the last answer. */
  private @Nullable IdentityHashMap<int[], LateAtAPlace> lateByPlace;

  /** The same for the gaps. */
  private @Nullable IdentityHashMap<int[], NodeGaps> gapsByPlace;

  private final KeptMatches kept;

  /** By row, its newest match. Null until there is one to keep. */
  private int @Nullable [] newest;

  public AskedBatch(Obligations obligations, KeptMatches kept) {
    this.obligations = obligations;
    this.kept = kept;
  }

  public Obligations obligations() {
    return obligations;
  }

  public Coverage coverage() {
    return new Coverage(through, late);
  }

  /** The epoch through which all nodes have answered that are not late. */
  public long through() {
    return through;
  }

  @Override
  public void answered(Answers answers) {
    for (int i = 0; i < answers.matches().size(); i++) {
      keep(answers.matches(), i);
    }
    noteCoverage(answers);
  }

  /** Takes one match of an answer. It is an error to read a row that has had one left out. */
  public void keep(Matches news, int at) {
    if (newest == null) {
      newest = new int[obligations.size()];
      Arrays.fill(newest, NONE);
    }
    int row = news.obligation(at);
    newest[row] = kept.add(news, at, newest[row]);
  }

  /** Takes all its matches out, and returns them with totals in place of those that have some. */
  Matches takeTotals(IntFunction<@Nullable RunningTotals> ofRow) {
    var all = new Matches();
    var totals = new Int2ObjectOpenHashMap<@Nullable RunningTotals>();
    var newestFirst = new IntArrayList();
    Matches old = kept.rows;
    for (int row = 0; newest != null && row < obligations.size(); row++) {
      for (int at = newestOf(row); at != NONE; at = kept.earlier(at)) {
        newestFirst.add(at);
      }
      RunningTotals own = newestFirst.size() > RunningTotals.KEPT_APART ? ofRow.apply(row) : null;
      if (own != null) {
        totals.put(row, own);
      }
      while (!newestFirst.isEmpty()) {
        int at = newestFirst.popInt();
        all.add(row, old.node(at), old.epoch(at), old.value(at), old.report(at));
      }
    }
    newest = null;
    return totals.isEmpty() ? all : RunningTotals.addUp(all, totals::get);
  }

  private int newestOf(int row) {
    return newest == null ? NONE : newest[row];
  }

  /** How many matches a row has kept, if that is no more than a few dozen. */
  public int matchesOf(int row) {
    return matchesOf(row, MOST_COUNTED);
  }

  /** The same, counting up to so many. */
  public int matchesOf(int row, int most) {
    int count = 0;
    for (int at = newestOf(row); at != NONE && count < most; at = kept.earlier(at)) {
      count++;
    }
    return count;
  }

  /** The sum of one word of a row's reports in some epochs. It throws if that overflows. */
  public long sumOf(int row, int word, long from, long to) {
    long sum = 0;
    for (int at = newestOf(row); at != NONE; at = kept.earlier(at)) {
      if (kept.rows.epoch(at) >= from && kept.rows.epoch(at) <= to) {
        sum = Math.addExact(sum, kept.rows.report(at).words()[word]);
      }
    }
    return sum;
  }

  public boolean hasGaps() {
    return !gaps.isEmpty();
  }

  /** The heap that it takes without its matches, by estimate. */
  public long bytes() {
    return EMPTY_BYTES + (long) ROW_BYTES * obligations.size();
  }

  /** Takes all of an answer but its matches. */
  public void noteCoverage(Answers answers) {
    if (!answers.gaps().isEmpty()) {
      gaps = gaps.isEmpty() ? new ArrayList<>() : gaps;
      gaps.addAll(answers.gaps());
      answers.gaps().forEach(gap -> firstGapEpoch = Math.min(firstGapEpoch, gap.from()));
      gapsByPlace = null;
    }
    note(answers.coverage());
  }

  @Override
  public void heardSilence(Coverage coverage) {
    note(coverage);
  }

  private void note(Coverage coverage) {
    through = coverage.through();
    if (hasLate || !coverage.late().isEmpty()) {
      lateByPlace = late.equals(coverage.late()) ? lateByPlace : null;
      late = coverage.late();
      hasLate = !late.isEmpty();
    }
  }

  @Override
  public void voided() {
    gaps = List.of();
    firstGapEpoch = Long.MAX_VALUE;
    gapsByPlace = null;
    newest = null;
    note(Coverage.NOTHING);
  }

  /** The epoch through which all nodes of a row's place have answered. */
  public long answeredThrough(int row) {
    Coverage.Late[] own = lateAt(row);
    return own.length == 0 ? through : Math.min(through, own[0].through());
  }

  /**
   * The late nodes of a row's place, the furthest behind first. Rows of one place share the array,
   * so that a large group that is out of step costs each of them nothing. Do not change it.
   */
  public Coverage.Late[] lateAt(int row) {
    return lateAtThePlaceOf(row).latestFirst();
  }

  private LateAtAPlace lateAtThePlaceOf(int row) {
    if (!hasLate) {
      return NONE_LATE;
    }
    int[] place = obligations.nodesOf(row);
    if (lateByPlace == null) {
      lateByPlace = new IdentityHashMap<>(2);
    }
    LateAtAPlace own = lateByPlace.get(place);
    if (own == null) {
      Coverage.Late[] all =
          late.stream()
              .filter(each -> isAbout(row, each.node()))
              .sorted(Comparator.comparingLong(Coverage.Late::through))
              .toArray(Coverage.Late[]::new);
      own =
          all.length == 0
              ? NONE_LATE
              : new LateAtAPlace(
                  all,
                  LateNodes.of(
                      Arrays.stream(all).map(it -> new LateNodes.Late(it.node(), it.through()))));
      lateByPlace.put(place, own);
    }
    return own;
  }

  /** Whether nothing more can come for an obligation that would matter. */
  public boolean isComplete(int row) {
    return answeredThrough(row) >= obligations.to(row)
        || (newestOf(row) != NONE && obligations.needsAny(row));
  }

  /** Whether a gap lies in a row's window, at a node of its place. */
  public boolean touches(Gap gap, int row) {
    return gap.from() <= obligations.to(row)
        && gap.to() >= obligations.from(row)
        && isAbout(row, gap.node());
  }

  private boolean isAbout(int row, int node) {
    return !obligations.isMixed() || Arrays.binarySearch(obligations.nodesOf(row), node) >= 0;
  }

  /** Gives a slot what an obligation's answers say of some epochs. Returns the facts walked. */
  public int copyTo(Facts facts, int slot, Lookup lookup, int row, long from, long to) {
    // Coverage speaks only for the obligation's window, which may be shorter than the lookup's.
    long heard = Math.min(through, Math.min(to, obligations.to(row)));
    facts.heard(slot, heard, lateAtThePlaceOf(row).forFacts());
    return switch (lookup.query()) {
      case Query.Events events -> copyEvents(facts, slot, events, row, from, to);
      case Query.States _ -> copyStates(facts, slot, row, to);
    };
  }

  private int copyEvents(Facts facts, int slot, Query.Events query, int row, long from, long to) {
    int walked = gaps.isEmpty() || to < firstGapEpoch ? 0 : copyGaps(facts, slot, row, from, to);
    for (int at = newestOf(row); at != NONE; at = kept.earlier(at), walked++) {
      long epoch = kept.rows.epoch(at);
      if (epoch >= from && epoch <= to) {
        copyMatch(facts, slot, query, kept.rows, at);
      }
    }
    return walked;
  }

  /** Rows of one place share its gaps, so that the closes of a large group cost each little. */
  private int copyGaps(Facts facts, int slot, int row, long from, long to) {
    if (gapsByPlace == null) {
      gapsByPlace = new IdentityHashMap<>(2);
    }
    int walked = 0;
    NodeGaps own = gapsByPlace.get(obligations.nodesOf(row));
    if (own == null) {
      own = new NodeGaps();
      for (Gap gap : gaps) {
        if (isAbout(row, gap.node())) {
          own.add(gap.node(), gap.from(), gap.to());
        }
      }

      gapsByPlace.put(obligations.nodesOf(row), own);
      walked = gaps.size();
    }
    int before = facts.size(slot);
    facts.gaps(slot, own, from, to);
    return walked + facts.size(slot) - before;
  }

  /** Gives a slot one row of an answer about events. */
  public static void copyMatch(Facts facts, int slot, Query.Events query, Matches matches, int at) {
    if (query.reportsEvents()) {
      facts.event(
          slot,
          matches.node(at),
          matches.epoch(at),
          (int) matches.value(at),
          query.eventOf(matches.report(at)));
    } else {
      facts.match(slot, matches.node(at), matches.epoch(at), matches.value(at));
    }
  }

  private int copyStates(Facts facts, int slot, int row, long to) {
    if (newestOf(row) == NONE) {
      return 0;
    }
    Matches matches = kept.rows;
    var newestFirst = new IntArrayList();
    for (int at = newestOf(row); at != NONE; at = kept.earlier(at)) {
      if (matches.epoch(at) <= to) {
        newestFirst.add(at);
      }
    }
    int walked = newestFirst.size();
    var valueAtNode = new Int2IntOpenHashMap(2);
    valueAtNode.defaultReturnValue(Matches.OFF);
    while (!newestFirst.isEmpty()) {
      int at = newestFirst.popInt();
      int value = (int) matches.value(at);
      int was = valueAtNode.put(matches.node(at), value);
      copyChange(facts, slot, matches.node(at), matches.epoch(at), was, value);
    }
    return walked;
  }

  /** Gives a slot one row of an answer about a state, which had another value or the same. */
  public static void copyChange(Facts facts, int slot, int node, long epoch, int was, int value) {
    if (value != was) {
      facts.state(
          slot,
          node,
          epoch,
          Boolean.compare(value == Matches.ON, was == Matches.ON),
          Boolean.compare(value == Matches.UNKNOWN, was == Matches.UNKNOWN));
    }
  }
}
