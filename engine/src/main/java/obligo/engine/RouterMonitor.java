package obligo.engine;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import obligo.engine.catchup.CatchUpLimits;
import obligo.engine.heap.HubRooms;
import obligo.engine.hub.HubLimits;
import obligo.engine.hub.Router;
import obligo.engine.paths.WorkPath;
import obligo.engine.rules.Plans;
import obligo.language.Rulebook;
import obligo.model.Layout;
import obligo.planner.Plan;
import obligo.protocol.Answerer;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Fingerprints;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import obligo.transport.Address;
import org.jspecify.annotations.Nullable;

/**
 * The thread of a lane that joins. Most of a router's time goes to its sessions, at a cost for each
 * node that more routers would only multiply. So those are divided among {@link NetworkMonitor}s,
 * which hand this thread batches and answers that are decoded already. No thread waits for another.
 *
 * <p>The methods without a modifier are for tasks that run on this thread.
 */
final class RouterMonitor extends LaneMonitor implements Peers {
  private final MonitorContext context;
  private final Layout layout;
  private final HubRooms.OfARouter room;
  private final Router router;
  private final List<NetworkMonitor> networks;

  /** By node, when it last asked or answered. */
  private final long[] heardAtMs;

  private final BitSet withoutCredit = new BitSet();

  /** The network threads whose messages wait for keys to be spelt. */
  private final BitSet spelling = new BitSet();

  private @Nullable Plans plans;
  private long tasks;
  private long nowMs;

  /** The context is the hub's. */
  RouterMonitor(
      MonitorContext context, HubRooms rooms, int lane, long fencingToken, LaneHost host) {
    super(LaneThread.ofRouter(lane), host);
    this.context = context;
    layout = context.layout();
    int lanes = layout.lanesWith(lane);
    room = rooms.addRouter(lanes);
    router =
        new Router(
            this,
            layout.shareOf(lane),
            layout.routers(lanes),
            () -> limitsOf(context.limits(), room, lanes));
    heardAtMs = new long[layout.nodes()];
    Arrays.fill(heardAtMs, Long.MIN_VALUE);
    Fingerprints keys = keysOf(context, lanes);
    networks =
        IntStream.rangeClosed(1, LaneThread.networkThreads(layout))
            .mapToObj(number -> new LaneThread(lane, number))
            .map(
                each ->
                    new NetworkMonitor(
                        context, each, fencingToken, keys.forAnotherThread(), this, host))
            .toList();
  }

  /** A hub has no journal to index and few instances, so its routers have the room of those. */
  static HubLimits limitsOf(CatchUpLimits limits, HubRooms.OfARouter room, int routers) {
    long batchBytes = room.bytes();
    return new HubLimits(
        limits.ofSettler().get().indexBytes() / 2 / routers, batchBytes, batchBytes / 2);
  }

  /** The keys that one of so many routers of a hub remembers. */
  static Fingerprints keysOf(MonitorContext context, int routers) {
    return new Fingerprints(context.fingerprintBits(), () -> keyBytesOf(context.limits(), routers));
  }

  static long keyBytesOf(CatchUpLimits limits, int routers) {
    return limits.ofSettler().get().indexBytes() / 4 / routers;
  }

  /** Any thread may call it. */
  List<NetworkMonitor> networks() {
    return networks;
  }

  /** Likewise. */
  NetworkMonitor networkOf(int node) {
    return networks.get(LaneThread.serving(node, thread.lane(), layout).number() - 1);
  }

  /** Learns of versions that the hub has compiled. */
  void follow(Rulebook rulebook) {
    if (plans == null) {
      plans = new Plans(rulebook, context.planCache(), this::addPlan);
    }
    plans.follow(rulebook);
  }

  private void addPlan(Rulebook.Version version, Plan plan) {
    router.addPlan(plan);
    networks.forEach(each -> each.fromRouter.add(() -> each.addVocabularyOf(version)));
  }

  /** Every network thread must know of late events before it tells what follows from them. */
  void spread(byte[] gossip, NetworkMonitor source) {
    for (NetworkMonitor each : networks) {
      if (!each.equals(source)) {
        each.fromRouter.add(() -> each.hear(gossip));
      }
    }
  }

  void setSuperseded(boolean isSuperseded) {
    router.setSuperseded(isSuperseded);
  }

  void setCredit(int node, boolean hasCredit) {
    withoutCredit.set(node, !hasCredit);
  }

  void setSpelling(LaneThread network, boolean isSpelling) {
    spelling.set(network.number(), isSpelling);
  }

  @Override
  public void receive(Address from, byte[] packet) {
    throw new UnsupportedOperationException("A lane's network threads take its packets");
  }

