package obligo.node.host;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import obligo.engine.JournalNeed;
import obligo.engine.MonitorContext;
import obligo.engine.MonitorStatus;
import obligo.engine.Tuning;
import obligo.engine.catchup.CatchUpLimits;
import obligo.engine.heap.ProcessHeap;
import obligo.engine.paths.PathMeter;
import obligo.language.Rulebook;
import obligo.model.Epochs;
import obligo.model.Position;
import obligo.node.deployment.Cluster;
import obligo.node.report.LargestWaits;
import obligo.node.report.ObligationCounter;
import obligo.node.report.ProcessReport;
import obligo.node.report.ProcessReport.Lead;
import obligo.sources.SourceStatus;
import obligo.storage.Group;
import obligo.storage.KnownFields;
import obligo.storage.ReplicaStatus;
import obligo.storage.Store;
import obligo.storage.state.FileScratch;
import obligo.transport.Address;
import org.jspecify.annotations.Nullable;

/** One of this process's seats: what is stored there, and its monitor while it leads. */
public abstract sealed class Replica permits JournalReplica, PartitionReplica, StandIn {
  /** How long a report waits for a monitor that is busy. */
  static final Duration PATIENCE = Duration.ofSeconds(1);

  private static final SecureRandom RANDOM = new SecureRandom();

  final Cluster cluster;
  final Address address;
  final MonitorThread monitors;
  final ObligationCounter obligations = new ObligationCounter();

  /** Set as soon as the replica is made. */
  volatile @Nullable ControlWitness witness;

  final ProcessHeap heap;
  private final Tuning tuning;
  private final Store store;
  private volatile @Nullable ClockThrottle throttle;

  private final CatchUpLimits limits;

  Replica(Cluster cluster, Address address, Tuning tuning, Store store, ProcessHeap heap) {
    this.store = store;
    this.cluster = cluster;
    this.address = address;
    this.tuning = tuning.forEpochsOf(cluster.times().epochMs());
    this.heap = heap;
    limits = CatchUpLimits.of(heap);
    this.monitors = new MonitorThread(address.participant(), cluster::nameOf, heap);
  }

  abstract ReplicaStatus status();

  final FileScratch openScratch() {
    return store.openScratch(address.participant());
  }

  /** If the gate holds its group up: who waits for whom, and what an operator can do. */
  abstract Optional<String> whyHalted();

  /** The versions of the rules that it has heard of. */
  abstract Rulebook rulebook();

  /** Asks the monitor how far it has come. */
  abstract CompletableFuture<Optional<Lead>> lead(Depth depth);

  /** Chores that are done about once a second. */
  void tend() {}

  /** Whether it is a hub that has had rules of its own, and so keeps up with the newest epoch. */
  boolean judgesEpochs() {
    return false;
  }

  /** Whether it is a journal whose ledger has lately ended an epoch here. */
  boolean isSending() {
    return false;
  }

  /**
   * The first epoch that its partition has judged since it last lost verdicts, as monitors count.
   */
  final long cut() {
    ControlWitness own = witness;
    return own == null ? 0 : own.cutOf(cluster.layout().partitionOf(address.participant()));
  }

  /** See {@link ControlWitness#isSatisfied}. */
  final boolean isVouchedFor() {
    ControlWitness own = witness;
    return own != null && own.isSatisfied();
  }

  /** Takes a packet for its monitor, or for one of a hub's lanes. */
  void deliver(Address from, Address to, byte[] packet) {
    monitors.deliver(from, packet);
  }

  /** Whether packets are passed to its monitor. */
  boolean mayHearOthers() {
    return isVouchedFor();
  }

  /** Present if it leads a node that has a source. */
  Optional<SourceStatus> sourceStatus() {
    return Optional.empty();
  }

  public KnownFields knownFields() {
    return KnownFields.NONE;
  }

  public String name() {
    return cluster.nameOf(address.participant());
  }

  public boolean isFirstSeat() {
    return address.replica() == 0;
  }

  /** Whether it believes that it leads. One that has been deposed may not know yet. */
  public boolean leading() {
    return monitors.leading();
  }

  /**
   * Whether it leads, and a majority confirms that it holds all that was committed before this
   * call. It waits for that, for a few seconds at most. Only then may an answer say what there is
   * not.
   */
  public abstract boolean confirmLead();

