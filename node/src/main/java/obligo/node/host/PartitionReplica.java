package obligo.node.host;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import obligo.language.Rulebook;
import obligo.language.Trigger;
import obligo.monitor.HeapShare;
import obligo.monitor.HubMonitor;
import obligo.monitor.MonitorContext;
import obligo.monitor.ProcessHeap;
import obligo.node.deployment.Cluster;
import obligo.node.deployment.Settings;
import obligo.node.report.Activity;
import obligo.node.report.Counts;
import obligo.node.report.ProcessReport.Lead;
import obligo.node.watch.Stopwatch;
import obligo.storage.LogPartition;
import obligo.storage.ReplicaStatus;
import obligo.storage.Store;
import obligo.transport.Address;
import obligo.transport.Wire;
import obligo.verdicts.ColdStart;
import obligo.verdicts.Partition;
import obligo.verdicts.Proposal;
import obligo.verdicts.VerdictStateMachine;

/** A replica of a partition of the verdict log. While it leads, it is the partition's hub. */
public final class PartitionReplica extends Replica {
  private static final Duration AMENDING = Duration.ofSeconds(8);

  /** How far back in each partition the console looks for verdicts that were not met. */
  private static final long RECENT_VERDICTS = 1_000_000;

  private final LogPartition log;
  private final AtomicInteger versionPrepared = new AtomicInteger();
  private final VerdictCounter tally;
  private final RestoreCheck checked = new RestoreCheck();
  private final long startedNanos = System.nanoTime();

  PartitionReplica(
      Cluster cluster,
      Address address,
      Settings settings,
      Store store,
      ProcessHeap heap,
      Wire wire) {
    super(cluster, address, settings.tuning(), store, heap);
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
    tally = new VerdictCounter(log, cluster.offset(), new Stopwatch(settings.tuning().epochMs()));
    monitors.start(
        (term, inbox, budget) -> {
          tally.resume();
          Partition proposer = log.proposer(term);
          Partition onOwnThread =
              (command, onReply) ->
                  proposer.propose(
                      command,
                      reply -> {
                        inbox.execute(() -> onReply.accept(reply));
                        tally.stamp();
                      });
          MonitorContext context = context(term, log.rulebook(), budget);
          var hub = new HubMonitor(context, onOwnThread, wire);
          if (!checked.isDone()) {
            hub.start(
                new ColdStart(context.nonce(), this::hasOutlastedSchemaLeases, checked::finish));
          }
          return hub;
        });
  }

  /**
   * A copy can bring back other declarations than those that were leased before this process began.
   * If it has none but the first, no rule reads what is saved under such a lease.
   */
  private boolean hasOutlastedSchemaLeases() {
    Rulebook rules = log.rulebook();
    return number() != 0
        || System.nanoTime() - startedNanos > SchemaLease.THE_LOG_WAITS.toNanos()
        || rules.versions().getLast().ruleSet().schema().types().size()
            == rules.firstSchema().types().size();
  }

  public int number() {
    return cluster.layout().partitionOf(address.participant());
  }

  public LogPartition log() {
    return log;
  }

  /** A restored partition may lead before it has its versions of the rules back. */
  @Override
  public boolean confirmLead() {
    return leading()
        && checked.isDoneWithin(PATIENCE)
        && log.committedEnd().handle((_, failure) -> failure == null).join();
  }

  /** Puts a proposal to the hub, and waits. Empty if it is not known what became of it. */
  public Optional<Proposal.Outcome> amend(Proposal proposal) {
    var outcome = new CompletableFuture<Optional<Proposal.Outcome>>();
    Optional<Boolean> taken =
        monitors
            .ask(
                monitor -> {
                  ((HubMonitor) monitor)
                      .amend(proposal, done -> outcome.complete(Optional.of(done)));
                  return true;
                },
                AMENDING)
            .join();
    return taken.flatMap(
        _ ->
            outcome
                .completeOnTimeout(Optional.empty(), AMENDING.toMillis(), TimeUnit.MILLISECONDS)
                .join());
  }

  /** The verdicts logged while this replica led: for each rule, a count for each verdict. */
  public Map<String, long[]> verdictsByRule() {
    tend();
    return tally.byRule();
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
        tally.origins().orElse(null));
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
    return log.whyHalted();
  }

  @Override
  void tend() {
    checked.watch(status().phase(), log.end());
    Rulebook.Version newest = log.rulebook().versions().getLast();
    if (versionPrepared.getAndSet(newest.number()) != newest.number()) {
      Spare.THREAD.execute(() -> cluster.planCache().prepare(newest));
    }
    if (monitors.monitor().isPresent()) {
      tally.catchUp();
    } else if (!leading()) {
      tally.suspend();
    }
  }

  @Override
  CompletableFuture<Optional<Lead>> lead(Depth depth) {
    return monitors.ask(monitor -> describe(monitor.status(), null, -1, false), PATIENCE);
  }

  @Override
  boolean judgesEpochs() {
    return log.rulebook().versions().stream()
        .flatMap(version -> version.ruleSet().rules().stream())
        .filter(rule -> !(rule.trigger() instanceof Trigger.OnEvent))
        .anyMatch(rule -> cluster.layout().ownerOfGlobalRule(rule.name()) == address.participant());
  }
}
