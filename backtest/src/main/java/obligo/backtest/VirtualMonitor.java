package obligo.backtest;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import obligo.engine.LaneThread;
import obligo.engine.Monitor;
import obligo.transport.Address;
import org.jspecify.annotations.Nullable;

/**
 * One monitor and the thread that it would have. A turn touches nothing shared: what the monitor
 * does to the world is held back until all turns of that moment are over. So turns may run in
 * parallel, and a run is the same whether they do or not.
 *
 * <p>With a finite {@link Capacity} a turn lasts as long as its work. Its effects happen at its
 * end, and what arrives meanwhile waits for the next turn.
 */
public final class VirtualMonitor {

  /** A monitor that always has work left must not stop time. */
  private static final int MOST_TURNS_A_MILLISECOND = 200;

  /** Timers further off than this are cut short, which a monitor cannot tell from a packet. */
  private static final long LONGEST_SLEEP_MS = 3_600_000;

  private record Interruption(double shareDone, Runnable whenStopped) {}

  private final Address address;
  private final long term;
  private final VirtualTime time;
  private final LongSupplier stopwatch;
  private final Conditions.Clock clock;
  private final Capacity capacity;
  private final int overheadBytes;
  private final Resource processor = new Resource();
  private final Resource link;
  private final Consumer<VirtualMonitor> whenReady;
  private final Queue<Runnable> inbox = new ArrayDeque<>();
  private final List<Runnable> effects = new ArrayList<>();
  private final Monitor monitor;

  /** The threads of its lanes. They share a hub's machine, and so its faults. */
  private final Map<LaneThread, VirtualMonitor> lanes = new LinkedHashMap<>();

  /** Itself, unless it is a lane's thread. */
  private final VirtualMonitor host;

  private boolean running = true;
  private boolean leading = true;
  private long pausedUntilMs;
  private int slowness = 1;
  private long sleepMs;
  private long alarmMs = -1;
  private long turns;
  private long busyNanos;
  private boolean inTurn;
  private boolean wokenInTurn;
  private long workCharged;
  private long coldNanosLeft;
  private long packetsInTurn;
  private long bytesInTurn;
  private long droppedPackets;
  private @Nullable RuntimeException thrown;
  private @Nullable Interruption interruption;

  VirtualMonitor(
      Address address,
      long term,
      VirtualTime time,
      LongSupplier stopwatch,
      Conditions conditions,
      Consumer<VirtualMonitor> whenReady,
      Function<VirtualMonitor, Monitor> newMonitor) {
    this.address = address;
    this.term = term;
    this.time = time;
    this.stopwatch = stopwatch;
    this.clock = conditions.clockOf(address);
    this.capacity = conditions.capacityOf(address);
    this.coldNanosLeft = term == 0 ? 0 : capacity.coldNanos();
    this.overheadBytes = conditions.overheadBytes();
    this.whenReady = whenReady;
    this.link = new Resource();
    this.host = this;
    this.monitor = newMonitor.apply(this);
  }

  /** A lane's thread has a processor of its own. All else is its hub's. */
  private VirtualMonitor(VirtualMonitor hub, LaneThread thread, Monitor monitor) {
    address = new Address(thread.lane(), hub.address.replica());
    term = hub.term;
    time = hub.time;
    stopwatch = hub.stopwatch;
    clock = hub.clock;
    capacity = hub.capacity;
    coldNanosLeft = hub.coldNanosLeft;
    overheadBytes = hub.overheadBytes;
    whenReady = hub.whenReady;
    link = hub.link;
    host = hub;
    this.monitor = monitor;
  }

  void start(LaneThread thread, Monitor ofALane) {
    lanes.put(thread, new VirtualMonitor(this, thread, ofALane));
  }

  /** Empty if it has yet to start. */
  Optional<VirtualMonitor> thread(LaneThread thread) {
    return Optional.ofNullable(thread.equals(LaneThread.HUB) ? this : lanes.get(thread));
  }

  /** This one, and those threads of its lanes that have started. */
  public Stream<VirtualMonitor> threads() {
    return Stream.concat(Stream.of(this), lanes.values().stream());
  }

  VirtualMonitor host() {
    return host;
  }

  public Address address() {
    return address;
  }

  public long term() {
    return term;
  }

  public Monitor monitor() {
    return monitor;
  }

  /** The processor time that the monitor has taken, without the collector's. */
  public long busyNanos() {
    return busyNanos;
  }

  /** The virtual time that its turns have taken, by its {@link Capacity}. */
  public long chargedNanos() {
    return processor.usedNanos();
  }

  /** How many packets were lost because the queue of its link was full. */
  public long droppedPackets() {
    return droppedPackets;
  }

