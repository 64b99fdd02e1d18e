package obligo.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import obligo.golden.KnownBug;
import obligo.language.Circumstances;
import obligo.language.LookBacks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The test plays both partitions. Each has been granted the epochs before 600. */
class ControlServerTest {
  private final List<Proposal.Outcome> outcomes = new ArrayList<>();
  private ControlState state = new ControlState(Samples.FIRST);
  private long nowMs;
  private long commands;
  private ControlServer server = lead(Samples.ROSTER);

  ControlServerTest() {
    report(0, ChainMark.NONE, 0, false);
    report(1, ChainMark.NONE, 0, false);
  }

  @Test
  void aChangeStartsAfterAllThatWasGranted() {
    propose("second");
    expectChange(0, 70);
    assertThat(outcomes).isEmpty();
    expectChange(1, 60);

    assertThat(outcomes).containsExactly(new Proposal.Enacted(2, 600));
    assertThat(state.grantOf(1).limit()).isEqualTo(600);
    assertThat(state.grantOf(1).version()).isEqualTo(2);
  }

  @Test
  @KnownBug(value = "W53", fails = "to be less than: 700L")
  void aChangeNeedNotWaitForAVersionThatTheFirstReleasePutFarAhead() {
    var far = new RuleVersion(2, 600, 78_000_000, Samples.changeTo("second"));
    state = state.apply(state.command(List.of(new ControlRecord.RulesChanged(far))));
    server = lead(Samples.ROSTER);

    server.amend(
        new Proposal(2, Samples.changeTo("third"), LookBacks.NONE, 0), nowMs, outcomes::add);
    expectChange(0, 70);
    expectChange(1, 60);

    assertThat(((Proposal.Enacted) outcomes.getFirst()).start()).isLessThan(700);
  }

  @Test
  void aPartitionThatIsSlowOrDeadKeepsItsGrantAndStopsNoChange() {
    propose("second");
    expectChange(0, 70);
    pass(ControlServer.PATIENCE_MS);

    assertThat(outcomes).containsExactly(new Proposal.Enacted(2, 600));
  }

  @Test
  void aPartitionThatExpectedAnEarlierChangeIsAwaited() {
    ChainMark earlier = state.grantOf(1).mark();
    expectChange(1, 60);
    server = lead(Samples.ROSTER);

    propose("second");
    expectChange(0, 70);
    report(1, earlier, 60, true);
    assertThat(outcomes).isEmpty();
    pass(ControlServer.PATIENCE_MS);

    assertThat(outcomes).containsExactly(new Proposal.Enacted(2, 600));
  }

  /** A new hub does not know how far its owners had told the old one that they were. */
  @Test
  void aPartitionThatExpectedAChangeInVainGetsItsGrantAgainThoughItWantsLess() {
    var standing =
        new PartitionStanding(++commands, 1, state.grantOf(0).mark(), 70, true, 20, false, 0);
    server.receive(
        new PartitionReport(0, standing, 500, false, null, Lineage.NONE), nowMs, _ -> {});
    pass(0);

    assertThat(state.grantOf(0).follows()).isEqualTo(standing.grant());
    assertThat(state.grantOf(0).limit()).isEqualTo(600);
  }

  @Test
  void aChangeFailsIfNoPartitionAnswers() {
    propose("second");
    pass(ControlServer.PATIENCE_MS);

    assertThat(outcomes).singleElement().isInstanceOf(Proposal.Failed.class);
    assertThat(state.rulebook().version()).isEqualTo(1);
  }

  @Test
  void aSuccessorGivesARepeatedProposalTheSameAnswerAndRefusesARival() {
    propose("second");
    expectChange(0, 70);
    expectChange(1, 60);
    server = lead(Samples.ROSTER);
    propose("second");
    propose("rival");

    var enacted = new Proposal.Enacted(2, 600);
    assertThat(outcomes).containsExactly(enacted, enacted, new Proposal.Stale(2));
  }

