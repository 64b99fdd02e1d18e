package obligo.node.host;

import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import obligo.engine.Tuning;
import obligo.engine.heap.ProcessHeap;
import obligo.engine.store.MemoryStateStore;
import obligo.language.Rulebook;
import obligo.model.Position;
import obligo.node.report.ProcessReport.Lead;
import obligo.storage.ReplicaStatus;
import obligo.storage.Store;
import obligo.transport.Address;
import obligo.transport.Wire;
import org.jspecify.annotations.Nullable;

/**
 * The monitor of a node whose journal is lost with its site. It runs where the node's partition is
 * led, and takes every epoch of the node for a gap. So what needs the node becomes {@code
 * undecided} and does not stay open, and the other journals can be trimmed.
 */
final class StandIn extends Replica {
  private static final String LOST =
      "its journal is lost with its site, so its epochs count as a gap. Replace the site's machines"
          + " to have it take events again";

  private final PartitionReplica partition;
  private final NodeMonitors core;
  private final JournalEnds ends;
  private volatile @Nullable GapJournal journal;

  StandIn(
      Address address,
      PartitionReplica partition,
      Tuning tuning,
      Store store,
      ProcessHeap heap,
      Wire wire,
      JournalEnds ends) {
    super(partition.cluster, address, tuning, store, heap);
    this.partition = partition;
    this.ends = ends;
    witness = partition.witness;
    core = new NodeMonitors(this, thread -> new MemoryStateStore().open(thread::execute), wire);
    monitors.start(
        (term, inbox) -> {
          var gap = new GapJournal(cluster.offset().firstEpoch(), inbox);
          journal = gap;
          return core.start(term, inbox, cluster.offset().internal(gap));
        });
    monitors.gained(0);
  }

  /** The other nodes have ended the epochs before this one, as monitors count. */
  void keepUpWith(long present) {
    var _ = monitors.ask(_ -> growTowards(present), PATIENCE);
  }

  /** Its monitor tells others of what it reads, so it reads only what the log has committed. */
  private long growTowards(long present) {
    if (core.standing().filter(heard -> ends.recordLoss(heard.nextEpoch())).isEmpty()) {
      return 0;
    }
    OptionalLong closedAt = ends.closedAt();
    long logged = core.logGapBefore(closedAt.orElse(present));
    GapJournal gap = Objects.requireNonNull(journal);
    gap.growTo(cluster.offset().external(logged));
    if (closedAt.isPresent() && logged >= closedAt.getAsLong()) {
      gap.close();
    }
    return logged;
  }

  /** Only the partition's leader may outrank the lease of the lost journal, or of a stand-in. */
  @Override
  long rank(long term) {
    long ofTheLease = monitors.laterTerm();
    return ofTheLease > 0 && confirmLead() ? ofTheLease + 1 : 0;
  }

  @Override
  public boolean confirmLead() {
    return partition.confirmLead();
  }

  @Override
  ReplicaStatus status() {
    return new ReplicaStatus(ReplicaStatus.Phase.LEADING, 0, OptionalInt.of(address.replica()), 0);
  }

  @Override
  Optional<String> whyHalted() {
    return Optional.of(LOST);
  }

  @Override
  Rulebook rulebook() {
    return partition.rulebook();
  }

  @Override
  CompletableFuture<Optional<Lead>> lead(Depth depth) {
    long next = Optional.ofNullable(journal).map(GapJournal::next).orElse(0L);
    return monitors.ask(
        monitor -> describe(monitor.status(), new Position(next, 0), next - 1, false), PATIENCE);
  }
}
