package obligo.node.host;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Function;
import obligo.engine.Monitor;
import obligo.engine.NodeMonitor;
import obligo.engine.Standing;
import obligo.engine.durable.Durability;
import obligo.engine.explain.Recollection;
import obligo.engine.explain.Travel;
import obligo.engine.heap.KeyRoom;
import obligo.engine.heap.ProcessHeap;
import obligo.engine.store.StateStore;
import obligo.model.Batch;
import obligo.model.Position;
import obligo.model.SavedEpochs;
import obligo.transport.Wire;
import obligo.verdicts.pending.PendingInstances;

/** A node's monitors of {@link obligo.engine}. */
final class NewNodeCore implements NodeCore {
  private final Replica replica;
  private final Function<Executor, StateStore> stores;
  private final Wire wire;
  private volatile KeyRoom keyRoom = KeyRoom.PLENTY;
  private volatile Optional<Standing> standing = Optional.empty();
  private volatile Optional<StateStore> store = Optional.empty();

  NewNodeCore(Replica replica, Function<Executor, StateStore> stores, Wire wire) {
    this.stores = stores;
    this.replica = replica;
    this.wire = wire;
  }

  @Override
  public Monitor start(long term, Inbox inbox, ProcessHeap.Account account, SavedEpochs journal) {
    boolean isReplicated = replica.group().seats().size() > 1;
    var durability =
        new Durability(
            stores.apply(inbox),
            isReplicated,
            Durability.USUAL_AGE_EPOCHS,
            Durability.USUAL_FEW_NODES,
            Durability.USUAL_WEIGHT_OF_A_PIECE);
    var made =
        new NodeMonitor(
            replica.engineContext(term, replica.cluster.rulebook()), journal, durability, wire);
    standing = Optional.empty();
    store = Optional.of(durability.store());
    keyRoom = made.keyRoomIn(replica.heap);
    made.reportKeyRoom(replica.heap, room -> keyRoom = room);
    made.reportTo(now -> standing = Optional.of(now));
    return made;
  }

  @Override
  public Optional<StateStore> store() {
    return store;
  }

  @Override
  public Optional<Standing> standing() {
    return running().flatMap(_ -> standing);
  }

  /** All else that has no room waits in the journal. */
  @Override
  public Optional<String> whyNoRoom(List<Batch> more, Position saved) {
    return whyNoRoomIn(keyRoom, more, saved);
  }

  static Optional<String> whyNoRoomIn(KeyRoom room, List<Batch> more, Position saved) {
    return more.stream().filter(it -> it.next().isAfter(saved)).allMatch(room::admits)
        ? Optional.empty()
        : Optional.of(
            ("it has no room for more keys of its states: over %d are set. Turn keys off; send an empty"
                    + " epoch with \"restate\"; or restart its processes with a larger -Xmx")
                .formatted(room.mostKeys()));
  }

  @Override
  public Optional<PendingInstances> pending() {
    return running().flatMap(NodeMonitor::pending);
  }

  @Override
  public long logGapBefore(long end) {
    return running().map(monitor -> monitor.logGapBefore(end)).orElse(0L);
  }

  @Override
  public Travel travel(String rule, long epoch, int index) {
    return Travel.UNKNOWN;
  }

  @Override
  public Recollection recall(String rule, long epoch, int index) {
    return running()
        .flatMap(monitor -> monitor.recall(rule, epoch, index))
        .map(row -> Recollection.of(row, replica.cluster.offset()))
        .orElse(Recollection.NONE);
  }

  private Optional<NodeMonitor> running() {
    return replica.monitors.monitor().map(NodeMonitor.class::cast);
  }
}
