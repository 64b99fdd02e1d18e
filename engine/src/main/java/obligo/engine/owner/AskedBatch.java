package obligo.engine.owner;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import obligo.logic.Facts;
import obligo.planner.Lookup;
import obligo.planner.Need;
import obligo.planner.Query;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Gap;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;

/** A batch of obligations with all that has been answered, in a form that instances can read. */
public final class AskedBatch implements Peers.Listener {
  private static final int NONE = -1;

  private final Obligations obligations;
  private final List<Gap> gaps = new ArrayList<>();

  /** Each obligation's matches are chained from the newest back. */
  private final IntArrayList newestMatch = new IntArrayList();

  private final IntArrayList earlierMatch = new IntArrayList();
  private Matches matches = new Matches();
  private Coverage coverage = Coverage.NOTHING;

  public AskedBatch(Obligations obligations) {
    this.obligations = obligations;
  }

  public Obligations obligations() {
    return obligations;
  }

  public Coverage coverage() {
    return coverage;
  }

  @Override
  public void answered(Answers answers) {
    Matches news = answers.matches();
    for (int i = 0; i < news.size(); i++) {
      int row = news.obligation(i);
      while (newestMatch.size() <= row) {
        newestMatch.add(NONE);
      }
      earlierMatch.add(newestMatch.set(row, matches.size()));
      matches.add(row, news.node(i), news.epoch(i), news.value(i), news.report(i));
    }
    gaps.addAll(answers.gaps());
    coverage = answers.coverage();
  }

  @Override
  public void voided() {
    gaps.clear();
    newestMatch.clear();
    earlierMatch.clear();
    matches = new Matches();
    coverage = Coverage.NOTHING;
  }

  /** Whether nothing more can come for an obligation that would matter. */
  public boolean isComplete(int row) {
    return coverage.least() >= obligations.to(row)
        || (newestMatchOf(row) != NONE && obligations.need(row) == Need.ANY);
  }

  /** Gives a slot what an obligation's answers say of some epochs. Returns the matches walked. */
  public int copyTo(Facts facts, int slot, Lookup lookup, int row, long from, long to) {
    // Coverage speaks only for the obligation's window, which may be shorter than the lookup's.
    long through = Math.min(coverage.through(), Math.min(to, obligations.to(row)));
    facts.heard(slot, through);
    for (int i = 0; i < coverage.late().size(); i++) {
      Coverage.Late late = coverage.late().get(i);
      if (late.through() < through) {
        facts.late(slot, late.node(), late.through());
      }
    }
    return switch (lookup.query()) {
      case Query.Events events -> copyEvents(facts, slot, events, row, from, to);
      case Query.States _ -> copyStates(facts, slot, row, to);
      case Query.Part _ -> throw new IllegalArgumentException("No part of a rule is asked whole");
    };
  }

  private int copyEvents(Facts facts, int slot, Query.Events query, int row, long from, long to) {
    for (int i = 0; i < gaps.size(); i++) {
      Gap gap = gaps.get(i);
      if (gap.from() <= to && gap.to() >= from) {
        facts.gap(slot, gap.node(), gap.from(), gap.to());
      }
    }
    int walked = 0;
    for (int at = newestMatchOf(row); at != NONE; at = earlierMatch.getInt(at), walked++) {
      long epoch = matches.epoch(at);
      if (epoch < from || epoch > to) {
        continue;
      }
      copyMatch(facts, slot, query, matches, at);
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

  private int copyStates(Facts facts, int slot, int row, long to) {
    if (newestMatchOf(row) == NONE) {
      return 0;
    }
    var newestFirst = new IntArrayList();
    for (int at = newestMatchOf(row); at != NONE; at = earlierMatch.getInt(at)) {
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
      if (value != was) {
        facts.state(
            slot,
            matches.node(at),
            matches.epoch(at),
            Boolean.compare(value == Matches.ON, was == Matches.ON),
            Boolean.compare(value == Matches.UNKNOWN, was == Matches.UNKNOWN));
      }
    }
    return walked;
  }

  /** Gives each node of the place that has not answered through an epoch, with its own. */
  public void forEachBehind(long epoch, Consumer<Coverage.Late> visitor) {
    Map<Integer, Long> behind = new TreeMap<>();
    for (int node : coverage.through() < epoch ? obligations.nodes() : new int[0]) {
      behind.put(node, coverage.through());
    }
    coverage.late().stream()
        .filter(late -> late.through() < epoch)
        .forEach(late -> behind.put(late.node(), late.through()));
    behind.forEach((node, through) -> visitor.accept(new Coverage.Late(node, through)));
  }

  private int newestMatchOf(int row) {
    return row < newestMatch.size() ? newestMatch.getInt(row) : NONE;
  }
}
