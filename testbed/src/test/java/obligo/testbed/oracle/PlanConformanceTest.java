package obligo.testbed.oracle;

import static obligo.model.VerdictSink.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import obligo.formats.Json;
import obligo.formats.Vocabulary;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.language.TraceFiles;
import obligo.language.WorkloadFolder;
import obligo.model.Batch;
import obligo.planner.Plan;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The property {@code logic.folders} names another folder of cases, for a campaign. */
class PlanConformanceTest {
  static List<Path> folders() throws IOException {
    try (Stream<Path> all =
        Files.list(
            Path.of(System.getProperty("logic.folders", "src/test/resources/more-language")))) {
      return all.filter(folder -> Files.exists(folder.resolve("expected.jsonl"))).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("folders")
  void eachVerdictIsTheExpectedOneAndComesWhenItIsDecidable(Path path) throws IOException {
    WorkloadFolder folder = WorkloadFolder.load(path);
    RuleSet rules = folder.ruleSet();
    List<String> names = rules.rules().stream().map(Rule::name).toList();
    Trace trace = traceOf(folder);
    Plan plan = Plan.of(rules);
    var oracle = new Oracle(rules, trace, Knowledge.BY_EPOCH);
    Set<Instance> triggered = new HashSet<>(PlanAgainstOracleTest.triggered(plan, trace));
    for (String text : Files.readAllLines(path.resolve("expected.jsonl"))) {
      Json line = Json.parse(text);
      var instance =
          new Instance(
              names.indexOf(line.get("rule").text()),
              line.find("node")
                  .map(node -> rules.topology().nodes().indexOf(node.text()))
                  .orElse(NONE),
              line.get("epoch").integer(),
              line.find("index").map(index -> (int) index.integer()).orElse(NONE));
      try {
        assertThat(triggered.remove(instance)).isEqualTo(instance.triggered());
        check(oracle.rule(instance), line);
        check(PlannedJudge.rule(plan, trace, instance, Integer.MAX_VALUE), line);
        check(PlannedJudge.rule(plan, trace, instance, 1 + trace.length() / 8), line);
        int[] lags = new Random(text.hashCode()).ints(trace.nodes(), 0, 9).toArray();
        assertThat(PlannedJudge.rule(plan, trace, instance, 5, lags).verdict().name())
            .isEqualToIgnoringCase(line.get("verdict").text());
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError(path + ": " + text + ": " + failure, failure);
      }
    }
    assertThat(triggered).isEmpty();
  }

  private static void check(Oracle.Ruling found, Json expected) {
    assertThat(found.verdict().name()).isEqualToIgnoringCase(expected.get("verdict").text());
    expected
        .find("decidable")
        .ifPresent(epoch -> assertThat(found.knownAt()).isEqualTo(epoch.integer()));
  }

  private static Trace traceOf(WorkloadFolder folder) throws IOException {
    List<List<Batch>> batches = new ArrayList<>();
    var vocabulary = new Vocabulary(folder.ruleSet().schema(), folder.topology(), true);
    try (var files = new TraceFiles(folder, vocabulary)) {
      for (Iterator<Batch> ledger : files.ledgers()) {
        batches.add(new ArrayList<>());
        ledger.forEachRemaining(batches.getLast()::add);
      }
    }
    return new Trace(batches);
  }
}
