package obligo.engine.live;

import java.util.Objects;
import obligo.engine.owner.InstanceState;
import obligo.engine.owner.OpenInstance;
import obligo.logic.Facts;
import obligo.logic.Forecast;
import obligo.model.Epochs;
import obligo.model.Verdict;
import obligo.planner.RulePlan;
import obligo.verdicts.pending.EpochInstances;

/** Judges the instances that have news: by their outlooks if it can, and else by the evaluator. */
final class SlabJudge {
  /** Reading so many facts counts as one unit of work, and so do this many glances at outlooks. */
  private static final int FACTS_A_UNIT = 16;

  private final LiveContext context;
  private final Facts facts;
  private final CatchUp catchUp;
  private final int mostEvaluations;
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
    long enough = before + (long) budget * FACTS_A_UNIT;
    int next = slab.woken.nextSetBit(0);
    for (; next >= 0 && factsRead < enough; next = slab.woken.nextSetBit(next + 1)) {
      factsRead++;
      if (!slab.isOpen(next)) {
        continue;
      }
      Outlook outlook = slab.outlook[next];
      if (outlook != null && !mayBeProved(slab, next, outlook)) {
        continue;
      }
      if (outlook != null && outlook.isMet && (outlook.isProved || outlook.needs != null)) {
        slab.leave(next, InstanceState.DECIDED);
        OpenInstance.decide(
            context.pending(), pending, slab.entry(next), slab.rule(next), Verdict.MET, null);
      } else {
        evaluate(slab, next);
      }
    }
    slab.woken.clear(0, next < 0 ? slab.size() : next);
    return (int) Math.ceilDiv(factsRead - before, FACTS_A_UNIT);
  }

  /** If the outlook knows its needs, this is true exactly when its verdict is proved. */
  private static boolean mayBeProved(Slab slab, int instance, Outlook outlook) {
    if (outlook.isProved) {
      return true;
    }
    int firstLink = slab.firstLink(instance);
    long[] needs = outlook.needs;
    if (needs == null) {
      for (int slot = 0; slot < slab.shape[instance].lookups.length; slot++) {
        SlabBatch batch = Objects.requireNonNull(slab.batchOf(firstLink + slot));
        if (batch.asked.coverage().through() >= Epochs.plus(slab.epoch, outlook.due)) {
          return true;
        }
      }
      return false;
    }
    for (int slot = 0; slot < needs.length; slot++) {
      int link = firstLink + slot;
      if (needs[slot] != Outlook.NOTHING
          && Objects.requireNonNull(slab.batchOf(link))
                  .asked
                  .answeredThrough(slab.obligationOf(link))
              < slab.epoch + needs[slot]) {
        return false;
      }
    }
    return true;
  }

  private void evaluate(Slab slab, int instance) {
    slab.setOutlook(instance, null);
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
      slab.due[instance] = slab.offsetOf(forecast.due());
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
                + batch.asked.copyTo(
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
