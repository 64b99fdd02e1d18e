package obligo.testbed.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import obligo.cli.cluster.Connection;
import obligo.cli.cluster.DataFolder;
import obligo.formats.Json;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands as an outside program uses them, against verdicts that VeriMon computed. */
@Timeout(300)
class RealProcessesTest {
  private static final Path FOLDER = Path.of("src/test/resources/conformance/verimon-104");

  @TempDir Path scratch;
  private Commands commands;

  @BeforeEach
  void prepare() {
    commands = new Commands(scratch);
  }

  @AfterEach
  void stopEverything() {
    commands.close();
  }

  @Test
  void replayPrintsEveryVerdictAndReportsTheTraffic() throws Exception {
    Path file = scratch.resolve("report.json");
    List<String> verdicts = commands.run("replay", FOLDER, "--journal", "local", "--report", file);

    assertThat(instances(verdicts)).isEqualTo(expected());
    Json report = Json.parse(Files.readString(file));
    assertThat(report.get("instances").integer()).isEqualTo(verdicts.size());
    for (String figure :
        List.of(
            "events",
            "messages",
            "monitoring_bytes",
            "copy_bytes",
            "central_bytes",
            "lean_central_bytes")) {
      assertThat(report.get(figure).integer()).as(figure).isPositive();
    }
  }

  @Test
  void aClusterThatIsStoppedHalfwayResumesAndItsProcessesCanBeStartedAgain() throws Exception {
    var data = new DataFolder(scratch.resolve("cluster"));
    Process first = commands.up(FOLDER, data.path());
    commands.run("feed", FOLDER, "--data", data.path(), "--node", "n0", "--node", "n1");
    List<Json> processes = processes(data);
    first.destroy();
    assertThat(first.waitFor()).isZero();
    assertThat(processes).allMatch(process -> handle(process).isEmpty());
    assertThat(openToOthers(data.path())).isEmpty();

    commands.up(FOLDER, data.path());
    Json victim = processes(data).getFirst();
    assertThat(victim.get("role").text()).isEqualTo("node");
    ProcessHandle killed = handle(victim).orElseThrow();
    killed.destroyForcibly();
    killed.onExit().join();
    commands.spawn(victim.get("command").elements().stream().map(Json::text).toList());
    commands.run("feed", FOLDER, "--data", data.path(), "--close");
    Connection.to(data).awaitSettled(() -> {});

    assertThat(instances(commands.run("verdicts", "--data", data.path()))).isEqualTo(expected());
  }

  @Test
  void aClusterMonitorsOptionalFieldsAndFindsTheirInstances() throws Exception {
    Path folder = Path.of("src/test/resources/more-language/absent-key");
    Path data = scratch.resolve("cluster");

    Process up = commands.up(folder, data);
    commands.run("feed", folder, "--data", data, "--close");
    Connection.to(new DataFolder(data)).awaitSettled(() -> {});
    assertThat(instances(commands.run("verdicts", "--data", data)))
        .isEqualTo(instances(Files.readAllLines(folder.resolve("expected.jsonl"))));
    assertThat(String.join("\n", commands.run("find", "8", "--data", data)))
        .contains("--node crm --epoch 7 --index 0")
        .containsPattern("broken +owned");
    up.destroy();
    assertThat(up.waitFor()).isZero();
  }

  @Test
  void aControlCharacterInATriggerDoesNotReachTheTerminal() throws Exception {
    Path folder = scratch.resolve("rules");
    Files.createDirectories(folder.resolve("trace"));
    Files.writeString(folder.resolve("topology.json"), "{\"nodes\": [\"n\"]}");
    Files.writeString(
        folder.resolve("rules.obl"), "event a(t: text) rule r on e: a at n expect not a at n");
    Files.writeString(
        folder.resolve("trace/n.jsonl"),
        "{\"node\": \"n\", \"epoch\": 0, \"events\": [{\"type\": \"a\", \"t\": \"x\177\"}]}\n");
    Path data = scratch.resolve("cluster");
    commands.up(folder, data);
    commands.run("feed", folder, "--data", data, "--close");
    Connection.to(new DataFolder(data)).awaitSettled(() -> {});

    String line = commands.run("verdicts", "--data", data).getFirst();

    assertThat(line).doesNotContain("\177");
    assertThat(Json.parse(line).get("trigger").get("t").text()).isEqualTo("x\177");
  }

  private static List<Path> openToOthers(Path folder) throws IOException {
    try (var files = Files.walk(folder)) {
      List<Path> open = new ArrayList<>();
      for (Path file : files.toList()) {
        if (!PosixFilePermissions.toString(Files.getPosixFilePermissions(file))
            .endsWith("------")) {
          open.add(folder.relativize(file));
        }
      }
      return open;
    }
  }

  private static List<Json> processes(DataFolder data) throws IOException {
    return Json.parse(Files.readString(data.processesFile())).elements();
  }

  private static Optional<ProcessHandle> handle(Json process) {
    return ProcessHandle.of(process.get("pid").integer());
  }

  private static List<String> expected() throws IOException {
    return instances(Files.readAllLines(FOLDER.resolve("expected.jsonl")));
  }

  private static List<String> instances(List<String> lines) {
    return lines.stream()
        .map(Json::parse)
        .map(
            line ->
                String.join(
                    " ",
                    line.get("rule").text(),
                    line.find("node").map(Json::text).orElse("-"),
                    Long.toString(line.get("epoch").integer()),
                    line.find("index").map(Json::integer).orElse(-1L).toString(),
                    line.get("verdict").text()))
        .sorted()
        .toList();
  }
}
