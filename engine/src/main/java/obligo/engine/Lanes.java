package obligo.engine;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import obligo.engine.heap.HubRooms;
import obligo.language.Rulebook;
import obligo.protocol.Notice;
import obligo.transport.Address;

/**
 * The lanes of one hub, as its own thread sees them. A lane starts when it is first written to, and
 * lasts as long as the hub's monitor, so a node that has asked one need never know more than who
 * has the hub's lease.
 */
final class Lanes {
  private final MonitorContext context;
  private final HubRooms rooms;
  private final LaneHost host;
  private final Map<Integer, RouterMonitor> running = new TreeMap<>();
  private final List<LaneMonitor> threads = new ArrayList<>();
  private final Map<Integer, Notice.Lease> leases = new TreeMap<>();
  private final Set<Integer> superseded = new HashSet<>();
  private Rulebook rulebook;
  private long fencingToken;

  Lanes(MonitorContext context, HubRooms rooms, LaneHost host) {
    this.rooms = rooms;
    this.context = context;
    this.host = host;
    rulebook = context.rulebook();
  }

  /** Until the hub has its lease no lane starts, and no node has cause to write to one. */
  void open(long ownFencingToken) {
    fencingToken = ownFencingToken;
  }

  /** Takes a packet that came before its thread had started. */
  void receive(LaneThread reader, Address from, byte[] packet) {
    if (fencingToken != 0) {
      NetworkMonitor network =
          running.computeIfAbsent(reader.lane(), this::start).networks().get(reader.number() - 1);
      post(network, () -> network.offer(from, packet));
    }
  }

  private RouterMonitor start(int lane) {
    var router = new RouterMonitor(context, rooms, lane, fencingToken, host);
    threads.add(router);
    threads.addAll(router.networks());
    host.start(router.thread, router);
    router.networks().forEach(each -> host.start(each.thread, each));
    tell(router, rulebook);
    leases.values().forEach(lease -> tell(router, lease));
    return router;
  }

  void follow(Rulebook compiled) {
    if (compiled.version() > rulebook.version()) {
      rulebook = compiled;
      running.values().forEach(router -> tell(router, compiled));
    }
  }

  void meet(int participant, long itsFencingToken, int replica) {
    if (!context.layout().isHub(participant)) {
      var lease = new Notice.Lease(participant, itsFencingToken, replica);
      leases.merge(participant, lease, (a, b) -> a.fencingToken() > b.fencingToken() ? a : b);
      running.values().forEach(router -> tell(router, lease));
    }
  }

  /** Tells each lane whether nodes have been told to ask it, if that has changed. */
  void follow(LaneCount count) {
    running.forEach(
        (lane, router) -> {
          boolean isSuperseded = count.hasToldOtherThan(context.layout().lanesWith(lane));
          if (isSuperseded ? superseded.add(lane) : superseded.remove(lane)) {
            post(router, () -> router.setSuperseded(isSuperseded));
          }
        });
  }

  boolean hasAny() {
    return !running.isEmpty();
  }

  /** The last of each thread. */
  Stream<LaneMonitor.Report> reports() {
    return threads.stream().map(LaneMonitor::lastReport);
  }

  private void tell(RouterMonitor router, Rulebook compiled) {
    post(router, () -> router.follow(compiled));
  }

  private void tell(RouterMonitor router, Notice.Lease lease) {
    NetworkMonitor network = router.networkOf(lease.participant());
    post(network, () -> network.meet(lease));
  }

  private void post(LaneMonitor to, Runnable task) {
    host.post(LaneThread.HUB, to.thread, task);
  }
}