  @Override
  public long step(long timeMs) {
    nowMs = timeMs;
    if (plans == null) {
      // They are on their way. Without them it would ask every member about every key.
      return report(Report.NONE, nowMs);
    }
    networks.forEach(each -> tasks += each.toRouter.run());
    long nextMs = router.step(nowMs, context.limits().workAStep());
    room.noteTaken(router.takenBytes());
    networks.forEach(each -> each.fromRouter.send());
    return Math.min(nextMs, report(new Report(router.rowsSearched(), 0, false, Map.of()), nowMs));
  }

  @Override
  public long workDone() {
    return router.workDone() + tasks / TASKS_A_UNIT;
  }

  @Override
  public Map<Integer, String> spoiled() {
    return Map.of();
  }

  @Override
  public Inquiry ask(int node, Obligations batch, Listener listener) {
    if (router.isUrgent(batch)) {
      batch.setUrgent();
    }
    context.paths().took(WorkPath.LANES);
    var asked = new Asked(node, listener);
    asked.network.fromRouter.add(() -> asked.begin(batch));
    return asked;
  }

  @Override
  public boolean hasCredit(int node) {
    return !withoutCredit.get(node);
  }

  @Override
  public boolean haveAllSpokenSince(long timeMs) {
    return Arrays.stream(heardAtMs).allMatch(atMs -> atMs >= timeMs);
  }

  @Override
  public boolean isMoreComing() {
    return !spelling.isEmpty();
  }

  private void noteHeard(int node) {
    if (node < heardAtMs.length) {
      heardAtMs[node] = nowMs;
    }
  }

  /** For a network thread: hands over a batch that a node has asked. */
  void accept(NetworkMonitor network, int node, Obligations batch, Answerer.Reply reply) {
    // The batch works these out on first use, which two threads must not do at once.
    var _ = batch.questions();
    var _ = batch.nodes();
    var routed = new Routed(network, node, reply);
    reply.onCancel(() -> network.toRouter.add(routed::cancel));
    network.hand(batch.size(), () -> routed.begin(batch));
  }

  /** A batch that the router has asked of a node. It listens on the network thread. */
  private final class Asked implements Inquiry, Listener {
    private final int node;
    private final NetworkMonitor network;
    private final Listener ofTheRouter;

    /** Only the router's thread touches it. */
    private boolean isCancelled;

    /** Only the network thread touches it. */
    private Inquiry inquiry = () -> {};

    Asked(int node, Listener ofTheRouter) {
      this.node = node;
      this.ofTheRouter = ofTheRouter;
      network = networkOf(node);
    }

    private void begin(Obligations batch) {
      inquiry = network.ask(node, batch, this);
    }

    @Override
    public void cancel() {
      isCancelled = true;
      network.fromRouter.add(() -> inquiry.cancel());
    }

    @Override
    public void answered(Answers answers) {
      network.hand(
          answers.matches().size(),
          () -> {
            noteHeard(node);
            if (!isCancelled) {
              ofTheRouter.answered(answers);
            }
          });
    }

    @Override
    public void heardSilence(Coverage coverage) {
      network.hand(
          0,
          () -> {
            noteHeard(node);
            if (!isCancelled) {
              ofTheRouter.heardSilence(coverage);
            }
          });
    }

    @Override
    public void voided() {
      throw new IllegalStateException("A node's answers are never void");
    }
  }

  /** The way back to a node from the router's thread, which alone calls it. */
  private final class Routed implements Answerer.Reply {
    private final NetworkMonitor network;
    private final int node;
    private final Answerer.Reply ofTheSession;
    private Runnable whenCancelled = () -> {};
    private boolean isCancelled;

    Routed(NetworkMonitor network, int node, Answerer.Reply ofTheSession) {
      this.network = network;
      this.node = node;
      this.ofTheSession = ofTheSession;
    }

    private void begin(Obligations batch) {
      noteHeard(node);
      long age = router.newestEpoch() - batch.lastEpoch();
      if (age > 0) {
        network.fromRouter.add(() -> network.noteAge(age));
      }
      router.accept(batch, -1, this);
    }

    private void cancel() {
      isCancelled = true;
      whenCancelled.run();
    }

    @Override
    public void send(Answers answers) {
      network.fromRouter.add(() -> network.answer(node, ofTheSession, answers));
    }

    @Override
    public boolean handBack(Supplier<Answers> answers) {
      Answers last = answers.get();
      network.fromRouter.add(() -> ofTheSession.handBack(() -> last));
      return true;
    }

    @Override
    public boolean hasCredit() {
      return RouterMonitor.this.hasCredit(node);
    }

    @Override
    public boolean isCancelled() {
      return isCancelled;
    }

    @Override
    public void onCancel(Runnable action) {
      whenCancelled = action;
    }
  }
}
