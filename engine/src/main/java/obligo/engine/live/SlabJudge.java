package obligo.engine.live;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntPriorityQueue;
import obligo.engine.late.Relocation;
import obligo.engine.owner.InstanceState;
import obligo.engine.owner.OpenInstance;
import obligo.engine.owner.SlowLanes;
import obligo.engine.paths.WorkPath;
import obligo.engine.shapes.Balance;
import obligo.engine.shapes.Outlook;
import obligo.engine.shapes.Outlooks;
import obligo.logic.Facts;
import obligo.logic.Forecast;
import obligo.model.Epochs;
import obligo.model.Prefetch;
import obligo.model.Verdict;
import obligo.planner.RulePlan;
import org.jspecify.annotations.Nullable;

/** Judges the instances that have news: by their outlooks if it can, and else by the evaluator. */
final class SlabJudge {
  /** Reading so many facts counts as one unit of work, and so do this many glances at outlooks. */
  private static final int FACTS_A_UNIT = 16;

  private final LiveContext context;
  private final Facts facts;
  private final CatchUp catchUp;
  private final Effects effects;
  private final int mostEvaluations;
  private final int[] bunch = new int[Prefetch.BUNCH];
  private final long[] outlooks = new long[Prefetch.BUNCH];

  /** What the sifting in hand leaves for the evaluator. */
  private final IntArrayList left = new IntArrayList();

  private long factsRead;

  SlabJudge(LiveContext context, CatchUp catchUp, Effects effects, int mostEvaluations) {
    this.effects = effects;
    this.context = context;
    this.catchUp = catchUp;
    this.mostEvaluations = mostEvaluations;
    facts = context.facts();
  }

  /** Judges up to about so much work, and returns the work done. */
  int judgeSome(Slab slab, int budget) {

    long before = factsRead;
    while (slab.hasNews() && factsRead - before < (long) budget * FACTS_A_UNIT) {
      context.paths().took(WorkPath.LIVE);
      int count = slab.takeWoken(bunch);
      long sum = 0;
      for (int i = 0; i < count; i++) {
        sum += slab.prefetch(bunch[i]) + slab.path[bunch[i]] + slab.prefetchPending(bunch[i]);
      }
      Prefetch.keep(sum);
      for (int i = 0; i < count; i++) {
        long path = slab.path[bunch[i]];
        outlooks[i] =
            path == Outlooks.NO_PATH
                ? 0
                : slab.shapes.outlooks.of(slab.shapes.form(slab.shape(bunch[i])), path);
      }
      for (int i = 0; i < count; i++) {
        judge(slab, bunch[i], outlooks[i]);
      }
      factsRead += count;
    }
    return unitsSince(before);
  }

  /** The same for a worker, which may not use the evaluator: it leaves those instances awake. */
  int sift(Slab slab) {
    int work = judgeSome(slab, Integer.MAX_VALUE);
    left.forEach(slab::wake);
    left.clear();
    return work;
  }

  private void judge(Slab slab, int instance, long outlook) {
    if (!slab.isOpen(instance)) {
      return;
    }
    Glance glance =
        slab.path[instance] == Outlooks.NO_PATH
            ? Glance.UNSURE
            : Glance.at(slab, instance, outlook);
    boolean isMet =
        glance == Glance.PROVED
            ? Outlook.isMet(outlook)
            : glance == Glance.UNSURE && slab.isMetAsExpected(instance);
    int version = slab.version();
    if (glance == Glance.ASLEEP) {
      return;
    } else if (isMet && !context.pending().logsEvidenceOf(Verdict.MET)) {
      if (!handOnIfDoubted(slab, instance, Verdict.MET)) {
        effects.meet(slab, instance);
      }
    } else if (effects.areHeld()) {
      left.add(instance);
    } else if (context
        .lanes()
        .defers(version, slab.rule(instance), new Deferred(this, slab), instance)) {
      slab.path[instance] = Outlooks.NO_PATH;
      slab.setDeferred(instance, true);
    } else {
      long before = factsRead;
      evaluate(slab, instance);
      context.lanes().charge(version, slab.rule(instance), unitsSince(before));
    }
  }

  private int unitsSince(long before) {
    return (int) Math.ceilDiv(factsRead - before, FACTS_A_UNIT);
  }

