package obligo.testbed.days;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import obligo.cli.cluster.LocalCluster;
import obligo.client.Ledger;
import obligo.client.Operator;
import obligo.client.Subscriber;
import obligo.formats.VerdictQuery;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.node.deployment.ProcessSpec;
import obligo.node.report.ClusterStatus;
import obligo.node.report.ProcessReport;
import obligo.node.report.ReportJson;
import obligo.testbed.bench.drive.Crew;
import org.HdrHistogram.Histogram;

/** Plays {@code meridian-days} against a cluster on this machine, and prints what it measures. */
final class DaysRun implements AutoCloseable {
  static final int WARM_UP_S = 10;
  static final int FAILOVER_S = 20;

  private static final Duration PATIENCE = Duration.ofMinutes(5);
  static final long MOST_EPOCHS_A_BATCH = 100_000;
  private static final int MOST_STEPS_APART = 100;
  private static final int MOST_EVENTS_A_BATCH = 20_000;
  private static final int ON_TIME_MS = 500;

  /** The history has been taken in once no process uses more of a core than this. */
  private static final double IDLE_CORES = 0.15;

  private record Counters(
      long nanos, double cpuS, long monitoringBytes, long copyBytes, long sent) {}

  private final MeridianDays days;
  private final LocalCluster cluster;
  private final DaysCheck check;
  private final List<String> names;
  private final List<Ledger> ledgers = new ArrayList<>();
  private final List<Subscriber> subscribers = new ArrayList<>();
  private final Crew crew = new Crew();
  private final AtomicLong sent = new AtomicLong();

  DaysRun(MeridianDays days, LocalCluster cluster) {
    this.days = days;
    this.cluster = cluster;
    check = new DaysCheck(days);
    names = days.topology().nodes();
    for (int node = 0; node < names.size(); node++) {
      var replicas = cluster.connection().replicasOf(node).withPatience(PATIENCE);
      ledgers.add(Ledger.open(replicas, names.get(node)));
    }
    var subscriber =
        new Subscriber(
            cluster.connection().any().withPatience(PATIENCE), VerdictQuery.ALL.following());
    subscribers.add(subscriber);
    crew.start("subscriber", () -> subscriber.run(check));
  }

  /** Returns whether every verdict was right. Each victim is a node whose process is killed. */
  boolean play(int calmSeconds, List<Integer> victims) throws IOException, InterruptedException {
    sendHistory();
    long startNanos = System.nanoTime();
    var live = Thread.ofPlatform().daemon().start(() -> sendLive(startNanos));
    sleepUntil(startNanos, WARM_UP_S);
    Counters before = counters();
    sleepUntil(startNanos, WARM_UP_S + calmSeconds);
    printCosts("calm", before, counters());
    printFootprint();
    for (int i = 0; i < victims.size(); i++) {
      sleepUntil(startNanos, WARM_UP_S + calmSeconds + 1 + i * FAILOVER_S);
      String victim = names.get(victims.get(i));
      cluster.children().stream()
          .filter(child -> child.spec().name().equals(victim))
          .forEach(child -> child.process().destroyForcibly());
    }
    live.join();
    Thread.sleep(Duration.ofSeconds(2));
    passDeadlines();
    DaysCheck.Delays calm = check.delays(WARM_UP_S, WARM_UP_S + calmSeconds);
    print("calm delays: prompt %s; others %s", describe(calm.prompt()), describe(calm.lasting()));
    for (int i = 0; i < victims.size(); i++) {
      printFailover(names.get(victims.get(i)), WARM_UP_S + calmSeconds + 1 + i * FAILOVER_S);
    }
    print("verdicts: %d right, %d wrong, %d missing", check.right(), check.wrong(), check.owed());
    check.examples().forEach(System.out::println);
    return check.wrong() == 0 && check.owed() == 0;
  }

  private void sendHistory() throws InterruptedException {
    Counters before = counters();
    for (int step = 0; step < days.size().oldSteps(); step++) {
      send(step, 0);
      if (step % MOST_STEPS_APART == 0) {
        ledgers.forEach(Ledger::flush);
      }
    }
    ledgers.forEach(Ledger::flush);
    for (int idle = 0; idle < 2; ) {
      List<ProcessReport> earlier = reports();
      Thread.sleep(Duration.ofSeconds(1));
      List<ProcessReport> now = reports();
      idle =
          check.owed() > 0 && !hasStarted(days.epochOf(days.size().oldSteps()) - 1) ? 0 : idle + 1;
      for (int i = 0; i < now.size(); i++) {
        idle = now.get(i).cpuS() - earlier.get(i).cpuS() > IDLE_CORES ? 0 : idle;
      }
    }
    printCosts("history", before, counters());
    print("open instances: %d", check.owed());
  }

  private boolean hasStarted(long epoch) {
    var operator = new Operator(cluster.connection().any().withPatience(PATIENCE));
    return ReportJson.read(operator.get("/v1/status"), ClusterStatus.class).nodes().stream()
        .allMatch(node -> Objects.requireNonNullElse(node.progressedThrough(), -1L) >= epoch);
  }

  private void sendLive(long startNanos) {
    for (int step = 0; step < days.size().liveSteps(); step++) {
      send(
          days.size().oldSteps() + step,
          startNanos + TimeUnit.MILLISECONDS.toNanos(100L * (step + 1)));
    }
  }

