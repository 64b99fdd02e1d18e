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
    "level-1/replicated, replicated, old",
    "level-1/local, local, old",
    "level-1/operands, replicated, old",
    "level-1/postponed, local, old",
    "level-2/replicated, replicated, old",
    "level-2/new-core, replicated, new",
    "level-3/replicated, replicated, old",
    "level-3/stored, replicated, new",
    "level-4/replicated, replicated, old",
    "level-4/stored, replicated, new",
    "level-5/replicated, replicated, old",
    "level-5/stored, replicated, new",
    "level-6/replicated, replicated, old",
    "level-6/stored, replicated, new",
    "level-7/replicated, replicated, old",
    "level-7/stored, replicated, new"
  })
  void aClusterThatAReleaseWroteGoesOnToTheRightVerdicts(String name, String journal, String core)
      throws Exception {
    unpack(name);
    goOn(journal, core);
  }

  @ParameterizedTest
  @CsvSource({"level-1/replicated, replicated, true", "level-1/operands, replicated, false"})
  void theNewCoreTakesOverAClusterOfTheOld(String name, String journal, boolean isKilled)
      throws Exception {
    unpack(name);
    if (isKilled) {
      killInTheMiddle(journal);
    }
    goOn(journal, "new");

    Path file = data().resolve("deployment.json");
    JsonNode deployment = JsonMapper.shared().readTree(file);
    ((ObjectNode) deployment.get("settings")).put("core", "old");
    JsonMapper.shared().writeValue(file, deployment);
    String process = deployment.get("processes").get(0).get("name").asString();
    try (var commands = new Commands(sample)) {
      assertThat(commands.refusal("node", file, process)).contains("on the new core");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "level-1/local, local, true",
    "level-1/postponed, local, false",
    "level-2/replicated, replicated, false",
    "level-3/replicated, replicated, true"
  })
  @TakesMinutes
  void theNewCoreTakesOverTheOtherSamples(String name, String journal, boolean isKilled)
      throws Exception {
    theNewCoreTakesOverAClusterOfTheOld(name, journal, isKilled);
  }

  /** Kills every process once it has half of the rest of the trace, and has given a new verdict. */
  private void killInTheMiddle(String journal) throws Exception {
    List<String> rest = Files.readAllLines(sample.resolve("rest.jsonl"));
    long logged = Files.readAllLines(sample.resolve("logged.jsonl")).size();
    try (var commands = new Commands(sample)) {
      commands.up(data().resolve("workload"), data(), "--journal", journal, "--core", "new");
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

  private void goOn(String journal, String core) throws Exception {
    List<String> logged = Files.readAllLines(sample.resolve("logged.jsonl"));
    Set<String> old = Set.copyOf(logged.stream().map(StoredClustersTest::outcome).toList());
    List<String> expected =
        Files.readAllLines(sample.resolve("expected.txt")).stream()
            .flatMap(StoredClustersTest::eachIndex)
            .toList();

    try (var commands = new Commands(sample)) {
      Process up =
          commands.up(data().resolve("workload"), data(), "--journal", journal, "--core", core);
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
