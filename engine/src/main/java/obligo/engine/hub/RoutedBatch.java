package obligo.engine.hub;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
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

/**
 * An owner's batch at a hub. Its rows may take different routes, and those that take the same one
 * are a <b>leg</b>. The batch is covered as far as all its unfinished legs are.
 */
final class RoutedBatch {
  private final Obligations rows;
  private final @Nullable Query[] queries;
  private final Reply reply;
  private final Findings findings;
  private final DueEpochs dueEpochs;
  private final List<Leg> legs = new ArrayList<>(2);
  private final GapSet gaps = new GapSet();
  private final Agenda.Era era;

  /** Each row and node that has been asked because of what the node fed. */
  private final LongSet asked = new LongOpenHashSet(0);

  private Coverage told = Coverage.NOTHING;
  private long due;

  /** The last epoch whose silence some leg has heard of, at some node. */
  private long lead = -1;

  private boolean ended;

  /** It is given the queries of those of its questions that a rendezvous could answer. */
  RoutedBatch(Obligations rows, @Nullable Query[] queries, boolean isUrgent, Reply reply) {
    this.queries = queries;
    this.rows = rows;
    this.reply = reply;
    findings = new Findings(rows);
    era = Agenda.Era.of(findings.firstEpoch(), findings.lastEpoch(), isUrgent);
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

  /** Until some member reaches this epoch, only a match or a gap calls for an answer. */
  long due() {
    return due;
  }

  /**
   * Has some rows covered by a group, until they need no more and {@code release} runs.
   *
   * @param isAsked which of the group's members those rows are about
   */
  void addLeg(Group group, IntList ofLeg, IntPredicate isAsked, Runnable release) {
    legs.add(new Leg(group, ofLeg, isAsked, release));
    group.addReader(this);
  }

  /** Takes a gap, of which another leg may have told all or some. */
  void add(Gap gap) {
    if (Arrays.binarySearch(rows.nodes(), gap.node()) >= 0) {
      gaps.add(gap, fresh -> findings.add(fresh, 0));
    }
  }

  /** Sends an answer if one is due, and releases the legs that are finished. */
  void answer() {
    legs.removeIf(Leg::releaseIfFinished);
    if (ended || reply.isCancelled()) {
      return;
    }
    // Each group judges its members by each other, and one may have none but late ones.
    for (Leg leg : legs) {
      leg.group.urge(Math.min(lead, leg.last));
    }
    Coverage coverage = coverage();
    ended = legs.isEmpty();
    if (ended || findings.size() > 0 || isDue(coverage)) {
      told = coverage;
      due = dueEpochs.after(told.least());
      reply.send(findings.take(coverage));
    }
  }

  /** A leg that was added later may begin below what has been told, which stands all the same. */
  private Coverage coverage() {
    long least = Epochs.FOREVER;
    boolean anyLate = !told.late().isEmpty();
    for (Leg leg : legs) {
      least = Math.min(least, leg.covered(leg.group.coverage().through()));
      anyLate |= !leg.group.coverage().late().isEmpty();
    }
    long through = Math.max(least, told.through());
    if (!anyLate) {
      return Coverage.of(through);
    }
    SortedMap<Integer, Long> behind = new TreeMap<>();
    for (Coverage.Late was : told.late()) {
      behind.put(was.node(), least);
    }
    for (Leg leg : legs) {
      for (Coverage.Late late : leg.group.coverage().late()) {
        if (leg.isAsked.test(late.node())) {
          behind.merge(late.node(), Math.min(least, leg.covered(late.through())), Math::min);
        }
      }
    }
    List<Coverage.Late> late = new ArrayList<>();
    int next = 0;
    for (var entry : behind.entrySet()) {
      boolean wasLate = next < told.late().size() && told.late().get(next).node() == entry.getKey();
      long epoch =
          Math.max(entry.getValue(), wasLate ? told.late().get(next++).through() : told.through());
      if (epoch < through) {
        late.add(new Coverage.Late(entry.getKey(), epoch));
      }
    }
    return new Coverage(through, late);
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

  private final class Leg {
    private final Group group;
    private final IntList ofLeg;
    private final IntPredicate isAsked;
    private final Runnable release;
    private long first = Epochs.FOREVER;
    private long last = -1;

    /** So many of its first rows need nothing more. */
    private int finished;

    Leg(Group group, IntList ofLeg, IntPredicate isAsked, Runnable release) {
      this.isAsked = isAsked;
      this.group = group;
      this.ofLeg = ofLeg;
      this.release = release;
      for (int i = 0; i < ofLeg.size(); i++) {
        first = Math.min(first, rows.from(ofLeg.getInt(i)));
        last = Math.max(last, rows.to(ofLeg.getInt(i)));
      }
    }

    /** How far its rows are covered at a node that has answered through an epoch. */
    long covered(long epoch) {
      return epoch >= last ? Epochs.FOREVER : Math.max(epoch, first - 1);
    }

    boolean releaseIfFinished() {
      long next = group.leastOf(isAsked) + 1;
      lead = Math.max(lead, Math.min(group.lead(), last));
      while (finished < ofLeg.size() && !findings.wants(ofLeg.getInt(finished), next)) {
        int row = ofLeg.getInt(finished);
        lead = findings.wants(row, 0) ? Math.max(lead, rows.to(row)) : lead;
        finished++;
      }
      if (finished < ofLeg.size() && !reply.isCancelled()) {
        return false;
      }
      group.removeReader(RoutedBatch.this);
      release.run();
      return true;
    }
  }
}
