package obligo.monitor.owner;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.Arrays;
import java.util.Objects;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.logic.Knowledge;
import obligo.monitor.logic.Progression;
import obligo.monitor.logic.Reach;
import obligo.monitor.logic.Term;
import obligo.monitor.logic.Timeline;
import obligo.monitor.logic.Timeline.Mode;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.RulePlan;
import obligo.monitor.plan.StandingProbes;
import obligo.verdicts.docket.Docket;
import obligo.verdicts.docket.Page;
import org.jspecify.annotations.Nullable;

/** The open instances of one rule that no event triggers, in one version. */
abstract sealed class GlobalRule {
  final Plan plan;
  final int number;
  final RulePlan rule;
  final Knowledge knowledge;
  final Docket docket;

  /** What its last progression took. */
  long lastWork;

  /** Whether it has had news since its last progression, which was put off for its cost. */
  boolean queued;

  /** The work that other costly rules had while it last waited, and its own. */
  long workWaited;

  /** Whether it was changed or removed while it was costly. */
  boolean abandoned;

  private GlobalRule(Plan plan, int number, Knowledge knowledge, Docket docket) {
    this.plan = plan;
    this.number = number;
    this.rule = plan.rules().get(number);
    this.knowledge = knowledge;
    this.docket = docket;
  }

  /** The epochs of its open instances. */
  abstract EpochSet open();

  /** The first epoch that they can read, or {@code FOREVER}. */
  abstract long firstRead();

  /** Decides what can be decided. With {@code retired}, the rest becomes undecided. */
  abstract void progress(boolean retired);

  /** How far every node has answered all that the rule asks. */
  final long answeredThrough() {
    long through = FOREVER;
    for (int probe : rule.probes()) {
      through = Math.min(through, Progression.through(knowledge.witnesses(probe)));
    }
    return through;
  }

  /**
   * Counts the instances before {@code late} that can read an epoch which a node has yet to tell.
   */
  final void countWaits(Waits.Awaited node, long late, Waits waits) {
    if (Arrays.stream(rule.probes())
        .anyMatch(probe -> StandingProbes.looksAt(plan.probes().get(probe), node.node()))) {
      EpochSet waiting =
          open().intersection(EpochSet.of(node.mark() + 1 - rule.reach().last(), late));
      for (int run = 0; run < waiting.runs(); run++) {
        waits.add(node, plan, number, waiting.end(run) - waiting.start(run));
      }
    }
  }

  final void decide(Page page, Verdict verdict, boolean retired) {
    Evidence evidence = null;
    if (verdict != Verdict.MET) {
      evidence =
          new Evidence(
              null,
              retired
                  ? Reasons.RETIRED
                  : Reasons.of(plan, rule, knowledge, page.epoch(), verdict == Verdict.UNDECIDED));
    }
    docket.decide(page, 0, page.slotOf(0, number), verdict, evidence);
  }

  /** A single instance, whose residual is rewritten for as long as it stays open. */
  static final class OnStart extends GlobalRule {
    private final Page page;
    private final Progression progression;
    private @Nullable Term residual;

    OnStart(
        Plan plan,
        int number,
        Knowledge knowledge,
        Docket docket,
        Page page,
        Progression progression) {
      super(plan, number, knowledge, docket);
      this.page = page;
      this.progression = progression;
      this.residual = rule.term();
    }

    @Nullable Term residual() {
      return residual;
    }

    void resume(Term saved) {
      residual = saved;
    }

    @Override
    EpochSet open() {
      return residual == null ? EpochSet.NONE : EpochSet.of(page.epoch(), page.epoch() + 1);
    }

    @Override
    long firstRead() {
      return residual == null ? FOREVER : page.epoch() + Reach.of(residual).first();
    }

    @Override
    void progress(boolean retired) {
      if (residual == null) {
        lastWork = 0;
        return;
      }
      long workBefore = progression.work();
      progression.begin(knowledge, page.epoch());
      residual = progression.progress(residual);
      lastWork = progression.work() - workBefore;
      if (residual instanceof Term.Truth truth) {
        decide(page, Reasons.verdictOf(truth), false);
        residual = null;
      } else if (retired) {
        decide(page, Verdict.UNDECIDED, true);
        residual = null;
      }
    }
  }

  /**
   * An instance for each epoch. They have one formula and differ only in their epoch, so they are
   * progressed all at once, and ten minutes of them waiting cost no more than one.
   */
  static final class OnEpoch extends GlobalRule {
    private EpochSet open = EpochSet.NONE;

    OnEpoch(Plan plan, int number, Knowledge knowledge, Docket docket) {
      super(plan, number, knowledge, docket);
    }

    void add(long epoch) {
      open = open.union(EpochSet.of(epoch, epoch + 1));
    }

    @Override
    EpochSet open() {
      return open;
    }

    @Override
    long firstRead() {
      return open.isEmpty() ? FOREVER : open.start(0) + rule.reach().first();
    }

    @Override
    void progress(boolean retired) {
      if (open.isEmpty()) {
        lastWork = 0;
        return;
      }
      Timeline timeline = Timeline.forgetful(knowledge);
      decide(timeline.where(rule.term(), Mode.SURELY), Verdict.MET, false);
      if (!open.isEmpty()) {
        decide(timeline.where(rule.term(), Mode.POSSIBLY).complement(), Verdict.BROKEN, false);
        decide(fullyAnswered(), Verdict.UNDECIDED, false);
        decide(retired ? EpochSet.ALL : EpochSet.NONE, Verdict.UNDECIDED, true);
      }
      lastWork = timeline.work();
    }

    /** The instances for which no node has anything left to say. */
    private EpochSet fullyAnswered() {
      long through = answeredThrough();
      return through == FOREVER
          ? EpochSet.ALL
          : EpochSet.of(0, plus(through + 1, -rule.reach().last()));
    }

    private void decide(EpochSet epochs, Verdict verdict, boolean retired) {
      EpochSet decided = open.intersection(epochs);
      for (int run = 0; run < decided.runs(); run++) {
        for (long epoch = decided.start(run); epoch < decided.end(run); epoch++) {
          decide(Objects.requireNonNull(docket.page(epoch)), verdict, retired);
        }
      }
      open = decided.isEmpty() ? open : open.without(decided);
    }
  }
}
