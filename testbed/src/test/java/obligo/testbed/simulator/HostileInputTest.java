package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import obligo.monitor.Budget;
import org.junit.jupiter.api.Test;

/** Legal rules and ledgers that do harm, and monitors that have little to spend. */
class HostileInputTest {
  private final long firstSeed = ThreadLocalRandom.current().nextLong(1L << 40);

  /**
   * All of them take minutes on two cores: run {@code ./obligo simulate --mode hostile --seeds 11}.
   */
  @Test
  void hotKeysAndSilentLedgersDelayNoCanaryAndFillNoHeap() {
    Stream.of(Attack.HOT_KEY, Attack.SILENT_LEDGER)
        .parallel()
        .forEach(
            attack -> {
              long seed = firstSeed * Attack.values().length + attack.ordinal();
              assertThat(new HostileRun(seed).run().violations()).as("seed %d", seed).isEmpty();
            });
  }

  /** With this seed the owner learns from a settler's answer that the rule was given up. */
  @Test
  void aSubformulaThatWasGivenUpIsNotBlamedOnAGap() {
    assertThat(new HostileRun(Attack.DENSE_MATCHES.ordinal()).run().violations()).isEmpty();
  }

  @Test
  void workThatIsPutOffCostsNoVerdict() {
    assertEveryInvariantHolds(Mode.STARVED, 12);
  }

  @Test
  void withTooLargeABudgetTheAttacksSucceed() {
    var lavish = new Budget(1L << 50, 10_000_000, 10_000_000);

    assertThat(new HostileRun(Attack.HOT_KEY.ordinal(), lavish).run().violations())
        .extracting(Violation::invariant)
        .contains(Invariant.VERDICTS_ARE_ON_TIME);
    assertThat(new HostileRun(Attack.SILENT_LEDGER.ordinal(), lavish).run().violations())
        .extracting(Violation::invariant)
        .contains(Invariant.HEAPS_ARE_BOUNDED);
  }

  private void assertEveryInvariantHolds(Mode mode, int seeds) {
    List<Campaign.Failure> failures = new ArrayList<>();
    var campaign = new Campaign(Optional.of(mode), failures::add);
    campaign.run(firstSeed, seeds);
    assertThat(failures).isEmpty();
    assertThat(campaign.verdicts()).isPositive();
  }
}
