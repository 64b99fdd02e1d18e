package obligo.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.golden.Installed;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Holds the files in ops/ against real scrapes, and both against Prometheus's own checker. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MetricsTest {
  private static final Path OPS = Path.of("..", "ops");

  /** In PromQL, what is left of the words once labels, ranges, functions and operators are gone. */
  private static final Pattern NOT_A_METRIC =
      Pattern.compile(
          "\\{.*?}|\\[.*?]|(\\w+ )?(by|on) \\(.*?\\)|\\w+\\(|\\b(and|or|unless|group_left)\\b");

  private final List<String> scrapes = new ArrayList<>();
  private final JsonNode rules = new YAMLMapper().readTree(OPS.resolve("prometheus-rules.yml"));
  private final List<String> panels =
      new JsonMapper().readTree(OPS.resolve("grafana.json")).findValuesAsString("expr");

  @BeforeAll
  void scrape(@TempDir Path folder, @TempDir Path other) throws IOException {
    try (LocalServers cluster = Scene.start(folder)) {
      cluster.post("a", "{'node':'a','epoch':500}");
      for (var process : cluster.deployment().processes()) {
        scrapes.add(cluster.get(process.name(), "/metrics").body());
      }
    }
    String source = "{'from': 'http', 'at': 'a', 'time': 'arrival'}";
    try (var cluster = LocalServers.withSources(other, source).startAll()) {
      Await.until(
          "a source has samples",
          () -> cluster.get("a", "/metrics").body().contains("\nobligo_source_"));
      scrapes.add(cluster.get("a", "/metrics").body());
      scrapeTheTierOfLedgers(cluster);
    }
  }

  /** An instance of b reads only b, and so waits for no source. */
  private void scrapeTheTierOfLedgers(LocalServers cluster) {
    long first = cluster.deployment().settings().timetable().firstEpoch();
    var epochs = LongStream.iterate(first, epoch -> epoch + 1).iterator();
    String hub = cluster.deployment().seats(cluster.deployment().layout().hubOf(1)).getFirst();
    Await.until(
        "a verdict is timed in its tier",
        () -> {
          var _ =
              cluster.postToLeader(
                  "{'node':'b','epoch':%d,'events':[{'type':'ask','id':1}]}"
                      .formatted(epochs.nextLong()));
          String scrape = cluster.get(hub, "/metrics").body();
          return scrape.contains("\nobligo_tier_verdict_origin") && scrapes.add(scrape);
        });
    scrapes.add(cluster.get("b", "/metrics").body());
  }

  @Test
  void aLedgerAndTheVerdictsThatReadOnlyItHaveOneTier() {
    assertThat(samples().filter(sample -> sample.startsWith("obligo_tier_")))
        .allMatch(sample -> sample.contains("tier=\"-1\""))
        .anyMatch(sample -> sample.contains("node=\"b\""))
        .noneMatch(sample -> sample.contains("node=\"a\""));
  }

  @Test
  void theDashboardAndTheRulesNameOnlyMetricsThatExist() {
    List<String> existing = new ArrayList<>(List.of("up"));
    existing.addAll(rules.findValuesAsString("record"));
    samples().forEach(sample -> existing.add(sample.replaceAll("[{ ].*", "")));

    assertThat(queries().flatMap(MetricsTest::metricsIn).distinct())
        .hasSizeGreaterThan(15)
        .isSubsetOf(existing);
  }

  @Test
  void theySelectAndGroupOnlyByLabelsThatExist() {
    Pattern labels = Pattern.compile("(?<=by \\()\\w+|(?<=\\{)(?!job)\\w+=\"\\w+\"");

    assertThat(queries().flatMap(query -> matches(labels, query)))
        .isNotEmpty()
        .allSatisfy(
            label -> assertThat(samples()).anyMatch(s -> s.matches(".*[{,]" + label + "[=,}].*")));
  }

  @Test
  void theTokenIsSentOnlyOverTls() {
    JsonNode job = new YAMLMapper().readTree(OPS.resolve("prometheus.yml")).at("/scrape_configs/0");

    assertThat(job.path("scheme").asString("http")).isEqualTo("https");
  }

  @Test
  void promtoolFindsNoFaultInAScrape() throws Exception {
    for (String scrape : scrapes) {
      promtool(scrape, "check", "metrics");
    }
  }

  @Test
  void theRulesPassTheirOwnTests() throws Exception {
    promtool("", "check", "config", "--syntax-only", "prometheus.yml");
    promtool("", "check", "rules", "prometheus-rules.yml");
    promtool("", "test", "rules", "prometheus-rules.test.yml");
  }

  @Test
  void theDashboardsQueriesArePromQl(@TempDir Path folder) throws Exception {
    String asRules =
        IntStream.range(0, panels.size())
            .mapToObj(n -> "{record: panel%d, expr: '%s'}".formatted(n, panels.get(n)))
            .collect(joining(",\n", "groups: [{name: panels, rules: [", "]}]"))
            .replace("$__rate_interval", "1m");

    promtool("", "check", "rules", Files.writeString(folder.resolve("r.yml"), asRules).toString());
  }

  private Stream<String> queries() {
    return Stream.concat(panels.stream(), rules.findValuesAsString("expr").stream());
  }

  private Stream<String> samples() {
    return scrapes.stream().flatMap(String::lines).filter(line -> !line.startsWith("#"));
  }

  private static Stream<String> metricsIn(String query) {
    return matches(Pattern.compile("[a-z][\\w:]*"), NOT_A_METRIC.matcher(query).replaceAll(" "));
  }

  private static Stream<String> matches(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(MatchResult::group);
  }

  private static void promtool(String input, String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst(Installed.program("promtool", "prometheus").toString());
    Process process =
        new ProcessBuilder(command).directory(OPS.toFile()).redirectErrorStream(true).start();
    try (var in = process.getOutputStream()) {
      in.write(input.getBytes(UTF_8));
    }
    String said = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(said).isZero();
  }
}
