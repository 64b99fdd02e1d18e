package obligo.cli.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.backtest.Backtest;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.language.WorkloadFolder;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Topology;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScriptTest {
  private static final int CAST = 4;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "absence",
        "bounded-count",
        "chain",
        "mutual-exclusion",
        "precedence",
        "recurrence",
        "response",
        "until"
      })
  void madeUpEventsMostlyMeetTheRulesOfEachPattern(String example) {
    long[] verdicts = play(WorkloadFolder.load(Path.of("../examples", example)).ruleSet());

    assertThat(verdicts[Verdict.MET.ordinal()])
        .isGreaterThan(2 * verdicts[Verdict.BROKEN.ordinal()]);
  }

  @Test
  void rulesAboutNodesOutsideTheCastAreRehearsedTooAndSometimesBroken() {
    List<String> nodes = IntStream.range(0, 40).mapToObj(node -> "w" + node).toList();
    String rules =
        """
        event job(name: text, to: node, size: int)
        event done(name: text, by: node)
        rule finished on j: job(to == "w31", size > 70) at w17
          expect eventually[0,9] done(name == j.name, by in ["w38", "w39"]) at j.to
        rule few on j: job at w17 expect nodes(done(name == j.name) at late) <= 12
        """;
    var topology = new Topology(nodes, Map.of("late", nodes.subList(20, 40)));

    long[] verdicts = play(Rules.compile(rules, topology));

    assertThat(verdicts[Verdict.MET.ordinal()]).isGreaterThan(1_000);
    assertThat(verdicts[Verdict.BROKEN.ordinal()])
        .isBetween(1L, verdicts[Verdict.MET.ordinal()] / 20);
  }

  private static long[] play(RuleSet whole) {
    RuleSet rules = Miniature.of(whole, CAST, 100);
    List<List<Batch>> epochs = Stream.generate(new Script(rules, 400)::next).limit(60).toList();
    long[] verdicts = new long[Verdict.values().length];
    Backtest.run(
        rules,
        EpochOffset.NONE,
        IntStream.range(0, CAST)
            .mapToObj(node -> epochs.stream().map(batches -> batches.get(node)).iterator())
            .toList(),
        (_, _, _, _, verdict, _) -> verdicts[verdict.ordinal()]++);
    return verdicts;
  }
}
