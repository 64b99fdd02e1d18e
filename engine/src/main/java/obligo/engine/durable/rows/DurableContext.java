package obligo.engine.durable.rows;

import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;
import obligo.engine.paths.PathMeter;
import obligo.engine.rules.Plans;
import obligo.model.Layout;
import obligo.model.SavedEpochs;
import obligo.protocol.KeyDigest;
import obligo.protocol.Lasting;
import obligo.protocol.Peers;
import obligo.state.Tables;

/**
 * What the owner and the settler of one node's durable path share.
 *
 * @param instanceBytes the heap that open instances may take on the other paths
 * @param judgementBytes the heap that one stored instance may take while it is judged
 * @param sender sends a frame to a node, which may be this one
 */
public record DurableContext(
    Layout layout,
    int node,
    int epochMs,
    SavedEpochs journal,
    Plans plans,
    Tables tables,
    Durability durability,
    LongSupplier instanceBytes,
    long judgementBytes,
    Peers peers,
    ObjIntConsumer<Lasting> sender,
    PathMeter paths) {
  public KeyDigest newDigest() {
    return new KeyDigest(plans.cache().digestSecret());
  }
}
