package obligo.monitor.owner;

import static java.util.Objects.requireNonNull;
import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import obligo.language.Place;
import obligo.model.Epochs;
import obligo.model.Evidence;
import obligo.monitor.logic.CoreFormula;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.logic.Timeline;
import obligo.monitor.logic.Truths;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.RulePlan;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;
import org.jspecify.annotations.Nullable;

/**
 * Instances of one rule that no event triggers. They ask ahead of time, before their epochs have
 * ended anywhere, so that the answers are already flowing when they have.
 */
abstract sealed class GlobalInstances extends InstanceGroup {
  private static final long[] NO_VALUES = {};

  final int number;
  final RulePlan rule;
  final PendingInstances pending;

  /** The hub's next epoch when {@link HeavyGroups} last found that it does not fit by itself. */
  long lostItsTurnAt;

  /** Until then it keeps the turn that it was last given, even if it waits for a lagging node. */
  long keepsItsTurnUntilMs = Long.MIN_VALUE;

  /** Null unless it has given up its turn since it waits for a lagging node. */
  HeavyGroups.@Nullable HeldUp heldUp;

  private GlobalInstances(Plan plan, int number, long anchor, PendingInstances pending) {
    super(plan, anchor, NO_VALUES, new RulePlan[] {plan.rules().get(number)});
    this.number = number;
    this.rule = plan.rules().get(number);
    this.pending = pending;
  }

  /** The pending set has declared its instance in this epoch. */
  abstract void declared(EpochInstances epochInstances);

  /** The epochs of its open instances. */
  abstract EpochSet openEpochs();

  @Override
  final int nodeOf(Place place) {
    throw new IllegalStateException("A rule with no triggering event names all its places");
  }

  @Override
  final List<Integer> ruleNumbers(int slot) {
    return List.of(number);
  }

  @Override
  final boolean isGlobal() {
    return true;
  }

  /** Only the instances that can read an epoch which the node has yet to tell are counted. */
  @Override
  final void countWaits(long watermark, long late, Map<String, Long> byRule) {
    EpochSet waiting =
        openEpochs().intersection(EpochSet.of(watermark + 1 - rule.reach().last(), late));
    for (int run = 0; run < waiting.runs(); run++) {
      byRule.merge(plan.written(number).name(), waiting.end(run) - waiting.start(run), Long::sum);
    }
  }

  final void record(
      EpochInstances epochInstances, CoreFormula.Truth truth, @Nullable String reason) {
    pending.decide(
        epochInstances,
        0,
        epochInstances.slotOf(0, number),
        Reasons.verdictOf(truth),
        reason == null ? null : new Evidence(null, reason));
  }

  /** A single instance, whose residual is rewritten for as long as it stays open. */
  static final class OnStart extends GlobalInstances {
    private @Nullable EpochInstances epochInstances;

    OnStart(Plan plan, int number, long anchor, PendingInstances pending) {
      super(plan, number, anchor, pending);
    }

    @Override
    void declared(EpochInstances its) {
      epochInstances = its;
    }

    @Override
    EpochSet openEpochs() {
      return epochInstances == null || open == 0 ? EpochSet.NONE : EpochSet.of(anchor, anchor + 1);
    }

    @Override
    boolean awaitsInstances() {
      return epochInstances == null;
    }

    @Override
    boolean mayBeScouted() {
      return epochInstances != null;
    }

    @Override
    void progress(int slot, GroupProgression progression) {
      if (epochInstances == null) {
        progression.await(this, rule.queries(), FOREVER);
      } else {
        super.progress(slot, progression);
      }
    }

    @Override
    void retire(int slot, String reason, GroupProgression progression) {
      if (epochInstances != null) {
        super.retire(slot, reason, progression);
      }
    }

    @Override
    void decide(int slot, CoreFormula.Truth truth, @Nullable String reason) {
      record(requireNonNull(epochInstances), truth, reason);
    }
  }

  /**
   * The instances of a block of epochs. They have one formula and differ only in their epoch, so
   * they are progressed all at once, as a set.
   */
  static final class OnEpoch extends GlobalInstances {
    private final int span;
    private EpochSet undecided = EpochSet.NONE;

    OnEpoch(Plan plan, int number, long first, long last, PendingInstances pending) {
      super(plan, number, first, pending);
      this.span = (int) (last - first);
    }

    @Override
    void declared(EpochInstances epochInstances) {
      undecided = undecided.union(EpochSet.of(epochInstances.epoch(), epochInstances.epoch() + 1));
    }

    @Override
    EpochSet openEpochs() {
      return undecided;
    }

    @Override
    int span() {
      return span;
    }

