package obligo.testbed.bench.check;

import static obligo.model.Verdict.BROKEN;
import static obligo.model.Verdict.MET;
import static obligo.model.Verdict.UNDECIDED;
import static obligo.testbed.workload.Judgements.NOBODY;
import static org.assertj.core.api.Assertions.assertThat;

import obligo.testbed.bench.check.Delays.Measure;
import obligo.testbed.bench.check.Delays.Need;
import obligo.testbed.bench.plan.Phases;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CheckerTest {
  private static final int NAMED_NODE = 3;
  private static final Phases PHASES = new Phases(50, 40);

  private final Delays delays = new Delays(PHASES);
  private long nowMillis = 3500;
  private final Checker checker =
      new Checker("r000", PHASES, epoch -> nowMillis - 100 * (epoch + 1), delays, _ -> 2);

  @BeforeEach
  void expectThreeVerdictsInEpochZero() {
    Expectation expectation = new Expectation(0, remote -> remote == NAMED_NODE);
    expectation.accept(7, 0, MET, 2, NOBODY, NOBODY);
    expectation.accept(9, 0, BROKEN, 30, NAMED_NODE, NOBODY);
    expectation.accept(7, 2, UNDECIDED, 60, NOBODY, NOBODY);
    checker.expect(expectation);
  }

  @Test
  void findsNothingAmissInTheRightVerdictsInAnyOrder() {
    giveAllThree();
    assertThat(checker.findings().wrong()).isZero();
    assertThat(checker.findings().right()).isEqualTo(3);
  }

  @Test
  void namesOnlyTheVerdictsThatAreLate() {
    giveAllThree();
    assertThat(checker.late()).containsExactly(new Late("r000", 1, 3200, 2, 7, 0, 0));
  }

  @Test
  void catchesAWrongVerdict() {
    checker.check(9, 0, 0, MET);
    assertThat(checker.findings().mistaken()).isOne();
    assertThat(checker.findings().examples())
        .contains("MET for BROKEN: rule 9, r000, epoch 0, index 0");
  }

  @Test
  void catchesAMissingVerdict() {
    checker.check(7, 0, 0, MET);
    checker.check(9, 0, 0, BROKEN);
    assertThat(checker.findings().wrong()).isOne();
    assertThat(checker.findings().examples())
        .containsExactly("missing: rule 7, r000, epoch 0, index 2");
  }

  @Test
  void catchesAVerdictOfAnotherRuleEventOrEpoch() {
    checker.check(8, 0, 0, MET);
    checker.check(7, 0, 1, MET);
    checker.check(7, 0, 3, MET);
    checker.check(7, 0, -1, MET);
    checker.check(7, 1, 0, MET);
    assertThat(checker.findings().extra()).isEqualTo(5);
    assertThat(checker.findings().missing()).isEqualTo(3);
  }

  @Test
  void catchesARepeatedVerdictEvenOnceItsEpochIsForgotten() {
    checker.check(7, 0, 0, MET);
    giveAllThree();
    checker.check(7, 0, 0, MET);
    assertThat(checker.findings().repeated()).isEqualTo(2);
    assertThat(checker.findings().wrong()).isEqualTo(2);
  }

  @Test
  void noticesAVerdictThatComesBeforeItIsDecidable() {
    nowMillis = 3000;
    giveAllThree();
    assertThat(checker.findings().early()).isOne();
  }

  @Test
  void timesMetAndBrokenFromTheEndOfTheDecidingEpoch() {
    giveAllThree();
    Histograms own = new Histograms();
    delays.addTo(own);
    Histograms merged = new Histograms();
    merged.addEncoded(own.encoded());
    assertThat(merged.sum(Measure.DELAY).getTotalCount()).isEqualTo(2);
    assertThat(merged.sum(Measure.DELAY, BROKEN, Need.DEPENDENT).getMaxValue()).isEqualTo(400);
    assertThat(merged.sum(Measure.DELAY, Need.INDEPENDENT).getMaxValue()).isBetween(3200L, 3203L);
    assertThat(merged.sum(Measure.DELAY_OF_SAGA, 2)).isEqualTo(merged.sum(Measure.DELAY));
    assertThat(merged.sum(Delays.stepLabel(3)).getMaxValue()).isBetween(400L, 425L);
  }

  private void giveAllThree() {
    checker.check(7, 0, 2, UNDECIDED);
    checker.check(9, 0, 0, BROKEN);
    checker.check(7, 0, 0, MET);
  }
}
