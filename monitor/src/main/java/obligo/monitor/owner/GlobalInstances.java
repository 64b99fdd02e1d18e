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
import obligo.monitor.logic.EpochSet;
import obligo.monitor.logic.Term;
import obligo.monitor.logic.Timeline;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.RulePlan;
import obligo.verdicts.docket.Docket;
import obligo.verdicts.docket.Page;
import org.jspecify.annotations.Nullable;

/**
 * Instances of one rule that no event triggers. They ask ahead of time, before their epochs have
 * ended anywhere, so that the answers are already flowing when they have.
 */
abstract sealed class GlobalInstances extends InstanceGroup {
  private static final long[] NO_VALUES = {};

  final int number;
  final RulePlan rule;
  final Docket docket;

  private GlobalInstances(Plan plan, int number, long anchor, Docket docket) {
    super(plan, anchor, NO_VALUES, new RulePlan[] {plan.rules().get(number)});
    this.number = number;
    this.rule = plan.rules().get(number);
    this.docket = docket;
  }

  /** The docket has declared its instance on this page. */
  abstract void declared(Page page);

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

  final void record(Page page, Term.Truth truth, @Nullable String reason) {
    docket.decide(
        page,
        0,
        page.slotOf(0, number),
        Reasons.verdictOf(truth),
        reason == null ? null : new Evidence(null, reason));
  }

  /** A single instance, whose residual is rewritten for as long as it stays open. */
  static final class OnStart extends GlobalInstances {
    private @Nullable Page page;

    OnStart(Plan plan, int number, long anchor, Docket docket) {
      super(plan, number, anchor, docket);
    }

    @Override
    void declared(Page its) {
      page = its;
    }

    @Override
    EpochSet openEpochs() {
      return page == null || open == 0 ? EpochSet.NONE : EpochSet.of(anchor, anchor + 1);
    }

    @Override
    void progress(int slot, InstanceEvaluator evaluator) {
      if (page == null) {
        evaluator.await(this, rule.probes(), FOREVER);
      } else {
        super.progress(slot, evaluator);
      }
    }

    @Override
    void retire(int slot, String reason, InstanceEvaluator evaluator) {
      if (page != null) {
        super.retire(slot, reason, evaluator);
      }
    }

    @Override
    void decide(int slot, Term.Truth truth, @Nullable String reason) {
      record(requireNonNull(page), truth, reason);
    }
  }

  /**
   * The instances of a block of epochs. They have one formula and differ only in their epoch, so
   * they are progressed all at once, as a set.
   */
  static final class OnEpoch extends GlobalInstances {
    private final int span;
    private EpochSet undecided = EpochSet.NONE;

    OnEpoch(Plan plan, int number, long first, long last, Docket docket) {
      super(plan, number, first, docket);
      this.span = (int) (last - first);
    }

    @Override
    void declared(Page page) {
      undecided = undecided.union(EpochSet.of(page.epoch(), page.epoch() + 1));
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
    long firstRead() {
      long first = undecided.isEmpty() ? Math.max(anchor, docket.next()) : undecided.start(0);
      return open == 0 ? FOREVER : Math.clamp(first + rule.reach().first(), 0, Epochs.MAX);
    }

    @Override
    void progress(int slot, InstanceEvaluator evaluator) {
      if (!undecided.isEmpty()) {
        Timeline timeline = Timeline.forgetful(evaluator.knowledge());
        decide(timeline.where(rule.term(), Timeline.Mode.SURELY), Term.Truth.TRUE, evaluator);
        if (!undecided.isEmpty()) {
          decide(
              timeline.where(rule.term(), Timeline.Mode.POSSIBLY).complement(),
              Term.Truth.FALSE,
              evaluator);
          long through = evaluator.answeredThrough(rule.probes());
          long answered = through == FOREVER ? FOREVER : plus(through + 1, -rule.reach().last());
          decide(EpochSet.of(0, answered), Term.Truth.UNKNOWN, evaluator);
          long lastChance = lastChance(slot, evaluator.plans());
          if (lastChance != FOREVER && through >= lastChance) {
            retireOpen(Reasons.RETIRED);
          }
        }
        evaluator.countFineWork(timeline.work());
      }
      endOrAwait(slot, evaluator);
    }

    @Override
    void retire(int slot, String reason, InstanceEvaluator evaluator) {
      retireOpen(reason);
      endOrAwait(slot, evaluator);
    }

    @Override
    void decide(int slot, Term.Truth truth, @Nullable String reason) {
      throw new IllegalStateException("Its instances are decided epoch by epoch");
    }

    private void endOrAwait(int slot, InstanceEvaluator evaluator) {
      boolean hasSuccessor =
          docket.rulebook().inForceAt(docket.next()).number() > plan.version().number();
      if (undecided.isEmpty() && (docket.next() > anchor + span || hasSuccessor)) {
        forget(slot);
      } else {
        // With no instance open it is woken by the next one that is declared.
        evaluator.await(this, rule.probes(), undecided.isEmpty() ? FOREVER : 0);
      }
    }

    private void retireOpen(String reason) {
      forEach(
          undecided,
          epoch -> record(requireNonNull(docket.page(epoch)), Term.Truth.UNKNOWN, reason));
      undecided = EpochSet.NONE;
    }

    private void decide(EpochSet epochs, Term.Truth truth, InstanceEvaluator evaluator) {
      EpochSet decided = undecided.intersection(epochs);
      forEach(
          decided,
          epoch ->
              record(
                  requireNonNull(docket.page(epoch)),
                  truth,
                  truth == Term.Truth.TRUE ? null : evaluator.reasonFor(this, 0, epoch, truth)));
      undecided = decided.isEmpty() ? undecided : undecided.without(decided);
    }

    private static void forEach(EpochSet epochs, LongConsumer visitor) {
      for (int run = 0; run < epochs.runs(); run++) {
        LongStream.range(epochs.start(run), epochs.end(run)).forEach(visitor);
      }
    }
  }
}
