package obligo.node.host;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What waits for one monitor's thread. Packets may be lost, so they are dropped when too many wait.
 * Tasks may not; each answers something that the monitor asked for, which is their bound.
 */
final class Inbox implements Executor {
  private static final int ENTRY_BYTES = 128;

  /** A burst may always take so many. */
  private static final int LEAST_BURST = 1024;

  private final long maxPacketBytes;
  private final LinkedBlockingQueue<Runnable> queue = new LinkedBlockingQueue<>();
  private final AtomicLong packetBytes = new AtomicLong();
  private final AtomicBoolean wakeQueued = new AtomicBoolean();
  private final List<Inbox> parts = new CopyOnWriteArrayList<>();
  private volatile long burstNanos = System.nanoTime();
  private volatile boolean isAwaited;
  private volatile boolean isPaused;
  private volatile boolean closed;
  private Runnable closing = () -> {};

  Inbox(long maxPacketBytes) {
    this.maxPacketBytes = maxPacketBytes;
  }

  @Override
  public void execute(Runnable task) {
    if (!closed) {
      queue.add(task);
    }
  }

  /** A new inbox with one of so many equal parts of this one's room. */
  Inbox part(int count) {
    var part = new Inbox(maxPacketBytes / count);
    parts.add(part);
    return part;
  }

  /**
   * How long ago its thread last came for a burst, or 0 while that has nothing to do. If a part's
   * thread has been away for longer, that counts. Any thread may call this.
   */
  long nanosInStep() {
    boolean rests = isPaused || (isAwaited && queue.isEmpty());
    long own = rests ? 0 : Math.max(1, System.nanoTime() - burstNanos);
    return parts.stream().mapToLong(Inbox::nanosInStep).reduce(own, Math::max);
  }

  /** Queues the delivery of a packet of this length, if there is room. */
  boolean offerPacket(int length, Runnable delivery) {
    long cost = (long) length + ENTRY_BYTES;
    if (packetBytes.get() >= maxPacketBytes) {
      return false;
    }
    packetBytes.addAndGet(cost);
    execute(
        () -> {
          packetBytes.addAndGet(-cost);
          delivery.run();
        });
    return true;
  }

  /** Ends the thread's wait. */
  void wake() {
    if (!wakeQueued.getAndSet(true)) {
      execute(() -> wakeQueued.set(false));
    }
  }

  /**
   * Waits this long at most for something to come, and runs what has. A flood may take as long as
   * the monitor's last step did. So it cannot keep the monitor from its work, and yet slow steps do
   * not let the queue grow until all in it is stale.
   */
  void runBurst(long waitMs, long lastStepMs) throws InterruptedException {
    isAwaited = waitMs > 0;
    Runnable next = queue.poll(waitMs, TimeUnit.MILLISECONDS);
    burstNanos = System.nanoTime();
    isAwaited = false;
    long endNanos = burstNanos + TimeUnit.MILLISECONDS.toNanos(lastStepMs);
    for (int done = 1; next != null; done++) {
      next.run();
      next = done < LEAST_BURST || System.nanoTime() - endNanos < 0 ? queue.poll() : null;
    }
  }

  /** Lets what comes in this time gather, and then runs it. */
  void runBurstAfter(long pauseMs) throws InterruptedException {
    isPaused = true;
    Thread.sleep(pauseMs);
    isPaused = false;
    runBurst(0, 0);
  }

  /** For the monitor's thread, on which the action runs too. */
  void whenClosed(Runnable action) {
    closing = action;
  }

  void close() {
    closed = true;
    queue.clear();
    closing.run();
  }
}
