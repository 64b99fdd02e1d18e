package obligo.cli.cluster;

import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import obligo.cli.rehearsal.Miniature;
import obligo.cli.rehearsal.Script;
import obligo.client.Ledger;
import obligo.client.Operator;
import obligo.client.Subscriber;
import obligo.client.Unavailable;
import obligo.engine.Tuning;
import obligo.formats.VerdictQuery;
import obligo.language.RuleSet;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.node.BackgroundWarmup;
import obligo.node.Main;
import obligo.node.Server;
import obligo.node.deployment.Cluster;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.DeploymentFile;
import obligo.node.deployment.IngestLimits;
import obligo.node.deployment.Machine;
import obligo.node.deployment.Placement;
import obligo.node.deployment.PortPlan;
import obligo.node.deployment.ProcessSpec;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Settings.JournalMode;
import obligo.node.deployment.Timetable;
import obligo.node.report.ClusterStatus;
import obligo.node.report.ReportJson;

/**
 * A tiny cluster inside this JVM, with the deployment's own rules and made-up events. It takes the
 * whole way from a ledger to a subscriber, so the first real epoch meets no class that has yet to
 * be loaded, and little code that has yet to be compiled.
 */
final class JitWarmup {
  /** How the report of a failed one begins. */
  private static final String GOING_ON = "going on without ";

  private static final Duration PATIENCE = Duration.ofSeconds(45);

  /** A machine that is too slow for the whole of it must still come to serve. */
  static final Duration LIMIT = Duration.ofSeconds(30);

  private static final Duration TIME_TO_END = Duration.ofSeconds(15);

  private static final int EPOCH_MS = 50;
  private static final int CHECKPOINT_EPOCHS = 20;

  /** Monitors that fall far behind would rehearse catching up, and not keeping up. */
  private static final int MOST_EPOCHS_AHEAD = 30;

  /** How much is rehearsed. */
  record Size(int nodes, int partitions, int rules, int epochs, int eventsAnEpoch) {
    /**
     * Enough for the quick compiler. With a sample of the rules, much of the engine stayed cold.
     */
    static final Size QUIET = new Size(3, 1, 10_000, 20, 200);

    /**
     * Enough for the optimising compiler. Two kinds of node have three each, as a rendezvous needs.
     */
    static final Size BUSY = new Size(6, 2, 10_000, 60, 3_000);
  }

  private final RuleSet rules;
  private final Settings settings;
  private final Size size;
  private final long untilNanos;
  private final BooleanSupplier mayGoOn;

  JitWarmup(RuleSet whole, Settings settings, Size size, Duration limit) {
    this(whole, settings, size, limit, () -> true);
  }

  private JitWarmup(
      RuleSet whole, Settings settings, Size size, Duration limit, BooleanSupplier mayGoOn) {
    this.mayGoOn = mayGoOn;
    this.untilNanos = System.nanoTime() + limit.toNanos();
    this.rules = Miniature.of(whole, size.nodes, size.rules);
    // Its cluster is on one machine, and is new even if the real one was restored.
    this.settings =
        settings
            .withJournal(
                settings.journal() == JournalMode.SITES
                    ? JournalMode.REPLICATED
                    : settings.journal())
            .withIncarnation("")
            .withClientTls(true)
            .withTimetable(Timetable.DEFAULT)
            .withLimits(IngestLimits.DEFAULT);
    this.size = size;
  }

  /**
   * Takes the arguments of {@link Main}, and starts that process. One that is restarting is
   * awaited, and so rehearses in the background. At a first start only a busy one rehearses: any
   * other would spend ten times what that saves it, while the whole cluster waits.
   */
  public static void main(String[] arguments) throws InterruptedException {
    Optional<BackgroundWarmup.Work> later = Optional.empty();
    try {
      Deployment deployment = DeploymentFile.read(Path.of(arguments[0]));
      ProcessSpec process = deployment.process(arguments[1]);
      Size size = process.busy() ? Size.BUSY : Size.QUIET;
      if (Files.exists(Path.of(process.data()))) {
        later = Optional.of(mayGoOn -> attempt(deployment, size, mayGoOn));
      } else if (process.busy()) {
        attempt(deployment, size, () -> true);
        // Now, and not in the first epochs, and so that the heap starts small.
        System.gc();
      }
    } catch (BadInput _) {
      // The process will meet the same, and report it.
    }
    Main.main(arguments, later);
  }

  /** Rehearses, logging nothing. A failure costs only a slower start, so it is merely reported. */
  private static void attempt(Deployment deployment, Size size, BooleanSupplier mayGoOn)
      throws InterruptedException {
    Callable<Long> rehearsal =
        () -> {
          RuleSet whole = WorkloadFolder.loadStored(Path.of(deployment.rules())).ruleSet();
          return new JitWarmup(whole, deployment.settings(), size, LIMIT, mayGoOn).run();
        };
    PrintStream log = System.err;
    try (var _ = new Muting()) {
      log.println(outcome(rehearsal, LIMIT.plus(TIME_TO_END)));
    }
  }

  /** Waits no longer than the limit, whatever the rehearsal is waiting for. */
  static String outcome(Callable<Long> rehearsal, Duration limit) throws InterruptedException {
    long beganMs = System.currentTimeMillis();
    var task = new FutureTask<>(rehearsal);
    Thread thread = Thread.ofPlatform().name("rehearsal").daemon().start(task);
    try {
      long verdicts = task.get(limit.toMillis(), TimeUnit.MILLISECONDS);
      return "rehearsed %d verdicts in %d ms"
          .formatted(verdicts, System.currentTimeMillis() - beganMs);
    } catch (ExecutionException e) {
      return GOING_ON + "a rehearsal: " + e.getCause();
    } catch (TimeoutException _) {
      String where =
          Stream.of(thread.getStackTrace())
              .map(StackTraceElement::toString)
              .filter(frame -> frame.contains("obligo."))
              .findFirst()
              .orElse("its end");
      thread.interrupt();
      return GOING_ON + "the rest of the rehearsal, which waits at " + where;
    }
  }

