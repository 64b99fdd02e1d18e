package obligo.engine.owner;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import obligo.logic.Facts;
import obligo.planner.Lookup;
import obligo.planner.Need;
import obligo.planner.Query;
import obligo.planner.Values;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Gap;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import org.jspecify.annotations.Nullable;

/** A batch of obligations with all that has been answered, in a form that instances can read. */
public class AskedBatch implements Peers.Listener {
  private static final int NONE = -1;
  private static final int EMPTY_BYTES = 400;
  private static final int ROW_BYTES = 64;
  private static final int MATCH_BYTES = 48;

  private final Obligations obligations;
  private List<Gap> gaps = List.of();

  /** Its coverage, held in parts so that reading it costs no second look into memory. */
  private long through = Coverage.NOTHING.through();

  private List<Coverage.Late> late = List.of();

  /** Null until there is a match to keep, which most batches of the live path never have. */
  private @Nullable Kept kept;

  /** Each obligation's matches are chained from the newest back. */
  private record Kept(Matches matches, int[] newest, int[] counts, IntArrayList earlier) {}

  private long keptBytes;

  public AskedBatch(Obligations obligations) {
    this.obligations = obligations;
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
    if (kept == null) {
      kept =
          new Kept(
              new Matches(),
              new int[obligations.size()],
              new int[obligations.size()],
              new IntArrayList());
      Arrays.fill(kept.newest, NONE);
    }
    int row = news.obligation(at);
    Values report = news.report(at);
    keptBytes +=
        MATCH_BYTES + (report.isEmpty() ? 0 : InstanceRoom.bytesOf(report.words(), report.texts()));
    kept.counts[row]++;
    kept.earlier.add(kept.newest[row]);
    kept.newest[row] = kept.matches.size();
    kept.matches.add(row, news.node(at), news.epoch(at), news.value(at), news.report(at));
  }

  public int matchesOf(int row) {
    return kept == null ? 0 : kept.counts[row];
  }

  /** The heap that it takes, by estimate. */
  public long bytes() {
    return EMPTY_BYTES + (long) ROW_BYTES * obligations.size() + keptBytes;
  }

  /** Takes all of an answer but its matches. */
  public void noteCoverage(Answers answers) {
    if (!answers.gaps().isEmpty()) {
      gaps = gaps.isEmpty() ? new ArrayList<>() : gaps;
      gaps.addAll(answers.gaps());
    }
    through = answers.coverage().through();
    if (!late.isEmpty() || !answers.coverage().late().isEmpty()) {
      late = answers.coverage().late();
    }
  }

  @Override
  public void voided() {
    gaps = List.of();
    kept = null;
    keptBytes = 0;
    through = Coverage.NOTHING.through();
    late = List.of();
  }

  /** The epoch through which all nodes of a row's place have answered. */
  public long answeredThrough(int row) {
    return late.isEmpty() ? through : coverage().leastAt(obligations.nodesOf(row));
  }

  /** Whether nothing more can come for an obligation that would matter. */
  public boolean isComplete(int row) {
    return answeredThrough(row) >= obligations.to(row)
        || (kept != null && kept.newest[row] != NONE && obligations.need(row) == Need.ANY);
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

  /** Gives a slot what an obligation's answers say of some epochs. Returns the matches walked. */
  public int copyTo(Facts facts, int slot, Lookup lookup, int row, long from, long to) {
    // Coverage speaks only for the obligation's window, which may be shorter than the lookup's.
    long heard = Math.min(through, Math.min(to, obligations.to(row)));
    facts.heard(slot, heard);
    for (int i = 0; i < late.size(); i++) {
      if (late.get(i).through() < heard && isAbout(row, late.get(i).node())) {
        facts.late(slot, late.get(i).node(), late.get(i).through());
      }
    }
    return switch (lookup.query()) {
      case Query.Events events -> copyEvents(facts, slot, events, row, from, to);
      case Query.States _ -> kept == null ? 0 : copyStates(kept, facts, slot, row, to);
    };
  }

  private int copyEvents(Facts facts, int slot, Query.Events query, int row, long from, long to) {
    for (int i = 0; i < gaps.size(); i++) {
      Gap gap = gaps.get(i);
      if (gap.from() <= to && gap.to() >= from && isAbout(row, gap.node())) {
        facts.gap(slot, gap.node(), gap.from(), gap.to());
      }
    }
    if (kept == null) {
      return 0;
    }
    int walked = 0;
    for (int at = kept.newest[row]; at != NONE; at = kept.earlier.getInt(at), walked++) {
      long epoch = kept.matches.epoch(at);
      if (epoch >= from && epoch <= to) {
        copyMatch(facts, slot, query, kept.matches, at);
      }
    }
    return walked;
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

  private static int copyStates(Kept kept, Facts facts, int slot, int row, long to) {
    if (kept.newest[row] == NONE) {
      return 0;
    }
    Matches matches = kept.matches;
    var newestFirst = new IntArrayList();
    for (int at = kept.newest[row]; at != NONE; at = kept.earlier.getInt(at)) {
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
