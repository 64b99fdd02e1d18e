package obligo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import obligo.cli.cluster.DataFolder;
import obligo.cli.cluster.LocalCluster;
import obligo.cli.operate.RulesCommand;
import obligo.cli.operate.SkipCommand;
import obligo.client.Operator;
import obligo.engine.Tuning;
import obligo.formats.Json;
import obligo.language.WorkloadFolder;
import obligo.node.deployment.IngestLimits;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Timetable;
import obligo.node.report.ClusterStatus;
import obligo.node.report.ReportJson;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** The till has a source with a writer that never posts, and the depot's ledger never sends. */
@Timeout(180)
class RetiringTest {
  private static final Settings LITTLE_RETENTION =
      new Settings(
          Settings.JournalMode.REPLICATED,
          100,
          Settings.HALF_THE_DISK,
          0,
          false,
          false,
          false,
          true,
          Timetable.DEFAULT,
          IngestLimits.DEFAULT,
          Tuning.DEFAULT,
          "");

  @TempDir Path folder;
  private @Nullable Operator operator;

  @BeforeEach
  void writeNodes() throws IOException {
    write("topology.json", "{'nodes': ['bank', 'till', 'depot']}");
    write(
        "sources.json",
        """
        {'sources': [{'from': 'http', 'at': 'bank', 'time': 'arrival'},
          {'from': 'http', 'at': 'till', 'time': '/ts', 'unit': 'ms', 'lateness': '1s', 'retry': '1s', 'writers': ['a', 'b']}]}
        """);
  }

  @Test
  void retiredNodesThatAreSilentCloseOnceNoRuleNeedsThem() throws Exception {
    write(
        "rules.obl",
        "event ask(id: int) event reply(id: int) rule r on q: ask at bank expect reply at here");
    try (var _ = up(LITTLE_RETENTION)) {
      ask(1);
      write("topology.json", "{'nodes': ['bank']}");
      assertThat(apply()).isEmpty();

      await(() -> closed().size() == 2);
      assertThat(closed()).containsExactly("till", "depot");
    }
  }

  @Test
  void retiredNodesThatAnOperatorClosesStayClosedAndAllThatTheyAcknowledgedIsJudged()
      throws Exception {
    write(
        "rules.obl",
        "event ask(id: int) event reply(id: int) rule r on q: ask at all expect eventually[0,1s] reply(id == q.id) at all");
    try (var _ = up(LITTLE_RETENTION)) {
      ask(1);
      ask(2);
      assertThat(closeTheTill()).isNotZero();
      write("topology.json", "{'nodes': ['bank']}");
      assertThat(apply()).isEmpty();
      await(() -> closeTheTill() == 0);
      var _ =
          operator()
              .post(
                  "/v1/batches",
                  "{\"node\": \"depot\", \"epoch\": %d, \"end\": \"gap\", \"close\": true}"
                      .formatted(
                          Objects.requireNonNull(status().nodes().getLast().position()).epoch()));

      await(() -> closed().size() == 2 && verdicts().size() == 2);

      assertThat(closed()).containsExactly("till", "depot");
      assertThat(verdicts()).containsExactlyInAnyOrder("met", "undecided");
      assertThatThrownBy(() -> ask(3)).hasMessageContaining("retired, and has closed");
      await(() -> !status().troubles().toString().contains("till"));
      write("topology.json", "{'nodes': ['bank', 'till']}");
      assertThat(apply()).contains("'till' was retired and has closed");
    }
    try (var _ = up(new DataFolder(folder.resolve("data")).settingsOrDefault())) {
      assertThatThrownBy(() -> ask(3)).hasMessageContaining("retired, and has closed");
    }
  }

  private int closeTheTill() {
    return new CommandLine(new SkipCommand())
        .setErr(new PrintWriter(new StringWriter()))
        .setCaseInsensitiveEnumValuesAllowed(true)
        .execute("till", "--as", "closed", "--data", folder + "/data");
  }

  /** Gives its errors. */
  private String apply() {
    var errors = new StringWriter();
    var rules = new CommandLine(new RulesCommand()).setErr(new PrintWriter(errors));
    var _ = rules.execute("apply", folder + "/rules", "--data", folder + "/data");
    return errors.toString();
  }

  private LocalCluster up(Settings settings) throws IOException, InterruptedException {
    var workload = WorkloadFolder.load(folder.resolve("rules"));
    var cluster = LocalCluster.start(workload, folder.resolve("data"), settings, Set.of());
    operator = new Operator(cluster.connection().any());
    return cluster;
  }

  /** Only the first is answered. */
  private void ask(int id) {
    String lines =
        "{'type': 'ask', 'id': %d, 'ts': %d}\n{'type': 'reply', 'id': 1, 'ts': %<d}\n"
            .formatted(id, System.currentTimeMillis());
    var _ = operator().post("/v1/nodes/till/events?writer=a", lines.replace('\'', '"'));
  }

  private List<String> verdicts() {
    return operator()
        .get("/v1/verdicts")
        .lines()
        .flatMap(line -> Json.parse(line).find("verdict").stream())
        .map(Json::text)
        .toList();
  }

  private List<String> closed() {
    return status().nodes().stream()
        .filter(ClusterStatus.Node::closed)
        .map(ClusterStatus.Node::name)
        .toList();
  }

  private Operator operator() {
    return Objects.requireNonNull(operator);
  }

  private ClusterStatus status() {
    return ReportJson.read(operator().get("/v1/status"), ClusterStatus.class);
  }

  private void write(String name, String text) throws IOException {
    Path rules = Files.createDirectories(folder.resolve("rules"));
    Files.writeString(rules.resolve(name), text.replace('\'', '"'));
  }

  private static void await(BooleanSupplier isSo) throws InterruptedException {
    while (!isSo.getAsBoolean()) {
      Thread.sleep(200);
    }
  }
}
