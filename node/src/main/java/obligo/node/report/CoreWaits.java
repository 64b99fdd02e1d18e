package obligo.node.report;

import static obligo.storage.ProcessHealth.MOST_SLOWDOWN_WITH_ROOM;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Measures how long a process's threads wait for a core, against how long they run. Linux counts
 * both for each thread. Elsewhere, and until it is sampled, it finds no waiting.
 *
 * <p>All processes want a core when an epoch ends, so on a machine that is a third idle they wait
 * four times as long as they run. That passes within the epoch, and so counts for less.
 */
public final class CoreWaits {
  private static final int SAMPLES_KEPT = 10;

  /** A process that hardly runs is not starved just because each brief run has had to wait. */
  private static final long LEAST_RUN_NANOS = Duration.ofMillis(20).toNanos();

  private static final double LEAST_IDLE_SHARE = 0.15;

  /** Idle cores do nothing for a process whose container has used up its quota. */
  private static final int THROTTLED_SLOWDOWN = 15;

  private record Times(long runNanos, long waitNanos) {
    static final Times NONE = new Times(0, 0);

    Times plus(Times other) {
      return new Times(runNanos + other.runNanos, waitNanos + other.waitNanos);
    }

    Times since(Times earlier) {
      return new Times(runNanos - earlier.runNanos, waitNanos - earlier.waitNanos);
    }

    int slowdown() {
      return Math.clamp(1 + waitNanos / Math.max(runNanos, LEAST_RUN_NANOS), 1, Integer.MAX_VALUE);
    }
  }

  private final Path threads;
  private final IdleCores idleCores;
  private final Deque<Integer> slowdowns = new ArrayDeque<>();
  private Map<String, Times> byThread = Map.of();
  private volatile int worst = 1;
  private volatile int usual = 1;
  private volatile int last = 1;

  public CoreWaits() {
    this(Path.of("/proc"));
  }

  CoreWaits(Path proc) {
    this.threads = proc.resolve("self/task");
    this.idleCores = new IdleCores(proc);
  }

  /** How many times longer its work took than with cores to spare, in the worst recent sample. */
  public int worstSlowdown() {
    return worst;
  }

  /** The same in the median one. */
  public int usualSlowdown() {
    return usual;
  }

  /** The same in the median sample or the last, whichever is less. */
  public int steadySlowdown() {
    return Math.min(usual, last);
  }

  /** Whether in the median sample it could have done more. */
  public boolean usuallyHasRoom() {
    return usual <= MOST_SLOWDOWN_WITH_ROOM;
  }

  /** Whether in the last sample it could have done more. */
  public boolean hasRoom() {
    return last <= MOST_SLOWDOWN_WITH_ROOM;
  }

  /** One thread calls this about once a second. */
  public void sample() {
    Map<String, Times> now = new HashMap<>();
    Times passed = Times.NONE;
    for (File thread : Objects.requireNonNullElse(threads.toFile().listFiles(), new File[0])) {
      try {
        String[] counts = Files.readString(thread.toPath().resolve("schedstat")).split(" ", -1);
        var times = new Times(Long.parseLong(counts[0]), Long.parseLong(counts[1]));
        now.put(thread.getName(), times);
        passed = passed.plus(times.since(byThread.getOrDefault(thread.getName(), Times.NONE)));
      } catch (IOException _) {
        // The thread has ended since the listing, or this kernel does not count.
      }
    }
    byThread = now;
    int slowdown = passed.slowdown();
    double idleShare = idleCores.takeShare();
    if (idleShare >= LEAST_IDLE_SHARE && slowdown < THROTTLED_SLOWDOWN) {
      slowdown = Math.min(slowdown, MOST_SLOWDOWN_WITH_ROOM);
    }
    slowdowns.addLast(slowdown);
    if (slowdowns.size() > SAMPLES_KEPT) {
      slowdowns.removeFirst();
    }
    var sorted = slowdowns.stream().sorted().toList();
    last = slowdown;
    worst = sorted.getLast();
    usual = sorted.get(sorted.size() / 2);
  }
}
