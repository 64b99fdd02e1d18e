package obligo.node.host;

import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import obligo.engine.Tuning;
import obligo.engine.heap.ProcessHeap;
import obligo.language.Rulebook;
import obligo.model.Position;
import obligo.node.report.ProcessReport.Lead;
import obligo.state.StoreClosed;
import obligo.storage.ReplicaStatus;
import obligo.storage.Store;
import obligo.storage.journal.Frontier;
import obligo.transport.Address;
import obligo.transport.Wire;
import org.jspecify.annotations.Nullable;

/**
 * The monitor of a node whose journal is lost with its site. It runs where the node's partition is
 * led, and takes every epoch of the node for a gap. So what needs the node becomes {@code
 * undecided} and does not stay open, and the other journals can be trimmed. What a {@link Survivor}
 * has is judged as it was saved.
 */
final class StandIn extends Replica {
  private static final String LOST =
      "its journal is lost with its site, so its epochs count as a gap. Replace the site's machines"
          + " to have it take events again";

  private static final String LOST_BUT_FOR_A_COPY =
      "its journal is lost with its site, but for the copy at %s, which must run. Later epochs than"
          + " that has count as a gap. Replace the site's machines to have it take events again";

  private final PartitionReplica partition;
  private final NodeMonitors core;
  private final JournalEnds ends;
  private final Survivor survivor;

  /** Null until the survivor has answered. No monitor runs before that. */
  private volatile @Nullable GapJournal journal;

  /** Only the monitors' thread uses this. */
  private boolean areLogged;

  StandIn(
      Address address,
      PartitionReplica partition,
      Tuning tuning,
      Store store,
      ProcessHeap heap,
      Wire wire,
      JournalEnds ends,
      Survivor survivor) {
    super(partition.cluster, address, tuning, store, heap);
    this.partition = partition;
    this.ends = ends;
    witness = partition.witness;
    this.survivor = survivor;
    core =
        new NodeMonitors(
            this,
            thread -> survivor.remains().orElseThrow(StoreClosed::new).store().open(thread),
            wire);
    monitors.start(
        (term, inbox) ->
            core.start(
                term,
                inbox,
                cluster.offset().internal(Objects.requireNonNull(journal).readBy(inbox))));
  }

  /** The other nodes have ended the epochs before this one, as monitors count. */
  void keepUpWith(long present) {
    GapJournal own = journal;
    if (own == null) {
      survivor.remains().ifPresent(this::begin);
    } else {
      var _ = monitors.ask(_ -> growTowards(own, present), PATIENCE);
    }
  }

  void close() {
    survivor.stopReading();
    monitors.close();
    survivor.close();
  }

  private void begin(Survivor.Remains remains) {
    journal = new GapJournal(cluster.offset().firstEpoch(), survivor, remains.journal());
    monitors.gained(0);
  }

  /** Its monitor tells others of the gap, so that reaches only as far as the log has committed. */
  private long growTowards(GapJournal gap, long present) {
    if (core.standing()
        .filter(_ -> recordAnyClose(gap.saved()) && hasLoggedTheSurvivingEpochs(gap))
        .filter(heard -> ends.recordLoss(heard.nextEpoch()))
        .isEmpty()) {
      return 0;
    }
    OptionalLong closedAt = ends.closedAt();
    long logged = core.logGapBefore(closedAt.orElse(present));
    gap.growTo(cluster.offset().external(logged));
    if (closedAt.isPresent() && logged >= closedAt.getAsLong()) {
      gap.close();
    }
    return logged;
  }

  /** Nobody could start their instances once a later epoch is logged as a gap. */
  private boolean hasLoggedTheSurvivingEpochs(GapJournal gap) {
    areLogged = areLogged || cluster.offset().external(core.logGapBefore(0)) >= gap.gapFrom();
    return areLogged;
  }

  /** A closed journal could never save a gap that went on beyond its close. */
  private boolean recordAnyClose(Frontier saved) {
    return !saved.closed() || ends.recordClose(cluster.offset().internal(saved.next().epoch()));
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
    return Optional.of(
        survivor.process().map(LOST_BUT_FOR_A_COPY::formatted).orElse(LOST)
            + survivor
                .problem()
                .map(". Its stand-in waits, since it cannot read: "::concat)
                .orElse(""));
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
