package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import obligo.engine.paths.WorkPath;
import obligo.golden.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs of {@link Mode#CROSSED}. Their seeds are fixed, since a few in 10,000 meet a known bug. */
class CrossedTest {
  @Test
  void anyRulesKeepEveryPromiseOnEveryPathUnderAnyFaults() {
    List<Run.Result> runs = LongStream.range(1, 200).parallel().mapToObj(CrossedTest::run).toList();

    assertThat(runs).flatMap(Run.Result::violations).isEmpty();
    assertThat(runs).flatMap(Run.Result::paths).contains(WorkPath.values());
  }

  /** Each fails without one of the guards that {@code tools/guards.txt} lists for this mode. */
  @ParameterizedTest
  @ValueSource(
      longs = {1002, 1004, 1010, 1014, 1101, 1244, 1908, 2012, 2013, 2015, 2018, 2021, 2043, 2587})
  void aSeedThatNeedsAGuardKeepsEveryPromise(long seed) {
    assertThat(run(seed).violations()).isEmpty();
  }

  /** In each, an obligation or an answer paid the same wait twice. */
  @ParameterizedTest
  @ValueSource(longs = {1285, 81003788, 81016642, 93004157, 93007209, 93007534, 93013639})
  void aSeedThatWasLateIsOnTime(long seed) {
    assertThat(run(seed).violations()).isEmpty();
  }

  @Test
  void questionsThatARouterHadNoRoomForAreAnsweredWhileTheLedgersPause() {
    Scenario scenario = Crossing.of(7_002_544).scenario();

    assertThat(Simulation.run(scenario, new Patience(60_000, 0)).violations()).isEmpty();
  }

  @Test
  void rulesThatLeaveTheJournalTogetherAreNotEvictedForEver() {
    assertThat(run(7740048).violations()).isEmpty();
  }

  @Test
  void youngInstancesOfALostStoreAreAskedAgainWhileTheLedgersPause() {
    assertThat(run(76_201_982).violations()).isEmpty();
  }

  @Test
  void instancesOfARuleThatHasEndedAreUndecidedSoonThoughTheyShareAnObligation() {
    assertThat(run(76_231_125).violations()).isEmpty();
  }

  @Test
  void andThoughNoneOfTheirAtomsIsReadWithoutEnd() {
    assertThat(run(76_117_375).violations()).isEmpty();
  }

  /** It ends close to the run's limit, so any change of timing may tip it. */
  @Test
  @KnownBug(value = "slow search", fails = "NOTHING_SAVED_IS_DROPPED", race = true)
  void aSearchOfABusyPastEndsInTime() {
    assertThat(run(76_231_875).violations()).isEmpty();
  }

  @Test
  void anInstanceThatAGroupsStateDecidesIsNotUndecided() {
    assertThat(run(89_004_709).violations()).isEmpty();
  }

  @Test
  void aRestartedMembersStateIsNotTakenForOff() {
    Scenario drawn = Scenario.of(89_004_709, Mode.CROSSED);
    List<String> rules = new ArrayList<>(drawn.workload().rules());
    rules.set(
        0,
        "rule r0 on t: open at all"
            + " expect (eventually[0,10] (nodes(live(unit == t.key) at back) >= 2))");
    Scenario counting = drawn.with(drawn.workload().with(rules, drawn.workload().batches()));

    assertThat(Simulation.run(counting).violations()).isEmpty();
  }

  @Test
  @KnownBug(value = "waits for the close", fails = "NO_VERDICT_WAITS_FOR_THE_CLOSE")
  void aDecidedInstanceDoesNotWaitForTheClose() {
    assertThat(run(89_009_913).violations()).isEmpty();
  }

  private static Run.Result run(long seed) {
    return Simulation.run(seed, Mode.CROSSED);
  }
}
