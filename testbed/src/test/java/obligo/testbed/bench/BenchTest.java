package obligo.testbed.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import obligo.cli.Obligo;
import obligo.cli.cluster.DataFolder;
import obligo.formats.Json;
import obligo.node.deployment.Settings.JournalMode;
import obligo.testbed.bench.plan.Plan;
import obligo.testbed.bench.results.Documents;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectMapper;

class BenchTest {
  @TempDir Path folder;

  @Test
  void aSmallRunOnRealProcessesGetsEveryVerdictRight() throws IOException {
    Path file = folder.resolve("report.json");
    assertThat(run("bench --nodes 4 --rate 1000 --rules 100 --seconds 2 --report " + file))
        .isZero();
    Json report = Json.parse(Files.readString(file));
    Json verdicts = report.get("verdicts");
    assertThat(report.get("wrong").integer()).isZero();
    assertThat(report.get("events").integer()).isBetween(1700L, 2300L);
    assertThat(report.get("monitoring_bytes").integer()).isPositive();
    assertThat(report.get("delay_ms").get("count").integer())
        .isEqualTo(verdicts.get("expected").integer() - verdicts.get("undecided").integer())
        .isGreaterThan(10_000);
    JsonNode tree = new ObjectMapper().readTree(Files.readString(file));
    assertThat(tree.get("processes").valueStream().filter(it -> it.has("steady_delay_ms")))
        .hasSize(4)
        .allMatch(node -> node.get("steady_ack_ms").get("count").asInt() == 20);
    if (OS.LINUX.isCurrentOs()) {
      assertThat(List.of("monitor", "links", "storage", "clients"))
          .allMatch(job -> tree.get("threads").get(job).asDouble() > 0);
      assertThat(tree.get("hub_work").get("steady_cores").asDouble())
          .isPositive()
          .isLessThanOrEqualTo(tree.get("busiest_log").get("steady_cores").asDouble());
      assertThat(tree.get("course").get(4).get("bytes_an_event").asDouble()).isPositive();
    }
  }

  @Test
  void aFolderOnRealProcessesHasTheOraclesChecksumAndASampleOfDelays() throws IOException {
    Path load = folder.resolve("load");
    Path file = folder.resolve("report.json");
    assertThat(run("generate --nodes 4 --rate 1000 --rules 100 --seconds 5 " + load)).isZero();
    assertThat(run("bench --journal local --folder " + load + " --report " + file)).isZero();
    Json report = Json.parse(Files.readString(file));
    Json verdicts = report.get("verdicts");
    assertThat(report.get("wrong").integer()).isZero();
    assertThat(report.get("events").integer()).isBetween(800L, 1200L);
    assertThat(report.get("delay_ms").get("broken").get("count").integer())
        .isEqualTo(verdicts.get("broken").integer());
    assertThat(report.get("delay_ms").get("met").get("count").integer())
        .isGreaterThan(verdicts.get("met").integer() / 200);
  }

  @Test
  void aPlanGivesSettlementNodesAndTheLogTheirOwnMachines() throws IOException {
    String machines = " --machines m1 m2 m3 --settlement-machines s1 s2 --log-machines l1 l2 l3";
    assertThat(run("bench plan " + folder + " --nodes 12" + machines)).isZero();
    var deployment = new DataFolder(folder).deployment();
    assertThat(deployment.processes())
        .allMatch(it -> it.machine().charAt(0) == it.name().replace('r', 'm').charAt(0));
    assertThat(deployment.settings().clientTls()).isTrue();
    Plan plan = Documents.read(folder.resolve(PlanCommand.PLAN_FILE), Plan.class);
    assertThat(plan.sizing().nodes()).isEqualTo(12);
  }

  @Test
  void aPlanForThreeSitesHasTheJournalsThatPlaceWouldChoose() {
    assertThat(run("bench plan " + folder + " --machines m1,east m2,west m3,north")).isZero();
    assertThat(new DataFolder(folder).deployment().settings().journal())
        .isEqualTo(JournalMode.SITES);
  }

  private static int run(String line) {
    return Obligo.commandLine().execute(line.split(" ", -1));
  }
}
