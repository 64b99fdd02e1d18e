package obligo.engine.hub;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import obligo.engine.join.DueEpochs;
import obligo.engine.join.Findings;
import obligo.engine.join.Run;
import obligo.model.Epochs;
import obligo.planner.Need;
import obligo.planner.Query;
import obligo.planner.Values;
import obligo.protocol.Answerer.Reply;
import obligo.protocol.Coverage;
import obligo.protocol.Gap;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import org.jspecify.annotations.Nullable;

/** An owner's batch at a hub. */
final class RoutedBatch {
  private final Obligations rows;
  private final @Nullable Query[] queries;
  private final Reply reply;
  private final Findings findings;
  private final DueEpochs dueEpochs;
  private final Legs legs = new Legs();
  private final GapSet gaps = new GapSet();
  private final Agenda.Era era;

  /** Each row and node that has been asked because of what the node fed. */
  private final LongSet asked = new LongOpenHashSet(0);

  private Coverage told = Coverage.NOTHING;
  private long due;

  private final BitSet closedNodes = new BitSet(0);
  private boolean hasNewClose;

  /** Whether all the nodes of some row have closed. */
  private boolean hasClosedPlace;

  private boolean isAwake;
  private boolean ended;

  /** It is given the queries of those of its questions that a rendezvous could answer. */
  RoutedBatch(Obligations rows, @Nullable Query[] queries, Reply reply) {
    this.queries = queries;
    this.rows = rows;
    this.reply = reply;
    findings = new Findings(rows);
    era = Agenda.Era.of(rows);
    dueEpochs = new DueEpochs(rows);
    due = dueEpochs.after(-1);
  }

  Obligations rows() {
    return rows;
  }

  Agenda.Era era() {
    return era;
  }

  boolean isAbout(int row, int node) {
    return Arrays.binarySearch(rows.nodesOf(row), node) >= 0;
  }

  /** Whether a row that a rendezvous serves reads more of an event than its key. */
  boolean needsEvents(int row) {
    return Run.needsEvents((Query.Events) requireNonNull(queries[rows.question(row)]));
  }

  /** False if that node has been asked about that row before. */
  boolean noteAsked(int row, int node) {
    return asked.add((long) row << Integer.SIZE | node);
  }

  /** Adds a count, to the last match if that is of the same epoch and nodes do not matter. */
  void count(int row, int node, long epoch, long count) {
    Matches matches = findings.matches();
    int last = matches.size() - 1;
    if (last >= 0
        && matches.obligation(last) == row
        && matches.epoch(last) == epoch
        && rows.need(row) != Need.NODES) {
      matches.addToCount(last, count);
    } else {
      findings.add(row, node, epoch, count, Values.NONE);
    }
  }

  Findings findings() {
    return findings;
  }

  Legs legs() {
    return legs;
  }

  boolean hasEnded() {
    return ended;
  }

  /** True if it was not awake yet. It is until its next {@link #answer}. */
  boolean wake() {
    boolean wasAsleep = !isAwake;
    isAwake = true;
    return wasAsleep;
  }

  /** Whether silence may call for an answer, when no node is beyond this epoch but closed ones. */
  boolean mayBeDue(long horizon) {
    return due <= horizon || !closedNodes.isEmpty();
  }

  /** Takes a gap, of which another leg may have told all or some. */
  void add(Gap gap) {
    if (Arrays.binarySearch(rows.nodes(), gap.node()) < 0) {
      return;
    }
    if (gap.to() >= Epochs.FOREVER && !closedNodes.get(gap.node())) {
      closedNodes.set(gap.node());
      hasNewClose = true;
    }
    gaps.add(gap, fresh -> findings.add(fresh, 0));
  }

  private boolean hasClosedPlace() {
    for (int row = 0; hasNewClose && !hasClosedPlace && row < rows.size(); row++) {
      hasClosedPlace = IntStream.of(rows.nodesOf(row)).allMatch(closedNodes::get);
    }
    hasNewClose = false;
    return hasClosedPlace;
  }

  /**
   * Sends an answer if one is due, and releases the legs that are finished. False if that must be
   * put off for want of credit.
   */
  boolean answer() {
    isAwake = false;
    if (ended || reply.isCancelled()) {
      ended = true;
      legs.releaseAll();
      return true;
    }
    legs.follow(this::add);
    if (!reply.hasCredit()) {
      return false;
    }
    if (findings.isCompleteAt(-1)) {
      legs.releaseAll();
    }
    Coverage coverage =
        hasClosedPlace() ? legs.coverageByNode(told, rows.nodes()) : legs.coverage(told);
    ended = coverage.least() == Epochs.FOREVER;
    if (ended) {
      legs.releaseAll();
    }
    if (ended || findings.size() > 0 || isDue(coverage)) {
      told = coverage;
      due = dueEpochs.after(told.least());
      reply.send(findings.take(coverage));
    }
    return true;
  }

  /** Whether some node has passed a due epoch since the last answer. Both lists are in order. */
  private boolean isDue(Coverage coverage) {
    int next = 0;
    for (Coverage.Late was : told.late()) {
      while (next < coverage.late().size() && coverage.late().get(next).node() < was.node()) {
        next++;
      }
      boolean isLate =
          next < coverage.late().size() && coverage.late().get(next).node() == was.node();
      if (passes(
          was.through(), isLate ? coverage.late().get(next).through() : coverage.through())) {
        return true;
      }
    }
    return passes(told.through(), coverage.through());
  }

  private boolean passes(long before, long now) {
    return now > before && dueEpochs.after(before) <= now;
  }
}
