package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;
import obligo.backtest.Budget;
import obligo.cli.traffic.Sites;
import obligo.engine.Tuning;
import obligo.golden.KnownBug;
import obligo.model.Layout;
import obligo.testbed.oracle.RandomCase;
import org.junit.jupiter.api.Test;

/** Every run takes fresh seeds. A failure prints the command that repeats it. */
class SimulatorTest {
  private final long firstSeed = ThreadLocalRandom.current().nextLong(1L << 40);

  @Test
  void aSiteThatIsCutOffOrLostBreaksNoPromise() {
    for (Mode mode : List.of(Mode.SITES, Mode.LOST_SITE)) {
      List<Campaign.Failure> failures = new ArrayList<>();
      new Campaign(Optional.of(mode), failures::add).run(1, 12);
      assertThat(failures).isEmpty();
    }
  }

  @Test
  void hubsThatRelayForEachOtherLoseNoQuestion() {
    List<Campaign.Failure> failures = new ArrayList<>();
    var campaign = new Campaign(Optional.of(Mode.RELAYED), failures::add);

    campaign.run(0, 4);

    assertThat(failures).isEmpty();
    assertThat(campaign.verdicts()).isPositive();
  }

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

  /**
   * The largest clusters and longest texts may take minutes, so those are left to longer campaigns.
   */
  @Test
  void extremeInputsCostNoVerdict() {
    List<Campaign.Failure> failures = new ArrayList<>();
    var campaign = new Campaign(Optional.of(Mode.FAULTY), failures::add);

    LongStream.range(-firstSeed - 40, -firstSeed)
        .parallel()
        .filter(seed -> isModest(RandomCase.of(seed)))
        .forEach(seed -> campaign.run(seed, 1));

    assertThat(failures).isEmpty();
    assertThat(campaign.verdicts()).isPositive();
  }

  /** In this run a hub took a subformula's truth for fresh news, and let it wait for too long. */
  @Test
  void aSubformulaAboutAGroupIsOnTime() {
    List<Campaign.Failure> failures = new ArrayList<>();

    new Campaign(Optional.of(Mode.HEALTHY), failures::add).run(405, 1);

    assertThat(failures).isEmpty();
  }

  /** In this run a residual was unfolded in vain in every turn, and its rule was then given up. */
  @Test
  void aResidualThatCannotBeUnfoldedIsOnTimeThroughChangesOfRules() {
    List<Campaign.Failure> failures = new ArrayList<>();

    new Campaign(Optional.of(Mode.CHANGING_HEALTHY), failures::add).run(1312, 1);

    assertThat(failures).isEmpty();
  }

  @Test
  void aMembersMatchAfterItsRuleHasEndedHidesNoEarlierOne() {
    List<Campaign.Failure> failures = new ArrayList<>();

    new Campaign(Optional.of(Mode.CHANGING), failures::add).run(9174, 1);

    assertThat(failures).isEmpty();
  }

  /** In these runs a router waited for ever for a closed node to answer a message with no asks. */
  @Test
  void aCancelledForwardHoldsNoWatermarkBack() {
    List<Campaign.Failure> failures = new ArrayList<>();
    var campaign = new Campaign(Optional.of(Mode.FAULTY), failures::add);

    LongStream.of(-9_973, -19_733).forEach(seed -> campaign.run(seed, 1));

    assertThat(failures).isEmpty();
  }

  @Test
  void aClusterWithTinyHeapsFinishesBeforeTheClose() {
    assertEveryInvariantHolds(Mode.CRAMPED, 20);
  }

  @Test
  @KnownBug(
      value = "lossy load",
      race = true,
      fails =
          "but was: (?!.*seed \\d+ broke (?!NOTHING_SAVED_IS_DROPPED|NO_MONITOR_FAILS: the run does not end))")
  void faultsUnderLoadCostNoVerdictEither() {
    assertEveryInvariantHolds(Mode.LOADED, 2);
  }

  @Test
  void rulesChangeAtOneEpochEverywhereWhateverGoesWrong() {
    assertEveryInvariantHolds(Mode.CHANGING, 60);
  }

  @Test
  void aChangeMayDeclareAnEventThatJournalsAlreadyHold() {
    assertEveryInvariantHolds(Mode.DECLARING, 20);
  }

  @Test
  void aRendezvousSpeaksOnlyForWhatItWasFed() {
    assertEveryInvariantHolds(Mode.RENDEZVOUS, 60);
  }

  @Test
  void aGroupsMembersMayCrashOrLagJustAfterABurst() {
    assertEveryInvariantHolds(Mode.GROUPS, 200);
  }

  @Test
  void noVerdictWaitsForMoreNewsWhateverIsOutOfStep() {
    assertEveryInvariantHolds(Mode.SKEWED, 20);
  }

  @Test
  void aRendezvousIsOnTime() {
    assertEveryInvariantHolds(Mode.RENDEZVOUS_HEALTHY, 15);
  }

  @Test
  void aSilentMemberOfARendezvousDelaysOnlyWhatNeedsIt() {
    assertEveryInvariantHolds(Mode.RENDEZVOUS_SILENT, 15);
  }

  @Test
  void norALongCountThatTheOtherMembersHaveBroken() {
    assertEveryInvariantHolds(Mode.RENDEZVOUS_SILENT, 1_010_298_879_220L, 1);
  }

