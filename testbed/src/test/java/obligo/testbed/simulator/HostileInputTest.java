package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.golden.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Legal rules and ledgers that do harm, and monitors that have little to spend. */
class HostileInputTest {
  private final long firstSeed = ThreadLocalRandom.current().nextLong(1L << 40);

  /**
   * All of them take minutes on two cores: run {@code ./obligo simulate --mode hostile --seeds 15}.
   */
  @Test
  void hotKeysAndSilentLedgersDelayNoCanaryAndFillNoHeap() {
    assertAttacksFail(Attack.HOT_KEY, Attack.SILENT_LEDGER);
  }

  @Test
  void floodsOfEventsKeysAndFailuresDelayNoCanaryAndFillNoHeap() {
    assertAttacksFail(Attack.ENDLESS_EPOCHS, Attack.EVER_MORE_KEYS, Attack.FLOOD_OF_FAILURES);
  }

  @Test
  void rulesOfEveryEpochThatWaitForASilentLedgerDelayNoCanary() {
    assertThat(new HostileRun(10_000_000_222L).run().violations()).isEmpty();
  }

  /** With this seed the store still has rows of the canary's instances after their verdicts. */
  @Test
  void aRuleIsNotCalledCostlyForInstancesThatHaveTheirVerdicts() {
    assertThat(new HostileRun(10_000_000_218L).run().violations()).isEmpty();
  }

  @Test
  void longDeadlinesAreRefusedBeforeTheyFillASettlerOrTheirOwner() {
    assertAttacksFail(Attack.LONG_DEADLINE, Attack.LONG_DEADLINE_AT_HOME);
  }

  @Test
  @KnownBug(value = "hot keys", fails = "but was: .VERDICTS_ARE_ON_TIME: [^:]*:[^:]*$")
  void aHotKeyAtHomeOrAtAGroupDelaysNoCanary() {
    for (Attack attack : List.of(Attack.HOT_KEY_AT_HOME, Attack.HOT_KEY_AT_A_GROUP)) {
      assertThat(new HostileRun(attack.ordinal()).run().violations()).isEmpty();
    }
  }

  @Test
  void norDoNestedWindows() {
    long seed = 2L * Attack.values().length + Attack.NESTED_WINDOWS.ordinal();

    assertThat(new HostileRun(seed).run().violations()).isEmpty();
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

  /** In this run a hub gave up on slow members again and again, and began its searches afresh. */
  @Test
  void anOwnerWithRoomForOneEventComesToRestInTimeOnALossyNetwork() {
    assertThat(Simulation.run(2290, Mode.STARVED).violations()).isEmpty();
  }

  /** Here each round trip takes seconds, and so the run needs more than the usual 300 s. */
  @Test
  void anOwnerWithRoomForOneEventKeepsGoingOnASlowNetwork() {
    assertThat(Simulation.run(448_481_113_606L, Mode.STARVED).violations()).isEmpty();
  }

  /**
   * Fresh seeds get more time in bad weather, which could hide a slower recovery from lost packets.
   * These lose a fifth of theirs. Which ones decides whether a run takes 55 s or 270, and any
   * change to any message draws others. So each scenario runs with nine draws. Only 10,254 has slow
   * ones, about one in five.
   */
  @ParameterizedTest
  @CsvSource({"10006, 0", "10228, 0", "10254, 4", "10300, 0"})
  @Timeout(300) // A monitor that spins while it waits for the log makes this hang.
  void lostPacketsCostATinyHeapNoMoreTimeThanTheyMust(long seed, int mostSlowRuns) {
    Scenario scenario = Scenario.of(seed, Mode.STARVED);
    Trouble trouble = scenario.trouble();
    List<Scenario> slow =
        LongStream.range(seed, seed + 9)
            .mapToObj(
                draw ->
                    scenario.with(
                        new Trouble(draw, trouble.setup(), trouble.weather(), trouble.faults())))
            .filter(each -> !Simulation.run(each, new Patience(180_000, 0)).violations().isEmpty())
            .toList();

    assertThat(slow.size()).as("runs of over 180 s").isLessThanOrEqualTo(mostSlowRuns);
    slow.forEach(each -> assertThat(Simulation.run(each).violations()).isEmpty());
  }

  /** In this run each turn of a group with no deadline evicted the others, and was too short. */
  @Test
  void groupsThatTakeTurnsInATinyHeapAreAllJudged() {
    assertThat(Simulation.run(946, Mode.STARVED).violations()).isEmpty();
  }

  /**
   * In this run a rule was evicted, then seemed light, and was opened again in the same instant.
   */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aRuleThatWasJustEvictedDoesNotTakeTheRoomThatIsLeftToOthers() {
    assertThat(Simulation.run(882_862_252_772L, Mode.STARVED).violations()).isEmpty();
  }

  private void assertAttacksFail(Attack... attacks) {
    Stream.of(attacks)
        .parallel()
        .forEach(
            attack -> {
              long seed = firstSeed * Attack.values().length + attack.ordinal();
              assertThat(new HostileRun(seed).run().violations()).as("seed %d", seed).isEmpty();
            });
  }

  private void assertEveryInvariantHolds(Mode mode, int seeds) {
    List<Campaign.Failure> failures = new ArrayList<>();
    var campaign = new Campaign(Optional.of(mode), failures::add);
    campaign.run(firstSeed, seeds);
    assertThat(failures).isEmpty();
    assertThat(campaign.verdicts()).isPositive();
  }
}
