package obligo.monitor.owner;

import static java.util.Objects.requireNonNull;
import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import obligo.monitor.logic.Awaited;
import obligo.monitor.logic.CoreFormula;
import obligo.monitor.logic.Knowledge;
import obligo.monitor.logic.Progression;
import obligo.monitor.logic.Reach;
import obligo.monitor.logic.UnknownPast;
import obligo.monitor.obligation.GapTable;
import obligo.monitor.obligation.Status;
import obligo.monitor.plan.Join;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.Query;
import obligo.monitor.plan.RulePlan;
import org.jspecify.annotations.Nullable;

/**
 * Progresses the instances of one group at a time, by the answers to its obligations. A group's
 * turn lasts from {@link #begin} to {@link #finish}, which has it wait for what is still needed.
 */
final class GroupProgression {
  private final Plans plans;
  private final Obligations obligations;
  private final DependencyIndex byJoin = new DependencyIndex();
  private final Answers answers;
  private final GapTable gaps;
  private final Progression progression;

  private long otherWork;

  /** See {@link Progression#Progression(long)} for the stride. */
  GroupProgression(int nodes, Plans plans, Obligations obligations, GapTable gaps, long stride) {
    this.plans = plans;
    this.obligations = obligations;
    this.gaps = gaps;
    answers = new Answers(nodes, gaps, byJoin);
    progression = new Progression(stride);
    progression.begin(answers, 0);
  }

