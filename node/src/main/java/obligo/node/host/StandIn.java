package obligo.node.host;

import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import obligo.engine.Tuning;
import obligo.engine.heap.ProcessHeap;
import obligo.language.Rulebook;
import obligo.model.Batch;
import obligo.model.Position;
import obligo.node.report.ProcessReport.Lead;
import obligo.state.MemoryStateStore;
import obligo.storage.ReplicaStatus;
import obligo.storage.Store;
import obligo.transport.Address;
import obligo.transport.Wire;
import org.jspecify.annotations.Nullable;

/**
 * The monitor of a node whose journal is lost with its site. It runs where the node's partition is
 * led, and takes every epoch of the node for a gap. So what needs the node becomes {@code
 * undecided} and does not stay open, and the other journals can be trimmed. Only the {@link
 * SurvivingEpochs} are judged as they were saved.
 */
final class StandIn extends Replica {
  private static final String LOST =
      "its journal is lost with its site, so its epochs count as a gap. Replace the site's machines"
          + " to have it take events again";

  private static final String LOST_BUT_FOR_A_COPY =
      "its journal is lost with its site, but for the copy at %s, which must run until its last"
          + " epochs are judged. Later ones then count as a gap";

  private final PartitionReplica partition;
  private final NodeMonitors core;
  private final JournalEnds ends;
  private volatile @Nullable Life life;
  private volatile boolean isSpent;

  /** What belongs to one of its monitors. */
  private static final class Life {
    final GapJournal journal;
    final SurvivingEpochs surviving;

    /** The epoch after the surviving ones that the journal has taken, as ledgers count. */
    OptionalLong takenBefore = OptionalLong.empty();

    volatile boolean hasJudgedThem;

    Life(GapJournal journal, SurvivingEpochs surviving) {
      this.journal = journal;
      this.surviving = surviving;
    }
  }

  StandIn(
      Address address,
      PartitionReplica partition,
      Tuning tuning,
      Store store,
      ProcessHeap heap,
      Wire wire,
      JournalEnds ends,
      Supplier<SurvivingEpochs> surviving) {
    super(partition.cluster, address, tuning, store, heap);
    this.partition = partition;
    this.ends = ends;
    witness = partition.witness;
    core = new NodeMonitors(this, thread -> new MemoryStateStore().open(thread::execute), wire);
    monitors.start(
        (term, inbox) -> {
          var gap = new GapJournal(cluster.offset().firstEpoch(), inbox);
          life = new Life(gap, surviving.get());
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
    Life own = Objects.requireNonNull(life);
    if (core.standing()
        .filter(heard -> judgeSurvivingEpochs(own, heard.nextEpoch()))
        .filter(heard -> ends.recordLoss(heard.nextEpoch()))
        .isEmpty()) {
      return 0;
    }
    OptionalLong closedAt = ends.closedAt();
    long logged = core.logGapBefore(closedAt.orElse(present));
    GapJournal gap = own.journal;
    gap.growTo(cluster.offset().external(logged));
    if (closedAt.isPresent() && logged >= closedAt.getAsLong()) {
      gap.close();
    }
    return logged;
  }

  /** Returns whether the log has the instances of them all. Each call takes the next step. */
  private boolean judgeSurvivingEpochs(Life own, long unlogged) {
    // The loss is recorded only after them, so a later stand-in does not need the survivor.
    if (own.hasJudgedThem || (ends.read() && ends.lostFrom().isPresent())) {
      own.hasJudgedThem = true;
      return true;
    }
    long from = cluster.offset().external(unlogged);
    Optional<SurvivingEpochs.Page> page = own.surviving.from(from);
    if (page.isEmpty() || !recordAnyClose(page.get())) {
      return false;
    } else if (own.takenBefore.isEmpty()) {
      own.takenBefore = OptionalLong.of(own.journal.take(page.get().batches(), from));
      own.journal.growTo(own.takenBefore.getAsLong());
    }
    boolean isLogged =
        cluster.offset().external(core.logGapBefore(0)) >= own.takenBefore.getAsLong();
    isSpent = isLogged && !page.get().isLast();
    own.hasJudgedThem = isLogged && page.get().isLast();
    return own.hasJudgedThem;
  }

  /** A closed journal could never save a gap that went on beyond its close. */
  private boolean recordAnyClose(SurvivingEpochs.Page page) {
    return page.batches().stream()
        .filter(Batch::close)
        .allMatch(last -> ends.recordClose(cluster.offset().internal(last.next().epoch())));
  }

  /** Whether a fresh stand-in must take its place, to read on. */
  boolean isSpent() {
    return isSpent;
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
        Optional.ofNullable(life)
            .filter(own -> !own.hasJudgedThem)
            .flatMap(own -> own.surviving.survivor())
            .map(LOST_BUT_FOR_A_COPY::formatted)
            .orElse(LOST));
  }

  @Override
  Rulebook rulebook() {
    return partition.rulebook();
  }

  @Override
  CompletableFuture<Optional<Lead>> lead(Depth depth) {
    long next = Optional.ofNullable(life).map(own -> own.journal.next()).orElse(0L);
    return monitors.ask(
        monitor -> describe(monitor.status(), new Position(next, 0), next - 1, false), PATIENCE);
  }
}
