package obligo.node.host;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import obligo.control.ControlLink;
import obligo.engine.HubMonitor;
import obligo.engine.Monitor;
import obligo.engine.heap.HeapShare;
import obligo.engine.heap.ProcessHeap;
import obligo.language.Rulebook;
import obligo.node.deployment.Cluster;
import obligo.node.deployment.Settings;
import obligo.node.report.Activity;
import obligo.node.report.CoreWaits;
import obligo.node.report.Counts;
import obligo.node.report.ProcessReport.Lead;
import obligo.node.watch.RuleCounts;
import obligo.node.watch.Stopwatch;
import obligo.storage.LogPartition;
import obligo.storage.ReplicaStatus;
import obligo.storage.Store;
import obligo.transport.Address;
import obligo.transport.Wire;
import obligo.verdicts.Partition;
import obligo.verdicts.VerdictStateMachine;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica of a partition of the verdict log. While it leads, it is the partition's hub. */
public final class PartitionReplica extends Replica {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionReplica.class);

  /** How far back in each partition the console looks for verdicts that were not met. */
  private static final long RECENT_VERDICTS = 1_000_000;

  private static final long COUNTING_NANOS = 500_000_000;

  private static final long SLOW_COMMAND_MS = 1_000;
  private static final long COMPLAIN_EVERY_MS = 3_000;

  private final LogPartition log;
  private final LogGrowth growth = new LogGrowth();
  private final AtomicInteger versionPrepared = new AtomicInteger();
  private final VerdictCounter tally;
  private final CoreWaits waits;
  private final RestoreCheck checked = new RestoreCheck();

  /** Those of its latest monitor. */
  private volatile @Nullable LaneThreads lanes;

  /** Only the monitors' thread uses it. */
  private long complainedMs = -COMPLAIN_EVERY_MS;

  PartitionReplica(
      Cluster cluster,
      Address address,
      Settings settings,
      Store store,
      ProcessHeap heap,
      Function<Address, Wire> wires,
      ControlCalls control,
      CoreWaits waits) {
    super(cluster, address, settings.tuning(), store, heap);
    this.waits = waits;
    log =
        store.openPartition(
            group(),
            () ->
                new VerdictStateMachine(
                    cluster.layout(),
                    number(),
                    cluster.rulebook(),
                    heap.partOf(HeapShare.PENDING_SETS)),
            cluster.offset(),
            monitors);
    tally = new VerdictCounter(log, cluster.offset(), new Stopwatch(cluster.times().epochMs()));
    monitors.start(
        (term, inbox) -> {
          tally.resume();
          var threads =
              new LaneThreads(
                  cluster.layout(),
                  monitors,
                  inbox,
                  lane -> wires.apply(new Address(lane, address.replica())),
                  control::lanesSet,
                  waits::usuallyHasRoom);
          lanes = threads;
          return newHub(
              term,
              onOwnThread(term, inbox),
              control.linkFor(inbox),
              wires.apply(address),
              threads);
        });
  }

  @Override
  void deliver(Address from, Address to, byte[] packet) {
    LaneThreads threads = lanes;
    if (!cluster.layout().isLane(to.participant())) {
      super.deliver(from, to, packet);
    } else if (threads != null) {
      threads.deliver(to.participant(), from, packet);
    }
  }

  private Partition onOwnThread(long term, Inbox inbox) {
    Partition proposer = log.proposer(term);
    return new Partition() {
      @Override
      public void propose(byte[] command, Consumer<byte[]> onReply) {
        long proposedMs = MonitorThread.nowMs();
        proposer.propose(
            command,
            reply -> {
              long appliedMs = MonitorThread.nowMs();
              inbox.execute(
                  () -> {
                    noteCommand(proposedMs, appliedMs);
                    onReply.accept(reply);
                  });
              tally.stamp();
            });
      }

      @Override
      public long bytesASecond() {
        return proposer.bytesASecond();
      }

      @Override
      public long archivedBytes() {
        return proposer.archivedBytes();
      }

      @Override
      public boolean isShortOfDisk() {
        return log.isShortOfDisk();
      }

      @Override
      public boolean isOutOfDisk() {
        return log.isOutOfDisk();
      }
    };
  }

  /** Says which of the two is slow, if a lease would be. */
  private void noteCommand(long proposedMs, long appliedMs) {
    long nowMs = MonitorThread.nowMs();
    if (nowMs - proposedMs > SLOW_COMMAND_MS && nowMs - complainedMs > COMPLAIN_EVERY_MS) {
      complainedMs = nowMs;
      LOG.info(
          "A command of {} took {} ms in the log, and then waited {} ms for the hub's monitor",
          name(),
          appliedMs - proposedMs,
          nowMs - appliedMs);
    }
  }

  private Monitor newHub(
      long term, Partition partition, ControlLink link, Wire wire, LaneThreads threads) {
    var hub =
        new HubMonitor(
            context(term, log.rulebook()),
            partition,
            link,
            wire,
            threads,
            WorkerThreads.OF_THE_PROCESS);
    if (!checked.isDone()) {
      hub.startCold(checked::finish);
    }
    return hub;
  }

  public int number() {
    return cluster.layout().partitionOf(address.participant());
  }

  public LogPartition log() {
    return log;
  }

  @Override
  public boolean confirmLead() {
    return leading()
        && awaitWhyUnfit().isEmpty()
        && log.committedEnd().handle((_, failure) -> failure == null).join();
  }

  /** The epoch before which this replica may lack verdicts, if a loss of it was accepted. */
  public OptionalLong verdictsMissingBefore() {
    long cut = log.lossCut();
    return cut == 0 ? OptionalLong.empty() : OptionalLong.of(cluster.offset().external(cut));
  }

  /**
   * Gives up the files of its archive that no replica has. Until that is done, it says why not.
   *
   * @param present gives an epoch that no node has ended
   */
  Optional<String> acceptLoss(Supplier<OptionalLong> present) {
    if (log.whyTorn().isEmpty()) {
      return Optional.empty();
    }
    OptionalLong epoch = present.get();
    if (epoch.isEmpty()) {
      return Optional.of("not every node has said how far it is");
    }
    log.acceptLoss(epoch.getAsLong() + 1);
    return Optional.of(name() + " has yet to hear from all its replicas that they lack the file");
  }

  /** Why it serves no reader until an operator acts: it has halted, or the control log has. */
  public Optional<String> whyReadersAreRefused() {
    return monitors
        .whyThePartitionHalted()
        .or(() -> Optional.ofNullable(witness).flatMap(ControlWitness::haltReason));
  }

  /**
   * Why a replica that leads may show nobody its verdicts, since some may be missing. It waits a
   * little for a check that is under way.
   */
  public Optional<String> awaitWhyUnfit() {
    return whyReadersAreRefused()
        .or(
            () ->
                (checked.isDone() || checked.isDoneWithin(PATIENCE)) && isVouchedFor()
                    ? Optional.empty()
                    : Optional.of(
                        "the control log has yet to confirm that " + name() + " is whole"));
  }

  /** The verdicts logged while this replica led: for each rule, a count for each verdict. */
  public Map<String, long[]> verdictsByRule() {
    tend();
    return tally.byRule();
  }

  /** The verdicts of the whole partition. After a restart, a long log takes a while to count. */
  public RuleCounts counts() {
    tend();
    long untilNanos = System.nanoTime() + COUNTING_NANOS;
    RuleCounts counted = tally.ofTheWholeLog(name(), () -> untilNanos - System.nanoTime() > 0);
    tally.countTheRestAside(this::leading, waits::usuallyHasRoom);
    List<String> missing = new ArrayList<>(counted.missing());
    verdictsMissingBefore()
        .ifPresent(it -> missing.add("what %s has lost before epoch %d".formatted(name(), it)));
    return new RuleCounts(counted.version(), counted.rules(), missing);
  }

  Activity.Output output() {
    tend();
    Counts counts = Counts.of(tally.totals());
    return new Activity.Output(
        number(),
        log.first(),
        log.end(),
        log.beforeEnd(RECENT_VERDICTS),
        counts,
        tally.origins().orElse(null),
        tally.originsOfLowerTiers());
  }

  @Override
  Map<String, Long> loggedThrough() {
    Map<String, Long> epochs = new TreeMap<>();
    for (int node : cluster.layout().nodesOf(address.participant(), cluster.seats().names())) {
      log.nextEpochOf(node)
          .ifPresent(next -> epochs.put(cluster.nameOf(node), cluster.offset().external(next) - 1));
    }
    return epochs;
  }

  @Override
  Rulebook rulebook() {
    return log.rulebook();
  }

  @Override
  ReplicaStatus status() {
    return log.status();
  }

  @Override
  Optional<String> whyHalted() {
    return log.whyHalted().or(monitors::whyThePartitionHalted);
  }

  @Override
  void tend() {
    checked.watch(status().phase(), log.end());
    growth.note(status(), log.end(), System.currentTimeMillis());
    Rulebook.Version newest = log.rulebook().versions().getLast();
    if (versionPrepared.getAndSet(newest.number()) != newest.number()) {
      Spare.THREAD.execute(() -> cluster.prepare(newest));
    }
    tally.catchUp(this::leading, cluster.sources());
  }

  @Override
  CompletableFuture<Optional<Lead>> lead(Depth depth) {
    return monitors.ask(monitor -> describe(monitor.status(), null, -1, false), PATIENCE);
  }

  @Override
  boolean judgesEpochs() {
    return log.rulebook().versions().stream()
        .flatMap(version -> version.summary().globalRules().stream())
        .anyMatch(rule -> cluster.layout().ownerOfGlobalRule(rule) == address.participant());
  }

  public LogGrowth growth() {
    tend();
    return growth;
  }
}
