package obligo.testbed.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import obligo.cli.Obligo;
import obligo.cli.cluster.Connection;
import obligo.cli.cluster.DataFolder;
import obligo.formats.Json;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands as an outside program uses them, against verdicts that VeriMon computed. */
@Timeout(300)
class RealProcessesTest {
  private static final Path FOLDER = Path.of("src/test/resources/conformance/verimon-104");

  @TempDir Path scratch;
  private final List<Process> started = new ArrayList<>();

  @AfterEach
  void stopEverything() {
    for (Process process : started) {
      List<ProcessHandle> children = process.descendants().toList();
      process.destroyForcibly().onExit().join();
      children.forEach(ProcessHandle::destroyForcibly);
    }
  }

  @Test
  void replayPrintsEveryVerdictAndReportsTheTraffic() throws Exception {
    Path file = scratch.resolve("report.json");
    List<String> verdicts = run("replay", FOLDER, "--journal", "local", "--report", file);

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
    Process first = up(data);
    run("feed", FOLDER, "--data", data.path(), "--node", "n0", "--node", "n1");
    List<Json> processes = processes(data);
    first.destroy();
    assertThat(first.waitFor()).isZero();
    assertThat(processes).allMatch(process -> handle(process).isEmpty());
    assertThat(openToOthers(data.path())).isEmpty();

    up(data);
    Json victim = processes(data).getFirst();
    assertThat(victim.get("role").text()).isEqualTo("node");
    ProcessHandle killed = handle(victim).orElseThrow();
    killed.destroyForcibly();
    killed.onExit().join();
    spawn(victim.get("command").elements().stream().map(Json::text).toList());
    run("feed", FOLDER, "--data", data.path(), "--close");
    Connection.to(data).awaitSettled(() -> {});

    assertThat(instances(run("verdicts", "--data", data.path()))).isEqualTo(expected());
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

  private Process up(DataFolder data) throws IOException, InterruptedException {
    Process up = spawn(obligo("up", FOLDER, "--data", data.path()));
    while (!Files.exists(data.processesFile())) {
      assertThat(up.isAlive()).as(errors()).isTrue();
      Thread.sleep(50);
    }
    return up;
  }

  private List<String> run(Object... arguments) throws IOException, InterruptedException {
    assertThat(spawn(obligo(arguments)).waitFor()).as(errors()).isZero();
    return Files.readAllLines(scratch.resolve("out-" + (started.size() - 1)));
  }

  private Process spawn(List<String> command) throws IOException {
    // Whatever is private must be so by the program's own doing.
    List<String> careless = new ArrayList<>(List.of("sh", "-c", "umask 0 && exec \"$@\"", "sh"));
    careless.addAll(command);
    started.add(
        new ProcessBuilder(careless)
            .redirectOutput(scratch.resolve("out-" + started.size()).toFile())
            .redirectError(ProcessBuilder.Redirect.appendTo(scratch.resolve("errors").toFile()))
            .start());
    return started.getLast();
  }

  private String errors() throws IOException {
    return Files.readString(scratch.resolve("errors"));
  }

  private static List<String> obligo(Object... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-XX:TieredStopAtLevel=1", "--enable-native-access=ALL-UNNAMED"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Obligo.class.getName()));
    Arrays.stream(arguments).map(Object::toString).forEach(command::add);
    return command;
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