  /** Takes no turn for a while. What is sent to it meanwhile waits. */
  public void pause(long durationMs) {
    pausedUntilMs = Math.max(pausedUntilMs, time.nowMs() + durationMs);
    time.at(pausedUntilMs, () -> threads().forEach(VirtualMonitor::wake));
  }

  /** Makes its turns last so many times as long, for a while. */
  public void slowDown(int factor, long durationMs) {
    slowness = factor;
    time.after(durationMs, () -> slowness = 1);
  }

  /**
   * Stops it in the middle of its next turn that does several things to the world. Only the first
   * of them happen: about this share, and neither none nor all.
   */
  public void stopInMidTurn(double shareDone, Runnable whenStopped) {
    interruption = new Interruption(shareDone, whenStopped);
  }

  public void stop() {
    running = false;
    leading = false;
    inbox.clear();
    lanes.values().forEach(VirtualMonitor::stop);
  }

  void loseLead() {
    leading = false;
  }

  boolean leading() {
    return leading;
  }

  /** Runs a task on the monitor's thread, with a step after it. */
  void post(Runnable task) {
    if (running) {
      inbox.add(task);
      wake();
    }
  }

  void receive(Address from, byte[] packet) {
    post(
        () -> {
          countPacket(packet);
          monitor.receive(from, packet);
        });
  }

  /** Queues a packet for the link when the turn is over, and says when it has left. */
  void send(byte[] packet, Runnable whenSent) {
    countPacket(packet);
    afterTurn(
        () -> {
          if (link.backlogNanos(time.nowMs()) > capacity.sendingNanos(capacity.queueBytes())) {
            droppedPackets++;
          } else {
            long nanos = capacity.sendingNanos((long) packet.length + overheadBytes);
            time.nowOrAt(link.use(time.nowMs(), nanos), whenSent);
          }
        });
  }

  private void countPacket(byte[] packet) {
    packetsInTurn++;
    bytesInTurn += packet.length;
  }

  void wake() {
    if (inTurn) {
      wokenInTurn = true;
    } else if (awake()) {
      whenReady.accept(this);
    }
  }

  /** Holds back something that the monitor does to the world until its turn is over. */
  void afterTurn(Runnable effect) {
    effects.add(effect);
  }

  void takeTurn() {
    if (!awake()) {
      return;
    }
    long startNanos = stopwatch.getAsLong();
    try {
      while (!inbox.isEmpty()) {
        inbox.remove().run();
      }
      long clockMs = clock.readAt(time.nowMs());
      long againMs = Math.clamp(monitor.step(clockMs), clockMs, clockMs + LONGEST_SLEEP_MS);
      sleepMs = (long) Math.ceil((againMs - clockMs) / clock.rate());
    } catch (RuntimeException e) {
      thrown = e;
    }
    busyNanos += stopwatch.getAsLong() - startNanos;
  }

  /**
   * Lets the turn's effects happen once its work is paid for, sets the alarm, and returns what the
   * monitor threw.
   */
  @Nullable RuntimeException finishTurn() {
    turns = sleepMs == 0 ? turns + 1 : 0;
    long dueMs =
        time.nowMs() + (sleepMs == 0 && turns % MOST_TURNS_A_MILLISECOND == 0 ? 1 : sleepMs);
    long endMs = processor.use(time.nowMs(), takeCharge());
    inTurn = endMs > time.nowMs();
    time.nowOrAt(endMs, () -> endTurn(dueMs));
    return thrown;
  }

  private long takeCharge() {
    long work = monitor.workDone() - monitor.workOverlapped() - workCharged;
    long warmNanos = capacity.processingNanos(work, packetsInTurn, bytesInTurn);
    long cold = Math.min(coldNanosLeft, warmNanos);
    coldNanosLeft -= cold;
    workCharged += work;
    packetsInTurn = 0;
    bytesInTurn = 0;
    return host.slowness * (warmNanos + (Capacity.COLD_SLOWNESS - 1) * cold);
  }

  private void endTurn(long dueMs) {
    inTurn = false;
    if (interruption != null && leading && effects.size() > 1) {
      int done = 1 + (int) (interruption.shareDone() * (effects.size() - 1));
      effects.subList(0, done).forEach(Runnable::run);
      effects.clear();
      stop();
      interruption.whenStopped().run();
      return;
    }
    effects.forEach(Runnable::run);
    effects.clear();
    long timeMs = wokenInTurn ? time.nowMs() : Math.max(dueMs, time.nowMs());
    wokenInTurn = false;
    if (alarmMs != timeMs) {
      alarmMs = timeMs;
      time.at(timeMs, this::ring);
    }
  }

  private void ring() {
    if (alarmMs == time.nowMs()) {
      alarmMs = -1;
      wake();
    }
  }

  private boolean awake() {
    return running && host.running && time.nowMs() >= host.pausedUntilMs;
  }
}
