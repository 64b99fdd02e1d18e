package obligo.engine.hub;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import obligo.language.State;
import obligo.logic.Facts;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.planner.Need;
import obligo.planner.Query;
import obligo.planner.Values;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Gap;
import obligo.protocol.KeyDigest;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import obligo.protocol.Question;
import org.jspecify.annotations.Nullable;

/**
 * A batch whose answers are held to the coverage invariant, by reading the traces in the plainest
 * way. Every key is the first word of its event.
 */
final class CheckedBatch implements Peers.Listener {
  private record Told(int node, long epoch, long value, Values report) {}

  @SuppressWarnings("ArrayRecordComponent") // Nobody changes or compares it.
  private record Row(
      int[] nodes,
      long key,
      Query query,
      Need need,
      Values arguments,
      long from,
      long to,
      List<Told> told) {
    boolean isAbout(int node) {
      return Arrays.binarySearch(nodes, node) >= 0;
    }
  }

  final Obligations obligations;
  private final List<TraceJournal> journals;

  /** From this epoch on, all nodes are closed and nothing changes. */
  private final long lastChecked;

  private final boolean hasPast;
  private final List<Row> rows = new ArrayList<>();
  private final List<Gap> gaps = new ArrayList<>();
  private @Nullable Known known;
  private Coverage coverage = Coverage.NOTHING;
  private boolean ended;

  CheckedBatch(int[] nodes, List<TraceJournal> journals, boolean hasPast) {
    this(new Obligations(nodes), journals, hasPast);
  }

  CheckedBatch(Obligations empty, List<TraceJournal> journals, boolean hasPast) {
    obligations = empty;
    this.journals = journals;
    lastChecked = journals.stream().mapToLong(TraceJournal::end).max().orElseThrow();
    this.hasPast = hasPast;
  }

  void add(Query query, Need need, long key, Values arguments, long from, long to) {
    add(obligations.nodes(), query, need, key, arguments, from, to);
  }

  void add(int[] nodes, Query query, Need need, long key, Values arguments, long from, long to) {
    var digest = new KeyDigest(TestCluster.SECRET);
    if (query instanceof Query.States) {
      digest.beginKeyOfState();
    }
    digest.word(key);
    digest.finish();
    int question = obligations.number(new Question(query.name(), need));
    int row = obligations.add(question, digest.high(), digest.low(), arguments, from, to);
    if (obligations.isMixed()) {
      obligations.setPlace(row, nodes);
    }
    rows.add(new Row(nodes, key, query, need, arguments, from, to, new ArrayList<>()));
  }

  boolean hasEnded() {
    return ended;
  }

  Coverage coverage() {
    return coverage;
  }

  @Override
  public void answered(Answers answers) {
    require(!ended, "an answer follows the last", answers);
    ended = answers.isLast();
    Matches matches = answers.matches();
    for (int at = 0; at < matches.size(); at++) {
      var told =
          new Told(matches.node(at), matches.epoch(at), matches.value(at), matches.report(at));
      Row row = rows.get(matches.obligation(at));
      require(told.node == Facts.ANY_NODE || row.isAbout(told.node), "a match is elsewhere", told);
      long covered =
          told.node == Facts.ANY_NODE ? coverage.leastAt(row.nodes) : of(coverage, told.node);
      require(Math.max(told.epoch, row.from) > covered, "a match follows its coverage", told);
      require(told.epoch <= row.to, "a match is after its window", told);
      require(
          obligations.isMixed()
              || obligations.nodes().length > 1
              || told.epoch <= answers.coverage().through(),
          "a node's match is beyond its coverage",
          told);
      row.told.add(told);
      if (row.query instanceof Query.Events) {
        require(
            told.epoch >= row.from
                && toldCount(row, told.node, told.epoch) <= trueCount(row, told.node, told.epoch),
            "a match is false or repeated",
            row);
      }
    }
    gaps.addAll(answers.gaps());
    Coverage before = coverage;
    coverage = answers.coverage();
    for (int node : obligations.nodes()) {
      require(of(coverage, node) >= of(before, node), "coverage goes back", coverage);
      rows.forEach(row -> check(row, node, of(before, node), of(coverage, node)));
    }
    rows.forEach(
        row -> check(row, Facts.ANY_NODE, before.leastAt(row.nodes), coverage.leastAt(row.nodes)));
  }

  @Override
  public void voided() {
    throw new AssertionError("no hub is lost");
  }

  /** For when nothing is on its way: all that is due of each node must have been told. */
  void requireUpToDate() {
    for (int node : obligations.nodes()) {
      long reached = journals.get(node).next() - (journals.get(node).closed() ? 0 : 1);
      for (int number = 0; number < rows.size(); number++) {
        Row row = rows.get(number);
        boolean isDue =
            row.isAbout(node)
                && (row.need != Need.ANY || row.told.isEmpty())
                && reached >= (obligations.isDueAtEnd(number) ? row.to : row.from);
        require(
            !isDue || of(coverage, node) >= Math.min(reached, row.to),
            "an answer is overdue",
            List.of(node, reached, coverage, row));
        check(row, node, of(coverage, node), reached);
      }
    }
  }

