package obligo.node.host;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.control.LostProcess;
import obligo.engine.Tuning;
import obligo.engine.heap.HeapShare;
import obligo.engine.heap.ProcessHeap;
import obligo.formats.Folders;
import obligo.formats.PrivateFiles;
import obligo.formats.UnreadableData;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.model.BadInput;
import obligo.node.deployment.ChangingFiles;
import obligo.node.deployment.Cluster;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Directory;
import obligo.node.deployment.Seats;
import obligo.node.deployment.SiteLoss;
import obligo.node.link.Credentials;
import obligo.node.link.Links;
import obligo.node.link.PacketProtocol;
import obligo.node.link.RpcProtocol;
import obligo.node.report.Activity;
import obligo.node.report.Diagnosis;
import obligo.node.report.ObligationCounts;
import obligo.node.report.ProcessReport;
import obligo.node.report.Trouble;
import obligo.node.report.Usage;
import obligo.node.security.Identity;
import obligo.node.security.Keyring;
import obligo.node.security.RevocationsCopy;
import obligo.node.security.Tokens;
import obligo.node.security.Umask;
import obligo.sources.settings.SourceHistory;
import obligo.storage.DiskHealth;
import obligo.storage.Settings;
import obligo.storage.Store;
import obligo.storage.Transport;
import obligo.transport.Address;
import obligo.transport.Relay;
import obligo.transport.Wire;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All the replicas of one process, with the links that they talk over. */
public final class Host implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Host.class);

  /** With more hubs, a node is likely to need only some, and connects to each when it does. */
  private static final int MOST_HUBS_DIALLED_AHEAD = 32;

  private final String name;
  private final Jvm jvm;
  private final Keyring keyring;
  private final Tokens tokens;
  private volatile boolean isClosed;
  private final Cluster cluster;
  private final Directory directory;
  private final Links monitoring;
  private final Links copy;

  /** Thousands of handshakes in the first seconds of load would make those seconds late. */
  private final List<String> hubsDialledAhead;

  /** Nor must one that takes over have to shake hands with every node. Idle links send nothing. */
  private final List<String> standbyHubs;

  private int standbysDialled;

  private final Map<Integer, Replica> replicas = new ConcurrentSkipListMap<>();
  private final Map<Address, Wire> wires = new ConcurrentHashMap<>();
  private final CompletableFuture<BadInput> fatal = new CompletableFuture<>();
  private final Replacements replacements;
  private final LostProcesses lost;
  private final SurvivorCalls survivors;
  private final RpcProtocol calls;
  private final ControlCalls control;
  private final IngestLease lease;
  private final ClockCalls clockCalls;
  private final SilenceCalls silences;
  private final RefusalCalls refusals;
  private final RefusedTokenCalls refusedTokens;
  private final RevocationCalls revocations;
  private final RevocationsCopy revocationsCopy;
  private final StreamCalls streams;
  private final AgreedClock clock;
  private final SinkReports sinks;
  private final SettlingIn settlingIn = new SettlingIn(System.nanoTime());
  private final AlerterHeartbeat alerter = new AlerterHeartbeat();
  private volatile Consumer<Address> opener = _ -> {};
  private volatile Transport callsAndSelf =
      (_, _, _) -> CompletableFuture.failedFuture(new IOException("it has not started"));
  private volatile @Nullable StandIns standIns;
  private volatile @Nullable Store store;
  private volatile @Nullable Backups backups;
  private volatile @Nullable Moving moving;
  private volatile @Nullable SourcesCopy sourcesCopy;
  private volatile @Nullable ControlWitness witness;

  public Host(
      Keyring keyring,
      Tokens tokens,
      Cluster cluster,
      Directory directory,
      LongSupplier monotonicMs,
      LongSupplier timeOfDayMs,
      Jvm jvm) {
    this.jvm = jvm;
    Identity identity = keyring.identity();
    this.name = identity.process();
    this.keyring = keyring;
    this.tokens = tokens;
    this.cluster = cluster;
    this.directory = directory;
    int rules = cluster.rulebook().newest().rules().size();
    cluster.planCache().compileOn(task -> Spare.compileSoon(rules, task));
    sinks = new SinkReports(cluster.sources().sinks());
    replacements = new Replacements(identity, directory, fatal::complete);
    lost = new LostProcesses(directory, replacements);
    survivors = new SurvivorCalls(this::journal, lost);
    Credentials credentials = new Credentials(identity, cluster.digestForPeers());
    keyring.onChange(credentials::use);
    boolean datagrams = directory.deployment().settings().datagrams();
    monitoring =
        new Links(
            credentials,
            process -> directory.process(process).monitoringPort(),
            lost.generations(),
            datagrams);
    copy =
        new Links(
            credentials,
            process -> directory.process(process).copyPort(),
            lost.generations(),
            false);
    String site = directory.process(name).site();
    for (Links links : List.of(monitoring, copy)) {
      links.tellSitesBy(peer -> !directory.process(peer).site().equals(site));
    }
    calls = new RpcProtocol(copy);
    monitoring.askForCallsBy(this::askForACall);
    clockCalls = new ClockCalls(calls, timeOfDayMs);
    silences = new SilenceCalls(name, cluster, directory, lost.sparing(calls), clockCalls);
    clock =
        new AgreedClock(
            name,
            peers(),
            process -> directory.process(process).machine(),
            clockCalls::timeAt,
            () -> System.nanoTime() / 1_000_000,
            timeOfDayMs);
    refusals = new RefusalCalls(name, this::journal, clock, lost.sparing(calls));
    refusedTokens =
        new RefusedTokenCalls(
            name,
            node -> cluster().seats().of(node),
            refusals,
            lost.sparing(calls),
            this::isClosed);
    streams = new StreamCalls(lost.sparing(calls));
    control = new ControlCalls(name, cluster, lost.sparing(calls), new HostHealth(jvm, copy));
    revocations =
        new RevocationCalls(
            name, tokens.revoked(), control.relays().called(), this::peers, lost.sparing(calls));
    revocationsCopy =
        new RevocationsCopy(Path.of(directory.process(name).data()), tokens.revoked());
    lease =
        new IngestLease(
            witnesses(),
            process ->
                process.equals(name)
                    ? CompletableFuture.completedFuture(null)
                    : calls.ping(process),
            replacements,
            new IngestLease.Clocks(monotonicMs, System::currentTimeMillis));
    List<String> hubs =
        directory.deployment().partitions().stream().map(it -> it.seats().getFirst()).toList();
    hubsDialledAhead = hubs.size() > MOST_HUBS_DIALLED_AHEAD ? List.of() : hubs;
    standbyHubs =
        directory.deployment().partitions().stream()
            .filter(_ -> !hubsDialledAhead.isEmpty())
            .flatMap(it -> it.seats().stream().skip(1))
            .distinct()
            .toList();
    monitoring.expectTrafficWith(peer -> hubs.contains(peer) || hubs.contains(name));
  }

  private void askForACall(String process) {
    if (peers().contains(process)) {
      CallBacks.ask(lost.sparing(calls), process);
    }
  }

  /** The processes that this one talks to on the copy port in any case. */
  private List<String> peers() {
    Seats seats = cluster.seats();
    return Stream.concat(
            seats.heldBy(name).stream().flatMap(seat -> seats.of(seat.participant()).stream()),
            witnesses().stream())
        .filter(process -> !process.equals(name))
        .distinct()
        .toList();
  }

  /** The seats of the partition that logs this process's local journal, if it has one. */
  private List<String> witnesses() {
    Seats seats = cluster.seats();
    return seats.heldBy(name).stream()
        .map(Address::participant)
        .filter(held -> !cluster.layout().isHub(held) && seats.of(held).size() == 1)
        .limit(1)
        .flatMap(node -> seats.of(cluster.layout().hubOf(node)).stream())
        .toList();
  }

  /** Listens, and starts the replicas. It does not wait for other processes. */
  public void open() {
    Deployment deployment = directory.deployment();
    replacements.requireCurrent();
    lost.load();
    // Holding a port first keeps a second process of this name away from the folder.
    PacketProtocol packets =
        new PacketProtocol(monitoring, cluster.seats(), this::hasAStandIn, this::deliver);
    Path folder = Path.of(deployment.process(name).data());
    makePrivate(folder);
    FolderClaim.claim(folder, name, cluster.digest(), cluster.formerDigest());
    replacements.review();
    sourcesCopy = new SourcesCopy(cluster, folder);
    List<Address> seats = cluster.seats().heldBy(name);
    long heapBytes = Runtime.getRuntime().maxMemory();
    boolean hasSources =
        seats.stream()
            .anyMatch(
                seat ->
                    cluster.sources().at(seat.participant()).isPresent()
                        || cluster.mayGainASource(seat.participant()));
    var time =
        new SourceTime(
            clock,
            // Any process may come to hold a replica of an added node.
            cluster.sources().isEmpty() ? Optional.empty() : Optional.of(new FolderOrigin(folder)),
            calls,
            silences.watch,
            tokens::isRevoked);
    int partitions =
        (int) seats.stream().filter(seat -> cluster.layout().isHub(seat.participant())).count();
    var heap = ProcessHeap.of(heapBytes, seats.size() - partitions, partitions, hasSources);
    Settings settings = storeSettings(folder, deployment);
    if (partitions == 0) {
      settings = settings.withJournalBuffers(heap.partOf(HeapShare.JOURNAL_BUFFERS));
    }
    Store opened = new Store(settings, lost.sparing(calls), new HostHealth(jvm, copy));
    store = opened;
    moving = new Moving(opened, folder, replacements.ownGeneration());
    backups = new Backups(this, opened, folder, settings.reserveBytes());
    var _ = opened.unreadable().thenAccept(this::cannotRead);
    callsAndSelf =
        control
            .relays()
            .around(
                (process, group, request) ->
                    process.equals(name)
                        ? serve(name, request, opened, time)
                        : calls.call(process, group, request));
    calls.listen((caller, request) -> serve(caller, request, opened, time));
    revocations.tend();
    silences.start();
    control.open(opened, deployment);
    var ownWitness = new ControlWitness(folder, control, lost);
    witness = ownWitness;
    ownWitness.start();
    opener =
        seat -> {
          heap.divideAmong(cluster.seats().heldBy(name).size());
          Wire wire = wires.computeIfAbsent(seat, packets::wire);
          Replica replica =
              cluster.layout().isHub(seat.participant())
                  ? new PartitionReplica(
                      cluster,
                      seat,
                      deployment.settings(),
                      opened,
                      heap,
                      packets::wire,
                      control,
                      jvm.waits())
                  : new JournalReplica(
                      cluster,
                      seat,
                      deployment.settings(),
                      opened,
                      heap,
                      wire,
                      time,
                      lost,
                      callsAndSelf);
          replica.witness = ownWitness;
          var _ = replica.monitors.unreadable().thenAccept(this::cannotRead);
          replicas.put(seat.participant(), replica);
        };
    openSeats();
    Tuning tuning = deployment.settings().tuning();
    Path ofStandIns = folder.resolve("stand-ins");
    deleteLeftovers(ofStandIns);
    standIns =
        new StandIns(
            cluster,
            lost,
            partitions().toList(),
            (seat, partition) ->
                new StandIn(
                    seat,
                    partition,
                    tuning,
                    opened,
                    heap,
                    wires.computeIfAbsent(seat, packets::wire),
                    new JournalEnds(seat.participant(), cluster.seats(), lost, callsAndSelf),
                    new Survivor(
                        cluster,
                        seat.participant(),
                        lost,
                        callsAndSelf,
                        ofStandIns.resolve("state-" + seat.participant()))));
    lost.names().forEach(opened::giveUpOn);
  }

  /** Why it may not answer ledgers now, if it lacks the {@link IngestLease}. It waits briefly. */
  public Optional<String> whyLedgersMustWait() {
    return lease.awaitRefusal();
  }

  /** The same for an answer that is ready. It asks the lease's witnesses. */
  public Optional<String> whyAnAnswerIsVoid() {
    return lease.awaitFreshRefusal();
  }

  /** See {@link ProcessWatch#hasJustStoodStill}. It is known only if some source needs it. */
  public boolean hasJustStoodStill() {
    return silences.watch.hasJustStoodStill();
  }

  /** Waits until this process must stop, and says why. */
  public BadInput awaitFatal() {
    return fatal.join();
  }

  private void cannotRead(UnreadableData cause) {
    fatal.complete(new UnreadableData(name + " stops: " + cause.getMessage() + FolderClaim.ADVICE));
  }

  private static void deleteLeftovers(Path folder) {
    try {
      Folders.delete(folder);
    } catch (IOException e) {
      LOG.warn("Cannot delete {}, which nothing needs: {}", folder, e.toString());
    }
  }

  /** The folder may be somebody else's work, as a mount point or a restored copy is. */
  private static void makePrivate(Path folder) {
    Umask.restrictToOwner();
    try {
      PrivateFiles.restrictFolder(folder);
    } catch (IOException e) {
      // A volume often belongs to root. What this process makes in it is private all the same.
      LOG.warn("Cannot close the data folder {} to other users: {}", folder, e.toString());
    }
  }

  private Settings storeSettings(Path folder, Deployment deployment) {
    Duration age = Duration.ofDays(deployment.settings().verdictRetentionDays());
    return Settings.defaults(name, folder)
        .withReserveBytes(deployment.settings().limits().minFreeDiskMib() << 20)
        .withVerdictExpiry(new VerdictExpiry(age, clock, InstantSource.system()))
        .withRetention(
            deployment.settings().journalRetentionEpochs(),
            deployment.verdictBytesAt(name, folder.toFile().getTotalSpace()));
  }

  private CompletableFuture<byte[]> serve(
      String caller, byte[] request, Store opened, SourceTime time) {
    ControlWitness ownWitness = witness;
    StandIns ownStandIns = standIns;
    return switch (CallKind.of(request)) {
      case REPLICA -> opened.serve(caller, request);
      case CONTROL -> control.serve(caller, request);
      case CONTROL_RELAY ->
          ownWitness == null
              ? starting()
              : control
                  .relays()
                  .serve(
                      caller,
                      request,
                      ownWitness.recent(),
                      (origin, call) -> serve(origin, call, opened, time));
      case HANDOVER -> ownStandIns == null ? starting() : HandoverCalls.serve(request, ownStandIns);
      case CLOCK -> clockCalls.serve();
      case ROLL_CALL ->
          ownWitness == null ? starting() : RollCall.serve(caller, request, ownWitness);
      case JOURNAL_ENDS -> JournalEnds.serve(caller, request, cluster.seats(), control.replica());
      case OUTCOME ->
          OutcomeCalls.serve(
              request, cluster.seats().roster().controlSeats(), control.replica(), callsAndSelf);
      case ORIGIN -> OriginCalls.serve(request, time);
      case CALL_BACK -> CallBacks.serve(caller, monitoring);
      case STREAM -> streams.serve(request);
      case REFUSAL -> refusals.serve(request);
      case REFUSED_TOKEN -> refusedTokens.serve(request);
      case REVOCATIONS -> revocations.serve(request);
      case SILENCE -> silences.serve(request);
      case CLOSE_WITNESS ->
          CloseWitnesses.serve(
              caller, request, cluster.seats(), Path.of(directory.process(name).data()));
      case SURVIVOR -> survivors.serve(caller, request);
    };
  }

  private static CompletableFuture<byte[]> starting() {
    return CompletableFuture.failedFuture(new IOException("it is starting"));
  }

  private boolean hasAStandIn(int participant) {
    return !cluster.layout().isHub(participant)
        && lost.haveLostTheirMajority(cluster.seats().of(participant));
  }

  /** A stand-in takes the place of any replica that is left of its node. */
  private @Nullable Replica monitorsOf(int participant) {
    StandIns own = standIns;
    Replica seated = replicas.get(participant);
    return own == null ? seated : own.of(participant).orElse(seated);
  }

  private void deliver(Address from, Address to, byte[] packet) {
    Replica replica = monitorsOf(cluster.layout().hostOf(to.participant()));
    Wire wire = wires.get(to);
    if (wire != null && Relay.takes(packet)) {
      Relay.forward(cluster.layout(), to, from, packet, wire);
    } else if (replica != null && replica.mayHearOthers()) {
      replica.deliver(from, to, packet);
    }
  }

  /** Whether this process has just had the processor time that it wanted. */
  public boolean hasCoresToSpare() {
    return jvm.waits().hasRoom();
  }

  public boolean watchesTheSinks() {
    return partition(0).filter(Replica::leading).isPresent();
  }

  public RefusedTokenCalls refusedTokens() {
    return refusedTokens;
  }

  public RefusalCalls refusals() {
    return refusals;
  }

  public StreamCalls streams() {
    return streams;
  }

  public SinkReports sinks() {
    return sinks;
  }

  public AgreedClock clock() {
    return clock;
  }

  public Cluster cluster() {
    return cluster;
  }

  /** The last version that any replica here has heard of. It may have to be compiled first. */
  public RuleSet newestRules() {
    return newestRulebook().newest();
  }

  public Rulebook newestRulebook() {
    return replicas.values().stream()
        .map(Replica::rulebook)
        .max(Comparator.comparingInt(Rulebook::version))
        .orElse(cluster.rulebook());
  }

  /** The sources, with any change that a replica here has just heard of. */
  public SourceHistory newestSources() {
    return cluster.knownSources().follow(newestRulebook());
  }

  public String name() {
    return name;
  }

  public List<Replica> replicas() {
    return List.copyOf(replicas.values());
  }

  public Optional<JournalReplica> journal(int node) {
    return replicas.get(node) instanceof JournalReplica journal
        ? Optional.of(journal)
        : Optional.empty();
  }

  /**
   * Learns of a loss that was found or accepted within the last second. It may block for a moment.
   *
   * @return why the control log has halted, if it has just said so
   */
  public Optional<String> refreshLosses() throws InterruptedException {
    ControlWitness own = witness;
    return own == null ? Optional.empty() : own.refresh();
  }

  /** Whether the control log had halted when this process last heard from it. */
  public boolean hasSeenHalt() {
    ControlWitness own = witness;
    return own != null && own.haltReason().isPresent();
  }

  /** By partition that has lost verdicts: the epoch before which some may be missing. */
  public SortedMap<Integer, Long> verdictsMissingBefore() {
    SortedMap<Integer, Long> epochs = new TreeMap<>();
    List<Long> applied = controlLog().map(own -> own.state().cuts()).orElse(List.of());
    ControlWitness own = witness;
    for (int partition = 0; own != null && partition < cluster.layout().partitions(); partition++) {
      long cut = Math.max(own.cutOf(partition), applied.isEmpty() ? 0 : applied.get(partition));
      cut = Math.max(cut, partition(partition).map(it -> it.log().lossCut()).orElse(0L));
      if (cut > 0) {
        epochs.put(partition, cluster.offset().external(cut));
      }
    }
    return epochs;
  }

  /** It changes when the control log is founded, and again if its loss is accepted. */
  public long incarnation() {
    ControlWitness own = witness;
    return own == null ? 0 : own.incarnation();
  }

  /** Present if this process has a seat of the control log. */
  public Optional<ControlReplica> controlLog() {
    return control.replica();
  }

  /** The process that leads the control log, if this one has a seat and knows. */
  public Optional<String> controlLeader() {
    return controlLog().stream()
        .flatMapToInt(own -> own.leaderSeat().stream())
        .mapToObj(cluster.seats().roster().controlSeats()::get)
        .findAny();
  }

  public Optional<PartitionReplica> partition(int number) {
    return replicas.get(cluster.layout().hub(number)) instanceof PartitionReplica partition
        ? Optional.of(partition)
        : Optional.empty();
  }

  /**
   * Whether what this process is meant to lead has a leader, and this process has caught up with
   * it. Just after a start it also waits for its rules to be compiled, and a little for its leads,
   * their leases and its links to the hubs, so that its first epochs do not.
   */
  public synchronized boolean serving(long nowNanos) {
    List<Replica> own =
        replicas().stream().filter(replica -> replica.address.replica() == 0).toList();
    if (lease.refusal().isPresent()
        || !(own.isEmpty() ? replicas() : own).stream().allMatch(Replica::serving)
        || (!settlingIn.isOver()
            && own.stream().anyMatch(replica -> replica.monitors.isBeginning()))) {
      settlingIn.beginAgain(nowNanos);
      return false;
    }
    if (!settlingIn.isOver()) {
      settlingIn.review(
          own.stream().allMatch(Replica::leading),
          own.isEmpty()
              || (dialHubs() && own.stream().allMatch(replica -> replica.monitors.hasLease())),
          nowNanos);
    }
    return settlingIn.isOver();
  }

  /** Returns whether all those links are up. */
  private boolean dialHubs() {
    boolean areUp = true;
    for (String hub : hubsDialledAhead) {
      areUp &= hub.equals(name) || lost.isLost(hub) || monitoring.prepare(hub);
    }
    return areUp;
  }

  /** One a second, since there is no hurry. */
  private void dialNextStandby() {
    if (!standbyHubs.isEmpty()) {
      String hub =
          standbyHubs.get(Math.floorMod(name.hashCode() + standbysDialled++, standbyHubs.size()));
      boolean _ = hub.equals(name) || lost.isLost(hub) || monitoring.prepare(hub);
    }
  }

  /** See {@link Store#retire}. */
  public void retire(Duration patience) throws InterruptedException {
    Objects.requireNonNull(store).retire(patience);
  }

  /** See {@link Store#giveUpOn}. */
  public void giveUpOn(String process) {
    Store opened = store;
    if (opened != null) {
      LOG.warn("An operator says that {} is gone for good", process);
      opened.giveUpOn(process);
    }
  }

  /**
   * Goes on without a site, on an operator's word, and has the control log record that if it has a
   * seat here. Returns why that log does not have it yet.
   */
  public Optional<String> loseSite(String site) {
    List<LostProcess> processes =
        SiteLoss.processesOf(site, directory.deployment(), name, lost.names()).stream()
            .map(process -> new LostProcess(process.name(), process.generation()))
            .toList();
    lost.add(processes);
    return controlLog().flatMap(log -> log.loseSite(site, processes));
  }

  public List<String> lostProcesses() {
    return lost.names();
  }

  /** See {@link JournalReplica#acceptLoss}. */
  public Optional<String> acceptLoss() {
    return journals().flatMap(journal -> journal.acceptLoss().stream()).toList().stream().findAny();
  }

  /** Whether most copies of a node's journal are lost with their site, and not replaced yet. */
  public boolean isLost(int node) {
    return lost.haveLostTheirMajority(cluster.seats().of(node));
  }

  /** See {@link Survivor#endOf}. */
  public OptionalLong endOfLostJournal(int node) {
    return Survivor.endOf(node, cluster, lost, callsAndSelf);
  }

  /** See {@link PartitionReplica#acceptLoss}. */
  public Optional<String> acceptLossOfVerdicts(Supplier<OptionalLong> present) {
    return partitions().flatMap(it -> it.acceptLoss(present).stream()).toList().stream().findAny();
  }

  private synchronized void openSeats() {
    Consumer<Address> open = opener;
    cluster.seats().follow(directory.deployment());
    cluster.seats().heldBy(name).stream()
        .filter(seat -> !replicas.containsKey(seat.participant()))
        .forEach(open);
  }

  /** Acts on any change of the deployment file, and returns what it then goes by. */
  public Deployment followDeployment() {
    try {
      for (String moved : directory.refresh()) {
        LOG.info("{} has moved to {}", moved, directory.url(moved));
        monitoring.hangUp(moved);
        copy.hangUp(moved);
      }
    } catch (BadInput unusable) {
      LOG.warn("Keeping the deployment as it was. {}", unusable.getMessage());
    }
    openSeats();
    return directory.deployment();
  }

  /** Chores that are done about once a second. */
  public void tend() {
    var _ = followDeployment();
    replacements.review();
    var _ = lease.refusal();
    clock.tend();
    revocations.tend();
    revocationsCopy.saveIfChanged();
    Optional.ofNullable(store).ifPresent(opened -> lost.names().forEach(opened::giveUpOn));
    Optional.ofNullable(standIns).ifPresent(StandIns::tend);
    if (!watchesTheSinks()) {
      sinks.beginAgain();
    }
    Optional.ofNullable(sourcesCopy).ifPresent(copy -> copy.tend(newestRulebook(), incarnation()));
    replicas.values().forEach(Replica::tend);
    backups().tend(System.nanoTime());
    if (replicas.values().stream().anyMatch(Replica::leading)) {
      var _ = dialHubs();
      dialNextStandby();
    }
  }

  public ProcessReport report(Depth depth) {
    boolean askMonitors = depth != Depth.COUNTERS;
    List<Replica> all = new ArrayList<>(replicas.values());
    Optional.ofNullable(standIns).ifPresent(own -> all.addAll(own.all()));
    List<CompletableFuture<ProcessReport.Replica>> seats =
        all.stream()
            .map(
                replica ->
                    askMonitors && replica.leading()
                        ? replica.lead(depth).thenApply(replica::report)
                        : CompletableFuture.completedFuture(replica.report(Optional.empty())))
            .toList();
    Usage usage = Usage.now();
    List<ProcessReport.Replica> answers = seats.stream().map(CompletableFuture::join).toList();
    return new ProcessReport(
        name,
        replacements.ownGeneration(),
        ChangingFiles.revision(directory.deployment()),
        ProcessHandle.current().pid(),
        journals().mapToLong(JournalReplica::events).sum(),
        journals().mapToLong(JournalReplica::batches).sum(),
        usage.cpuS(),
        usage.rssMib(),
        usage.maxRssMib(),
        monitoring.traffic(),
        copy.traffic(),
        replicas.values().stream()
            .map(replica -> replica.obligations.counts())
            .reduce(ObligationCounts.ZERO, ObligationCounts::plus),
        answers,
        controlLog().map(ControlReplica::phase).orElse(null),
        askMonitors ? activity() : null,
        askMonitors ? troubles(all, answers) : List.of());
  }

  private List<Trouble> troubles(List<Replica> asked, List<ProcessReport.Replica> answers) {
    var diagnosis = new Diagnosis(cluster);
    List<Trouble> all = new ArrayList<>();
    for (int each = 0; each < asked.size(); each++) {
      Replica replica = asked.get(each);
      ProcessReport.Replica answer = answers.get(each);
      diagnosis.of(answer, replica.status().leaderSeat().isPresent()).ifPresent(all::add);
      replica.sourceStatus().ifPresent(source -> all.addAll(Diagnosis.of(answer.name(), source)));
    }
    Diagnosis.ofCores(name, jvm.waits().usualSlowdown(), answers, cluster.times().epochMs())
        .ifPresent(all::add);
    controlLog().flatMap(ControlReplica::trouble).ifPresent(all::add);
    lease.refusal().ifPresent(why -> all.add(Trouble.Cause.LEDGER_REFUSED.of(name, why)));
    journals().forEach(journal -> journal.refusal().ifPresent(all::add));
    diskHealth().ifPresent(disk -> all.addAll(Diagnosis.of(name, disk)));
    clock.complaint().ifPresent(why -> all.add(Trouble.Cause.WRONG_CLOCK.of(name, why)));
    journals()
        .forEach(
            journal ->
                journal
                    .ledgersClock()
                    .complaint()
                    .ifPresent(why -> all.add(Trouble.Cause.WRONG_CLOCK.of(journal.name(), why))));
    Stream.concat(
            keyring.complaints().stream(),
            Stream.of(tokens.complaint(), revocationsCopy.complaint()).flatMap(Optional::stream))
        .forEach(why -> all.add(Trouble.Cause.BAD_SECRET.of(name, why)));
    all.addAll(sinks.troubles());
    alerter.trouble().ifPresent(all::add);
    return all;
  }

  public Optional<DiskHealth> diskHealth() {
    return Optional.ofNullable(store).map(Store::diskHealth);
  }

  /** Only once it is open. */
  public Backups backups() {
    return Objects.requireNonNull(backups);
  }

  /** Only once it is open. */
  public Moving moving() {
    return Objects.requireNonNull(moving);
  }

  public AlerterHeartbeat alerter() {
    return alerter;
  }

  private Activity activity() {
    return new Activity(
        journals().map(JournalReplica::intake).toList(),
        partitions().map(PartitionReplica::output).toList());
  }

  private Stream<PartitionReplica> partitions() {
    return IntStream.range(0, cluster.layout().partitions())
        .boxed()
        .flatMap(number -> partition(number).stream());
  }

  private Stream<JournalReplica> journals() {
    return replicas.keySet().stream().flatMap(participant -> journal(participant).stream());
  }

  public boolean isClosed() {
    return isClosed;
  }

  @Override
  public void close() {
    isClosed = true;
    synchronized (this) {
      opener = _ -> {};
    }
    silences.close();
    journals().forEach(journal -> journal.source().ifPresent(NodeSource::close));
    Optional.ofNullable(standIns).ifPresent(StandIns::close);
    replicas.values().forEach(replica -> replica.monitors.close());
    Optional.ofNullable(witness).ifPresent(ControlWitness::close);
    Store opened = store;
    if (opened != null) {
      opened.close();
    }
    controlLog().ifPresent(ControlReplica::close);
    monitoring.close();
    copy.close();
  }
}