  /** With a time of 0, as soon as the ledgers have room. */
  private void send(int step, long atNanos) {
    List<List<Event>> events = days.eventsOf(step);
    check.expect(step, atNanos);
    while (atNanos != 0 && atNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(atNanos - System.nanoTime());
    }
    for (int node = 0; node < names.size(); node++) {
      List<Event> rest = events.get(node);
      for (;
          rest.size() > MOST_EVENTS_A_BATCH;
          rest = rest.subList(MOST_EVENTS_A_BATCH, rest.size())) {
        var _ = ledgers.get(node).more(rest.subList(0, MOST_EVENTS_A_BATCH));
      }
      var _ = ledgers.get(node).seal(rest);
      sent.addAndGet(events.get(node).size());
    }
    passTimeTo(days.epochOf(step + 1));
  }

  private void passTimeTo(long epoch) {
    while (ledgers.getFirst().position().epoch() < epoch) {
      long through =
          Math.min(epoch - 1, ledgers.getFirst().position().epoch() + MOST_EPOCHS_A_BATCH);
      for (Ledger ledger : ledgers) {
        var _ = ledger.endThrough(through, Batch.End.SEAL);
      }
    }
  }

  private void passDeadlines() throws InterruptedException {
    long startNanos = System.nanoTime();
    long open = check.owed();
    passTimeTo(days.lastEpoch() + 1);
    for (long quietMs = 0; check.owed() > 0 && quietMs < PATIENCE.toMillis() / 5; ) {
      long owed = check.owed();
      Thread.sleep(100);
      quietMs = check.owed() < owed ? 0 : quietMs + 100;
    }
    print("deadlines: %d in %.1f s", open - check.owed(), (System.nanoTime() - startNanos) / 1e9);
    Thread.sleep(Duration.ofSeconds(1)); // In case one comes again.
  }

  private void printCosts(String period, Counters from, Counters to) {
    double events = (double) Math.max(1, to.sent() - from.sent());
    print(
        "%s: %.0f events in %.1f s; each took %.1f us of all processes, %.1f bytes of monitoring and %.1f of copies",
        period,
        events,
        (to.nanos() - from.nanos()) / 1e9,
        1e6 * (to.cpuS() - from.cpuS()) / events,
        (to.monitoringBytes() - from.monitoringBytes()) / events,
        (to.copyBytes() - from.copyBytes()) / events);
  }

  private void printFootprint() throws IOException {
    for (int node : List.of(0, days.regions())) {
      ProcessSpec process = cluster.deployment().process(names.get(node));
      Path journal = Path.of(process.data(), "journal-" + node);
      long store = bytesIn(journal.resolve("state"));
      print(
          "%s: store %d MB, journal %d MB, most memory %.0f MiB",
          process.name(),
          store / 1_000_000,
          (bytesIn(journal) - store) / 1_000_000,
          report(process).maxRssMib());
    }
  }

  /** The lead goes back once the process has started again, which is a second failover. */
  private void printFailover(String victim, int killedS) {
    var prompt = new StringBuilder();
    var others = new StringBuilder();
    for (int second = killedS; second < killedS + FAILOVER_S - 1; second++) {
      DaysCheck.Delays delays = check.delays(second, second + 1);
      prompt.append(' ').append(lateness(delays.prompt()));
      others.append(' ').append(lateness(delays.lasting()));
    }
    print(
        "%s killed; worst delay of each second, if late:%n  prompt%s%n  others%s",
        victim, prompt, others);
  }

  private static String lateness(Histogram delays) {
    return delays.getMaxValue() <= ON_TIME_MS
        ? "-"
        : String.format(Locale.ROOT, "%.1f", delays.getMaxValue() / 1000.0);
  }

  private static String describe(Histogram delays) {
    return "median %d ms, p99 %d, worst %d"
        .formatted(
            delays.getValueAtPercentile(50), delays.getValueAtPercentile(99), delays.getMaxValue());
  }

  private Counters counters() {
    long events = sent.get();
    List<ProcessReport> all = reports();
    return new Counters(
        System.nanoTime(),
        all.stream().mapToDouble(ProcessReport::cpuS).sum(),
        all.stream().mapToLong(it -> it.monitoring().bytes()).sum(),
        all.stream().mapToLong(it -> it.copy().bytes()).sum(),
        events);
  }

  private List<ProcessReport> reports() {
    return cluster.deployment().processes().stream().map(this::report).toList();
  }

  private ProcessReport report(ProcessSpec process) {
    var operator = new Operator(cluster.connection().only(process).withPatience(PATIENCE));
    return ReportJson.read(operator.get("/v1/process?counters=true"), ProcessReport.class);
  }

  /** Files come and go meanwhile. */
  private static long bytesIn(Path folder) throws IOException {
    long[] bytes = {0};
    Files.walkFileTree(
        folder,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            bytes[0] += attributes.size();
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException gone) {
            return FileVisitResult.CONTINUE;
          }
        });
    return bytes[0];
  }

  private static void sleepUntil(long startNanos, int second) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(startNanos + TimeUnit.SECONDS.toNanos(second) - System.nanoTime());
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency for this alone.
  private static void print(String format, Object... values) {
    System.out.println(String.format(Locale.ROOT, format, values));
  }

  @Override
  public void close() {
    crew.close();
    subscribers.forEach(Subscriber::close);
    ledgers.forEach(Ledger::abort);
  }
}
