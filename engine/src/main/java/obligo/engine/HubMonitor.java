package obligo.engine;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import obligo.control.ControlLink;
import obligo.engine.global.GlobalOwner;
import obligo.engine.global.LogsRoom;
import obligo.engine.heap.HubRooms;
import obligo.engine.hub.Router;
import obligo.engine.late.LateMatches;
import obligo.engine.parallel.Parallelism;
import obligo.engine.parallel.Workers;
import obligo.engine.rules.Plans;
import obligo.engine.session.Sessions;
import obligo.model.Epochs;
import obligo.model.Layout;
import obligo.protocol.Notice;
import obligo.protocol.Obligations;
import obligo.transport.Address;
import obligo.transport.Wire;
import obligo.verdicts.Partition;
import obligo.verdicts.VerdictLogServer;
import obligo.verdicts.VerdictProducer;
import org.jspecify.annotations.Nullable;

/**
 * The monitor of a partition's leader: the verdict log's server, a router, and the owner of some of
 * the rules that no event triggers. When it is busy, its {@link Lanes} do the searches of groups.
 */
public final class HubMonitor implements Monitor {
  /** A record with no verdict waits so long. */
  private static final int IDLE_WAIT_MS = 500;

  /** Answers come from every node at about the same time, and one pass serves them all. */
  private static final int PROGRESS_EVERY_MS = 15;

  /** Its own verdicts are logged at most this often. */
  private static final int RECORD_EVERY_MS = 45;

  /** How long an acknowledgement of a record may wait for a packet to ride on. */
  private static final int ACKNOWLEDGE_MS = 300;

  /** A node that is further behind than the promised delay is shown as holding instances up. */
  private static final int LATE_EPOCHS = 5;

  private final MonitorContext context;
  private final int self;
  private final VerdictProducer producer;
  private final VerdictLogServer logServer;
  private final Sessions sessions;
  private final Parallelism parallelism;
  private final HubRooms rooms;
  private final HubRooms.OfARouter routersRoom;
  private final Router router;
  private final Lanes lanes;
  private final LaneCount laneCount;
  private final Plans plans;
  private final Membership membership;
  private final HubCheckpoints checkpoints;

  /** The log server speaks when the log replies, between steps, when the time is not known. */
  private final Queue<Runnable> fromLogServer = new ArrayDeque<>();

  private @Nullable GlobalOwner owner;
  private boolean hasGivenWay;
  private long nowMs;
  private long progressAtMs = Long.MIN_VALUE;
  private long recordAtMs = Long.MIN_VALUE;

  public HubMonitor(
      MonitorContext context,
      Partition partition,
      ControlLink control,
      Wire wire,
      LaneHost laneHost,
      Workers workers) {
    Layout layout = context.layout();
    var host = new Host();
    this.context = context;
    self = context.self().participant();
    producer = context.newProducer();
    rooms = new HubRooms(context.limits().instanceBytes());
    routersRoom = rooms.addRouter(1);
    logServer =
        new VerdictLogServer(
            layout,
            layout.partitionOf(self),
            Tuning.epochMsUnder(context.rulebook().newest(), context.epochMs()),
            rooms.ofProposals(),
            partition,
            control,
            host);
    sessions =
        new Sessions(layout, self, wire, host, RouterMonitor.keysOf(context, 1), context.meter());
    parallelism = new Parallelism(workers);
    sessions.useWorkers(parallelism);
    lanes = new Lanes(context, rooms, laneHost);
    sessions.transport().watchLeases(lanes::meet);
    laneCount = new LaneCount(layout, self, laneHost, sessions::notify);
    router =
        new Router(
            sessions,
            layout.partitionOf(self),
            layout.partitions(),
            () -> RouterMonitor.limitsOf(context.limits(), routersRoom, 1));
    membership = new Membership(layout, self, sessions);
    plans =
        new Plans(
            context.rulebook(),
            context.planCache(),
            (version, plan) -> {
              int[] nodes = layout.nodesOf(self, plan.ruleSet().topology());
              membership.admit(nodes, plan, version.start());
              IntStream.of(nodes).forEach(logServer::admit);
              router.addPlan(plan);
              sessions.addPlan(plan);
              sessions.add(() -> context.planCache().vocabularyOf(version));
            });
    checkpoints = new HubCheckpoints(context, producer, membership);
  }

