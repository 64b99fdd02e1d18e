package obligo.engine.live;

import obligo.engine.owner.InstanceRoom;
import obligo.engine.owner.SlowLanes;
import obligo.engine.parallel.Parallelism;
import obligo.engine.paths.PathMeter;
import obligo.engine.rules.Plans;
import obligo.logic.Evaluator;
import obligo.logic.Facts;
import obligo.model.Layout;
import obligo.protocol.Peers;
import obligo.verdicts.pending.PendingInstances;

/**
 * What all the slabs of one node share.
 *
 * @param facts scratch, for one instance after another
 */
public record LiveContext(
    Layout layout,
    int node,
    Peers peers,
    Plans plans,
    PendingInstances pending,
    SlowLanes lanes,
    InstanceRoom room,
    Facts facts,
    Evaluator evaluator,
    Parallelism parallelism,
    PathMeter paths) {}
