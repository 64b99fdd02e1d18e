package obligo.node.host;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import obligo.engine.Monitor;
import obligo.engine.NodeMonitor;
import obligo.engine.Standing;
import obligo.engine.durable.rows.Durability;
import obligo.engine.explain.Recollection;
import obligo.engine.gate.IngestGate;
import obligo.engine.gate.Pressure;
import obligo.engine.heap.HeapShare;
import obligo.model.Batch;
import obligo.model.Position;
import obligo.model.SavedEpochs;
import obligo.state.StateStore;
import obligo.storage.state.FileScratch;
import obligo.transport.Wire;
import obligo.verdicts.pending.PendingInstances;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a journal replica's monitors, and tells it what {@link Monitor} does not about the one that
 * runs. Any thread may ask, unless a method says otherwise.
 */
final class NodeMonitors {
  private static final Logger LOG = LoggerFactory.getLogger(NodeMonitors.class);

  private static final String HOW_TO_ABANDON =
      "give up the instances of the rule that keeps them open, which become undecided: shorten it or"
          + " take it out, and run './obligo rules apply FOLDER --abandon RULE'";

  private final Replica replica;
  private final Function<Executor, StateStore> stores;
  private final Wire wire;
  private final IngestGate gate;
  private volatile Pressure pressure = Pressure.NONE;
  private volatile Optional<Standing> standing = Optional.empty();
  private volatile Optional<StateStore> store = Optional.empty();

  NodeMonitors(Replica replica, Function<Executor, StateStore> stores, Wire wire) {
    this.stores = stores;
    this.replica = replica;
    this.wire = wire;
    gate = new IngestGate(replica.cluster.offset(), this::warnOfOverflow);
  }

  /** See {@link MonitorThread.Factory}. */
  Monitor start(long term, Inbox inbox, SavedEpochs journal) {
    boolean isReplicated = replica.group().seats().size() > 1;
    FileScratch scratch = replica.openScratch();
    inbox.whenClosed(scratch::close);
    StateStore opened = stores.apply(inbox);
    var durability = Durability.usual(new TimedStore(opened), scratch, isReplicated);
    var made =
        new NodeMonitor(
            replica.context(term, replica.cluster.rulebook()),
            journal,
            durability,
            wire,
            WorkerThreads.OF_THE_PROCESS);
    standing = Optional.empty();
    store = Optional.of(opened);
    pressure = made.pressureIn(replica.heap);
    made.reportPressure(replica.heap, now -> pressure = now);
    made.reportTo(now -> standing = Optional.of(now));
    return made;
  }

  /** The store of the last monitor. Any thread may read it, and is told if it has been closed. */
  Optional<StateStore> store() {
    return store;
  }

  /** Empty until the monitor has heard from the verdict log. */
  Optional<Standing> standing() {
    return running().flatMap(_ -> standing);
  }

  /** Why the monitor has no room for these batches after that position, if that is so. */
  Optional<String> whyNoRoom(List<Batch> more, Position saved) {
    Pressure now = pressure;
    return gate.refusal(now, more, saved, TimeUnit.NANOSECONDS.toMillis(System.nanoTime()))
        .map(shortage -> explain(shortage, now));
  }

  private String explain(IngestGate.Shortage shortage, Pressure now) {
    return switch (shortage) {
      case INSTANCES ->
          ("it has no room for open instances: the limit is %d MiB, a quarter of the heap for all"
                  + " the nodes that its process leads. Seal empty epochs so that deadlines pass;"
                  + " restart its processes with a larger -Xmx; or %s")
              .formatted(HeapShare.INSTANCES.of(replica.heap.bytes()) >> 20, HOW_TO_ABANDON);
      case OWN_TIME ->
          "its monitor is more than %d epochs behind its ledger"
              .formatted(IngestGate.MOST_LEAD_EPOCHS);
      case PEERS_TIME ->
          "the hubs or nodes that it asks are minutes behind with its questions. Give their"
              + " processes more cores";
      case STORES ->
          "it has no room for more instances of long rules, which come faster than they are stored,"
              + " here or at the nodes that they ask. Give those faster disks or more cores; split"
              + " the service into several nodes; or "
              + HOW_TO_ABANDON;
      case STATE_KEYS ->
          ("it has no room for more keys of its states: over %d are set. Turn keys off; send an empty"
                  + " epoch with \"restate\"; or restart its processes with a larger -Xmx")
              .formatted(now.keys().mostKeys());
    };
  }

  private void warnOfOverflow() {
    LOG.warn(
        "{} has no room to start more instances, but open ones wait for its epochs. It saves them, and its"
            + " verdicts will be late. Give the processes a larger -Xmx, or {}",
        replica.name(),
        HOW_TO_ABANDON);
  }

  /** See {@link NodeMonitor#noteSave}. */
  void noteSave(long tookMs) {
    running().ifPresent(monitor -> monitor.noteSave(tookMs));
  }

  /** What is open, once it has recovered. For the monitor's own thread. */
  Optional<PendingInstances> pending() {
    return running().flatMap(NodeMonitor::pending);
  }

  /** See {@link obligo.verdicts.LoggedGap#extendTo}. For the monitor's own thread. */
  long logGapBefore(long end) {
    return running().map(monitor -> monitor.logGapBefore(end)).orElse(0L);
  }

  /** What the state store says of an open instance. For the monitor's own thread. */
  Recollection recall(String rule, long epoch, int index) {
    return running()
        .flatMap(monitor -> monitor.recall(rule, epoch, index))
        .map(row -> Recollection.of(row, replica.cluster.offset()))
        .orElse(Recollection.NONE);
  }

  private Optional<NodeMonitor> running() {
    return replica.monitors.monitor().map(NodeMonitor.class::cast);
  }
}
