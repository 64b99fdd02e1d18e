package obligo.node.host;

import java.util.List;
import java.util.Optional;
import obligo.engine.Monitor;
import obligo.engine.Standing;
import obligo.engine.explain.Travel;
import obligo.engine.heap.ProcessHeap;
import obligo.model.Batch;
import obligo.model.Position;
import obligo.model.SavedEpochs;
import obligo.monitor.IngestGate;
import obligo.monitor.NodeMonitor;
import obligo.monitor.explain.SentParts;
import obligo.transport.Wire;
import obligo.verdicts.pending.PendingInstances;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's monitors of {@link obligo.monitor}. */
final class OldNodeCore implements NodeCore {
  private static final Logger LOG = LoggerFactory.getLogger(JournalReplica.class);

  private static final String HOW_TO_ABANDON =
      "give up the instances of the rule that keeps them open, which become undecided: shorten it or"
          + " take it out, and run './obligo rules apply FOLDER --abandon RULE'";

  private final Replica replica;
  private final Wire wire;
  private final IngestGate gate = new IngestGate(this::warnOfOverflow);

  OldNodeCore(Replica replica, Wire wire) {
    this.replica = replica;
    this.wire = wire;
  }

  @Override
  public Monitor start(long term, Inbox inbox, ProcessHeap.Account account, SavedEpochs journal) {
    return new NodeMonitor(
        replica.context(term, replica.cluster.rulebook(), account), journal, wire);
  }

  @Override
  public Optional<Standing> standing() {
    return pressure()
        .filter(NodeMonitor.Pressure::knowsTheRules)
        .map(known -> new Standing(known.nextEpoch(), known.rulebook()));
  }

  @Override
  public Optional<String> whyNoRoom(List<Batch> more, Position saved) {
    long nowMs = System.nanoTime() / 1_000_000;
    return pressure()
        .flatMap(now -> gate.refusal(now, more, saved, nowMs).map(lack -> explain(lack, now)));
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
    return running()
        .map(owner -> SentParts.of(owner, rule, epoch, index, replica.cluster::nameOf))
        .orElse(Travel.UNKNOWN);
  }

  private Optional<NodeMonitor.Pressure> pressure() {
    return running().map(NodeMonitor::pressure);
  }

  private String explain(IngestGate.Shortage shortage, NodeMonitor.Pressure pressure) {
    return switch (shortage) {
      case INSTANCES ->
          ("it has no room for open instances: they take %d MiB, and the limit is %d MiB, a quarter of"
                  + " the heap less what its states have borrowed. Those that wait for a turn"
                  + " may take a third of that. Seal empty epochs so that deadlines pass;"
                  + " restart its processes with a larger -Xmx; or %s")
              .formatted(
                  pressure.openBytes() >> 20, pressure.openRoomBytes() >> 20, HOW_TO_ABANDON);
      case STATE_KEYS ->
          ("it has no room for more keys of its states: they take %d MiB, and the limit is %d MiB, 10"
                  + " to 20%% of the heap. Turn keys off; send an empty epoch with \"restate\"; or"
                  + " restart its processes with a larger -Xmx")
              .formatted(pressure.keyBytes() >> 20, pressure.budget().keyBytes() >> 20);
      case OBLIGATIONS ->
          ("there is no room for more of its obligations at %s, or at a node that they reach"
                  + " through it. Seal empty epochs there and here so that deadlines pass; restart"
                  + " the processes there with a larger -Xmx; or %s")
              .formatted(
                  replica.cluster.nameOf(pressure.crowdedPeer().orElseThrow()), HOW_TO_ABANDON);
    };
  }

  private void warnOfOverflow() {
    LOG.warn(
        "{} has no room to start more instances, but open ones wait for its epochs. It saves them, and its"
            + " verdicts will be late. Give the processes a larger -Xmx, or {}",
        replica.name(),
        HOW_TO_ABANDON);
  }

  private Optional<NodeMonitor> running() {
    return replica.monitors.monitor().map(NodeMonitor.class::cast);
  }
}