    @Override
    boolean awaitsInstances() {
      return pending.next() <= anchor + span
          && pending.rulebook().inForceAt(pending.next()).number() <= plan.version().number();
    }

    /** Slices skip no epoch, even if a {@link Scout} has decided the instances that read it. */
    @Override
    long firstRead() {
      SlicedWindow slices = slices();
      long last = slices == null ? Epochs.MAX : Math.min(slices.first(), Epochs.MAX);
      return open == 0 ? FOREVER : Math.clamp(firstOpen() + rule.reach().first(), 0, last);
    }

    @Override
    long firstOpen() {
      return undecided.isEmpty() ? Math.max(anchor, pending.next()) : undecided.start(0);
    }

    @Override
    void progress(int slot, GroupProgression progression) {
      SlicedWindow slices = slices();
      if (slices != null) {
        Truths truths = slices.read(slot, progression);
        decide(truths.surely(), CoreFormula.Truth.TRUE, progression);
        decideTheRest(truths.possibly(), slices.through(slot), slot, progression);
      } else if (!undecided.isEmpty()) {
        Timeline timeline = Timeline.forgetful(progression.knowledge());
        decide(
            timeline.where(rule.formula(), Timeline.Mode.SURELY),
            CoreFormula.Truth.TRUE,
            progression);
        if (!undecided.isEmpty()) {
          EpochSet possibly = timeline.where(rule.formula(), Timeline.Mode.POSSIBLY);
          decideTheRest(possibly, progression.answeredThrough(rule.queries()), slot, progression);
        }
        progression.countWork(timeline.work());
      }
      endOrAwait(slot, progression);
    }

    /**
     * Decides those that a {@link Scout} has found met or broken. Returns whether there were any.
     */
    boolean decideProven(Truths found, GroupProgression progression) {
      EpochSet proven = found.surely().union(found.possibly().complement());
      boolean hasAny = !undecided.intersection(proven).isEmpty();
      decide(found.surely(), CoreFormula.Truth.TRUE, progression);
      decide(found.possibly().complement(), CoreFormula.Truth.FALSE, progression);
      return hasAny;
    }

    /** Whether it has an open instance in this epoch or a later one, or may yet be given one. */
    boolean mayBeOpenFrom(long epoch) {
      return awaitsInstances() || undecided.ceiling(epoch) != FOREVER;
    }

    /** Those that are met have been decided, and all nodes have answered {@code through}. */
    private void decideTheRest(
        EpochSet possibly, long through, int slot, GroupProgression progression) {
      decide(possibly.complement(), CoreFormula.Truth.FALSE, progression);
      long answered = through == FOREVER ? FOREVER : plus(through + 1, -rule.reach().last());
      decide(EpochSet.of(0, answered), CoreFormula.Truth.UNKNOWN, progression);
      long lastChance = lastChance(slot, progression.plans());
      if (lastChance != FOREVER && through >= lastChance) {
        retireOpen(Reasons.RETIRED);
      }
    }

    @Override
    void retire(int slot, String reason, GroupProgression progression) {
      retireOpen(reason);
      endOrAwait(slot, progression);
    }

    @Override
    void decide(int slot, CoreFormula.Truth truth, @Nullable String reason) {
      throw new IllegalStateException("Its instances are decided epoch by epoch");
    }

    private void endOrAwait(int slot, GroupProgression progression) {
      if (undecided.isEmpty() && !awaitsInstances()) {
        forget(slot);
      } else {
        // With no instance open it is woken by the next one that is declared.
        progression.await(this, rule.queries(), undecided.isEmpty() ? FOREVER : 0);
      }
    }

    private void retireOpen(String reason) {
      forEach(
          undecided,
          epoch ->
              record(
                  requireNonNull(pending.epochInstances(epoch)),
                  CoreFormula.Truth.UNKNOWN,
                  reason));
      undecided = EpochSet.NONE;
    }

    private void decide(EpochSet epochs, CoreFormula.Truth truth, GroupProgression progression) {
      EpochSet decided = undecided.intersection(epochs);
      forEach(
          decided,
          epoch ->
              record(
                  requireNonNull(pending.epochInstances(epoch)),
                  truth,
                  truth == CoreFormula.Truth.TRUE
                      ? null
                      : progression.reasonFor(this, 0, epoch, truth)));
      undecided = decided.isEmpty() ? undecided : undecided.without(decided);
    }

    private static void forEach(EpochSet epochs, LongConsumer visitor) {
      for (int run = 0; run < epochs.runs(); run++) {
        LongStream.range(epochs.start(run), epochs.end(run)).forEach(visitor);
      }
    }
  }
}