  @Test
  void aRepeatGetsTheSameAnswerThoughTheLedgersHaveMovedOn() {
    for (long present = 7; present < 9; present++) {
      byte[] text =
          Samples.amendmentTo("second").madeIn(new Circumstances(present, Map.of())).bytes();
      server.amend(new Proposal(1, text, LookBacks.NONE, 0), nowMs, outcomes::add);
      expectChange(0, 70);
      expectChange(1, 60);
    }

    assertThat(outcomes).hasSize(2).containsOnly(new Proposal.Enacted(2, 600));
  }

  @Test
  void aLeaderThatWasStartedWithOtherSeatsGrantsNothing() {
    EpochGrant before = state.grantOf(0);
    server = lead(new Roster(List.of("a"), Samples.ROSTER.seats(), Samples.LOGS.reversed()));
    expectChange(0, 70);

    assertThat(state.grantOf(0)).isEqualTo(before);
    assertThat(server.whyUnavailable(nowMs).orElseThrow()).contains("other seats");
  }

  @Test
  void aHubThatStartsGetsNoTermsUntilItsCommandsAreInTheLog() {
    List<Runnable> commits = new ArrayList<>();
    server =
        new ControlServer(
            state,
            Samples.ROSTER,
            1,
            nowMs,
            (command, done) -> commits.add(() -> done.accept(state.apply(command))));
    List<ControlAnswer> answers = new ArrayList<>();
    var standing = new PartitionStanding(50, 1, state.grantOf(0).mark(), 600, false, 0, false, 0);

    server.receive(
        new PartitionReport(0, standing, 600, true, null, Lineage.NONE), nowMs, answers::add);
    pass(0);
    assertThat(answers).isEmpty();
    commits.getFirst().run();
    pass(0);

    assertThat(answers).singleElement().isInstanceOf(ControlAnswer.Terms.class);
  }

  @ParameterizedTest
  @CsvSource({"500", "1250"})
  void aHubThatReportsFasterThanTheLogCommitsGetsTermsForWhatIsConfirmed(int commitMs) {
    assertThat(answersDuringACommitOf(commitMs))
        .singleElement()
        .isInstanceOfSatisfying(
            ControlAnswer.Terms.class, terms -> assertThat(terms.confirmed()).isEqualTo(50));
  }

  @ParameterizedTest
  @CsvSource({"3500", "12000"})
  void soDoesOneWhoseOtherCallsTimeOutMeanwhile(int commitMs) {
    List<ControlAnswer> answers = answersDuringACommitOf(commitMs);

    assertThat(answers.getFirst()).isInstanceOf(ControlAnswer.Refusal.class);
    assertThat(answers).filteredOn(ControlAnswer.Terms.class::isInstance).hasSize(1);
  }

  private List<ControlAnswer> answersDuringACommitOf(int commitMs) {
    List<Runnable> commits = new ArrayList<>();
    server =
        new ControlServer(
            state,
            Samples.ROSTER,
            1,
            nowMs,
            (command, done) -> commits.add(() -> done.accept(state.apply(command))));
    List<ControlAnswer> answers = new ArrayList<>();
    for (int sent = 0; sent < commitMs / 250; sent++) {
      var standing =
          new PartitionStanding(50L + sent, 1, state.grantOf(0).mark(), 600, false, 0, false, 0);
      server.receive(
          new PartitionReport(0, standing, 600, true, null, Lineage.NONE), nowMs, answers::add);
      pass(250);
    }
    commits.getFirst().run();
    pass(0);
    return answers;
  }

