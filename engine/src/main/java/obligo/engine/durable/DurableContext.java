package obligo.engine.durable;

import java.util.function.ObjIntConsumer;
import obligo.engine.rules.Plans;
import obligo.engine.store.Tables;
import obligo.model.SavedEpochs;
import obligo.protocol.Lasting;

/**
 * What the owner and the settler of one node's durable path share.
 *
 * @param sender sends a frame to a node, which may be this one
 */
public record DurableContext(
    int node,
    SavedEpochs journal,
    Plans plans,
    Tables tables,
    Durability durability,
    ObjIntConsumer<Lasting> sender) {}
