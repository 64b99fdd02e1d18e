package obligo.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.cli.cluster.Connection;
import obligo.cli.cluster.DataFolder;
import obligo.cli.cluster.Processes;
import obligo.client.Endpoints;
import obligo.client.Ledger;
import obligo.client.Operator;
import obligo.client.Subscriber;
import obligo.formats.VerdictQuery;
import obligo.language.WorkloadFolder;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.DeploymentFile;
import obligo.node.deployment.Machine;
import obligo.node.deployment.Moves;
import obligo.node.deployment.Placement;
import obligo.node.deployment.ProcessSpec;
import obligo.node.deployment.Settings;
import obligo.node.report.ProcessReport;
import obligo.node.report.ReportJson;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real processes move between machines while their ledgers send. */
@Timeout(600)
class MoveTest {
  private static final List<String> NODES = List.of("a", "b", "c");
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final String[] SPREAD = {
    "move", "--spread-log", "--to=m2,east,127.0.0.1", "--to=m3,north,127.0.0.1"
  };

  @TempDir Path folder;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Map<String, Processes> machines = new HashMap<>();
  private volatile boolean isOver;

  @AfterEach
  void stop() throws InterruptedException {
    machines.values().parallelStream().forEach(Processes::close);
    threads.shutdownNow();
    var _ = threads.awaitTermination(30, TimeUnit.SECONDS);
  }