  public long monitorFailures() {
    return monitors.failures();
  }

  public int spoiledStreams() {
    return monitors.spoiledStreams();
  }

  public long malformedMessages() {
    return monitors.malformedMessages();
  }

  public long lateMatches() {
    return obligations.lateMatches();
  }

  public long droppedPackets() {
    return monitors.droppedPackets();
  }

  /** Whether it leads, or has caught up with a leader that it knows. */
  public boolean serving() {
    ReplicaStatus status = status();
    return whyHalted().isEmpty()
        && (leading() || (status.serving() && status.leaderSeat().isPresent()));
  }

  final Group group() {
    return new Group(address.participant(), cluster.seats().of(address.participant()));
  }

  /** With which the monitor of a term asks for the lease. A later leader's is higher. */
  long rank(long term) {
    return term;
  }

  MonitorContext context(long term, Rulebook rulebook) {
    return new MonitorContext(
        cluster.layout(),
        address,
        rank(term),
        RANDOM.nextLong(),
        rulebook,
        cluster.planCache(),
        newThrottle(),
        tuning.epochMs(),
        tuning.checkpointEpochs(),
        tuning.fingerprintBits(),
        limits,
        obligations,
        PathMeter.NONE,
        cluster.needsMetTriggersOf(address.participant()));
  }

  private ClockThrottle newThrottle() {
    ClockThrottle fresh = throttleOfItsOwn();
    throttle = fresh;
    return fresh;
  }

  /** One like its monitors', for somebody else. */
  final ClockThrottle throttleOfItsOwn() {
    return new ClockThrottle(
        address.participant(),
        cluster.layout().nodes(),
        tuning.epochMs(),
        () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
        this::epochOfTheDay,
        this::reachOf);
  }

  private long epochOfTheDay() {
    return cluster
        .vocabulary()
        .timetable()
        .map(times -> cluster.offset().internal(times.epochAt(System.currentTimeMillis())))
        .orElse(Epochs.FOREVER);
  }

  final CompletableFuture<ClockThrottle.Reach> reachOf(int node, int failures) {
    var group = new Group(node, cluster.seats().of(node));
    return store
        .frontierOf(group, failures % group.seats().size())
        .thenApply(
            saved ->
                new ClockThrottle.Reach(
                    cluster.offset().internal(saved.wholeEpochs()), saved.closed()));
  }

  ProcessReport.Replica report(Optional<Lead> lead) {
    ReplicaStatus status = status();
    String phase = status.phase().name().toLowerCase(Locale.ROOT);
    return new ProcessReport.Replica(
        name(),
        address.participant(),
        address.replica(),
        phase,
        status.term(),
        lead.orElse(null),
        whyStopped().orElse(null),
        loggedThrough());
  }

  /** See {@link ProcessReport.Replica#loggedThrough}. */
  Map<String, Long> loggedThrough() {
    return Map.of();
  }

  /** Why it or its monitor cannot do all its work, and what to do. */
  public Optional<String> whyStopped() {
    return whyHalted()
        .or(() -> Optional.ofNullable(witness).flatMap(ControlWitness::complaint))
        .or(monitors::whyStopped);
  }

  Lead describe(
      MonitorStatus monitor, @Nullable Position position, long savedThrough, boolean closed) {
    return new Lead(
        position,
        savedThrough,
        closed,
        isSending(),
        Optional.ofNullable(throttle).filter(ClockThrottle::isHolding).isPresent(),
        judgesEpochs(),
        monitor.recovered(),
        cluster.offset().external(monitor.progressedThrough()),
        cluster.offset().external(monitor.loggedThrough()),
        monitor.unloggedMs(),
        monitor.openInstances(),
        monitor.logged(),
        new LargestWaits(cluster.layout().nodes())
            .of(
                monitor.waits().stream()
                    .map(
                        wait ->
                            new ProcessReport.Wait(
                                cluster.nameOf(wait.node()),
                                cluster.offset().external(wait.answeredThrough()),
                                wait.instances(),
                                wait.isAtLeast()))
                    .toList()),
        monitor.costly(),
        knownFields(),
        sourceStatus().orElse(null),
        Optional.ofNullable(monitor.need())
            .map(need -> new JournalNeed(cluster.offset().external(need.fromEpoch()), need.why()))
            .orElse(null));
  }
}
