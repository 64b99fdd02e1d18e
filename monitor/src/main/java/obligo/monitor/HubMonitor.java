package obligo.monitor;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import obligo.control.ControlLink;
import obligo.engine.Hub;
import obligo.engine.MonitorStatus;
import obligo.engine.Tuning;
import obligo.engine.heap.HeapShare;
import obligo.engine.late.LateMatches;
import obligo.formats.ByteWriter;
import obligo.model.Layout;
import obligo.monitor.metrics.TrafficListener;
import obligo.monitor.obligation.GapTable;
import obligo.monitor.obligation.ObligationHandler;
import obligo.monitor.owner.GlobalOwner;
import obligo.monitor.owner.InstanceEvaluator;
import obligo.monitor.owner.Routes;
import obligo.monitor.plan.Plans;
import obligo.monitor.protocol.Notices;
import obligo.monitor.protocol.ObligationRoom;
import obligo.monitor.protocol.Session;
import obligo.monitor.protocol.Sessions;
import obligo.monitor.protocol.Shard;
import obligo.monitor.router.Router;
import obligo.monitor.time.FlushPolicy;
import obligo.transport.Address;
import obligo.transport.Transport;
import obligo.transport.Wire;
import obligo.verdicts.Partition;
import obligo.verdicts.VerdictLogServer;
import obligo.verdicts.VerdictProducer;
import org.jspecify.annotations.Nullable;

/**
 * The monitor of a partition's leader: the verdict log's server, a router, and the owner of some of
 * the rules that no event triggers.
 */
public final class HubMonitor implements Hub {
  /** Answers come from every partition at about the same time, and one pass serves them all. */
  private static final int PROGRESS_EVERY_MS = 15;

  /** Its own verdicts are logged at most this often. */
  private static final int RECORD_EVERY_MS = 45;

  /** How long an acknowledgement of a record may wait for a packet to ride on. */
  private static final int ACKNOWLEDGE_MS = 300;

  private static final int GROUPS_A_STEP = 10_000;
  private static final int GROUPS_OPENED_A_STEP = 200;

  private static final int REVIEW_EVERY_MS = 100;

  private static final long LEAST_INSTANCE_BYTES = 1 << 20;

  private record Saving(long newsStamp, Runnable whenSaved) {}

  private final MonitorContext context;
  private final int self;
  private final FlushPolicy policy;
  private final Plans plans;
  private final VerdictProducer producer;
  private final VerdictLogServer logServer;
  private final Sessions sessions;
  private final Transport transport;
  private final ObligationRoom room;
  private final Router router;
  private final RouterShards shards;
  private final Routes routes;
  private final InstanceEvaluator evaluator;
  private final Membership membership;
  private final Checkpoints checkpoints;
  private final RecentBacklog backlog = new RecentBacklog();

  /** The log server speaks when the log replies, between steps, when the time is not known. */
  private final Queue<Runnable> fromLogServer = new ArrayDeque<>();

  private @Nullable GlobalOwner owner;
  private @Nullable LateMatches late;
  private @Nullable Saving saving;
  private long progressedMs = Long.MIN_VALUE / 2;
  private long recordedMs = Long.MIN_VALUE / 2;
  private long reviewAtMs = Long.MIN_VALUE;

  public HubMonitor(MonitorContext context, Partition partition, ControlLink control, Wire wire) {
    Tuning tuning = context.tuning();
    Layout layout = context.layout();
    var host = new Host();
    var gaps = new GapTable();
    this.context = context;
    self = context.self().participant();
    policy = new FlushPolicy(tuning.epochMs(), tuning.patiencePercent(), true);
    plans = new Plans(context.rulebook(), context.planCache(), context.spare());
    producer = Reports.open(context);
    logServer =
        new VerdictLogServer(
            layout,
            layout.partitionOf(self),
            Tuning.epochMsUnder(context.rulebook().newest(), tuning.epochMs()),
            context.budget().proposalBytes(),
            partition,
            control,
            host);
    sessions =
        new Sessions(layout, self, plans, policy, gaps, tuning.fingerprintBits(), wire, host);
    transport = sessions.transport();
    routes = new Routes(layout, self, tuning, sessions, null);
    evaluator =
        new InstanceEvaluator(
            layout.nodes(),
            plans,
            tuning,
            context.budget(),
            policy,
            routes,
            gaps,
            context.traffic());
    router =
        new Router(
            layout,
            layout.partitionOf(self),
            layout.partitions(),
            plans,
            tuning,
            context.budget(),
            policy,
            gaps,
            sessions::with,
            evaluator::admit);
    shards = new RouterShards(context, sessions, plans);
    var holdings =
        new RouterHoldings(context.budget(), evaluator, () -> shards.routersWith(router));
    room = new ObligationRoom(sessions, context.budget(), holdings);
    membership = new Membership(layout, self, sessions::with, this::ownsNothing);
    checkpoints = new Checkpoints(tuning, policy, producer);
  }

  /** See {@link VerdictLogServer#startCold}. */
  @Override
  public void startCold(Runnable whenChecked) {
    logServer.startCold(whenChecked);
  }

