package obligo.storage;

import static obligo.storage.Cluster.await;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import obligo.formats.BatchBytes;
import obligo.model.Batch;
import obligo.model.Event;
import org.apache.ratis.util.FileUtils;

/**
 * Measures storage with its default settings, all replicas in one JVM and a real disk. The
 * arguments are {@code append}, {@code failover} or {@code verdicts}, and a folder to use.
 */
final class StorageBenchmark {
  private static final int GROUPS = 10;
  private static final long EPOCH_NANOS = 100_000_000;
  private static final List<Event> EVENTS = Journals.events(1, 1_430);

  private StorageBenchmark() {}

  static void main(String[] args) throws IOException {
    Path root = Path.of(args[1]).resolve("storage-benchmark");
    switch (args[0]) {
      case "append" -> append(root);
      case "failover" -> failover(root);
      case "verdicts" -> verdicts(root);
      default -> throw new IllegalArgumentException(args[0]);
    }
    FileUtils.deleteFully(root);
  }

  /** Ten journals, each saving 15 KB ten times a second. */
  private static void append(Path root) {
    List<Cluster<Journal>> groups = new ArrayList<>();
    for (int i = 0; i < GROUPS; i++) {
      groups.add(withDefaults(Journals.cluster(root.resolve("g" + i), 3)));
    }
    groups.forEach(Cluster::leader);
    appendEpochs(groups, 0, 200);
    groups.forEach(group -> group.messages.set(0));
    groups.forEach(group -> group.bytes.set(0));
    long cpu = cpuNanos();
    long[] nanos = appendEpochs(groups, 200, 400);
    double appends = nanos.length;
    double messages = groups.stream().mapToLong(group -> group.messages.get()).sum() / appends;
    double bytes = groups.stream().mapToLong(group -> group.bytes.get()).sum() / appends;
    int batch = new BatchBytes(Journals.SCHEMA, 1).encode(Batch.sealed(300, EVENTS)).length;
    System.out.printf(
        "an append of %d bytes: %.2f messages, %.1f bytes beyond its two copies, %.2f ms of CPU%n",
        batch, messages, bytes - 2 * batch, (cpuNanos() - cpu) / 1e6 / appends);
    System.out.printf("threads a group: %d; %s%n", Thread.activeCount() / GROUPS, spread(nanos));
    groups.parallelStream().forEach(Cluster::close);
  }

  private static long[] appendEpochs(List<Cluster<Journal>> groups, long from, long to) {
    List<CompletableFuture<Long>> times = new ArrayList<>();
    long due = System.nanoTime();
    for (long epoch = from; epoch < to; epoch++, due += EPOCH_NANOS) {
      LockSupport.parkNanos(due - System.nanoTime());
      for (Cluster<Journal> group : groups) {
        long start = System.nanoTime();
        Outcome saved = Journals.savedUpTo(epoch + 1);
        times.add(
            group
                .at(group.leader())
                .append(List.of(Batch.sealed(epoch, EVENTS)))
                .thenApply(got -> got.equals(saved) ? System.nanoTime() - start : Long.MAX_VALUE));
      }
    }
    return times.stream().mapToLong(CompletableFuture::join).toArray();
  }

  /** From cutting the leader off until another has acknowledged a batch. */
  private static void failover(Path root) {
    long[] nanos = new long[30];
    try (var group = withDefaults(Journals.cluster(root, 3))) {
      for (int i = 0; i < nanos.length; i++) {
        await("all follow", () -> group.seats().stream().allMatch(s -> knowsLeader(group, s)));
        LockSupport.parkNanos(2_000_000_000L + 37_000_000L * i);
        Journals.feed(group, 2L * i, 2L * i + 1);
        int leader = group.leader();
        group.cutOff(leader);
        long start = System.nanoTime();
        Journals.feed(group, 2L * i + 1, 2L * i + 2);
        nanos[i] = System.nanoTime() - start;
        group.revive(leader);
      }
    }
    System.out.println("failover: " + spread(nanos));
  }

  private static boolean knowsLeader(Cluster<Journal> group, int seat) {
    return group.at(seat).status().leaderSeat().orElse(-1) == group.leader();
  }

  /** A million verdicts a second, in 500 proposals, from a state machine that does no work. */
  private static void verdicts(Path root) throws IOException {
    try (var group = withDefaults(Partitions.cluster(root))) {
      int leader = group.leader();
      long term = group.termLed(leader);
      var partition = group.at(leader).proposer(term);
      List<CompletableFuture<Long>> times = new ArrayList<>();
      long cpu = cpuNanos();
      long due = System.nanoTime();
      for (long end = 2_000; end <= 30_000_000; end += 2_000, due += 2_000_000) {
        LockSupport.parkNanos(due - System.nanoTime());
        long start = System.nanoTime();
        CompletableFuture<Long> time = new CompletableFuture<>();
        byte[] command = Arrays.copyOf(Partitions.bytes(end), 800);
        partition.propose(command, _ -> time.complete(System.nanoTime() - start));
        times.add(time);
      }
      await("all are answered", () -> times.getLast().isDone() || group.termLed(leader) != term);
      if (!times.getLast().isDone()) {
        throw new IllegalStateException("the lead moved: the machine is too busy to measure on");
      }
      System.out.printf(
          "%s; %.0f messages a second, %.2f cores for three replicas%n",
          spread(times.stream().mapToLong(CompletableFuture::join).toArray()),
          group.messages.get() / 30.0,
          (cpuNanos() - cpu) / 30e9);
      group.kill(2);
      group.wipe(2);
      long start = System.nanoTime();
      group.start(2);
      Partitions.assertHolds(group.at(2), 29_000_000, 30_000_000);
      System.out.printf(
          "an empty replica caught up in %.1f s%n", (System.nanoTime() - start) / 1e9);
    }
  }

  private static <R> Cluster<R> withDefaults(Cluster<R> cluster) {
    cluster.tuning = settings -> Settings.defaults(settings.process(), settings.directory());
    return cluster.startAll();
  }

  private static long cpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }

  private static String spread(long[] nanos) {
    Arrays.sort(nanos);
    return "p50 %.1f ms, p99 %.1f ms, max %.1f ms"
        .formatted(
            nanos[nanos.length / 2] / 1e6,
            nanos[nanos.length * 99 / 100] / 1e6,
            nanos[nanos.length - 1] / 1e6);
  }
}