  private void check(Row row, int node, long after, long through) {
    if ((row.need == Need.ANY && !row.told.isEmpty())
        || (node != Facts.ANY_NODE && !row.isAbout(node))) {
      return;
    }
    long last = Math.min(Math.min(through, row.to), Math.max(row.from, lastChecked));
    for (long epoch = Math.max(after + 1, row.from); epoch <= last; epoch++) {
      if (row.query instanceof Query.Events query) {
        checkEvents(row, query, node, epoch);
      } else if (node != Facts.ANY_NODE) {
        checkState(row, ((Query.States) row.query).state(), node, epoch);
      }
    }
  }

  private void checkEvents(Row row, Query.Events query, int node, long epoch) {
    long truth = trueCount(row, node, epoch);
    long told = toldCount(row, row.need.compareTo(Need.NODES) < 0 ? Facts.ANY_NODE : node, epoch);
    require(
        told >= (row.need.compareTo(Need.COUNTS) < 0 ? Math.min(1, truth) : truth),
        "a match is missing in epoch " + epoch,
        row);
    if (node == Facts.ANY_NODE) {
      return;
    }
    Batch saved = journals.get(node).truthAt(epoch);
    long gapsTold =
        gaps.stream()
            .filter(gap -> gap.node() == node && gap.from() <= epoch && epoch <= gap.to())
            .count();
    require(
        gapsTold == (saved.end() == Batch.End.SEAL ? 0 : 1), "gaps are wrong in " + epoch, gaps);
    int[] positions = positions(row, node, epoch);
    for (int position : query.reportsEvents() && !isSum(row) ? positions : new int[0]) {
      Values report = query.report(saved.events().get(position));
      require(row.told.contains(new Told(node, epoch, position, report)), "a report is wrong", row);
    }
    if (isSum(row) && positions.length > 0) {
      long sum =
          Arrays.stream(positions)
              .mapToLong(at -> query.report(saved.events().get(at)).words()[0])
              .sum();
      var expected =
          new Told(node, epoch, positions[0], new Values(new long[] {sum}, Event.NO_TEXTS));
      require(row.told.contains(expected), "a report is wrong", row);
    }
  }

  private void checkState(Row row, State state, int node, long epoch) {
    long value = Matches.OFF;
    long since = -1;
    for (Told told : row.told) {
      if (told.node == node) {
        require(told.epoch >= since, "changes are out of order", row);
        since = told.epoch;
        value = since <= epoch ? told.value : value;
      }
    }
    require(
        value == trueState(state, row.key, node, epoch),
        "node " + node + " has another value in " + epoch,
        row);
  }

  /** A value that has been worked out. The next epoch's is usually asked for next. */
  private record Known(State state, long key, int node, long epoch, int value) {}

  private int trueState(State state, long key, int node, long epoch) {
    known = new Known(state, key, node, epoch, searchBack(state, key, node, epoch));
    return known.value;
  }

  private int searchBack(State state, long key, int node, long epoch) {
    for (long at = epoch; at >= 0; at--) {
      if (known != null && known.equals(new Known(state, key, node, at, known.value))) {
        return known.value;
      }
      Batch saved = journals.get(node).truthAt(at);
      if (saved.end() != Batch.End.SEAL) {
        return Matches.UNKNOWN;
      }
      for (Event event : saved.events().reversed()) {
        if (event.words()[0] == key && event.type() == state.from().id()) {
          return Matches.ON;
        } else if (event.words()[0] == key && event.type() == state.to().id()) {
          return Matches.OFF;
        }
      }
      if (saved.restate()) {
        return Matches.OFF;
      }
    }
    return hasPast ? Matches.UNKNOWN : Matches.OFF;
  }

  private static long toldCount(Row row, int node, long epoch) {
    return row.told.stream()
        .filter(told -> told.epoch == epoch && (node == Facts.ANY_NODE || told.node == node))
        .mapToLong(told -> row.need == Need.EVENTS ? 1 : told.value)
        .sum();
  }

  private long trueCount(Row row, int node, long epoch) {
    return node == Facts.ANY_NODE
        ? Arrays.stream(row.nodes).mapToLong(each -> trueCount(row, each, epoch)).sum()
        : Math.min(positions(row, node, epoch).length, isSum(row) ? 1 : Integer.MAX_VALUE);
  }

  /**
   * The sum has one report for each node and epoch. The other query with reports has two fields.
   */
  private static boolean isSum(Row row) {
    return row.query instanceof Query.Events query
        && query.reportsEvents()
        && query.fieldsRead().size() == 1;
  }

  private int[] positions(Row row, int node, long epoch) {
    var query = (Query.Events) row.query;
    List<Event> events = journals.get(node).truthAt(epoch).events();
    return IntStream.range(0, events.size())
        .filter(at -> events.get(at).type() == query.index().type().id())
        .filter(at -> events.get(at).words()[0] == row.key)
        .filter(at -> query.matches(events.get(at), node, epoch, at, row.arguments))
        .toArray();
  }

  private static long of(Coverage coverage, int node) {
    return coverage.late().stream()
        .filter(late -> late.node() == node)
        .mapToLong(Coverage.Late::through)
        .findAny()
        .orElse(coverage.through());
  }

  private static void require(boolean holds, String problem, Object about) {
    if (!holds) {
      throw new AssertionError(problem + ": " + about);
    }
  }
}
