package obligo.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import obligo.logic.Evaluator;
import obligo.logic.Facts;
import obligo.logic.Residual;
import obligo.model.Event;
import obligo.model.Verdict;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LongWindowsTest {
  /** To read each window anew would take eight billion readings, and this needs half a million. */
  @ParameterizedTest
  @CsvSource({"distinct, >= 100000", "sum, > 4999949999", "max, >= 99999", "min, >= 1"})
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void theNextEpochsInstanceReadsOnlyWhatEntersAndLeavesItsWindow(String summary, String bound) {
    RulePlan rule =
        Plans.of(
                "rule r on epoch expect %s[-49999,0](id of release() at a) %s"
                    .formatted(summary, bound))
            .rule(0);
    var facts = new Facts();
    rule.begin(facts, null, -1, 0, -1);
    List<Verdict> verdicts = new ArrayList<>();
    for (long epoch = 0; epoch < 100_000; epoch++) {
      for (int position = 0; position < 2; position++) {
        facts.event(
            0, 0, epoch, position, new Event(2, new long[] {2 * epoch + position}, Event.NO_TEXTS));
      }
      facts.heard(0, epoch);
      new Evaluator()
          .verdicts(rule.formula(), epoch, epoch, facts, (_, _, verdict) -> verdicts.add(verdict));
      new Residual(rule.formula(), epoch + 1).trim(facts);
    }

    int firstMet = summary.equals("min") ? 50_000 : 49_999;
    assertThat(verdicts.subList(0, firstMet)).containsOnly(Verdict.BROKEN);
    assertThat(verdicts.subList(firstMet, 100_000)).containsOnly(Verdict.MET);
  }
}
