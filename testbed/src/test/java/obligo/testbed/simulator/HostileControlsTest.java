package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import obligo.backtest.Budget;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * With the limits lifted, the attacks of {@link HostileInputTest} succeed. So they are strong
 * enough, and its check of the canaries can fail. {@link WeighedMonitorsTest} has the control for
 * heaps.
 */
class HostileControlsTest {
  @ParameterizedTest
  @EnumSource(names = {"HOT_KEY", "FLOOD_OF_FAILURES"})
  void withTheStepsOfAProcessorTenTimesAsFastTheyDelayTheCanary(Attack attack) {
    var longSteps = new Budget(HostileRun.BUDGET.heapBytes(), Budget.DEFAULT.workAStep());

    assertThat(new HostileRun(attack.ordinal(), longSteps, HostileRun.LIMITS).run().violations())
        .extracting(Violation::invariant)
        .contains(Invariant.VERDICTS_ARE_ON_TIME);
  }
}