  /** Random seeds hardly ever have a hub with no nodes and no rules that stalls just then. */
  @Test
  void journalsWaitForAnIdleHubThatHasJustBeenGivenARule() {
    RandomCase any = RandomCase.lengthy(1);
    String old = "rule r0 on t: tick at all expect tick at here";
    var before = new RandomCase(any.topology(), List.of(old), any.batches());
    var after =
        new RandomCase(
            any.topology(), List.of(old, "rule r1 on epoch expect not open at all"), any.batches());
    var layout = new Layout(Collections.nCopies(any.batches().size(), 0), 2);
    var sites = new Sites(Collections.nCopies(layout.participants(), 0));
    var forgetful = new Tuning(Ledger.EPOCH_MS, Tuning.ADAPTIVE, 1);
    var stall = new Fault(3_500, 30_000, new Fault.Pause(layout.ownerOfGlobalRule("r1"), false));
    var trouble =
        new Trouble(
            1,
            new Trouble.Setup(layout, sites, true, forgetful, Budget.DEFAULT),
            Weather.CALM,
            List.of(stall));
    var changes = List.of(new Operators.Change(3_000, after, true));

    Run.Result result = Simulation.run(new Scenario(Mode.CHANGING, before, trouble, changes));
    assertThat(result.violations()).isEmpty();
    assertThat(result.changes()).isOne();
  }

  /** The ledgers begin while the change is being made, so its first epoch is over at once. */
  @Test
  void aVersionThatStartsWithNoMarginIsOnTime() {
    assertThat(Simulation.run(-8311724, Mode.CHANGING_HEALTHY).violations()).isEmpty();
  }

  /** In this run the hubs followed the ledger past the change's limit, and had to start again. */
  @Test
  void aLedgerThatLeapsDuringAChangeDelaysNoRuleOfAHub() {
    assertThat(Simulation.run(2053, Mode.CHANGING_HEALTHY).violations()).isEmpty();
  }

  /**
   * In this run each new obligation held the router's watermark below the epoch that it was due.
   */
  @Test
  void obligationsThatLookBackDoNotHoldUpTheOnesBeforeThem() {
    assertThat(Simulation.run(1260, Mode.CHANGING_HEALTHY).violations()).isEmpty();
  }

  /** In these runs each leap made a feed skip, and its rendezvous give back all that waited. */
  @Test
  void aLedgerThatLeapsKeepsItsFeedsWhole() {
    assertThat(Simulation.run(940_478, Mode.RENDEZVOUS_HEALTHY).violations()).isEmpty();
    assertThat(Simulation.run(941_191, Mode.RENDEZVOUS_HEALTHY).violations()).isEmpty();
  }

  /** In this run a restate decided an instance, and its verdict waited like fresh news. */
  @Test
  void whatARestateDecidesIsOnTime() {
    assertThat(Simulation.run(8_107_256, Mode.HEALTHY).violations()).isEmpty();
  }

  /** In this run a new feed's history was not asked for until a message was due, and held it up. */
  @Test
  void aNewFeedHoldsUpNoAnswer() {
    assertThat(Simulation.run(32_002_705, Mode.HEALTHY).violations()).isEmpty();
  }

  /** In this run a closed node always owed its router an answer, so nobody heard of the close. */
  @Test
  void aCloseIsToldThoughNewObligationsKeepComing() {
    assertThat(Simulation.run(8_001_034, Mode.HEALTHY).violations()).isEmpty();
  }

  /** In this run a verdict waited for the end of an epoch that its ledger had already sealed. */
  @Test
  void aNodeWhoseLedgerSealsAheadIsOnTime() {
    assertThat(Simulation.run(8_002_029, Mode.HEALTHY).violations()).isEmpty();
  }

  /** In these runs a router's watermark waited for a node that had been asked with no hurry. */
  @Test
  void anOldObligationDoesNotWaitBehindAFreshOne() {
    for (long seed : List.of(8_101_255L, 8_203_508L, 50_004_527L, 50_005_016L)) {
      assertThat(Simulation.run(seed, Mode.HEALTHY).violations()).as("seed %d", seed).isEmpty();
    }
  }

  /** In this run it waited for a node that was sent nothing, and whose ledger had sealed ahead. */
  @Test
  void norBehindOneThatWasCancelled() {
    assertThat(Simulation.run(60_000_985, Mode.HEALTHY).violations()).isEmpty();
  }

  /** In this run fresh events decided an instance just before the answer that had proved it. */
  @Test
  void aRecordLeavesInTimeForTheOldestAnswerThatHasCome() {
    assertThat(Simulation.run(51_000_408, Mode.CHANGING_HEALTHY).violations()).isEmpty();
  }

  /** In this run the network garbled a packet's header, and not its message. */
  @Test
  void onlyMessagesAreGarbled() {
    assertThat(Simulation.run(700_800_000_087L, Mode.GROUPS).violations()).isEmpty();
  }

  @Test
  void aSeedFixesTheWholeRun() {
    for (long seed = firstSeed; seed < firstSeed + 10; seed++) {
      assertThat(logOf(seed)).as("seed %d", seed).isEqualTo(logOf(seed));
    }
  }

  private static boolean isModest(RandomCase workload) {
    return workload.batches().size() < 20
        && workload.batches().stream()
            .flatMap(List::stream)
            .flatMap(batch -> batch.events().stream())
            .flatMap(event -> Arrays.stream(event.texts()))
            .allMatch(text -> text.length() < 100_000);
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
    assertEveryInvariantHolds(mode, firstSeed, seeds);
  }

  private static void assertEveryInvariantHolds(Mode mode, long firstSeed, int seeds) {
    List<Campaign.Failure> failures = new ArrayList<>();
    var campaign = new Campaign(Optional.of(mode), failures::add);
    campaign.run(firstSeed, seeds);
    assertThat(failures).isEmpty();
    assertThat(campaign.verdicts()).isPositive();
  }
}
