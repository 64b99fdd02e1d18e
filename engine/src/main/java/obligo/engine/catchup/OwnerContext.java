package obligo.engine.catchup;

import java.util.function.LongSupplier;
import obligo.engine.owner.Handover;
import obligo.engine.owner.InstanceRoom;
import obligo.engine.owner.SlowLanes;
import obligo.engine.parallel.Parallelism;
import obligo.engine.paths.PathMeter;
import obligo.engine.rules.Plans;
import obligo.language.Trigger;
import obligo.logic.Evaluator;
import obligo.logic.Facts;
import obligo.model.Layout;
import obligo.planner.RulePlan;
import obligo.protocol.KeyDigest;
import obligo.protocol.Peers;
import obligo.verdicts.pending.PendingInstances;

/**
 * What all the jobs of one node share.
 *
 * @param key scratch, for one key after another
 * @param facts scratch, for one instance after another
 * @param clock the time of the present step
 */
record OwnerContext(
    Layout layout,
    int node,
    Peers peers,
    Plans plans,
    PendingInstances pending,
    Handover durable,
    SlowLanes lanes,
    InstanceRoom room,
    KeyDigest key,
    Facts facts,
    Evaluator evaluator,
    LongSupplier clock,
    CatchUpLimits limits,
    Parallelism parallelism,
    PathMeter paths) {

  RulePlan planOf(SlowLanes.Rule rule) {
    return plans.version(rule.version()).rule(rule.number());
  }

  /** The event type that triggers a rule. */
  int typeOf(SlowLanes.Rule rule) {
    return ((Trigger.OnEvent) planOf(rule).source().trigger()).type().id();
  }
}
