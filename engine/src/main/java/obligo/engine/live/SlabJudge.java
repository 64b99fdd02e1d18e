package obligo.engine.live;

import it.unimi.dsi.fastutil.ints.IntPriorityQueue;
import obligo.engine.owner.InstanceState;
import obligo.engine.owner.SlowLanes;
import obligo.logic.Facts;
import obligo.logic.Forecast;
import obligo.model.Epochs;
import obligo.model.Prefetch;
import obligo.model.Verdict;
import obligo.planner.RulePlan;
import obligo.verdicts.pending.EpochInstances;
import org.jspecify.annotations.Nullable;

/** Judges the instances that have news: by their outlooks if it can, and else by the evaluator. */
final class SlabJudge {
  /** Reading so many facts counts as one unit of work, and so do this many glances at outlooks. */
  private static final int FACTS_A_UNIT = 16;

  private final LiveContext context;
  private final Facts facts;
  private final CatchUp catchUp;
  private final int mostEvaluations;
  private final int[] bunch = new int[Prefetch.BUNCH];
  private long factsRead;

  SlabJudge(LiveContext context, CatchUp catchUp, int mostEvaluations) {
    this.context = context;
    this.catchUp = catchUp;
    this.mostEvaluations = mostEvaluations;
    facts = context.facts();
  }

  /** Judges up to about so much work, and returns the work done. */
  int judgeSome(Slab slab, int budget) {
    EpochInstances pending = context.pending().epochInstances(slab.epoch);
    long before = factsRead;
    while (slab.hasNews() && factsRead - before < (long) budget * FACTS_A_UNIT) {
      int count = slab.takeWoken(bunch);
      long sum = 0;
      for (int i = 0; i < count; i++) {
        Outlook outlook = slab.outlook[bunch[i]];
        sum += slab.prefetch(bunch[i]) + (outlook == null ? 0 : outlook.due);
        sum += pending == null ? 0 : pending.prefetch(slab.entry(bunch[i]));
      }
      Prefetch.keep(sum);
      for (int i = 0; i < count; i++) {
        judge(slab, bunch[i], pending);
      }
      factsRead += count;
    }
    return unitsSince(before);
  }

  private void judge(Slab slab, int instance, @Nullable EpochInstances pending) {
    if (!slab.isOpen(instance)) {
      return;
    }
    Outlook outlook = slab.outlook[instance];
    Glance glance = outlook == null ? Glance.UNSURE : Glance.at(slab, instance, outlook);
    int version = slab.shapes.version;
    if (glance == Glance.ASLEEP) {
      return;
    } else if (glance == Glance.PROVED && outlook != null && outlook.isMet) {
      meet(slab, instance, pending);
      slab.leave(instance, InstanceState.DECIDED);
    } else if (context
        .lanes()
        .defers(version, slab.rule(instance), new Deferred(this, slab), instance)) {
      slab.outlook[instance] = null;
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

  private void meet(Slab slab, int instance, @Nullable EpochInstances pending) {
    int entry = slab.entry(instance);
    int slot = slab.slot(instance);
    // Its slot is another only if the pending set has dropped closed ones since.
    if (pending != null
        && pending.isOpen(entry)
        && slot < pending.slots(entry)
        && pending.rule(entry, slot) == slab.rule(instance)
        && pending.isOpen(entry, slot)) {
      context.pending().decide(pending, entry, slot, Verdict.MET, null);
    } else {
      slab.instance(instance).decide(context.pending(), Verdict.MET, "");
    }
  }

  private void evaluate(Slab slab, int instance) {
    slab.outlook[instance] = null;
    Forecast forecast = forecast(slab, instance);
    if (forecast.isProved()) {
      Verdict verdict = forecast.verdict();
      RulePlan rule = slab.shape[instance].plan;
      String reason =
          verdict == Verdict.MET
              ? ""
              : slab.shapes.plan.reason(rule, rule.formula(), slab.epoch, facts, verdict);
      slab.instance(instance).decide(context.pending(), verdict, reason);
      slab.leave(instance, InstanceState.DECIDED);
    } else if (slab.countEvaluation(instance) >= mostEvaluations) {
      // Only catch-up folds, and without that each evaluation would cost more than the last.
      catchUp.take(slab.instance(instance));
      slab.leave(instance, InstanceState.CATCH_UP);
    } else {
      Glance.awaitAnySlot(slab, instance, forecast.due());
    }
  }

  /** What the evaluator makes of all of an instance's answers. They are left in the facts. */
  Forecast forecast(Slab slab, int instance) {
    Shape shape = slab.shape[instance];
    shape.plan.begin(
        facts, slab.trigger(instance), context.node(), slab.epoch, slab.index(instance));
    factsRead += FACTS_A_UNIT;
    for (int slot = 0; slot < shape.lookups.length; slot++) {
      LiveLookup lookup = shape.lookups[slot];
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
                    lookup.source(),
                    slab.obligationOf(link),
                    slab.firstRead(lookup),
                    slab.lastRead(lookup));
      }
    }
    return context.evaluator().forecast(shape.plan.formula(), slab.epoch, facts);
  }
}