  /** See {@link VerdictLogServer#startCold}. */
  public void startCold(Runnable whenChecked) {
    logServer.startCold(whenChecked);
  }

  @Override
  public void receive(Address from, byte[] packet) {
    sessions.transport().receive(from, packet);
  }

  @Override
  public long step(long timeMs) {
    nowMs = timeMs;
    parallelism.beginStep(workDone(), nowMs);
    passOnFromTheLogServer();
    Producers.requireStanding(producer);
    logServer.requireSound();
    var _ =
        plans.followWhenCompiled(
            producer.rulebook(), owner == null ? Epochs.FOREVER : membership.ended().epoch() + 1);
    if (owner == null && producer.leased()) {
      owner = recover();
    }
    sessions.deliver(nowMs);
    producer.noteAddressedAs(sessions.transport().addressedAs());
    hasGivenWay = givesWay();
    long nextMs = hasGivenWay ? nowMs : nowMs + context.epochMs();
    if (hasGivenWay) {
      passOnFromTheLogServer();
    } else if (owner != null) {
      membership.keepInTouch(nowMs);
      tendLanes();
      nextMs = Math.min(nextMs, router.step(nowMs, context.limits().workAStep()));
      routersRoom.noteTaken(router.takenBytes());
      sessions.deliverToSelf();
      nextMs = Math.min(nextMs, progress(owner));
    }
    nextMs = Math.min(nextMs, record());
    nextMs = Math.min(nextMs, logServer.step(nowMs));
    nextMs = Math.min(nextMs, sessions.flush());
    return fromLogServer.isEmpty() ? nextMs : nowMs;
  }

  private void passOnFromTheLogServer() {
    while (!fromLogServer.isEmpty()) {
      fromLogServer.remove().run();
    }
  }

  /**
   * Whether this step is for the log alone. All who ask a node wait for its lease, which needs
   * three steps, and those of a hub that is behind are long. It never gives way twice running.
   */
  private boolean givesWay() {
    return !hasGivenWay && logServer.holdsUpALease();
  }

  /** Takes a packet for one of its lanes, which may have yet to start. */
  public void receive(LaneThread reader, Address from, byte[] packet) {
    lanes.receive(reader, from, packet);
  }

  private void tendLanes() {
    lanes.follow(plans.rulebook());
    lanes.reports().forEach(report -> producer.noteAddressedAs(report.addressedAs()));
    long rows = lanes.reports().mapToLong(LaneMonitor.Report::rowsSearched).sum();
    laneCount.step(nowMs, router.rowsSearched() + rows, lanes.hasAny());
    router.setSuperseded(laneCount.hasToldOtherThan(0));
    lanes.follow(laneCount);
  }

  private GlobalOwner recover() {
    var late = LateMatches.guard(self, producer.pending(), sessions.transport(), null);
    sessions.transport().open(producer.fencingToken(), nowMs);
    lanes.open(producer.fencingToken());
    var recovered =
        new GlobalOwner(
            context.layout(),
            self,
            plans,
            context.planCache(),
            producer.pending(),
            sessions,
            context.limits().judgementBytes());
    checkpoints.restore(recovered, late);
    return recovered;
  }

  /** Returns when to call again. */
  private long progress(GlobalOwner owner) {
    owner.setLogsRoom(
        producer.logIsFull()
            ? LogsRoom.FULL
            : producer.logIsShort() ? LogsRoom.SHORT : LogsRoom.PLENTY);
    if (producer.congested()) {
      return Long.MAX_VALUE;
    }
    Notice.Ended ended = membership.ended();
    long allowed = context.throttle().allow(producer.pending().next(), ended.epoch() + 1);
    // To start an epoch that a coming version may claim would cost this monitor its lease.
    long end = Math.min(allowed, logServer.limitAt(plans.rulebook().version()));
    if (nowMs < progressAtMs) {
      return owner.hasNews(nowMs) || producer.pending().next() < end
          ? progressAtMs
          : Long.MAX_VALUE;
    }
    boolean isBehind = owner.declare(end - 1, ended.anyClosed(), producer::logHasRoom);
    if (isBehind || owner.hasNews(nowMs)) {
      progressAtMs = nowMs + PROGRESS_EVERY_MS;
      owner.progress(rooms.ofGlobalRules(), nowMs);
      rooms.noteTakenByGlobalRules(owner.bytes());
    }
    checkpoints.step(owner, nowMs);
    return isBehind || owner.hasNews(nowMs) ? progressAtMs : Long.MAX_VALUE;
  }