  @Test
  void aGrantIsKeptBackIfAWitnessIsAheadOfIt() {
    List<Runnable> commits = new ArrayList<>();
    server =
        new ControlServer(
            state,
            Samples.ROSTER,
            1,
            nowMs,
            (command, done) -> commits.add(() -> done.accept(state.apply(command))));
    List<ControlAnswer> answers = new ArrayList<>();
    var standing = new PartitionStanding(50, 1, state.grantOf(0).mark(), 600, false, 0, false, 0);
    server.receive(
        new PartitionReport(0, standing, 900, false, null, Lineage.NONE), nowMs, answers::add);
    pass(0);

    server.witnessed("a", new ControlPosition(1, new ChainMark(1_000, 0)));
    commits.getFirst().run();
    pass(PartitionReport.EVERY_MS);

    assertThat(answers).singleElement().isInstanceOf(ControlAnswer.Refusal.class);
  }

  /** Partition 0 has the control log's second version, which begins at 600. */
  @ParameterizedTest
  @CsvSource({"'', 600, true", "'', 601, false", "second, 900, true", "undone, 900, false"})
  void aLossIsAcceptedOnlyIfAllHaveTheSameRulesForEachEpoch(
      String rule, long limit, boolean agree) {
    propose("second");
    expectChange(0, 70);
    expectChange(1, 60);
    server.witnessed("a", new ControlPosition(1, new ChainMark(1_000, 0)));
    pass(0);
    List<Optional<String>> answers = new ArrayList<>();

    server.acceptLoss(
        new LossAcceptance(5_000, new LossSurvey(900, Map.of()), false, answers::add));
    reportWithLineage(0, "second", 900);
    reportWithLineage(1, rule, limit);
    pass(0);

    assertThat(state.haltReason().isEmpty()).isEqualTo(agree);
    if (!agree) {
      assertThat(answers.getFirst().orElseThrow())
          .startsWith("partition 1 and the control log have other rules");
    }
  }

  @ParameterizedTest
  @CsvSource({"900, true, 900", "900, false, -1", "-1, true, -1"})
  void lostVerdictsAreBoundedOnlyIfAllHaveAnsweredAndHearNoOldMachine(
      long present, boolean areShutOut, long readThrough) {
    var survey =
        new LossSurvey(
            present,
            present < 0 ? List.of("a") : List.of(),
            areShutOut ? List.of() : List.of("b"),
            Map.of());
    var givingUp = new LossAcceptance(5_000, survey, true, _ -> {});

    assertThat(givingUp.of(0, state).readThrough().orElse(-1)).isEqualTo(readThrough);
    assertThat(givingUp.whyToWait()).isEmpty();
    assertThat(new LossAcceptance(5_000, survey, false, _ -> {}).whyToWait().isPresent())
        .isEqualTo(readThrough < 0);
  }

  private void reportWithLineage(int partition, String rule, long limit) {
    Lineage lineage =
        rule.isEmpty()
            ? Lineage.NONE
            : Lineage.NONE.with(new RuleVersion(2, 600, 600, Samples.changeTo(rule)));
    var standing =
        new PartitionStanding(
            ++commands, lineage.version(), new ChainMark(900, 0), limit, false, limit, false, 0);
    server.receive(
        new PartitionReport(partition, standing, limit, false, null, lineage), nowMs, _ -> {});
  }

  private ControlServer lead(Roster roster) {
    return new ControlServer(
        state,
        roster,
        1,
        nowMs,
        (command, whenCommitted) -> {
          state = state.apply(command);
          whenCommitted.accept(state);
        });
  }

  private void propose(String rule) {
    server.amend(new Proposal(1, Samples.changeTo(rule), LookBacks.NONE, 0), nowMs, outcomes::add);
    pass(0);
  }

  private void expectChange(int partition, long limit) {
    report(partition, state.grantOf(partition).mark(), limit, true);
  }

  private void report(int partition, ChainMark grant, long limit, boolean expectsChange) {
    var standing = new PartitionStanding(++commands, 1, grant, limit, expectsChange, 0, false, 0);
    server.receive(
        new PartitionReport(partition, standing, 600, false, null, Lineage.NONE), nowMs, _ -> {});
    pass(0);
  }

  private void pass(long ms) {
    nowMs += ms;
    server.step(nowMs);
  }
}
