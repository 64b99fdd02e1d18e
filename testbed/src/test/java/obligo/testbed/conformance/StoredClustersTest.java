package obligo.testbed.conformance;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.formats.Json;
import obligo.golden.TakesMinutes;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Opens the data folders that released builds wrote, which {@code golden/write-clusters} describes.
 * It knows the cluster only as users do, through commands and HTTP, so it holds for any engine.
 */
@Timeout(300)
class StoredClustersTest {
  private static final Pattern RUN_OF_INDEXES = Pattern.compile("(.* )(\\d+)\\.\\.(\\d+)( .*)");

  @TempDir Path sample;

  @ParameterizedTest
  @CsvSource({
    "level-1/replicated, replicated",
    "level-1/local, local",
    "level-1/operands, replicated",
    "level-1/postponed, local",
    "level-2/replicated, replicated",
    "level-2/new-core, replicated",
    "level-3/replicated, replicated",
    "level-3/stored, replicated",
    "level-4/replicated, replicated",
    "level-4/stored, replicated",
    "level-5/replicated, replicated",
    "level-5/stored, replicated",
    "level-6/replicated, replicated",
    "level-6/stored, replicated",
    "level-7/replicated, replicated",
    "level-7/stored, replicated",
    "level-8/replicated, replicated",
    "level-8/stored, replicated",
    "level-9/replicated, replicated",
    "level-9/stored, replicated",
    "level-10/replicated, replicated",
    "level-10/stored, replicated",
    "level-11/replicated, replicated",
    "level-11/stored, replicated",
    "level-12/replicated, replicated",
    "level-12/stored, replicated",
    "level-13/replicated, replicated",
    "level-13/stored, replicated",
    "level-14/replicated, replicated",
    "level-14/stored, replicated",
    "level-15/replicated, replicated",
    "level-15/stored, replicated"
  })
  @TakesMinutes
  void aClusterThatAReleaseWroteGoesOnToTheRightVerdicts(String name, String journal)
      throws Exception {
    unpack(name);
    goOn(journal);
  }

  @ParameterizedTest
  @CsvSource({
    "level-1/replicated, replicated",
    "level-1/local, local",
    "level-3/replicated, replicated"
  })
  @TakesMinutes
  void soDoesOneThatIsKilledWhileItsOldInstancesAreTakenOver(String name, String journal)
      throws Exception {
    unpack(name);
    killInTheMiddle(journal);
    goOn(journal);
  }

  @ParameterizedTest
  @CsvSource({"level-7/local, false", "level-7/postponed, true"})
  @TakesMinutes
  void soDoTheLastLocalJournalsOfTheOldCoreAndTheirBackups(String name, boolean fromBackup)
      throws Exception {
    unpack(name);
    if (fromBackup) {
      Files.move(data(), sample.resolve("unused"));
      try (var commands = new Commands(sample)) {
        Path tokens = sample.resolve("unused/secrets/tokens");
        commands.run(
            "restore",
            sample.resolve("backup"),
            "--data",
            data(),
            "--free-ports",
            "--tokens",
            tokens);
      }
    }
    goOn("local");
  }

  /** Kills every process once it has half of the rest of the trace, and has given a new verdict. */
  private void killInTheMiddle(String journal) throws Exception {
    List<String> rest = Files.readAllLines(sample.resolve("rest.jsonl"));
    long logged = Files.readAllLines(sample.resolve("logged.jsonl")).size();
    try (var commands = new Commands(sample)) {
      commands.up(data().resolve("workload"), data(), "--journal", journal);
      for (List<String> batches : byNode(rest)) {
        send(batches.subList(0, batches.size() / 2));
      }
      while (get("/v1/verdicts").count() <= logged) {
        Thread.sleep(200);
      }
    }
    Files.delete(data().resolve("processes.json"));
  }

  private void unpack(String name) throws IOException {
    Samples.unzip(name, sample);
    new ClusterFolder(data()).moveToFreePorts();
  }

  private void goOn(String journal) throws Exception {
    List<String> logged = Files.readAllLines(sample.resolve("logged.jsonl"));
    Set<String> old = Set.copyOf(logged.stream().map(StoredClustersTest::outcome).toList());
    List<String> expected =
        Files.readAllLines(sample.resolve("expected.txt")).stream()
            .flatMap(StoredClustersTest::eachIndex)
            .toList();

    try (var commands = new Commands(sample)) {
      Process up = commands.up(data().resolve("workload"), data(), "--journal", journal);
      Set<JsonNode> served =
          Set.copyOf(get("/v1/verdicts").map(StoredClustersTest::withoutCursor).toList());
      assertThat(logged)
          .as("old verdicts, with their evidence")
          .filteredOn(line -> !served.contains(withoutCursor(line)))
          .isEmpty();

      sendTheRest();
      while (!Json.parse(String.join("\n", get("/v1/status").toList())).get("settled").bool()) {
        Thread.sleep(200);
      }

      assertVerdicts("/v1/verdicts", expected);
      assertVerdicts(
          "/v1/verdicts?after=" + Json.parse(logged.getLast()).get("cursor").text(),
          expected.stream().filter(outcome -> !old.contains(outcome)).toList());
      up.destroy();
      assertThat(up.waitFor()).isZero();
    }
  }

  private Path data() {
    return sample.resolve("cluster");
  }

  private void sendTheRest() throws IOException, InterruptedException {
    for (List<String> batches : byNode(Files.readAllLines(sample.resolve("rest.jsonl")))) {
      send(batches);
    }
  }

  private static Collection<List<String>> byNode(List<String> batches) {
    return batches.stream()
        .collect(groupingBy(batch -> Json.parse(batch).get("node").text()))
        .values();
  }

  private void send(List<String> batches) throws IOException, InterruptedException {
    new ClusterFolder(data()).ask("POST", "/v1/batches", String.join("\n", batches)).close();
  }

  /** Names only the first few differences, since a sample may have a million verdicts. */
  private void assertVerdicts(String path, Collection<String> expected)
      throws IOException, InterruptedException {
    Set<String> missing = new HashSet<>(expected);
    List<String> wrong = new ArrayList<>();
    get(path)
        .map(StoredClustersTest::outcome)
        .forEach(
            outcome -> {
              if (!missing.remove(outcome)) {
                wrong.add(outcome);
              }
            });
    assertThat(wrong.stream().limit(10))
        .as("%d wrong or repeated in %s", wrong.size(), path)
        .isEmpty();
    assertThat(missing.stream().limit(10)).as("%d missing in %s", missing.size(), path).isEmpty();
  }

  private Stream<String> get(String path) throws IOException, InterruptedException {
    return new ClusterFolder(data()).ask("GET", path, "");
  }

  /** A cursor depends on the order in which a read has merged the partitions. */
  private static JsonNode withoutCursor(String line) {
    return ((ObjectNode) JsonMapper.shared().readTree(line)).without("cursor");
  }

  private static Stream<String> eachIndex(String line) {
    Matcher run = RUN_OF_INDEXES.matcher(line);
    return run.matches()
        ? IntStream.rangeClosed(Integer.parseInt(run.group(2)), Integer.parseInt(run.group(3)))
            .mapToObj(index -> run.group(1) + index + run.group(4))
        : Stream.of(line);
  }

  /** A verdict as {@code expected.txt} has it. */
  private static String outcome(String line) {
    JsonNode verdict = JsonMapper.shared().readTree(line);
    return String.join(
        " ",
        Stream.of("rule", "node", "epoch", "index", "version", "verdict")
            .map(field -> verdict.path(field).asString("-"))
            .toList());
  }
}
