package obligo.engine.hub;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import obligo.engine.join.DueEpochs;
import obligo.engine.join.Findings;
import obligo.model.Epochs;
import obligo.planner.Query;
import obligo.protocol.Answerer.Reply;
import obligo.protocol.Coverage;
import obligo.protocol.Gap;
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
  private Coverage told = Coverage.NOTHING;
  private long due;
  private boolean ended;

  /** It is given the queries of those of its questions that a rendezvous could answer. */
  RoutedBatch(Obligations rows, @Nullable Query[] queries, Reply reply) {
    this.queries = queries;
    this.rows = rows;
    this.reply = reply;
    findings = new Findings(rows);
    dueEpochs = new DueEpochs(rows);
    due = dueEpochs.after(-1);
  }

  Obligations rows() {
    return rows;
  }

  Query queryOf(int row) {
    return requireNonNull(queries[rows.question(row)]);
  }

  Findings findings() {
    return findings;
  }

  /** Until some member reaches this epoch, only a match or a gap calls for an answer. */
  long due() {
    return due;
  }

  DueEpochs dueEpochs() {
    return dueEpochs;
  }

  /** Has some rows covered by a group, until they need no more and {@code release} runs. */
  void addLeg(Group group, IntList ofLeg, Runnable release) {
    legs.add(new Leg(group, ofLeg, release));
    group.addReader(this);
  }

  /** Takes a gap, of which another leg may have told all or some. */
  void add(Gap gap) {
    gaps.add(gap, fresh -> findings.add(fresh, 0));
  }

  /** Sends an answer if one is due, and releases the legs that are finished. */
  void answer() {
    legs.removeIf(Leg::releaseIfFinished);
    if (ended || reply.isCancelled()) {
      return;
    }
    Coverage coverage = coverage();
    ended = legs.isEmpty();
    if (ended || findings.size() > 0 || isDue(coverage)) {
      told = coverage;
      due = dueEpochs.after(told.least());
      reply.send(findings.take(coverage));
    }
  }

  private Coverage coverage() {
    long through = Epochs.FOREVER;
    boolean anyLate = false;
    for (Leg leg : legs) {
      through = Math.min(through, leg.covered(leg.group.coverage().through()));
      anyLate |= !leg.group.coverage().late().isEmpty();
    }
    if (!anyLate) {
      return Coverage.of(through);
    }
    SortedMap<Integer, Long> behind = new TreeMap<>();
    for (Leg leg : legs) {
      for (Coverage.Late late : leg.group.coverage().late()) {
        if (leg.covered(late.through()) < through) {
          behind.merge(late.node(), leg.covered(late.through()), Math::min);
        }
      }
    }
    List<Coverage.Late> late = new ArrayList<>();
    behind.forEach((node, epoch) -> late.add(new Coverage.Late(node, epoch)));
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
    private final Runnable release;
    private long first = Epochs.FOREVER;
    private long last = -1;

    /** So many of its first rows need nothing more. */
    private int finished;

    Leg(Group group, IntList ofLeg, Runnable release) {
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
      long next = group.coverage().least() + 1;
      while (finished < ofLeg.size() && !findings.wants(ofLeg.getInt(finished), next)) {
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
