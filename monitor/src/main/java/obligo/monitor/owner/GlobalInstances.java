package obligo.monitor.owner;

import static java.util.Objects.requireNonNull;
import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.List;
import java.util.Map;
import obligo.language.Place;
import obligo.model.Epochs;
import obligo.model.Evidence;
import obligo.monitor.logic.CoreFormula;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.logic.Timeline;
import obligo.monitor.logic.Truths;
import obligo.monitor.logic.UnknownPast;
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

  /** The hub must not stop, since the change that abandons the rule needs its log server. */
  @Override
  final void lackThePast(int slot, GroupProgression progression) {
    awaitsAbandoning = true;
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
    private final OldVerdictWindow window;

    /** The epochs whose instances are open in the pending set. */
    private EpochSet undecided = EpochSet.NONE;

    /**
     * Those of them that slices or a scout have found met. Neither need last until they are given.
     */
    private EpochSet foundMet = EpochSet.NONE;

    private EpochSet foundBroken = EpochSet.NONE;

    /** Whether some verdicts are known, and wait for the {@link OldVerdictWindow}. */
    private boolean owesVerdicts;

    OnEpoch(
        Plan plan,
        int number,
        long first,
        long last,
        PendingInstances pending,
        OldVerdictWindow window) {
      super(plan, number, first, pending);
      this.window = window;
      this.span = (int) (last - first);
    }

    @Override
    void declared(EpochInstances epochInstances) {
      declared(epochInstances.epoch(), epochInstances.epoch() + 1);
    }

    /** The pending set has its instances open from one epoch up to another, which is left out. */
    void declared(long first, long end) {
      undecided = undecided.union(EpochSet.of(first, end));
    }

    @Override
    boolean owesVerdicts() {
      return owesVerdicts;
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
        keep(slices.read(slot, progression));
        decide(foundMet, foundBroken, slices.through(slot), slot, progression);
      } else if (!undecided.isEmpty()) {
        UnknownPast past = progression.pastOf(this, slot);
        Timeline timeline = Timeline.forgetful(past.before(progression.knowledge()));
        EpochSet met = past.movedBack(timeline.where(rule.formula(), Timeline.Mode.SURELY));
        if (undecided.without(met).isEmpty()) {
          give(met, EpochSet.NONE, 0, null, progression);
        } else {
          EpochSet broken =
              past.movedBack(timeline.where(rule.formula(), Timeline.Mode.POSSIBLY)).complement();
          decide(met, broken, progression.answeredThrough(rule.queries()), slot, progression);
        }
        progression.countWork(timeline.work());
      }
      endOrAwait(slot, progression);
    }

    /**
     * Decides those that a {@link Scout} has found met or broken. Returns whether there were any.
     */
    boolean decideProven(Truths found, GroupProgression progression) {
      EpochSet known = foundMet.union(foundBroken);
      keep(found);
      boolean hasAny = !foundMet.union(foundBroken).equals(known);
      give(foundMet, foundBroken, 0, null, progression);
      return hasAny;
    }

    /** Whether it has an open instance in this epoch or a later one, or may yet be given one. */
    boolean mayBeOpenFrom(long epoch) {
      return awaitsInstances() || undecided.ceiling(epoch) != FOREVER;
    }

    private void keep(Truths found) {
      foundMet = foundMet.union(undecided.intersection(found.surely()));
      foundBroken = foundBroken.union(undecided.without(found.possibly()));
    }

    /** All nodes have answered {@code through}. */
    private void decide(
        EpochSet met, EpochSet broken, long through, int slot, GroupProgression progression) {
      long answered = through == FOREVER ? FOREVER : plus(through + 1, -rule.reach().last());
      long lastChance = lastChance(slot, progression.plans());
      boolean isRetired = lastChance != FOREVER && through >= lastChance;
      give(met, broken, answered, isRetired ? Reasons.RETIRED : null, progression);
    }

    @Override
    void retire(int slot, String reason, GroupProgression progression) {
      give(foundMet, foundBroken, 0, reason, progression);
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

    /**
     * Gives the verdicts that are known, oldest first, as far as the window allows.
     *
     * @param answered the instances before this epoch that are neither met nor broken never will be
     * @param whyRetired why all the others end too, or null if they stay open
     */
    private void give(
        EpochSet met,
        EpochSet broken,
        long answered,
        @Nullable String whyRetired,
        GroupProgression progression) {
      EpochSet ended = EpochSet.of(0, whyRetired == null ? answered : FOREVER);
      EpochSet due = undecided.intersection(met.union(broken).union(ended));
      EpochSet old = due.intersection(EpochSet.of(0, pending.firstYoung()));
      OldVerdictWindow.Turn turn = window.turn(old.size());
      EpochSet given = admitted(due, met, turn);
      for (int run = 0; run < given.runs(); run++) {
        for (long epoch = given.start(run); epoch < given.end(run); epoch++) {
          EpochInstances its = requireNonNull(pending.epochInstances(epoch));
          if (met.contains(epoch)) {
            record(its, CoreFormula.Truth.TRUE, null);
          } else if (broken.contains(epoch) || epoch < answered) {
            var truth =
                broken.contains(epoch) ? CoreFormula.Truth.FALSE : CoreFormula.Truth.UNKNOWN;
            record(its, truth, progression.reasonFor(this, 0, epoch, truth));
          } else {
            record(its, CoreFormula.Truth.UNKNOWN, whyRetired);
          }
        }
      }
      if (!given.isEmpty()) {
        undecided = undecided.without(given);
        foundMet = foundMet.without(given);
        foundBroken = foundBroken.without(given);
      }
      owesVerdicts = !given.equals(due);
      if (owesVerdicts) {
        turn.await(this);
      }
    }

    /** Those of these epochs that the window has room for. They are charged to it. */
    private EpochSet admitted(EpochSet due, EpochSet met, OldVerdictWindow.Turn turn) {
      var admitted = new EpochSet.Builder();
      for (int run = 0; run < due.runs(); run++) {
        long first = due.start(run);
        boolean splitsARun =
            undecided.contains(first - 1)
                && undecided.contains(due.end(run))
                && pending.isInARun(first);
        if (!splitsARun || window.maySplitRuns()) {
          long end = first;
          while (end < due.end(run)
              && (end >= pending.firstYoung()
                  || turn.admit(pending.isInARun(end), !met.contains(end)))) {
            end++;
          }
          if (end > first) {
            admitted.add(first, end);
          }
          if (end < due.end(run)) {
            break;
          }
        }
      }
      return admitted.build();
    }
  }
}
