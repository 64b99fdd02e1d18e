package obligo.testbed.simulator;

import static obligo.model.Verdict.BROKEN;
import static obligo.model.Verdict.MET;
import static obligo.testbed.simulator.RestorableCluster.BANK;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.control.ControlState;
import obligo.control.LossSurvey;
import obligo.formats.ByteReader;
import obligo.golden.KnownBug;
import obligo.language.Rulebook;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import obligo.testbed.simulator.RestorableCluster.Copy;
import obligo.testbed.simulator.RestorableCluster.Logged;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A log is lost after its nodes' journals have been trimmed, and an operator accepts that. */
class AcceptedLossTest {
  /** The rule "t" belongs to the hub of partition 1. */
  private static final String RULES =
      """
      rule paid on s: sale at tills expect eventually[0,%d] paid(id == s.id) at bank
      rule kept on s: sale(id == 5) at tills expect always[0,2000] not refund(id == s.id) at bank
      rule t on epoch expect paid at bank
      """;

  private final RestorableCluster cluster = new RestorableCluster(RULES.formatted(2));

  /** All that subscribers were given and the log has lost. */
  private final List<Logged> lost = new ArrayList<>();

  AcceptedLossTest() {
    IntStream.rangeClosed(0, BANK).forEach(node -> cluster.virtual.journal(node).retain(0));
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 20", "1, 0", "1, 20"})
  void aPartitionGoesOnFromAboveItsGrantAndTheOtherLosesNothing(int partition, int epochsInCopy) {
    cluster.trade(epochsInCopy);
    Copy copy = cluster.copy(partition);
    long start = cluster.change(RULES.formatted(1));
    cluster.trade(1_200);
    long present = cluster.epoch();

    loseAndAccept(copy);
    cluster.trade(1_000);

    assertGoesOnFrom(present + 600, partition, BROKEN);
    assertGoesOnFrom(start, 1 - partition, BROKEN);
    assertThat(cluster.verdicts("kept", partition, 0, 10)).containsExactly(MET);
    assertThat(cluster.verdicts("kept", 1 - partition, 0, 10)).containsExactly(MET);
  }

  @Test
  void theSameCopyHaltsAgainOnceThePartitionHasGoneOn() {
    cluster.trade(20);
    Copy copy = cluster.copy(1);
    for (int losses = 0; losses < 2; losses++) {
      cluster.trade(700);
      loseAndAccept(copy);
    }
    cluster.trade(700);

    assertGoesOnFrom(cluster.epoch() - 100, 1, MET);
  }

  @Test
  void soItDoesIfNoOwnerRemembersItsLease() {
    cluster.trade(20);
    Copy copy = cluster.copy(1);
    cluster.trade(100);
    loseAndAccept(copy);
    cluster.trade(100);

    cluster.restore(copy);
    cluster.restartAll();
    restartHaltedHubs(copy);
    cluster.rest();
    cluster.virtual.control().acceptLoss(cluster.epoch());
    restartHaltedHubs(copy);
    cluster.trade(700);

    assertGoesOnFrom(cluster.epoch() - 100, 1, MET);
  }

  @Test
  void aControlLogThatIsLostWithAllPartitionsGoesOnFromThePresentUnderTheRulesOfItsCopy() {
    cluster.trade(20);
    byte[] control = cluster.virtual.control().copy();
    Copy[] log = cluster.copyTheLog();
    cluster.change(RULES.formatted(1));
    cluster.trade(1_200);
    long present = cluster.epoch();

    cluster.virtual.control().restoreBeforeAWitness(control);
    loseAndAccept(log);
    cluster.change(RULES.formatted(3));
    cluster.trade(700);

    assertGoesOnFrom(present, 0, MET);
    assertGoesOnFrom(present, 1, MET);
  }

  @Test
  void oneThatIsLostAloneGetsItsVersionsBackAndNoVerdictIsLost() {
    cluster.trade(20);
    byte[] control = cluster.virtual.control().copy();
    long start = cluster.change(RULES.formatted(1));
    cluster.trade(1_200);

    cluster.virtual.control().restore(control);
    loseAndAccept();
    cluster.virtual.control().lead(0);
    cluster.trade(1_000);

    assertGoesOnFrom(start, 0, BROKEN);
    assertGoesOnFrom(start, 1, BROKEN);
    assertThat(cluster.verdicts("kept", 1, 0, 10)).containsExactly(MET);
  }

  @Test
  void norDoesItForgetThatAPartitionLacksVerdicts() {
    cluster.trade(20);
    byte[] control = cluster.virtual.control().copy();
    Copy copy = cluster.copy(1);
    cluster.trade(100);
    loseAndAccept(copy);
    cluster.trade(700);

    cluster.virtual.control().restore(control);
    loseAndAccept();

    assertThat(cuts()).containsExactly(0L, 170L);
  }

  @Test
  void anInstanceThatCouldNotYetHaveBeenDecidedKeepsItsVerdict() {
    cluster.trade(20);
    Copy copy = cluster.copy(0);
    cluster.trade(100);

    loseAndAccept(copy);
    cluster.trade(2_000);
    cluster.rest();

    assertThat(cluster.verdicts("kept", 1, 0, 10)).containsExactly(MET);
    assertThat(cluster.verdicts("kept", 0, 0, 10))
        .as("that was open at the loss")
        .containsExactly(MET);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void noEpochIsJudgedTwiceIfOnlyAnotherPartitionKnowsHowFarTheNodesHadCome(int partition) {
    IntStream.rangeClosed(0, BANK).forEach(node -> cluster.virtual.journal(node).retain(6_000));
    cluster.trade(20);
    byte[] control = cluster.virtual.control().copy();
    Copy copy = cluster.copy(partition);
    cluster.trade(1_200);
    long present = cluster.epoch();
    assertThat(cluster.verdicts("paid", partition, 1_210, 1_211)).hasSize(1);

    cluster.virtual.control().restoreBeforeAWitness(control);
    loseAndAcceptAt(20, copy);
    cluster.trade(1_000);

    assertThat(cluster.verdicts("paid", partition, 20, present)).as("logged again").isEmpty();
    assertGoesOnFrom(present + 600, partition, MET);
    assertGoesOnFrom(0, 1 - partition, MET);
  }

  @Test
  void aPartitionWhoseNodesHaveClosedPutsNoCutOutOfReach() {
    cluster.trade(20);
    byte[] control = cluster.virtual.control().copy();
    Copy copy = cluster.copy(0);
    cluster.trade(1_100);
    cluster.retire(1);
    cluster.trade(100);
    long present = cluster.epoch();

    cluster.virtual.control().restoreBeforeAWitness(control);
    loseAndAcceptAt(20, copy);
    cluster.trade(700);

    assertThat(cluster.verdicts("paid", 0, present + 600, present + 690)).hasSize(90);
  }

  @ParameterizedTest(name = "its node has closed: {0}")
  @ValueSource(booleans = {false, true})
  void anotherPartitionMovesNoCutWhileTheJournalsAreSound(boolean hasClosed) {
    cluster.trade(20);
    byte[] control = cluster.virtual.control().copy();
    Copy copy = cluster.copy(0);
    cluster.trade(1_100);
    if (hasClosed) {
      cluster.retire(1);
    }
    cluster.trade(100);
    long present = cluster.epoch();

    cluster.virtual.control().restoreBeforeAWitness(control);
    loseAndAccept(copy);
    cluster.trade(100);

    assertThat(cluster.verdicts("paid", 0, present, present + 90)).hasSize(90).containsOnly(MET);
  }

  /** Only the journal of till 1 has gone back, and partition 0 has none of its verdicts. */
  @Test
  void norDoesItWhileThoseOfTheLostPartitionAreSound() {
    cluster.trade(20);
    byte[] control = cluster.virtual.control().copy();
    Copy copy = cluster.copy(0);
    cluster.trade(1_200);
    long present = cluster.epoch();
    sellAt(List.of(1), present, present + 300);

    cluster.virtual.control().restoreBeforeAWitness(control);
    loseAndAcceptAt(present, Map.of(0, acknowledged(0, BANK)), copy);
    sellAt(List.of(0, BANK), present, present + 300);
    sellAt(List.of(0, 1, BANK), present + 300, present + 1_100);

    assertThat(cluster.verdicts("paid", 0, present + 1_000, present + 1_050)).hasSize(50);
    assertThat(cluster.verdicts("paid", 0, present, present + 300))
        .as("sent after the loss")
        .hasSize(300);
  }

  /** The journals' new monitors know no more than the copy, from which they may have a lease. */
  @Test
  void monitorsThatRememberNoLostEpochVouchForNoJournal() {
    cluster.trade(20);
    cluster.rest();
    byte[] control = cluster.virtual.control().copy();
    Copy copy = cluster.copy(0);
    long inTheCopy = acknowledged(0, BANK);
    cluster.trade(500);

    cluster.virtual.control().restoreBeforeAWitness(control);
    loseAndAcceptAt(20, Map.of(0, inTheCopy), copy);

    assertThat(cuts().getFirst()).isGreaterThanOrEqualTo(cluster.epoch());
  }

  /** The hub of partition 1 has judged "t" by the bank's epochs, which have been lost too. */
  @Test
  void norDoSoundJournalsBoundAHubsOwnRules() {
    long present = loseAHubsOwnRuleWithTheBanksLastEpochs();

    assertThat(cuts().getLast()).isGreaterThanOrEqualTo(present + 300);
  }

  @Test
  @KnownBug(value = "needless-cut-rest", fails = "sent after the loss")
  void butThoseDoNotMoveTheCutOfItsNodes() {
    long present = loseAHubsOwnRuleWithTheBanksLastEpochs();
    sellAt(List.of(0, 1), present, present + 300);

    assertThat(cluster.verdicts("paid", 1, present, present + 200))
        .as("sent after the loss")
        .hasSize(200);
  }

  /** Returns the first of those epochs. */
  private long loseAHubsOwnRuleWithTheBanksLastEpochs() {
    cluster.trade(20);
    byte[] control = cluster.virtual.control().copy();
    Copy copy = cluster.copy(1);
    cluster.trade(200);
    long present = cluster.epoch();
    sellAt(List.of(BANK), present, present + 300);
    assertThat(cluster.verdicts("t", VerdictSink.NONE, present, present + 300)).isNotEmpty();

    cluster.virtual.control().restoreBeforeAWitness(control);
    loseAndAcceptAt(present, Map.of(1, acknowledged(1)), copy);
    return present;
  }

  @Test
  @KnownBug(value = "judged-twice", fails = "logged again")
  void noEpochIsJudgedTwiceThoughNoJournalKnowsHowFarItHadCome() {
    cluster.trade(20);
    byte[] control = cluster.virtual.control().copy();
    Copy[] log = cluster.copyTheLog();
    cluster.trade(200);
    assertThat(cluster.verdicts("paid", 0, 210, 211)).hasSize(1);

    cluster.virtual.control().restoreBeforeAWitness(control);
    loseAndAcceptAt(20, log);
    cluster.trade(20);

    assertThat(cluster.verdicts("paid", 0, 210, 211)).as("logged again").isEmpty();
  }

  @ParameterizedTest(name = "{0} epochs after the change")
  @ValueSource(ints = {0, 100})
  void aHaltedPartitionGoesOnWithTheControlLogThoughItsCopyHasChangedRules(int epochs) {
    cluster.trade(20);
    cluster.change(RULES.formatted(1));
    cluster.trade(epochs);
    byte[] control = cluster.virtual.control().copy();
    Copy copy = cluster.copy(0);
    cluster.trade(1_200);
    long present = cluster.epoch();

    cluster.virtual.control().restoreBeforeAWitness(control);
    loseAndAccept(copy);
    cluster.trade(900);

    assertThat(cluster.virtual.whyHalted(0)).isEmpty();
    assertGoesOnFrom(present, 0, BROKEN);
    assertThat(cluster.verdicts("kept", 1, 0, 10)).containsExactly(MET);
  }

  private List<Long> cuts() {
    Rulebook first = Rulebook.of(cluster.virtual.plan().ruleSet());
    return ControlState.load(first, new ByteReader(cluster.virtual.control().copy())).cuts();
  }

  private long acknowledged(int... nodes) {
    return IntStream.of(nodes)
        .mapToLong(
            it -> cluster.virtual.leader(it).orElseThrow().monitor().status().loggedThrough() + 1)
        .min()
        .orElseThrow();
  }

  private void sellAt(List<Integer> nodes, long from, long end) {
    for (long epoch = from; epoch < end; epoch++) {
      Batch sale = Batch.sealed(epoch, List.of(new Event(0, new long[] {epoch}, Event.NO_TEXTS)));
      nodes.forEach(node -> cluster.virtual.save(node, sale));
      cluster.virtual.runFor(Ledger.EPOCH_MS);
    }
    cluster.rest();
  }

  private void loseAndAccept(Copy... copies) {
    loseAndAcceptAt(cluster.epoch(), copies);
  }

  /** The journals say that they have not ended that epoch. */
  private void loseAndAcceptAt(long present, Copy... copies) {
    loseAndAcceptAt(present, Map.of(), copies);
  }

  private void loseAndAcceptAt(long present, Map<Integer, Long> acknowledged, Copy... copies) {
    List<Logged> before = new ArrayList<>(cluster.logged());
    cluster.restore(copies);
    before.removeAll(new HashSet<>(cluster.logged()));
    lost.addAll(before);
    restartHaltedHubs(copies);
    cluster.rest();
    cluster.virtual.control().acceptLoss(new LossSurvey(present, acknowledged));
    restartHaltedHubs(copies);
    cluster.rest();
  }

  /** A process does that by itself. */
  private void restartHaltedHubs(Copy... copies) {
    cluster.rest();
    for (Copy copy : copies) {
      assertThat(cluster.virtual.whyHalted(copy.partition())).isPresent();
      cluster.restartHub(copy.partition());
    }
  }

  private void assertGoesOnFrom(long from, int till, Verdict verdict) {
    cluster.rest();
    long end = cluster.epoch() - 2;
    assertThat(cluster.verdicts("paid", till, from, end))
        .hasSize((int) (end - from))
        .containsOnly(verdict);
    assertThat(cluster.verdicts("t", VerdictSink.NONE, end - 50, end)).hasSize(50);
    assertThat(
            Stream.concat(lost.stream(), cluster.logged().stream())
                .map(it -> List.of(it.rule(), it.node(), it.epoch())))
        .doesNotHaveDuplicates();
    assertThat(cluster.claimsThatAllIsLogged()).isTrue();
  }
}