  @Override
  public void receive(Address from, byte[] packet) {
    transport.receive(from, packet);
  }

  @Override
  public long step(long nowMs) {
    policy.tick(nowMs);
    while (!fromLogServer.isEmpty()) {
      fromLogServer.remove().run();
    }
    Reports.requireStanding(producer);
    logServer.requireSound();
    plans.follow(producer.rulebook());
    shards.follow();
    if (owner == null && producer.leased()) {
      owner = recover();
    }
    long enoughWork = workDone() + context.budget().routingAStep();
    long callsToWrite = sessions.callsToWrite();
    boolean isBehind =
        transport.deliver(
            nowMs,
            () ->
                workDone() + shards.postedWork() < enoughWork
                    && sessions.callsToWrite() == callsToWrite);
    producer.noteAddressedAs(transport.addressedAs());
    router.noteBacklog(isBehind);
    backlog.note(isBehind, nowMs);
    shards.step(isBehind);
    room.follow();
    long nextMs = owner == null ? Long.MAX_VALUE : work(owner);
    if (producer.hasNews() && nowMs < recordedMs + RECORD_EVERY_MS) {
      nextMs = Math.min(nextMs, recordedMs + RECORD_EVERY_MS);
    }
    if ((producer.hasNews() && nowMs >= recordedMs + RECORD_EVERY_MS)
        || producer.retryAtMs() <= nowMs) {
      recordedMs = nowMs;
      producer.drain(
          nowMs, message -> logServer.receive(self, context.self().replica(), message, nowMs));
    }
    nextMs = Math.min(nextMs, Math.min(logServer.step(nowMs), producer.retryAtMs()));
    nextMs = Math.min(nextMs, transport.flush(nowMs, nowMs));
    nextMs = Math.min(nextMs, Math.max(nowMs, shards.dueMs()));
    return fromLogServer.isEmpty() && !isBehind
        ? Math.min(nextMs, nowMs + 10L * policy.epochMs())
        : nowMs;
  }

  @Override
  public long workDone() {
    return router.work() + shards.work() + evaluator.work() + sessions.work();
  }

  @Override
  public Map<Integer, String> spoiled() {
    return transport.spoiled();
  }

  @Override
  public boolean hasLease() {
    return owner != null;
  }

  @Override
  public boolean isCatchingUp() {
    return backlog.existsAt(policy.nowMs());
  }

  @Override
  public boolean logIsFull() {
    return producer.logIsFull() || (owner != null && owner.isFull());
  }

  @Override
  public List<String> rulesWithoutThePast() {
    return evaluator.rulesWithoutThePast();
  }

  @Override
  public Optional<String> whyTheLogWaits() {
    return logServer.whyWaiting(policy.nowMs());
  }

  @Override
  public MonitorStatus status() {
    if (owner == null) {
      return Reports.recovering();
    }
    // A version that is on its way may bring instances of "on start", whatever the ledgers do.
    boolean hasAllVersions = logServer.isSettledAt(producer.pending().started());
    return Reports.status(
        producer,
        evaluator,
        owner.costlyRules(producer.logIsFull()),
        hasAllVersions && logServer.hasCheckedEveryNode(),
        policy.nowMs());
  }

  /** For the simulator: see {@link InstanceEvaluator#auditSleepers}. */
  public List<String> auditSleepers() {
    return evaluator.auditSleepers();
  }

  private GlobalOwner recover() {
    late = LateMatches.guard(self, producer.pending(), transport, null);
    transport.open(producer.fencingToken(), policy.nowMs());
    return new GlobalOwner(
        plans,
        producer.pending(),
        rule -> context.layout().ownerOfGlobalRule(rule.name()) == self,
        evaluator,
        context.tuning().lagEpochs(),
        producer.checkpoint().map(late::openHubCheckpoint).orElse(null));
  }

  /** Returns when to call again. */
  private long work(GlobalOwner owner) {
    long nowMs = policy.nowMs();
    if (nowMs >= reviewAtMs) {
      reviewAtMs = nowMs + REVIEW_EVERY_MS;
      routes.avoidUnreachableHubs(nowMs);
      sessions.tidy();
      room.review();
      membership.keepInTouch(nowMs);
    }
    router.step();
    sessions.loopBack();
    boolean isLeft = true;
    if (nowMs >= progressedMs + (policy.isSlot() ? 1 : PROGRESS_EVERY_MS)) {
      progressedMs = nowMs;
      isLeft = progress(owner);
      sessions.loopBack();
    }
    long routerAtMs = router.step();
    isLeft |= sessions.loopBack();
    return Math.min(
        Math.min(routerAtMs, reviewAtMs),
        isLeft ? progressedMs + PROGRESS_EVERY_MS : Long.MAX_VALUE);
  }