  /** Where a lane reaches one slab. */
  private record Deferred(SlabJudge judge, Slab slab) implements SlowLanes.Holder {
    @Override
    public int judgeDeferred(IntPriorityQueue instances, int budget) {
      long before = judge.factsRead;
      while (judge.unitsSince(before) < budget && !instances.isEmpty()) {
        int instance = instances.dequeueInt();
        slab.setDeferred(instance, false);
        if (slab.isOpen(instance)) {
          judge.evaluate(slab, instance);
        }
      }
      return judge.unitsSince(before);
    }
  }

  private void evaluate(Slab slab, int instance) {
    Forecast byBalance = forecastByBalance(slab, instance);
    Forecast forecast = byBalance == null ? forecast(slab, instance) : byBalance;
    if (forecast.isProved() && handOnIfDoubted(slab, instance, forecast.verdict())) {
      return;
    }
    if (forecast.isProved()
        && forecast.verdict() == Verdict.UNDECIDED
        && context
            .lanes()
            .defersUndecided(
                slab.version(), slab.rule(instance), new Deferred(this, slab), instance)) {
      slab.setDeferred(instance, true);
    } else if (forecast.isProved()) {
      Verdict verdict = forecast.verdict();
      RulePlan rule = slab.shapes.plan.rule(slab.rule(instance));
      String reason =
          verdict == Verdict.MET
              ? ""
              : slab.shapes.plan.reason(
                  rule, rule.formula(), slab.epochOf(instance), facts, verdict);
      slab.handOn(instance, InstanceState.DECIDED, each -> decide(each, verdict, reason));
    } else if (slab.countEvaluation(instance) >= mostEvaluations) {
      // Only catch-up folds, and without that each evaluation would cost more than the last.
      slab.handOn(instance, InstanceState.IN_A_JOB, catchUp::take);
    } else {
      if (forecast.verdict() == Verdict.MET && forecast.due() < Epochs.FOREVER) {
        slab.expectMetAt(instance, forecast.due());
      }
      Glance.awaitAnySlot(slab, instance, forecast.due());
    }
  }

  /** Only a job can judge it with its late events in their own epochs. */
  private boolean handOnIfDoubted(Slab slab, int instance, Verdict verdict) {
    boolean handsOn =
        effects.hasDoubts()
            && Relocation.of(
                    context.pending(),
                    slab.epochOf(instance),
                    0,
                    slab.shapes.plan.rule(slab.rule(instance)),
                    slab.trigger(instance),
                    verdict)
                .mayHelp();
    if (handsOn) {
      slab.handOn(instance, InstanceState.IN_A_JOB, catchUp::take);
    }
    return handsOn;
  }

  private void decide(OpenInstance instance, Verdict verdict, String reason) {
    instance.decide(context.pending(), verdict, reason);
    factsRead +=
        context.pending().logsEvidenceOf(verdict)
            ? FACTS_A_UNIT * context.lanes().countFailure()
            : 0;
  }

  private @Nullable Forecast forecastByBalance(Slab slab, int instance) {
    Balance balance = slab.shapes.balanceOf(slab.rule(instance));
    Forecast forecast = balance == null ? null : new BalanceJudge(slab, instance).forecast(balance);
    factsRead += forecast == null ? 0 : FACTS_A_UNIT + slab.factsOf(instance);
    return forecast;
  }

  /** What the evaluator makes of all of an instance's answers. They are left in the facts. */
  Forecast forecast(Slab slab, int instance) {
    RulePlan rule = slab.shapes.plan.rule(slab.rule(instance));
    long epoch = slab.epochOf(instance);
    rule.begin(facts, slab.trigger(instance), context.node(), epoch, slab.index(instance));
    factsRead += FACTS_A_UNIT;
    for (int slot = 0; slot < rule.lookups().size(); slot++) {

      int link = slab.firstLink(instance) + slot;
      SlabBatch batch = slab.batchOf(link);
      if (batch == null) {
        facts.heard(slot, Epochs.FOREVER);
      } else {
        factsRead +=
            1L
                + batch.copyTo(
                    facts,
                    slot,
                    rule.lookups().get(slot),
                    slab.obligationOf(link),
                    slab.shapes.firstRead(slab.lookupOf(link), epoch),
                    slab.shapes.lastRead(slab.lookupOf(link), epoch));
      }
    }
    long before = facts.workOnStandIns();
    Forecast forecast = context.evaluator().forecast(rule.formula(), epoch, facts);
    factsRead += FACTS_A_UNIT * (facts.workOnStandIns() - before);
    return forecast;
  }
}
