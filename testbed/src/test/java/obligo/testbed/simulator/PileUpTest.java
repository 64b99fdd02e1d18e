package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import obligo.golden.KnownBug;
import obligo.state.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An event costs what it changes, and not what has piled up. */
class PileUpTest {
  private static final int SIZE = 100;

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"OPEN_STEPS_OF_AN_INSTANCE", "GAPS_IN_A_SUM_OF_THE_PAST"})
  void aLoadCostsLittleMoreBesideTenTimesAsMany(PileUp pile) {
    PileUp.Cost few = pile.costOfTheLoad(pile.piled(SIZE));
    PileUp.Cost many = pile.costOfTheLoad(pile.piled(10 * SIZE));

    assertThat(many.verdicts()).isEqualTo(few.verdicts()).isEqualTo(PileUp.VERDICTS);
    assertThat(many.work()).as("work").isLessThan(3 * few.work() / 2);
    assertThat(many.bytesStored())
        .as("bytes stored")
        .isLessThanOrEqualTo(3 * few.bytesStored() / 2);
    assertThat(many.bytesSent()).as("bytes sent").isLessThan(3 * few.bytesSent() / 2);
  }

  @Test
  @KnownBug(value = "open steps", fails = "work")
  void andBesideTenTimesTheOpenStepsOfOneInstance() {
    aLoadCostsLittleMoreBesideTenTimesAsMany(PileUp.OPEN_STEPS_OF_AN_INSTANCE);
  }

  @Test
  @KnownBug(value = "H313-rest", fails = "work")
  void andBesideTenTimesTheGapsInASumOfThePast() {
    aLoadCostsLittleMoreBesideTenTimesAsMany(PileUp.GAPS_IN_A_SUM_OF_THE_PAST);
  }

  @Test
  void gapsThatNoRowReadsLeaveTheStore() {
    assertThat(smallRowsAfter(10 * SIZE)).isEqualTo(smallRowsAfter(0));
  }

  private static long smallRowsAfter(int gaps) {
    PileUp.Run run = PileUp.GAPS_THAT_NO_RULE_READS.piled(gaps);
    var _ = PileUp.GAPS_THAT_NO_RULE_READS.costOfTheLoad(run);
    return run.cluster.stores().of(StoringCluster.A).rows(Table.PROGRESS);
  }
}
