package obligo.engine.settler;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import obligo.model.Epochs;
import obligo.planner.Need;
import obligo.planner.Query;
import obligo.protocol.Answerer.Reply;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Gap;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import org.jspecify.annotations.Nullable;

/**
 * A batch of obligations that a node is answering. Every epoch through {@link #through} has been
 * searched for all of it, and each is searched once, be it by a lookup or in a {@link Join}.
 */
final class OpenBatch {
  private static final byte NOT_TOLD = -1;
  private static final byte SATISFIED = -2;

  private final int node;
  private final Obligations rows;
  private final Reply reply;
  private final long lastEpoch;

  /** Each question has an entry in one of these two. */
  private final Query.@Nullable Events[] queries;

  private final @Nullable StateHistory[] histories;

  /** For a state's row, the value last told. For another, whether it needs no more matches. */
  private final byte[] progress;

  private final IntArrayList stateRows = new IntArrayList(0);
  private final DueEpochs dueEpochs = new DueEpochs();
  private int unsatisfied;
  private long through;
  private long toldThrough;
  private Matches matches = new Matches();
  private final List<Gap> gaps = new ArrayList<>();
  private boolean ended;

  /** {@code asked} has the query of each of the batch's questions. */
  OpenBatch(int node, Request request, List<Query> asked, NodeStates states) {
    this.node = node;
    rows = request.batch();
    reply = request.reply();
    queries = new Query.Events[asked.size()];
    histories = new StateHistory[asked.size()];
    for (int question = 0; question < queries.length; question++) {
      switch (asked.get(question)) {
        case Query.Events events -> queries[question] = events;
        case Query.States state -> histories[question] = states.historyOf(state.state());
        case Query.Part part ->
            throw new IllegalArgumentException("a settler cannot judge " + part.subject());
      }
    }
    long first = Epochs.FOREVER;
    long last = -1;
    for (int row = 0; row < rows.size(); row++) {
      first = Math.min(first, rows.from(row));
      last = Math.max(last, rows.to(row));
      dueEpochs.add(rows.need(row) == Need.ANY ? rows.to(row) : rows.from(row), rows.to(row));
      if (queries[rows.question(row)] == null) {
        stateRows.add(row);
      }
    }
    lastEpoch = last;
    through = Math.max(request.answeredThrough(), first - 1);
    toldThrough = through;
    unsatisfied = rows.size();
    progress = new byte[rows.size()];
    Arrays.fill(progress, request.answeredThrough() < 0 ? (byte) Matches.OFF : NOT_TOLD);
  }

  int size() {
    return rows.size();
  }

  long through() {
    return through;
  }

  /** Whether its last answer has been sent, or no more are wanted. */
  boolean hasEnded() {
    return ended || reply.isCancelled();
  }

  /** Whether no later epoch matters to it. */
  boolean isComplete() {
    return through >= lastEpoch || unsatisfied == 0;
  }

  boolean hasCredit() {
    return reply.hasCredit();
  }

  int unsent() {
    return matches.size() + gaps.size();
  }

  /** Whether all the states that it reads are known through this epoch. */
  boolean hasStatesThrough(long epoch) {
    for (StateHistory history : histories) {
      if (history != null && history.next() <= epoch) {
        return false;
      }
    }
    return true;
  }

  /** Whether a row could use a matching event of this epoch or a later one. */
  boolean wantsEvents(int row, long epoch) {
    return rows.to(row) >= epoch
        && progress[row] != SATISFIED
        && queries[rows.question(row)] != null;
  }

  /** The first half of the digest under which a row's events are filed. */
  long filedHigh(int row) {
    return rows.keyHigh(row) ^ queryOf(row).index().name().high();
  }

  private Query.Events queryOf(int row) {
    return requireNonNull(queries[rows.question(row)]);
  }

  /** Searches the run that holds its next epoch, by looking up each row's key. */
  void lookUp(Run run) {
    for (int row = 0; row < rows.size(); row++) {
      if (wantsEvents(row, through + 1)) {
        match(row, run);
      }
    }
    noteGaps(run);
    advance(run.span().to());
  }

  /** Finds what a run has for one row that {@link #wantsEvents}. All matches are found here. */
  void match(int row, Run run) {
    if (rows.from(row) > run.span().to()) {
      return;
    }
    Query.Events query = queryOf(row);
    long high = filedHigh(row);
    long low = rows.keyLow(row) ^ query.index().name().low();
    int start = run.find(high, low, Math.max(rows.from(row), through + 1));
    while (start >= 0 && run.has(start, high, low) && run.epoch(start) <= rows.to(row)) {
      long epoch = run.epoch(start);
      int end = run.seek(start + 1, high, low, epoch + 1);
      int count = Filer.readsEvents(query) ? test(row, query, run, start, end) : end - start;
      if (count > 0 && !query.reportsEvents()) {
        matches.add(row, node, epoch, count);
        if (rows.need(row) == Need.ANY) {
          progress[row] = SATISFIED;
          unsatisfied--;
          return;
        }
      }
      start = end;
    }
  }

  /** Counts as many of one epoch's events that pass the filter as the row needs to know of. */
  private int test(int row, Query.Events query, Run run, int start, int end) {
    int count = 0;
    for (int at = start; at < end; at++) {
      if (query.matches(
          run.event(at), node, run.epoch(at), run.position(at), rows.arguments(row))) {
        count++;
        if (query.reportsEvents()) {
          matches.add(row, node, run.epoch(at), run.position(at), query.report(run.event(at)));
        } else if (rows.need(row) == Need.ANY || rows.need(row) == Need.EPOCHS) {
          break;
        }
      }
    }
    return count;
  }

  void noteGaps(Run run) {
    for (Gap gap : run.span().gaps()) {
      long from = Math.max(gap.from(), through + 1);
      if (from <= Math.min(gap.to(), lastEpoch)) {
        boolean continues = !gaps.isEmpty() && gaps.getLast().to() == from - 1;
        gaps.add(new Gap(node, continues ? gaps.removeLast().from() : from, gap.to()));
      }
    }
  }

  /** Notes that all events and gaps through an epoch have been searched, and reads the states. */
  void advance(long epoch) {
    for (int i = 0; i < stateRows.size(); i++) {
      readState(stateRows.getInt(i), epoch);
    }
    through = Math.max(through, epoch);
  }

  private void readState(int row, long epoch) {
    StateHistory history = requireNonNull(histories[rows.question(row)]);
    long from = Math.max(rows.from(row), through + 1);
    long to = Math.min(rows.to(row), epoch);
    boolean isTold = from > rows.from(row) && progress[row] != NOT_TOLD;
    if (from > to || (isTold && history.lastChange() < from)) {
      return;
    }
    history.read(
        rows.keyHigh(row),
        rows.keyLow(row),
        from,
        to,
        (since, value) -> {
          if (progress[row] != value) {
            progress[row] = (byte) value;
            matches.add(row, node, since, value);
          }
        });
  }

  /** The first epoch whose silence the asker has yet to hear of and may be waiting for. */
  long due() {
    return dueEpochs.after(toldThrough);
  }

  /** Sends an answer if one is due. It is an error to have searched beyond {@link #through}. */
  void answer() {
    boolean isLast = isComplete();
    if (!ended && (isLast || unsent() > 0 || due() <= through)) {
      ended = isLast;
      toldThrough = through;
      reply.send(
          new Answers(
              matches, List.copyOf(gaps), isLast ? Coverage.EVERYTHING : Coverage.of(through)));
      matches = new Matches();
      gaps.clear();
    }
  }
}
