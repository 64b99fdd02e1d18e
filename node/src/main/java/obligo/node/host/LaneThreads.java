package obligo.node.host;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import obligo.engine.HubMonitor;
import obligo.engine.LaneHost;
import obligo.engine.LaneThread;
import obligo.engine.Monitor;
import obligo.model.Layout;
import obligo.transport.Address;
import obligo.transport.Wire;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads of the lanes of one hub's monitor. They end when its inbox is closed. */
final class LaneThreads implements LaneHost {
  private static final Logger LOG = LoggerFactory.getLogger(LaneThreads.class);

  private record Running(Monitor monitor, Inbox inbox) {}

  private final Layout layout;
  private final MonitorThread hub;
  private final Inbox ofTheHub;
  private final IntFunction<Wire> wires;
  private final IntSupplier lanesSet;
  private final BooleanSupplier hasRoom;
  private final Map<LaneThread, Running> running = new ConcurrentHashMap<>();
  private volatile boolean closed;

  /** Made on the hub's thread, before its monitor. */
  LaneThreads(
      Layout layout,
      MonitorThread hub,
      Inbox ofTheHub,
      IntFunction<Wire> wires,
      IntSupplier lanesSet,
      BooleanSupplier hasRoom) {
    this.layout = layout;
    this.hub = hub;
    this.ofTheHub = ofTheHub;
    this.wires = wires;
    this.lanesSet = lanesSet;
    this.hasRoom = hasRoom;
    ofTheHub.whenClosed(this::close);
  }

  @Override
  public Wire wireOf(LaneThread thread) {
    return wires.apply(thread.lane());
  }

  @Override
  public void start(LaneThread thread, Monitor monitor) {
    int lanes = layout.lanesWith(thread.lane());
    var started = new Running(monitor, ofTheHub.part(lanes * LaneThread.networkThreads(layout)));
    String router =
        "router %d of %d".formatted(layout.shareOf(thread.lane()) + 1, layout.routers(lanes));
    String name = thread.number() == 0 ? router : router + ", network " + thread.number();
    if (thread.number() == 0) {
      LOG.info("Starting a lane as {}", router);
    }
    running.put(thread, started);
    Thread.ofPlatform().name(name).daemon().start(() -> run(started, name));
  }

  @Override
  public void post(LaneThread from, LaneThread to, Runnable task) {
    Running receiver = running.get(to);
    if (to.equals(LaneThread.HUB)) {
      ofTheHub.execute(task);
    } else if (receiver != null) {
      receiver.inbox.execute(task);
    } else if (!closed) {
      throw new IllegalStateException(to + " has not started");
    }
  }

  @Override
  public int cores() {
    return Runtime.getRuntime().availableProcessors();
  }

  @Override
  public boolean hasRoom() {
    return hasRoom.getAsBoolean();
  }

  @Override
  public int lanesSet() {
    return lanesSet.getAsInt();
  }

  /** Any thread may call it. */
  void deliver(int lane, Address from, byte[] packet) {
    var reader = LaneThread.reading(from, packet, lane, layout);
    Running own = running.get(reader);
    if (own == null) {
      hub.deliver(from, packet, monitor -> ((HubMonitor) monitor).receive(reader, from, packet));
    } else {
      hub.offer(own.inbox, from, packet, () -> own.monitor.receive(from, packet));
    }
  }

  private void run(Running thread, String name) {
    try {
      while (!closed) {
        long startMs = MonitorThread.nowMs();
        MonitorThread.rest(thread.inbox, startMs, thread.monitor.step(startMs));
      }
    } catch (InterruptedException | RuntimeException | Error failure) {
      // Nodes ask again only when the hub has a new lease.
      ofTheHub.execute(
          () -> {
            throw new IllegalStateException(name + " failed", failure);
          });
    } finally {
      thread.inbox.close();
    }
  }

  private void close() {
    closed = true;
    running.values().forEach(thread -> thread.inbox.wake());
    running.clear();
  }
}
