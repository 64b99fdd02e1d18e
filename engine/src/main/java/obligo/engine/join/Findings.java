package obligo.engine.join;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import obligo.model.Epochs;
import obligo.planner.Need;
import obligo.planner.Query;
import obligo.planner.Values;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Gap;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;

/** The matches and gaps that have been found for one batch, and wait for its next answer. */
public final class Findings {
  private static final Matches NO_MATCHES = new Matches();

  private final Obligations rows;
  private final long firstEpoch;
  private final long lastEpoch;

  /** The rows that needed any one match, and have it. */
  private final boolean[] satisfied;

  private int unsatisfied;
  private long tests;
  private Matches matches = NO_MATCHES;
  private final List<Gap> gaps = new ArrayList<>();

  public Findings(Obligations rows) {
    this.rows = rows;
    firstEpoch = rows.firstEpoch();
    lastEpoch = rows.lastEpoch();
    satisfied = new boolean[rows.size()];
    unsatisfied = rows.size();
  }

  public long firstEpoch() {
    return firstEpoch;
  }

  public long lastEpoch() {
    return lastEpoch;
  }

  /** Whether a node is of the batch's place. */
  public boolean isAbout(int node) {
    return Arrays.binarySearch(rows.nodes(), node) >= 0;
  }

  /** Whether a row could use a match of this epoch or a later one. */
  public boolean wants(int row, long epoch) {
    return !satisfied[row] && rows.to(row) >= epoch;
  }

  /** See {@link Watches.Watcher#touch}. */
  public long touch(int row) {
    return rows.question(row) + rows.to(row) + (satisfied[row] ? 1 : 0);
  }

  /** Whether nothing after this epoch matters to the batch. */
  public boolean isCompleteAt(long epoch) {
    return epoch >= lastEpoch || unsatisfied == 0;
  }

  /** A running count of the events that it has tested. */
  public long tests() {
    return tests;
  }

  public int size() {
    return matches.size() + gaps.size();
  }

  /** Finds the events that a run has for one row, from an epoch on. */
  public void search(int row, Query.Events query, Run run, long fromEpoch, long mostTests) {
    long from = Math.max(rows.from(row), fromEpoch);
    if (from > run.span().to() || rows.to(row) < run.span().from()) {
      return;
    }
    long high = Run.filedHigh(rows.keyHigh(row), query.index());
    if (rows.prefixBits(row) == 0) {
      int start = run.find(high, Run.filedLow(rows.keyLow(row), query.index()), from);
      if (start >= 0) {
        searchKey(row, query, run, start, from, mostTests);
      }
      return;
    }
    long rest = -1L >>> rows.prefixBits(row);
    for (int at = run.firstFrom(high & ~rest);
        at < run.size() && ((run.high(at) ^ high) & ~rest) == 0;
        at = run.endOfKey(at)) {
      searchKey(row, query, run, at, from, mostTests);
    }
  }

  /** The same, for the key of one of the run's rows and from there on, if the key fits. */
  public void searchKey(
      int row, Query.Events query, Run run, int at, long fromEpoch, long mostTests) {
    long before = tests;
    long high = run.high(at);
    long low = run.low(at);
    boolean isWhole = rows.prefixBits(row) == 0;
    if (low != Run.filedLow(isWhole ? rows.keyLow(row) : low, query.index())) {
      return;
    }
    int first = matches.size();
    int start = run.seek(at, high, low, Math.max(rows.from(row), fromEpoch));
    while (run.has(start, high, low) && wants(row, run.epoch(start))) {
      int end = run.seek(start + 1, high, low, run.epoch(start) + 1);
      end = run.endOfNode(start, end);
      if (Run.needsEvents(query) && tests - before + (end - start) > mostTests) {
        matches().add(row, run.node(start), run.epoch(start), Matches.DECLINED);
        satisfied[row] = true;
        unsatisfied--;
      } else if (isAbout(run.node(start))) {
        int count = Run.needsEvents(query) ? test(row, query, run, start, end) : end - start;
        if (count > 0 && !query.reportsEvents()) {
          // A number that nobody needs would cost a hot key a byte in each epoch.
          boolean isCounted = rows.need(row).compareTo(Need.EPOCHS) > 0;
          count(row, run.node(start), run.epoch(start), isCounted ? count : 1);
        }
      }
      start = end;
    }
    for (int match = first; !isWhole && match < matches.size(); match++) {
      matches.setWitness(match, Matches.witnessOf(run.keyHigh(at, query.index()), low));
    }
  }

  /** Adds a count, to the last match if that is of the same epoch and nodes do not matter. */
  private void count(int row, int node, long epoch, int count) {
    int last = matches.size() - 1;
    if (last >= 0
        && matches.obligation(last) == row
        && matches.epoch(last) == epoch
        && rows.prefixBits(row) == 0
        && rows.need(row) != Need.NODES) {
      matches.addToCount(last, count);
    } else {
      add(row, node, epoch, count, Values.NONE);
    }
  }

  /** Counts as many of one epoch's events that pass the filter as the row needs to know of. */
  private int test(int row, Query.Events query, Run run, int start, int end) {
    int count = 0;
    long epoch = run.epoch(start);
    for (int at = start; at < end; at++) {
      tests++;
      if (query.matches(
          run.event(at), run.node(at), epoch, run.position(at), rows.arguments(row))) {
        count++;
        if (query.reportsEvents()) {
          Values report = query.report(run.event(at));
          if (count == 1 || !mergeIntoLast(query, run.node(at), report)) {
            add(row, run.node(at), epoch, run.position(at), report);
          }
        } else if (rows.need(row) == Need.ANY || rows.need(row) == Need.EPOCHS) {
          break;
        }
      }
    }
    return count;
  }

  /** So a sum costs a row for each node and epoch, however hot its key is. */
  private boolean mergeIntoLast(Query.Events query, int node, Values report) {
    int last = matches.size() - 1;
    Values merged = matches.node(last) == node ? query.merge(matches.report(last), report) : null;
    if (merged != null) {
      matches.replaceReport(last, merged);
    }
    return merged != null;
  }

  /** Adds a row of {@link Matches}, unless its obligation needs no more. */
  public void add(int row, int node, long epoch, long value, Values report) {
    if (!satisfied[row]) {
      matches().add(row, node, epoch, value, report);
      if (rows.needsAny(row)) {
        satisfied[row] = true;
        unsatisfied--;
      }
    }
  }

  /** The matches of the next answer, to be added to. */
  public Matches matches() {
    if (matches.size() == 0) {
      matches = new Matches();
    }
    return matches;
  }

  /** Adds what the batch could read of a gap, from an epoch on. */
  public void add(Gap gap, long fromEpoch) {
    long from = Math.max(gap.from(), Math.max(firstEpoch, fromEpoch));
    if (from <= Math.min(gap.to(), lastEpoch)) {
      // A close stays apart, since it tells how far its node came.
      boolean continues =
          gap.to() < Epochs.FOREVER
              && !gaps.isEmpty()
              && gaps.getLast().node() == gap.node()
              && gaps.getLast().to() == from - 1;
      gaps.add(new Gap(gap.node(), continues ? gaps.removeLast().from() : from, gap.to()));
    }
  }

  /** Makes an answer of all that it holds, and then holds nothing. */
  public Answers take(Coverage coverage) {
    var answers = new Answers(matches.byObligation(), List.copyOf(gaps), coverage);
    matches = NO_MATCHES;
    gaps.clear();
    return answers;
  }
}