  @Test
  void aLogThatIsSpreadThroughACrashOutlivesItsFirstSite() throws Exception {
    create();
    start("local");
    Future<Long> trading = threads.submit(this::trade);
    awaitCaughtUp("a", "b", "c", "log-0", "log-1", "log-2");

    assertThat(run("move", "b", "--to=m2")).as("an unknown machine").isEqualTo(2);
    runUntilAccepted(SPREAD);
    assertThat(run(SPREAD)).as("a second copy, while the first does not run").isEqualTo(2);
    start("m2");
    runUntilAccepted("move", "b", "--to=m2");
    awaitCaughtUp("log-1");
    runUntilAccepted(SPREAD);
    join("m3");
    kill("log-0");
    kill("log-2");
    awaitCaughtUp("b", "log-0", "log-2");
    isOver = true;
    long epochs = trading.get();
    Connection.to(data()).awaitSettled(() -> {});
    assertThat(machine("local").children())
        .extracting(child -> child.spec().name())
        .containsExactlyInAnyOrder("a", "c", "log-0");
    machine("local").close();

    List<String> logged = new ArrayList<>();
    try (var reader = new Subscriber(any(), VerdictQuery.ALL)) {
      reader.forEach(it -> logged.add(it.epoch() + " " + it.verdict().name()));
    }
    assertThat(logged)
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(0, epochs)
                .mapToObj(epoch -> epoch + (epoch % 2 == 0 ? " MET" : " BROKEN"))
                .toList());
  }

  @Test
  void aPredecessorAtTheSameAddressDoesNotPassForItsSuccessor() throws Exception {
    create();
    // Its machine has a file of its own, which the moves do not reach.
    Path packed = folder.resolve("packed");
    assertThat(
            Obligo.commandLine()
                .execute("pack", data().deploymentFile().toString(), "local", packed.toString()))
        .isZero();
    var own = new DataFolder(packed);
    machines.put("local", Processes.start(own.deploymentFile(), own.deployment().processes()));
    awaitCaughtUp("a", "b", "c", "log-0", "log-1", "log-2");
    ProcessSpec before = data().deployment().process("c");

    runUntilAccepted("move", "c", "--to=typo," + before.site() + ",127.0.0.2");
    // That is how a second move undoes it, where no two copies share a machine.
    Deployment away = DeploymentFile.readAsWritten(data().deploymentFile());
    DeploymentFile.write(Moves.nextStep(Map.of("c", Machine.LOCAL), away), data().deploymentFile());
    assertThat(Obligo.commandLine().execute("certs", data().deploymentFile().toString())).isZero();
    assertThat(data().deployment().process("c").httpPort()).isEqualTo(before.httpPort());

    assertThat(List.of(run("invite", "local"), run("move", "b", "--to=m2,east,127.0.0.1")))
        .containsExactly(2, 2);
    assertThat(data().deployment().process("b").generation()).isZero();
  }

  private void create() throws IOException {
    Path rules = Files.createDirectories(folder.resolve("rules"));
    Files.writeString(rules.resolve("topology.json"), "{\"nodes\": [\"a\", \"b\", \"c\"]}");
    Files.writeString(
        rules.resolve("rules.obl"),
        "event ask(id: int) event reply(id: int)\n"
            + "rule answered on q: ask at a expect reply(id == q.id) at b");
    var placed = Placement.onThisMachine(DataFolder.WORKLOAD, NODES, Set.of(), Settings.DEFAULT);
    data().writeToken(data().operatorToken(data().create(WorkloadFolder.load(rules), placed)));
  }

  /** Returns how many epochs it has sent. */
  private long trade() throws IOException, InterruptedException {
    long epoch = 0;
    try (Ledger a = Ledger.open(any(), "a");
        Ledger b = Ledger.open(any(), "b")) {
      for (; !isOver; epoch++) {
        var _ = a.seal(List.of(a.event("ask").set("id", epoch).build()));
        b.seal(List.of(b.event("reply").set("id", epoch - epoch % 2).build())).join();
        Thread.sleep(50);
      }
    }
    return epoch;
  }

  private void start(String machine) throws IOException, InterruptedException {
    var started =
        Processes.start(data().deploymentFile(), data().deployment().processesOn(machine));
    machines.put(machine, started);
    var _ =
        threads.submit(
            () -> {
              started.watch(/* restart= */ true, () -> {});
              return 0;
            });
  }

  /** Passes the token from one command to the other. The second runs until the test ends. */
  private void join(String machine) throws IOException, InterruptedException {
    PrintStream out = System.out;
    InputStream in = System.in;
    var token = new PipedInputStream(1 << 16);
    System.setOut(new PrintStream(new PipedOutputStream(token), true, UTF_8));
    System.setIn(token);
    try {
      var _ = threads.submit(() -> Obligo.commandLine().execute("join", folder + "/" + machine));
      runUntilAccepted("invite", machine);
    } finally {
      System.setOut(out);
      System.setIn(in);
    }
    assertThat(folder.resolve(machine + "/secrets/processes").toFile().list())
        .containsExactly("log-2.pem");
    assertThat(folder.resolve(machine + "/secrets/ca.key")).doesNotExist();
  }

  private void kill(String process) throws IOException {
    ProcessHandle running = ProcessHandle.of(report(process).pid()).orElseThrow();
    running.destroyForcibly();
    running.onExit().join();
  }

  private void awaitCaughtUp(String... processes) throws IOException, InterruptedException {
    for (String process : processes) {
      while (!hasCaughtUp(report(process))) {
        Thread.sleep(100);
      }
    }
  }

  private static boolean hasCaughtUp(ProcessReport report) {
    return Stream.concat(
            report.replicas().stream().map(ProcessReport.Replica::phase),
            Stream.ofNullable(report.controlLog()))
        .allMatch(List.of("following", "leading")::contains);
  }

  private ProcessReport report(String process) throws IOException {
    Endpoints one = Connection.to(data()).only(data().deployment().process(process));
    String text = new Operator(one.withPatience(PATIENCE)).get("/v1/process?counters=true");
    return ReportJson.read(text, ProcessReport.class);
  }

  /** It is refused while another replica is slow to answer. */
  private void runUntilAccepted(String... words) throws InterruptedException {
    while (run(words) != 0) {
      Thread.sleep(500);
    }
  }

  private int run(String... words) {
    return Obligo.commandLine()
        .execute(
            Stream.concat(Stream.of(words), Stream.of("--data=" + data().path()))
                .toArray(String[]::new));
  }

  private Processes machine(String name) {
    return Objects.requireNonNull(machines.get(name));
  }

  private Endpoints any() throws IOException {
    return Connection.to(data()).any().withPatience(PATIENCE);
  }

  private DataFolder data() {
    return new DataFolder(folder.resolve("data"));
  }
}