  /** Returns the number of verdicts. */
  long run() throws IOException, InterruptedException {
    var folder = new DataFolder(Files.createTempDirectory("obligo-rehearsal-"));
    List<Server> servers = new ArrayList<>();
    try {
      var workload = new WorkloadFolder(folder.path(), List.of(), rules);
      Deployment deployment = folder.create(workload, place());
      Cluster cluster = Cluster.of(deployment, workload);
      for (ProcessSpec process : deployment.processes()) {
        servers.add(
            Server.start(fileFor(process, deployment, folder), process.name(), _ -> cluster));
      }
      return play(new Connection(deployment, folder.operatorToken(deployment)));
    } finally {
      // All at once: each takes a second, in which the others would hold elections.
      try (var closing = Executors.newCachedThreadPool()) {
        servers.forEach(server -> closing.execute(server::close));
      }
      folder.delete();
    }
  }

  private Deployment place() {
    List<Machine> here = List.of(stage());
    Deployment usual =
        Placement.plan(
            DataFolder.WORKLOAD,
            Placement.spread(rules.topology().nodes(), Set.of(), here),
            here,
            settings,
            PortPlan.free());
    return new Deployment(
        usual.rules(),
        usual.secrets(),
        usual.digestSecret(),
        settings,
        usual.processes(),
        usual.nodes().stream()
            .map(it -> new Deployment.Node(it.name(), it.partition() % size.partitions, it.seats()))
            .toList(),
        usual.partitions().subList(0, size.partitions));
  }

  private Path fileFor(ProcessSpec process, Deployment deployment, DataFolder folder)
      throws IOException {
    var tuning = new Tuning(EPOCH_MS, settings.tuning().fingerprintBits(), CHECKPOINT_EPOCHS);
    Path file = folder.path().resolve(process.name() + ".json");
    DeploymentFile.write(deployment.withSettings(settings.withTuning(tuning)), file);
    return file;
  }

  /**
   * A loopback address made of the pid, whose ports no other process is about to need. Where only
   * the usual one exists, it takes ports that look free.
   */
  private static Machine stage() {
    long pid = ProcessHandle.current().pid();
    String host = "127.%d.%d.%d".formatted(128 + (pid >> 16 & 63), pid >> 8 & 255, pid & 255);
    try (var _ = new ServerSocket(0, 1, InetAddress.getByName(host))) {
      return new Machine("stage", "stage", host);
    } catch (IOException _) {
      // This system has only the usual loopback address.
      return Machine.LOCAL;
    }
  }

  /**
   * No node is closed: the flood of undecided verdicts would teach the compiler the wrong thing.
   */
  private long play(Connection connection) throws InterruptedException {
    var any = connection.any().withPatience(PATIENCE);
    List<String> nodes = rules.topology().nodes();
    VerdictQuery following = VerdictQuery.ALL.following();
    List<Ledger> ledgers = new ArrayList<>();
    var verdicts = new LongAdder();
    try (var all = new Subscriber(any, following);
        var some = new Subscriber(any, following.withNodes(nodes.getLast()))) {
      for (int node = 0; node < nodes.size(); node++) {
        ledgers.add(
            Ledger.open(connection.replicasOf(node).withPatience(PATIENCE), nodes.get(node)));
      }
      Thread.startVirtualThread(() -> count(all, verdicts));
      Thread.startVirtualThread(() -> count(some, new LongAdder()));
      feed(ledgers, connection);
      var _ = connection.traffic();
    } finally {
      ledgers.forEach(Ledger::abort);
    }
    return verdicts.sum();
  }

  private void feed(List<Ledger> ledgers, Connection connection) throws InterruptedException {
    Script script = new Script(rules, size.eventsAnEpoch);
    for (int epoch = 1; epoch <= size.epochs && hasTime(); epoch++) {
      long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(EPOCH_MS);
      List<Batch> batches = script.next();
      for (int node = 0; node < ledgers.size(); node++) {
        var _ = ledgers.get(node).send(batches.get(node));
      }
      ledgers.forEach(ledger -> ledger.flush(PATIENCE));
      TimeUnit.NANOSECONDS.sleep(endNanos - System.nanoTime());
      if (epoch % MOST_EPOCHS_AHEAD == 0) {
        awaitMonitors(new Operator(connection.any().withPatience(PATIENCE)));
      }
    }
  }

  private void awaitMonitors(Operator operator) throws InterruptedException {
    while (hasTime()
        && ReportJson.read(operator.get("/v1/status"), ClusterStatus.class).nodes().stream()
            .anyMatch(node -> node.behindEpochs() == null || node.behindEpochs() > 1)) {
      Thread.sleep(2L * EPOCH_MS);
    }
  }

  private boolean hasTime() {
    return untilNanos - System.nanoTime() > 0 && mayGoOn.getAsBoolean();
  }

  private static void count(Subscriber subscriber, LongAdder verdicts) {
    try {
      subscriber.run((_, _, _, _, _, _) -> verdicts.increment());
    } catch (Unavailable _) {
      // The ledgers meet the same, and throw it.
    }
  }
}
