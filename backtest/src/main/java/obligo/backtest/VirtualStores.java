package obligo.backtest;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import obligo.engine.durable.rows.Durability;
import obligo.state.MemoryStateStore;

/** The nodes' state stores. Each is replicated as its journal is, and is lost with it. */
public final class VirtualStores {
  private final VirtualTime time;
  private final Conditions conditions;
  private final Map<Integer, MemoryStateStore> byNode = new ConcurrentHashMap<>();

  VirtualStores(VirtualTime time, Conditions conditions) {
    this.time = time;
    this.conditions = conditions;
  }

  public MemoryStateStore of(int node) {
    return byNode.computeIfAbsent(node, _ -> new MemoryStateStore());
  }

  /** Gives a node's next monitor another store. One that runs keeps its own. */
  public void replace(int node, MemoryStateStore store) {
    byNode.put(node, store);
  }

  Durability openFor(VirtualMonitor replica, boolean isReplicated) {
    int node = replica.address().participant();
    return new Durability(
        conditions.storeOf(
            node, of(node), commit -> replica.afterTurn(() -> save(replica, commit))),
        conditions.scratchOf(node),
        isReplicated,
        conditions.durableAgeEpochs(),
        conditions.fewNodes(),
        conditions.weightOfAPiece(),
        conditions.prefixBits(),
        conditions.rowsOfAShare());
  }

  private void save(VirtualMonitor replica, Runnable commit) {
    Runnable ifItLeads =
        () -> {
          if (replica.leading()) {
            commit.run();
          }
        };
    time.after(conditions.storeCommitMs(), () -> replica.post(ifItLeads));
  }
}
