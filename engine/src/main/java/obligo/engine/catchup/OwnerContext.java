package obligo.engine.catchup;

import obligo.engine.owner.InstanceRoom;
import obligo.engine.owner.SlowLanes;
import obligo.engine.rules.Plans;
import obligo.logic.Evaluator;
import obligo.logic.Facts;
import obligo.model.Layout;
import obligo.protocol.KeyDigest;
import obligo.protocol.Peers;
import obligo.verdicts.pending.PendingInstances;

/**
 * What all the jobs of one node share.
 *
 * @param key scratch, for one key after another
 * @param facts scratch, for one instance after another
 */
record OwnerContext(
    Layout layout,
    int node,
    Peers peers,
    Plans plans,
    PendingInstances pending,
    SlowLanes lanes,
    InstanceRoom room,
    KeyDigest key,
    Facts facts,
    Evaluator evaluator,
    CatchUpLimits limits) {}
