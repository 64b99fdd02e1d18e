package obligo.engine.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import obligo.language.Rules;
import obligo.logic.Evaluator;
import obligo.logic.Facts;
import obligo.logic.Forecast;
import obligo.model.Event;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.planner.Lookup;
import obligo.planner.Plan;
import obligo.planner.RulePlan;
import obligo.planner.Values;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Gap;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import obligo.protocol.Question;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One instance of the first node and of epoch 10 reads a group of three, which has no match. */
class AskedBatchTest {
  private static final int OWN = 0;
  private static final int OTHER = 2;
  private static final long EPOCH = 10;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "once[0,5] pay(id == t.id, before t) at all",
        "count[-5,0](pay(id == t.id, before t) at all) == 0",
        "count[-5,0](pay(id == t.id, before t) at all) < 3",
        "once[0,0] pay(id == t.id, after t) at all",
        "sum[-5,0](id of pay(before t) at all) > 7"
      })
  void orderWaitsForTheTriggersOwnNodeThoughAnotherIsAsLate(String formula) {
    RulePlan rule = planOf(formula);

    assertThat(isProved(rule, late(OTHER, EPOCH - 1), late(OWN, EPOCH - 1))).isFalse();
    assertThat(isProved(rule, late(OWN, EPOCH - 1), late(OTHER, EPOCH - 1))).isFalse();
    assertThat(isProved(rule, late(OTHER, EPOCH - 1))).isTrue();
    assertThat(rule.lookups().getFirst().waitsForAllNodesAlike()).isFalse();
  }

  @Test
  void aPlainCountWaitsForEveryNodeAlike() {
    RulePlan rule = planOf("once[0,5] pay(id == t.id) at all");

    assertThat(isProved(rule, late(OTHER, EPOCH - 1))).isFalse();
    assertThat(isProved(rule, late(OWN, EPOCH - 1))).isFalse();
    assertThat(isProved(rule)).isTrue();
    assertThat(rule.lookups().getFirst().waitsForAllNodesAlike()).isTrue();
  }

  @Test
  void aGapCountsFromAWindowsLastEpochOnThoughALaterOneIsToldAfterIt() {
    RulePlan rule = planOf("once[0,5] pay(id == t.id) at all");
    var later = new Gap(OWN, EPOCH + 1, EPOCH + 9);

    assertThat(forecast(rule, List.of(later)).verdict()).isEqualTo(Verdict.BROKEN);
    assertThat(forecast(rule, List.of(new Gap(OTHER, EPOCH, EPOCH), later)).verdict())
        .isEqualTo(Verdict.UNDECIDED);
  }

  private static Coverage.Late late(int node, long through) {
    return new Coverage.Late(node, through);
  }

  private static RulePlan planOf(String formula) {
    String text = "event pay(id: int) rule r on t: pay at all expect " + formula;
    return Plan.of(Rules.compile(text, new Topology(List.of("a", "b", "c"), Map.of()))).rule(0);
  }

  private static boolean isProved(RulePlan rule, Coverage.Late... late) {
    return forecast(rule, List.of(), late).isProved();
  }

  private static Forecast forecast(RulePlan rule, List<Gap> gaps, Coverage.Late... late) {
    Lookup lookup = rule.lookups().getFirst();
    long from = EPOCH + lookup.first();
    var obligations = new Obligations(new int[] {0, 1, 2});
    obligations.add(new Question(lookup.name(), lookup.need()), 3, 4, Values.NONE, from, EPOCH);
    var batch = new AskedBatch(obligations, new KeptMatches());
    gaps.forEach(gap -> batch.answered(new Answers(new Matches(), List.of(gap), Coverage.NOTHING)));
    batch.answered(Answers.silence(new Coverage(EPOCH, List.of(late))));
    var facts = new Facts();
    rule.begin(facts, new Event(0, new long[] {1}, Event.NO_TEXTS), OWN, EPOCH, 1);
    var _ = batch.copyTo(facts, 0, lookup, 0, from, EPOCH);
    return new Evaluator().forecast(rule.formula(), EPOCH, facts);
  }
}