  /** Returns whether work is left. */
  private boolean progress(GlobalOwner owner) {
    policy.setDueNextRound();
    boolean isLeft = producer.congested();
    if (!isLeft) {
      long allowed = context.throttle().allow(producer.pending().next(), membership.ended() + 1);
      // To start an epoch that a coming version may claim would cost this monitor its lease.
      long end = Math.min(allowed, logServer.limitAt(plans.latestVersion()));
      isLeft = owner.declare(end - 1, membership.anyClosed(), producer::logHasRoom);
      policy.epochEnded(producer.pending().next() - 1);
    }
    if (!transport.lacksCredit(policy.nowMs())) {
      isLeft |= owner.openSome(GROUPS_OPENED_A_STEP);
      isLeft |= evaluator.resumeSpilled(GROUPS_OPENED_A_STEP, /* hasRoom= */ true) > 0;
    }
    fitInHeap(owner);
    evaluator.followVersions();
    isLeft |= evaluator.progress(GROUPS_A_STEP);
    Budget budget = context.budget();
    long workAnEpoch =
        membership.anyClosed()
            ? Math.max(budget.workAnEpoch(), Budget.DEFAULT.workAnEpoch())
            : budget.workAnEpoch();
    isLeft |= evaluator.progressCostly(budget.workAStep(), workAnEpoch) != Long.MAX_VALUE;
    if (plans.areReady()) {
      checkpoints.step(
          () -> true,
          out -> takeCheckpoint(owner, out),
          this::saveCheckpoint,
          lowWatermark -> membership.setLowWatermark(self, lowWatermark));
    }
    if (saving instanceof Saving(long newsStamp, Runnable whenSaved)
        && producer.logged(newsStamp)) {
      saving = null;
      whenSaved.run();
    }
    return isLeft;
  }

  /**
   * Its own pending set is bounded by the log's room, and its groups' matches have what is left.
   */
  private void fitInHeap(GlobalOwner owner) {
    Budget budget = context.budget();
    long share = Math.max(LEAST_INSTANCE_BYTES, budget.instanceBytes(0));
    owner.followRoom(share, producer);
    long held = evaluator.bytes() + producer.pending().bytes();
    budget.charge(HeapShare.INSTANCES, held + owner.historyBytes());
    owner.fitIn(Math.max(share / 4, share - (held - evaluator.matchBytes())), policy.nowMs());
  }

  private long takeCheckpoint(GlobalOwner owner, ByteWriter out) {
    var residuals = new ByteWriter();
    long lowWatermark = owner.save(residuals);
    requireNonNull(late).writeHubCheckpoint(residuals, out);
    return lowWatermark;
  }

  private void saveCheckpoint(byte[] checkpoint, Runnable whenSaved) {
    producer.saveCheckpoint(checkpoint);
    saving = new Saving(producer.newsStamp(), whenSaved);
  }

  /** Whether a hub has no rules, and cannot be given any without this partition's word. */
  private boolean ownsNothing(int hub) {
    return logServer.isSettledAt(plans.latestVersion())
        && plans.areReady()
        && plans.globalRules().stream()
            .noneMatch(name -> context.layout().ownerOfGlobalRule(name) == hub);
  }

  private void learn(Notices.Lease lease) {
    transport.meet(lease.participant(), lease.fencingToken(), lease.replica(), policy.nowMs());
    membership.add(lease);
  }

  /** Where the sessions and the log server reach this monitor. */
  private final class Host implements Sessions.Host, VerdictLogServer.Listener {
    @Override
    public ObligationHandler newHandler(Session session) {
      return router.handlerFor(session);
    }

    @Override
    public List<Shard> shards() {
      return shards.all();
    }

    @Override
    public Shard shard(int number) {
      return shards.get(number);
    }

    @Override
    public void noticed(int peer, Notices notices) {
      if (context.layout().isHub(peer)) {
        notices.leases().forEach(HubMonitor.this::learn);
      }
      membership.noticed(peer, notices);
    }

    @Override
    public void noteLag(long epochs) {
      router.noteLag(epochs);
      backlog.note(epochs > 0, policy.nowMs());
    }

    @Override
    public void restarted(Session session) {
      if (session.peerShard() == Shard.MAIN) {
        router.restarted(session.peer());
        membership.brief(session);
      }
    }

    @Override
    public void logMessage(Address from, byte[] message) {
      int sender = from.participant();
      if (membership.isOwn(sender) || context.layout().isHub(sender)) {
        logServer.receive(sender, from.replica(), message, policy.nowMs());
      }
    }

    @Override
    public TrafficListener traffic() {
      return context.traffic();
    }

    @Override
    public void enclose(int peer, Consumer<byte[]> logMessages) {}

    @Override
    public void send(int to, int replica, byte[] message, boolean urgent) {
      fromLogServer.add(
          to == self
              ? () -> producer.receive(message, policy.nowMs())
              : () ->
                  transport.sendLogMessage(
                      new Address(to, replica),
                      message,
                      policy.nowMs() + (urgent ? 0 : ACKNOWLEDGE_MS)));
    }

    @Override
    public void sendToEveryReplica(int to, byte[] message) {
      send(to, Address.EVERY_REPLICA, message, true);
    }

    @Override
    public void leased(int participant, int replica, long fencingToken) {
      fromLogServer.add(() -> learn(new Notices.Lease(participant, fencingToken, replica)));
    }
  }
}
