package obligo.engine.settler;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import obligo.engine.join.DueEpochs;
import obligo.engine.join.Findings;
import obligo.engine.join.Run;
import obligo.planner.Query;
import obligo.protocol.Answerer.Reply;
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

  private final int node;
  private final Obligations rows;
  private final Reply reply;
  private final Findings findings;

  /** Each question has an entry in one of these two. */
  private final Query.@Nullable Events[] queries;

  private final @Nullable StateHistory[] histories;

  /** For a state's row, the value last told. */
  private final byte[] told;

  private final IntArrayList stateRows = new IntArrayList(0);
  private final DueEpochs dueEpochs;
  private long through;
  private long toldThrough;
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
    for (int row = 0; row < rows.size(); row++) {
      if (queries[rows.question(row)] == null) {
        stateRows.add(row);
      }
    }
    findings = new Findings(rows);
    dueEpochs = new DueEpochs(rows);
    through = Math.max(request.answeredThrough(), findings.firstEpoch() - 1);
    toldThrough = through;
    told = new byte[rows.size()];
    Arrays.fill(told, request.answeredThrough() < 0 ? (byte) Matches.OFF : NOT_TOLD);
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
    return findings.isCompleteAt(through);
  }

  boolean hasCredit() {
    return reply.hasCredit();
  }

  int unsent() {
    return findings.size();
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
    return findings.wants(row, epoch) && queries[rows.question(row)] != null;
  }

  /** The first half of the digest under which a row's events are filed. */
  long filedHigh(int row) {
    return Run.filedHigh(rows.keyHigh(row), queryOf(row).index());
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

  /** Finds what a run has for one row that {@link #wantsEvents}. */
  void match(int row, Run run) {
    findings.search(row, queryOf(row), run, through + 1);
  }

  void noteGaps(Run run) {
    for (Gap gap : run.span().gaps()) {
      findings.add(gap, through + 1);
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
    boolean isTold = from > rows.from(row) && told[row] != NOT_TOLD;
    if (from > to || (isTold && history.lastChange() < from)) {
      return;
    }
    history.read(
        rows.keyHigh(row),
        rows.keyLow(row),
        from,
        to,
        (since, value) -> {
          if (told[row] != value) {
            told[row] = (byte) value;
            findings.matches().add(row, node, since, value);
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
      reply.send(findings.take(isLast ? Coverage.EVERYTHING : Coverage.of(through)));
    }
  }
}
