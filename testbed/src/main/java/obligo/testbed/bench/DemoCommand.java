package obligo.testbed.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import obligo.cli.Subcommand;
import obligo.cli.cluster.Connection;
import obligo.cli.cluster.LocalCluster;
import obligo.client.LoggedVerdict;
import obligo.client.Operator;
import obligo.client.Subscriber;
import obligo.formats.Json;
import obligo.formats.VerdictQuery;
import obligo.language.Rule;
import obligo.model.Verdict;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Settings;
import obligo.node.security.Grant;
import obligo.node.security.Secrets;
import obligo.testbed.bench.drive.Crew;
import obligo.testbed.bench.drive.GeneratedWorkload;
import obligo.testbed.bench.drive.Part;
import obligo.testbed.bench.drive.Progress;
import obligo.testbed.bench.plan.Phases;
import obligo.testbed.bench.plan.Plan;
import obligo.testbed.bench.results.Results;
import obligo.testbed.workload.Folders;
import obligo.testbed.workload.Meridian;
import obligo.testbed.workload.Sizing;
import obligo.testbed.workload.Variant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ./obligo demo}. */
@Command(
    name = "demo",
    description = "Watch a small payment network being monitored, until Ctrl-C.",
    footer = {"", "Example:", "  ./obligo demo"})
public final class DemoCommand implements Subcommand {
  private static final int NODES = 5;
  private static final int RULES = 200;
  private static final int SAMPLED_EPOCH = 20;
  private static final int BROKEN_SHOWN_A_SECOND = 2;

  @Option(names = "--rate", paramLabel = "EVENTS_PER_S", description = "Default: ${DEFAULT-VALUE}.")
  int rate = 10_000;

  @Option(names = "--seconds", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int seconds = 1800;

  /** The payments, or the rules about shards, whose breaking has been shown this second. */
  private final Set<String> shown = ConcurrentHashMap.newKeySet();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Plan plan =
        Plan.of(
            new Sizing(Variant.MERIDIAN, NODES, rate, RULES, seconds, 1),
            Phases.DEFINED_WARMUP_EPOCHS);
    Meridian workload = plan.workload();
    VerdictQuery onlyBroken = VerdictQuery.ALL.following().withOnly(Verdict.BROKEN);
    try (var cluster =
            LocalCluster.startTemporary(workload.asFolder(), Settings.DEFAULT, Set.of());
        var broken = new Subscriber(cluster.connection().any(), onlyBroken);
        var crew = new Crew()) {
      cluster.runUntilInterrupted();
      introduce(cluster);
      crew.start("broken", () -> broken.forEach(verdict -> show(verdict, workload)));
      crew.start("payloads", () -> showPayloads(workload, cluster.connection()));
      Part part =
          new LocalRun(new GeneratedWorkload(workload, plan.phases()), cluster, Optional.empty())
              .drive(List.of(), Duration.ofSeconds(30), this::show);
      var results = new Results(List.of(part), _ -> {});
      System.out.print("\n" + results.summary());
      return results.passed() ? 0 : 1;
    }
  }

  private void introduce(LocalCluster cluster) throws IOException {
    Deployment deployment = cluster.deployment();
    // A fragment never leaves the browser, and this token can only read.
    String console =
        deployment.processes().getLast().url(deployment.settings())
            + "/#token="
            + Secrets.of(deployment).tokens().issue(new Grant.Reader());
    System.out.printf(
        """

        %d ledgers are sending %,d payment events a second, each to its own node, and %d rules
        watch them. A few payments are faulty. Every verdict is checked against an oracle.
        The percentages are the nodes' traffic as shares of forwarding every event to one place;
        "total" adds the copies that let a disk be lost. Ctrl-C stops it all and cleans up.

        The console:               %s
        Try, in another terminal:  ./obligo verdicts --data %s --follow

        """,
        NODES, rate, RULES, console, cluster.folder().path());
  }

  /**
   * The ledgers use the binary form, which has no payloads. So that the console can estimate the
   * byte share, this sends one saved batch of each node again, in JSON.
   */
  private static void showPayloads(Meridian workload, Connection connection)
      throws InterruptedException {
    for (int node = 0; node < NODES; node++) {
      String name = workload.topology().nodes().get(node);
      var replicas = new Operator(connection.replicasOf(node));
      String position = "/v1/nodes/" + name + "/position";
      while (Json.parse(replicas.get(position)).get("epoch").integer() <= SAMPLED_EPOCH) {
        Thread.sleep(Duration.ofMillis(200));
      }
      replicas.post("/v1/batches", Folders.line(workload, node, SAMPLED_EPOCH));
    }
  }

  private void show(Progress progress) {
    System.out.println(progress.line());
    shown.clear();
  }

  private void show(LoggedVerdict verdict, Meridian workload) {
    String subject = String.valueOf(verdict.trigger().getOrDefault("id", verdict.rule()));
    if (shown.size() < BROKEN_SHOWN_A_SECOND && shown.add(subject)) {
      System.out.printf(
          "       broken in epoch %d%s: %s%n",
          verdict.epoch(),
          verdict.node().map(node -> " at " + node + ", payment " + subject).orElse(""),
          workload.rules().rules().stream()
              .filter(rule -> rule.name().equals(verdict.rule()))
              .map(Rule::description)
              .findFirst()
              .orElseThrow());
    }
  }
}