  void begin(InstanceGroup group) {
    byJoin.index(group);
    answers.show(group, group.isGlobal() && group.span() > 0 ? group.firstRead() : 0);
    progression.begin(group.anchor);

    for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
      each.awaited = Dependency.NOT_AWAITED;
    }
  }

  /** Has a group wait for what its instances need. {@code isWhole} if all have had their turn. */
  void finish(InstanceGroup group, boolean isWhole) {
    Awaited awaited = progression.awaited();
    for (int i = 0; i < awaited.size(); i++) {
      await(group, awaited.query(i), awaited.epoch(i));
    }
    Dependency kept = null;
    for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
      if (each.awaited != Dependency.NOT_AWAITED) {
        awaitWatermark(each, isWhole);
      } else if (isWhole && !each.isReleased) {
        each.answeredAtRelease = each.obligation.through();
        obligations.release(each);
      }
      // Only an instance that has been rewritten can need, as evidence, what it no longer reads.
      if (each.isReleased && !group.isRewritten()) {
        group.unlink(kept, each);
        obligations.forget(each);
      } else {
        kept = each;
      }
    }
  }

  /**
   * Spares a new group its first turn, if that could only find that it must wait. Returns false if
   * it needs the turn.
   */
  boolean awaitFirstAnswers(InstanceGroup group) {
    if (group.isGlobal()
        || group.isRewritten()
        || plans.latestVersion() > group.plan.version().number()) {
      return false;
    }
    long due = FOREVER;
    for (RulePlan rule : group.rules) {
      if (rule != null && (rule.firstDue() == RulePlan.AT_ONCE || group.anchor < rule.lookBack())) {
        return false;
      }
      due = rule == null ? due : Math.min(due, plus(group.anchor, rule.firstDue()));
    }
    for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
      if (obligations.mayBeAnsweredAlready(each.obligation)) {
        return false;
      }
    }
    for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
      each.awaited = due;
      awaitWatermark(each, /* replaces= */ true);
    }
    return true;
  }

  /**
   * Whether some node has dropped epochs that an instance reads. Only a lost checkpoint leads to
   * that.
   */
  boolean lacksThePast(InstanceGroup group, int slot) {
    long readable = gaps.firstReadable();
    return readable > 0
        && group.anchor - requireNonNull(group.rules[slot]).lookBack() < readable
        && group.firstRead(slot) < readable;
  }

  /** Rewrites an instance's residual by all that is known, and decides it if it can be. */
  void progressResidual(InstanceGroup group, int slot) {
    SlicedWindow slices = group.slices();
    CoreFormula.Truth truth =
        slices == null ? verdictOf(group, slot) : keep(group, slot, slices.progressed(slot, this));
    if (truth == CoreFormula.Truth.UNKNOWN
        && readsAny(
            group, requireNonNull(group.rules[slot]), each -> each.truth == Status.PAST_GONE)) {
      group.lackThePast(slot, this);
      return;
    }
    if (truth != null) {
      String reason =
          truth == CoreFormula.Truth.TRUE ? null : reasonFor(group, slot, group.anchor, truth);
      decide(group, slot, truth, reason);
      return;
    }
    long lastChance = group.lastChance(slot, plans);
    if (slices != null) {
      if (slices.through(slot) >= lastChance) {
        group.retire(slot, Reasons.RETIRED, this);
      } else {
        await(group, requireNonNull(group.rules[slot]).queries(), 0);
      }
      return;
    }
    if (lastChance == FOREVER) {
      return;
    }
    // A slow node makes even an instance wait whose rule has gone.
    IntStream.Builder read = IntStream.builder();
    Reach.queries(group.residual(slot), read);
    int[] queries = read.build().toArray();
    if (answeredThrough(queries) >= lastChance) {
      group.retire(slot, Reasons.RETIRED, this);
    } else {
      await(group, queries, lastChance);
    }
  }

  /** What is left of an instance after all that is known. */
  CoreFormula progressed(InstanceGroup group, int slot) {
    return progression.progress(group.residual(slot), pastOf(group, slot));
  }

  /** The epochs before the first, if the instances of a slot can read them. */
  UnknownPast pastOf(InstanceGroup group, int slot) {
    return group
        .plan
        .unknownPast(plans.pastEpochs())
        .asSeenBy(requireNonNull(group.rules[slot]).reach(), group.anchor);
  }

  void decide(InstanceGroup group, int slot, CoreFormula.Truth truth, @Nullable String reason) {
    group.decide(slot, truth, reason);
    group.forget(slot);
  }

  /** The answers of the group. */
  Knowledge knowledge() {
    return answers;
  }

  Plans plans() {
    return plans;
  }

  /** Whether one of the group's rules reads such an obligation. */
  boolean readsAny(InstanceGroup group, RulePlan rule, Predicate<OwnedObligation> test) {
    for (RulePlan.Request request : rule.requests()) {
      for (Dependency each = byJoin.first(group, request.join());
          each != null;
          each = byJoin.next(each)) {
        if (test.test(each.obligation)) {
          return true;
        }
      }
    }
    return false;
  }

  /** The last epoch that all the nodes of these queries have answered for. */
  long answeredThrough(int[] queries) {
    long through = FOREVER;
    for (int query : queries) {
      through = Math.min(through, Progression.through(answers.nodeAnswers(query)));
    }
    return through;
  }

  /** The same for one of the group's rules, less the nodes that a {@link Scout} passes over. */
  long answeredThrough(InstanceGroup group, RulePlan rule) {
    if (!readsAny(group, rule, each -> each.isPassedOver)) {
      return answeredThrough(rule.queries());
    }
    long through = FOREVER;
    for (RulePlan.Request request : rule.requests()) {
      for (Dependency each = byJoin.first(group, request.join());
          each != null;
          each = byJoin.next(each)) {
        through =
            Math.min(through, each.obligation.isPassedOver ? FOREVER : each.obligation.through());
      }
    }
    return through;
  }

  /** The joins at which all the nodes that a group has asked have only gaps from an epoch on. */
  Set<Join> joinsClosedFrom(InstanceGroup group, long epoch) {
    Map<Join, Boolean> isClosed = new HashMap<>();
    for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
      isClosed.merge(
          each.join,
          each.obligation.isPassedOver
              || each.obligation.nodes().stream()
                  .allMatch(node -> gaps.of(node).unknownEvents().firstMissing(epoch) >= FOREVER),
          Boolean::logicalAnd);
    }
    isClosed.values().removeIf(closed -> !closed);
    return Set.copyOf(isClosed.keySet());
  }

  /** Has the group woken when these queries' nodes reach an epoch. */
  void await(InstanceGroup group, int[] queries, long epoch) {
    for (int query : queries) {
      await(group, query, epoch);
    }
  }

  String reasonFor(InstanceGroup group, int slot, long epoch, CoreFormula.Truth truth) {
    if (group.slices() != null) {
      return Reasons.SLICED;
    }
    return Reasons.of(
        group.plan,
        requireNonNull(group.rules[slot]),
        answers,
        epoch,
        truth == CoreFormula.Truth.UNKNOWN,
        plans.pastEpochs() > 0);
  }

  /** A running count, in the units of {@link Progression#work}. */
  long work() {
    return progression.work() + answers.work() + otherWork;
  }

  /** Adds work that progression did not count itself. */
  void countWork(long units) {
    otherWork += units;
  }

  /** Null if the instance stays open. */
  private CoreFormula.@Nullable Truth verdictOf(InstanceGroup group, int slot) {
    int[] flat = group.isRewritten(slot) ? null : requireNonNull(group.rules[slot]).flat();
    CoreFormula.Truth judged =
        flat == null || !pastOf(group, slot).isEmpty() ? null : progression.judge(flat);
    if (judged != null) {
      return judged == CoreFormula.Truth.UNKNOWN ? null : judged;
    }
    return keep(group, slot, progressed(group, slot));
  }

  /** Makes this an instance's residual, unless it is a truth, which is returned instead. */
  private static CoreFormula.@Nullable Truth keep(InstanceGroup group, int slot, CoreFormula left) {
    if (left instanceof CoreFormula.Truth truth) {
      return truth;
    }
    group.setResidual(slot, left);
    return null;
  }

  private void await(InstanceGroup group, int query, long epoch) {
    Query read = group.plan.query(query);
    for (Dependency each = byJoin.first(group, read);
        each != null;
        each = byJoin.next(each, read)) {
      each.awaited = Math.min(each.awaited, epoch);
    }
  }

  private static void awaitWatermark(Dependency dependency, boolean replaces) {
    OwnedObligation asked = dependency.obligation;
    WatermarkWaiters waiters = asked.waiters;
    if (waiters == null || dependency.isReleased) {
      return;
    }
    long through = asked.through();
    if (through == FOREVER) {
      WaitQueue.remove(dependency);
      return;
    }
    long awaited =
        replaces ? dependency.awaited : Math.min(dependency.awaited, waiters.dueOf(dependency));
    long due = Math.min(Math.max(Math.max(awaited, through + 1), asked.due()), asked.last());
    waiters.add(dependency, asked.isFormula() ? asked.due() : due);
  }
}
