package obligo.engine.durable.history;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.IntFunction;
import obligo.engine.owner.RunningTotals;
import obligo.model.Event;
import obligo.planner.Query;
import obligo.planner.Values;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import obligo.state.Row;

/**
 * Adds up the stored events of some epochs for a batch that {@linkplain Obligations#takesTotals
 * takes totals}. A key's events are read once for all the rows that ask one question about it, and
 * the reading can be broken off after any epoch.
 *
 * <p>A total is dated by its last match. So it serves only a row whose one window is counted or
 * summarized as a whole, as {@link RunningTotals#suitASettler} decides.
 */
final class KeyTotals {
  /** So many tests cost about as much as to read one event. */
  private static final int TESTS_A_UNIT = 16;

  private static final int NONE = -1;

  private record Subject(int question, long keyHigh, long keyLow) {}

  private final Obligations batch;
  private final int node;
  private final EventTable table;
  private final EventFiler filer;
  private final IntFunction<Query.Events> queries;
  private final long first;
  private final long last;

  /** The rows of each subject that has yet to be read to its end. */
  private final Queue<IntArrayList> unread = new ArrayDeque<>();

  /** By row, how many of the matches are its own, and which is its newest. */
  private final int[] counts;

  private final int[] newest;

  /** By row, the epoch before which it has the matches of its subject's row before it. */
  private final long[] alikeBefore;

  private Matches matches = new Matches();

  /** The epoch at which the first unread subject goes on. */
  private long next;

  private boolean isBrokenOff;
  private long tests;

  /** {@code queries} has those of the batch's questions. */
  KeyTotals(
      Obligations batch,
      int node,
      EventTable table,
      EventFiler filer,
      IntFunction<Query.Events> queries,
      long first,
      long last) {
    this.batch = batch;
    this.node = node;
    this.table = table;
    this.filer = filer;
    this.queries = queries;
    this.first = first;
    this.last = last;
    next = first;
    counts = new int[batch.size()];
    newest = new int[batch.size()];
    alikeBefore = new long[batch.size()];
    Arrays.fill(newest, NONE);
    Map<Subject, IntArrayList> subjects = new LinkedHashMap<>();
    for (int row = 0; row < batch.size(); row++) {
      if (Math.max(first, batch.from(row)) <= Math.min(last, batch.to(row))) {
        var subject = new Subject(batch.question(row), batch.keyHigh(row), batch.keyLow(row));
        IntArrayList rows = subjects.computeIfAbsent(subject, _ -> new IntArrayList(1));
        if (!rows.isEmpty()) {
          alikeBefore[row] =
              queries
                  .apply(subject.question)
                  .filter()
                  .alikeBefore(batch.arguments(rows.topInt()), batch.arguments(row));
        }
        rows.add(row);
      }
    }
    unread.addAll(subjects.values());
  }

  boolean isOver() {
    return unread.isEmpty();
  }

  int size() {
    return matches.size();
  }

  /** Gives up the matches so far. Later ones are added to none of them. */
  Matches take() {
    Matches taken = matches;
    matches = new Matches();
    Arrays.fill(newest, NONE);
    return taken;
  }

  /** Does about so much work, and returns how much. */
  long advance(long budget) {
    tests = 0;
    long mostTests = budget * TESTS_A_UNIT;
    while (tests < mostTests && !unread.isEmpty()) {
      IntArrayList rows = unread.element();
      Query.Events query = queries.apply(batch.question(rows.getInt(0)));
      long from = rows.intStream().mapToLong(batch::from).min().orElseThrow();
      long to = rows.intStream().mapToLong(batch::to).max().orElseThrow();
      tests += TESTS_A_UNIT + rows.size();
      isBrokenOff = false;
      long began = tests;
      var _ =
          table.find(
              query.index(),
              Objects.requireNonNull(filer.filed(query)).number,
              batch,
              rows.getInt(0),
              Math.max(next, from),
              Math.min(last, to),
              (stored, epoch, position) -> {
                isBrokenOff = epoch > next && tests >= mostTests && tests > began;
                next = epoch;
                if (!isBrokenOff) {
                  add(query, rows, stored, epoch, position);
                }
                return !isBrokenOff;
              });
      if (!isBrokenOff) {
        unread.remove();
        next = first;
      }
    }
    return tests / TESTS_A_UNIT;
  }

  private void add(Query.Events query, IntArrayList rows, Row stored, long epoch, int position) {
    Event event = EventFiler.readsEvents(query) ? table.eventOf(stored, filer.codec()) : null;
    Values report = event != null && query.reportsEvents() ? query.report(event) : Values.NONE;
    tests += TESTS_A_UNIT + rows.size();
    boolean passes = true;
    for (int at = 0; at < rows.size(); at++) {
      int row = rows.getInt(at);
      if (event != null && epoch >= alikeBefore[row]) {
        passes = query.matches(event, node, epoch, position, batch.arguments(row));
      }
      if (passes && batch.from(row) <= epoch && epoch <= batch.to(row)) {
        add(query, row, epoch, query.reportsEvents() ? position : 1, report);
      }
    }
  }

  private void add(Query.Events query, int row, long epoch, long value, Values report) {
    boolean mayMerge =
        newest[row] != NONE
            && (counts[row] > RunningTotals.KEPT_APART || matches.epoch(newest[row]) == epoch);
    if (!mayMerge || !RunningTotals.merge(query, matches, newest[row], epoch, value, report)) {
      newest[row] = matches.size();
      counts[row]++;
      matches.add(row, node, epoch, value, report);
    }
  }
}
