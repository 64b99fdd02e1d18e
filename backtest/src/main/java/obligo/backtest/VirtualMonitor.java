package obligo.backtest;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import obligo.monitor.Address;
import obligo.monitor.Monitor;
import org.jspecify.annotations.Nullable;

/**
 * One monitor and the thread that it would have. A turn touches nothing shared: what the monitor
 * does to the world is held back until all turns of that moment are over. So turns may run in
 * parallel, and a run is the same whether they do or not.
 */
public final class VirtualMonitor {

  /** A monitor that always has work left must not stop time. */
  private static final int MOST_TURNS_A_MILLISECOND = 200;

  /** Timers further off than this are cut short, which a monitor cannot tell from a packet. */
  private static final long LONGEST_SLEEP_MS = 3_600_000;

  private final Address address;
  private final long term;
  private final VirtualTime time;
  private final LongSupplier stopwatch;
  private final Conditions.Clock clock;
  private final Consumer<VirtualMonitor> whenReady;
  private final Queue<Runnable> inbox = new ArrayDeque<>();
  private final List<Runnable> effects = new ArrayList<>();
  private final Monitor monitor;

  private boolean running = true;
  private boolean leading = true;
  private long pausedUntilMs;
  private long sleepMs;
  private long alarmMs = -1;
  private long turns;
  private long busyNanos;
  private @Nullable RuntimeException thrown;

  VirtualMonitor(
      Address address,
      long term,
      VirtualTime time,
      LongSupplier stopwatch,
      Conditions.Clock clock,
      Consumer<VirtualMonitor> whenReady,
      Function<VirtualMonitor, Monitor> newMonitor) {
    this.address = address;
    this.term = term;
    this.time = time;
    this.stopwatch = stopwatch;
    this.clock = clock;
    this.whenReady = whenReady;
    this.monitor = newMonitor.apply(this);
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

  /** Takes no turn for a while. What is sent to it meanwhile waits. */
  public void pause(long durationMs) {
    pausedUntilMs = Math.max(pausedUntilMs, time.nowMs() + durationMs);
    time.at(pausedUntilMs, this::wake);
  }

  public void stop() {
    running = false;
    leading = false;
    inbox.clear();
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

  void wake() {
    if (awake()) {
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

  /** Lets the turn's effects happen, sets the alarm, and returns what the monitor threw. */
  @Nullable RuntimeException finishTurn() {
    effects.forEach(Runnable::run);
    effects.clear();
    turns = sleepMs == 0 ? turns + 1 : 0;
    long timeMs =
        time.nowMs() + (sleepMs == 0 && turns % MOST_TURNS_A_MILLISECOND == 0 ? 1 : sleepMs);
    if (alarmMs != timeMs) {
      alarmMs = timeMs;
      time.at(timeMs, this::ring);
    }
    return thrown;
  }

  private void ring() {
    if (alarmMs == time.nowMs()) {
      alarmMs = -1;
      wake();
    }
  }

  private boolean awake() {
    return running && time.nowMs() >= pausedUntilMs;
  }
}