  /** Hands this hub's own instances and verdicts to the log. Returns when to call again. */
  private long record() {
    if (recordDueMs() <= nowMs) {
      recordAtMs = nowMs + RECORD_EVERY_MS;
      producer.drain(
          nowMs, message -> logServer.receive(self, context.self().replica(), message, nowMs));
    }
    return recordDueMs();
  }

  private long recordDueMs() {
    long dueMs = recordAtMs + (producer.hasVerdicts() ? 0 : IDLE_WAIT_MS);
    return Math.min(producer.retryAtMs(), producer.hasNews() ? dueMs : Long.MAX_VALUE);
  }

  @Override
  public MonitorStatus status() {
    if (owner == null) {
      return Producers.RECOVERING;
    }
    // A version that is on its way may bring instances of "on start", whatever the ledgers do.
    boolean hasAllVersions = logServer.isSettledAt(producer.pending().started());
    long needed = checkpoints.lowWatermark();
    return Producers.status(
        producer,
        owner.waits(membership.ended().epoch() - LATE_EPOCHS),
        new JournalNeed(needed, "its global rules" + plans.lookBackInWords(needed)),
        hasAllVersions && logServer.hasCheckedEveryNode(),
        nowMs);
  }

  @Override
  public boolean hasLease() {
    return owner != null;
  }

  @Override
  public boolean isCatchingUp() {
    return sessions.hasHadABacklogLately()
        || lanes.reports().anyMatch(LaneMonitor.Report::isCatchingUp);
  }

  @Override
  public boolean logIsFull() {
    return producer.logIsFull();
  }

  @Override
  public Optional<String> whyTheLogWaits() {
    return logServer.whyWaiting(nowMs);
  }

  @Override
  public long workDone() {
    return router.workDone() + (owner == null ? 0 : owner.workDone());
  }

  @Override
  public Map<Integer, String> spoiled() {
    Map<Integer, String> all = sessions.transport().spoiled();
    lanes.reports().forEach(report -> all.putAll(report.spoiled()));
    return all;
  }

  /** Where the sessions and the log server reach this monitor. */
  private final class Host implements Sessions.Host, VerdictLogServer.Listener {
    @Override
    public void accept(Obligations batch, long answeredThrough, Reply reply) {
      sessions.noteAge(router.newestEpoch() - batch.lastEpoch());
      router.accept(batch, answeredThrough, reply);
    }

    @Override
    public boolean hasTime() {
      return !givesWay();
    }

    @Override
    public boolean isUrgent(Obligations batch) {
      return router.isUrgent(batch);
    }

    @Override
    public void notice(int peer, Notice notice) {
      if (notice instanceof Notice.Lanes needed) {
        laneCount.take(peer, needed);
      } else {
        membership.take(peer, notice, nowMs);
      }
    }

    @Override
    public void restarted(int peer) {
      membership.brief(peer);
      laneCount.brief(peer);
    }

    @Override
    public void logMessage(Address from, byte[] message) {
      if (membership.listensTo(from.participant())) {
        logServer.receive(from.participant(), from.replica(), message, nowMs);
      }
    }

    @Override
    public void enclose(int peer, Consumer<byte[]> logMessages) {}

    @Override
    public void send(int to, int replica, byte[] message, boolean urgent) {
      long waitMs = urgent ? 0 : ACKNOWLEDGE_MS;
      fromLogServer.add(
          to == self
              ? () -> producer.receive(message, nowMs)
              : () ->
                  sessions
                      .transport()
                      .sendLogMessage(new Address(to, replica), message, nowMs + waitMs));
    }

    @Override
    public void sendToEveryReplica(int to, byte[] message) {
      send(to, Address.EVERY_REPLICA, message, true);
    }

    @Override
    public void leased(int participant, int replica, long fencingToken) {
      fromLogServer.add(
          () -> membership.learn(new Notice.Lease(participant, fencingToken, replica), nowMs));
      if (participant != self) {
        fromLogServer.add(() -> laneCount.admit(participant));
      }
    }
  }
}
