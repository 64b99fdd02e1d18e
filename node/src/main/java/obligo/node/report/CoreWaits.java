package obligo.node.report;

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
 */
public final class CoreWaits {
  private static final int SAMPLES_KEPT = 10;

  /** A process that hardly runs is not starved just because each brief run has had to wait. */
  private static final long LEAST_RUN_NANOS = Duration.ofMillis(20).toNanos();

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
  private final Deque<Integer> slowdowns = new ArrayDeque<>();
  private Map<String, Times> byThread = Map.of();
  private volatile int worst = 1;
  private volatile int usual = 1;
  private volatile boolean hasRoom = true;

  public CoreWaits() {
    this(Path.of("/proc/self/task"));
  }

  CoreWaits(Path threads) {
    this.threads = threads;
  }

  /** How many times longer its work took than with cores to spare, in the worst recent sample. */
  public int worstSlowdown() {
    return worst;
  }

  /** The same in the median one. */
  public int usualSlowdown() {
    return usual;
  }

  /** Whether in the last sample it waited for less than twice what it ran. */
  public boolean hasRoom() {
    return hasRoom;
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
    slowdowns.addLast(passed.slowdown());
    if (slowdowns.size() > SAMPLES_KEPT) {
      slowdowns.removeFirst();
    }
    var sorted = slowdowns.stream().sorted().toList();
    hasRoom = passed.slowdown() <= 2;
    worst = sorted.getLast();
    usual = sorted.get(sorted.size() / 2);
  }
}
