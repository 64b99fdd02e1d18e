package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.backtest.Backtest;
import obligo.formats.EventJson;
import obligo.formats.Vocabulary;
import obligo.golden.OldCoreOnly;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.monitor.explain.SingleRulePlan;
import org.junit.jupiter.api.Test;

/** Owners send subformulas where tools/compare-subformulas finds them cheaper, and nowhere else. */
@OldCoreOnly("subformulas that travel")
class SubformulaChoiceTest {
  private static final int EPOCHS = 120;
  private static final int REQUESTS_AN_EPOCH = 8;
  private static final int JUDGED_FROM = 60;
  private static final int WINDOW = 20;
  private static final Topology NODES = new Topology(List.of("a", "b", "c"), Map.of());
  private static final String DECLARATIONS =
      """
      event request(id: text, first: node, second: node)
      event step(id: text, size: int) event posted(id: text) event refused(id: text)
      """;
  private static final String SMALL_STEPS =
      "always[0,20] not step(id == r.id, size > 9) at r.first";
  private static final String CHAIN =
      "eventually[0,20] (step(id == r.id, size < 9) at r.first and eventually[0,3] posted(id == r.id) at r.second";

  @Test
  void sparseMatchesAreAskedForAndDenseOnesAreProgressedWhereTheyAre() {
    assertThat(shareThatTravels(1, id -> "k" + id, SMALL_STEPS)).isZero();
    assertThat(shareThatTravels(20, id -> "k" + id, SMALL_STEPS)).isGreaterThan(0.8);
  }

  @Test
  void aHotKeyKeepsItsOneSubscriptionHoweverManyMatchesItBrings() {
    assertThat(shareThatTravels(1, id -> "k" + id % 4, SMALL_STEPS)).isZero();
  }

  @Test
  void nothingTravelsIfAnotherRuleNeedsTheSameAtomsAnyway() {
    String staysHome =
        "eventually[0,20] (step(id == r.id, size > 0) at r.first and posted(id == r.id) at here)";

    assertThat(shareThatTravels(20, id -> "k" + id, SMALL_STEPS, staysHome)).isZero();
  }

  @Test
  void aVeryDenseChainTravelsToItsFirstNodeWhichAsksTheSecond() {
    assertThat(shareThatTravels(160, id -> "k" + id, CHAIN + " or refused(id == r.id) at r.first)"))
        .isGreaterThan(0.8);
  }

  /** With no post at all it is broken, and that must not wait for the first node. */
  @Test
  void aChainThatItsSecondNodeCouldDecideAloneNeverTravels() {
    RuleSet rules = compile(CHAIN + ")");

    assertThat(new SingleRulePlan(rules, rules.rules().getFirst()).subformulas()).isEmpty();
  }

  /** Each request has so many steps at b, and a post at c after the last. All rules are met. */
  private static double shareThatTravels(int steps, IntFunction<String> keys, String... formulas) {
    RuleSet rules = compile(formulas);
    var json = new EventJson(new Vocabulary(rules.schema(), NODES));
    IntFunction<Stream<String>> keysOf =
        epoch ->
            IntStream.range(epoch * REQUESTS_AN_EPOCH, (epoch + 1) * REQUESTS_AN_EPOCH)
                .filter(id -> id >= 0)
                .mapToObj(keys);
    IntFunction<Stream<Map<String, Object>>> atA =
        epoch ->
            keysOf
                .apply(epoch)
                .map(id -> Map.of("type", "request", "id", id, "first", "b", "second", "c"));
    IntFunction<Stream<Map<String, Object>>> atB =
        epoch ->
            IntStream.range(0, steps)
                .boxed()
                .flatMap(step -> keysOf.apply(epoch - WINDOW + 1 + step % WINDOW))
                .map(id -> Map.of("type", "step", "id", id, "size", 1));
    IntFunction<Stream<Map<String, Object>>> atC =
        epoch -> keysOf.apply(epoch - WINDOW).map(id -> Map.of("type", "posted", "id", id));
    List<Verdict> firstRule = new ArrayList<>();
    var backtest =
        new Backtest(
            rules,
            EpochOffset.NONE,
            Stream.of(atA, atB, atC).map(events -> ledger(events, json)).toList(),
            (rule, _, epoch, _, verdict, _) -> {
              if (rule == 0 && epoch < EPOCHS - 2 * WINDOW) {
                firstRule.add(verdict);
              }
            });
    backtest.runUntil(() -> false);

    assertThat(firstRule)
        .hasSize((EPOCHS - 2 * WINDOW) * REQUESTS_AN_EPOCH)
        .containsOnly(Verdict.MET);
    return IntStream.range(JUDGED_FROM * REQUESTS_AN_EPOCH, EPOCHS * REQUESTS_AN_EPOCH)
        .mapToObj(
            id ->
                backtest.monitor(0).subformulasSent(id / REQUESTS_AN_EPOCH, id % REQUESTS_AN_EPOCH))
        .mapToInt(sent -> sent.orElseThrow().size())
        .average()
        .orElseThrow();
  }

  private static Iterator<Batch> ledger(
      IntFunction<Stream<Map<String, Object>>> events, EventJson json) {
    return IntStream.range(0, EPOCHS)
        .mapToObj(
            epoch ->
                new Batch(
                    epoch,
                    0,
                    events.apply(epoch).map(json::of).toList(),
                    Batch.End.SEAL,
                    epoch,
                    false,
                    false))
        .iterator();
  }

  private static RuleSet compile(String... formulas) {
    var text = new StringBuilder(DECLARATIONS);
    for (int i = 0; i < formulas.length; i++) {
      text.append("rule r%d on r: request at a expect %s%n".formatted(i, formulas[i]));
    }
    return Rules.compile(text.toString(), NODES);
  }
}
