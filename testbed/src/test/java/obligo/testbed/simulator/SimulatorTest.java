package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;

/** Every run takes fresh seeds. A failure prints the command that repeats it. */
class SimulatorTest {
  private final long firstSeed = ThreadLocalRandom.current().nextLong(1L << 40);

  @Test
  void healthyClustersGiveEveryVerdictOnTime() {
    assertEveryInvariantHolds(Mode.HEALTHY, 40);
  }

  @Test
  void aSilentNodeDelaysOnlyWhatNeedsIt() {
    assertEveryInvariantHolds(Mode.SILENT, 40);
  }

  @Test
  void faultsCostTimeButNeverAVerdict() {
    assertEveryInvariantHolds(Mode.FAULTY, 160);
  }

  @Test
  void aRecoveryMayItselfBeCutShort() {
    assertEveryInvariantHolds(Mode.SIEGE, 60);
  }

  @Test
  void faultsUnderLoadCostNoVerdictEither() {
    assertEveryInvariantHolds(Mode.LOADED, 2);
  }

  @Test
  void rulesChangeAtOneEpochEverywhereWhateverGoesWrong() {
    assertEveryInvariantHolds(Mode.CHANGING, 60);
  }

  @Test
  void aSeedFixesTheWholeRun() {
    for (long seed = firstSeed; seed < firstSeed + 10; seed++) {
      assertThat(logOf(seed)).as("seed %d", seed).isEqualTo(logOf(seed));
    }
  }

  private static List<Audit.Logged> logOf(long seed) {
    Scenario scenario = Scenario.of(seed, Mode.FAULTY);
    List<Audit.Logged> copy = new ArrayList<>();
    new Run(scenario.workload().compile(), scenario.workload().batches(), scenario.trouble())
        .run(
            (log, _, _) -> {
              copy.addAll(log);
              return List.of();
            });
    return copy;
  }

  private void assertEveryInvariantHolds(Mode mode, int seeds) {
    List<Campaign.Failure> failures = new ArrayList<>();
    var campaign = new Campaign(Optional.of(mode), failures::add);
    campaign.run(firstSeed, seeds);
    assertThat(failures).isEmpty();
    assertThat(campaign.verdicts()).isPositive();
  }
}
