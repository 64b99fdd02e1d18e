package obligo.testbed.bench.gauge;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The processor time that each thread of a process on this machine has had, as Linux counts it. */
public final class ThreadTimes {
  static final ThreadTimes NONE = new ThreadTimes(Map.of());

  /** What a thread works for, by the first 15 characters of its name. */
  public enum Job {
    MONITOR("monitor .*|router .*"),
    LINKS("monitoring-.*|handshakes"),
    STORAGE("\\d+@group.*|\\d+-server.*|(copy|writer|receiver|keeper)-.*|JvmPause.*"),
    CLIENTS("http.*|ForkJoinPool.*"),
    COLLECTOR("GC Thread.*|G1 .*|VM Thread"),
    COMPILER("C[12] Compiler.*"),
    OTHER(".*");

    private final Pattern names;

    Job(String names) {
      this.names = Pattern.compile(names);
    }

    static Job of(String thread) {
      return Stream.of(values())
          .filter(job -> job.names.matcher(thread).matches())
          .findFirst()
          .orElse(OTHER);
    }
  }

  private record Time(Job job, long nanos) {}

  private final Map<Path, Time> threads;

  private ThreadTimes(Map<Path, Time> threads) {
    this.threads = threads;
  }

  /** It has no threads if the process has ended, or the system is not Linux. */
  static ThreadTimes of(long pid) {
    Map<Path, Time> threads = new HashMap<>();
    try (Stream<Path> tasks = Files.list(Path.of("/proc", Long.toString(pid), "task"))) {
      tasks.forEach(task -> read(task, threads));
    } catch (IOException | UncheckedIOException _) {
      return NONE;
    }
    return new ThreadTimes(threads);
  }

  private static void read(Path task, Map<Path, Time> threads) {
    try {
      Job job = Job.of(Files.readString(task.resolve("comm"), ISO_8859_1).strip());
      String times = Files.readString(task.resolve("schedstat"));
      threads.put(task, new Time(job, Long.parseLong(times.substring(0, times.indexOf(' ')))));
    } catch (IOException _) {
      // The thread has just ended. Its time is in the process's total, and so counts as other work.
    }
  }

  /**
   * Divides the seconds that the process has taken since an earlier reading among the jobs. What no
   * living thread accounts for is other work. Empty if either reading has no threads.
   */
  Map<Job, Double> since(ThreadTimes earlier, double processS) {
    Map<Job, Double> seconds = new EnumMap<>(Job.class);
    if (threads.isEmpty() || earlier.threads.isEmpty()) {
      return seconds;
    }
    threads.forEach(
        (task, now) -> {
          long before = earlier.threads.getOrDefault(task, new Time(now.job, 0)).nanos;
          seconds.merge(now.job, (now.nanos - before) / 1e9, Double::sum);
        });
    double counted = seconds.values().stream().mapToDouble(Double::doubleValue).sum();
    seconds.merge(Job.OTHER, Math.max(0, processS - counted), Double::sum);
    return seconds;
  }
}
