package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import obligo.backtest.Budget;
import obligo.model.Batch;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Instances with no deadline that would fill a pending set wait in the journal, and only they. */
class PostponementTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int RATE = 20;
  private static final int EPOCHS = 900;

  /** The key of a request in the middle of a postponed epoch. */
  private static final int LATE = RATE * (EPOCHS - 2) + RATE / 2;

  private static final Budget SMALL = Budget.forHeap(512 << 10);
  private static final String PROMPT =
      "rule prompt on r: req at a expect always[0,2] not ack(k == r.k) at here\n";
  private static final String LONG =
      "rule long on r: req at a expect eventually ack(k == r.k) at b";

  enum SmallHeap {
    NODE,
    LOG,
    BOTH
  }

  @ParameterizedTest
  @EnumSource
  void theOtherRulesKeepUp(SmallHeap heap) {
    SmallCluster cluster = overfilled(heap, LONG.replace("at b", "at here"));

    for (int epoch = EPOCHS; epoch < EPOCHS + 200; epoch++) {
      request(cluster);
      cluster.idle(1, B);
      assertThat(cluster.verdictsOf("prompt", epoch - 7, epoch - 6)).hasSize(RATE);
    }
  }

  @ParameterizedTest
  @EnumSource
  void successorsJudgeThemOnceTheEarlierOnesAreDecided(SmallHeap heap) {
    SmallCluster cluster = overfilled(heap);
    cluster.idle(700, A, B); // Time for checkpoints, which must not release the postponed epochs.
    cluster.restartAll();

    cluster.seal(B, events(ACK, RATE * EPOCHS, i -> i));
    cluster.idle(5, A, B);
    cluster.restartAll();
    cluster.idle(1_500, A, B);

    assertThat(cluster.verdictsOf("long")).hasSize(RATE * EPOCHS).containsOnly(Verdict.MET);
    assertThat(cluster.verdictsOf("prompt")).hasSize(RATE * EPOCHS).containsOnly(Verdict.MET);
    assertThat(cluster.monitor(A).postponesInstances()).isFalse();
  }

  @Test
  void itEndsOnceThereIsRoomThoughTheLedgerGoesOn() {
    SmallCluster cluster = overfilled(SmallHeap.BOTH);

    cluster.seal(B, events(ACK, RATE * (EPOCHS + 1), i -> i));
    request(cluster);
    for (int epoch = 0; epoch < 600; epoch++) {
      long first = RATE * cluster.nextEpoch(A);
      request(cluster);
      cluster.seal(B, events(ACK, RATE, i -> first + i));
      cluster.tick();
    }

    assertThat(cluster.monitor(A).postponesInstances()).isFalse();
  }

  @Test
  void aSuccessorThatHasYetToHearOfTheLogsRoomPostponesNothing() {
    var cluster =
        new SmallCluster(
            List.of("a", "b"), PROMPT.replace("[0,2]", "[0,20]") + LONG, Budget.DEFAULT);
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      request(cluster);
      cluster.idle(1, B);
    }
    cluster.idle(10, B);
    cluster.failOver(A, Budget.DEFAULT);
    cluster.idle(10, B);

    request(cluster);
    cluster.idle(2, B);

    assertThat(cluster.monitor(A).postponesInstances()).isFalse();
  }

  @Test
  void theyCanBeAbandoned() {
    SmallCluster cluster = overfilled(SmallHeap.BOTH);

    cluster.change(PROMPT, "long");
    cluster.idle(300, A, B);

    assertThat(cluster.verdictsOf("long")).hasSize(RATE * EPOCHS).containsOnly(Verdict.UNDECIDED);
    assertThat(cluster.hasRoom(A, events(REQ, 1, _ -> -1))).isTrue();
  }

  @Test
  void aCloseLosesNone() {
    SmallCluster cluster = overfilled(SmallHeap.BOTH);

    cluster.virtual.save(A, new Batch(EPOCHS, 0, List.of(), Batch.End.MORE, EPOCHS, false, true));
    cluster.idle(100, B);
    cluster.seal(B, events(ACK, RATE * EPOCHS, i -> i));
    cluster.idle(1_500, B);

    assertThat(cluster.verdictsOf("long")).hasSize(RATE * EPOCHS).containsOnly(Verdict.MET);
  }

  /** Each of many nodes has a narrow window, however much room the log has. */
  @Test
  void noneIsPostponedWhileMostOfTheLogsRoomIsFree() {
    List<String> nodes = new ArrayList<>(List.of("a", "b"));
    IntStream.range(2, 50).forEach(node -> nodes.add("n" + node));
    var cluster = new SmallCluster(nodes, LONG.replace("at b", "at here"), Budget.forHeap(6 << 20));
    cluster.failOver(A, Budget.DEFAULT);
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      request(cluster);
      cluster.tick();
    }

    cluster.seal(A, events(ACK, 1, _ -> RATE * EPOCHS - 1));
    cluster.idle(5, A);

    assertThat(cluster.verdictsOf("long")).containsExactly(Verdict.MET);
  }

  @Test
  void aNodeWithNothingToReportLearnsThatAnotherHasMadeRoom() {
    String early = "rule early on r: req at b expect eventually ack at here\n";
    var cluster =
        new SmallCluster(List.of("a", "b"), early + LONG.replace("at b", "at here"), SMALL);
    cluster.failOver(A, Budget.DEFAULT);
    cluster.failOver(B, Budget.DEFAULT);
    while (!cluster.monitor(A).postponesInstances() && cluster.nextEpoch(A) < EPOCHS) {
      request(cluster);
      cluster.seal(B, events(REQ, RATE, i -> i));
      cluster.tick();
    }
    long last = RATE * cluster.nextEpoch(A);
    request(cluster);
    cluster.seal(A, events(ACK, 1, _ -> last));
    cluster.idle(20, B);

    cluster.seal(B, events(ACK, 1, _ -> 0));
    cluster.idle(200, B);

    assertThat(cluster.verdictsOf("long")).containsExactly(Verdict.MET);
  }

  @Test
  void oneThatIsMetGetsItsVerdictThoughItsEpochHasAnInstanceWithADistantDeadline() {
    String distant =
        "\nrule distant on r: req(k == %d) at a expect always[0,864000] not ack at here"
            .formatted(RATE * (EPOCHS - 2));
    SmallCluster cluster = overfilled(SmallHeap.BOTH, LONG + distant);

    cluster.seal(B, events(ACK, RATE * EPOCHS, i -> i));
    cluster.idle(1_500, A, B);

    assertThat(cluster.verdictsOf("long").size()).isEqualTo(RATE * EPOCHS);
  }

  @Test
  void theyCanBeAbandonedThoughTheirEpochsWaitForASilentLedger() {
    String silent = "\nrule silent on r: req(k == %d) at a expect eventually[0,900] ack at b";
    SmallCluster cluster = overfilled(SmallHeap.BOTH, LONG + silent.formatted(LATE));

    cluster.change(PROMPT + silent.formatted(LATE), "long");
    cluster.idle(300, A);

    assertThat(cluster.verdictsOf("silent")).isEmpty();
    assertThat(cluster.verdictsOf("long")).hasSize(RATE * EPOCHS).containsOnly(Verdict.UNDECIDED);
  }

  /** The journals are trimmed meanwhile, so each entry needs its own part of the checkpoint. */
  @Test
  void successorsKeepBothEntriesOfAnEventApart() {
    String distant =
        "\nrule distant on r: req(k == %d) at a expect always[0,864000] not ack(k == -1) at b"
            .formatted(LATE);
    SmallCluster cluster = overfilled(SmallHeap.BOTH, LONG + distant);
    // The two that stay open are that event's and the one before it.
    cluster.seal(B, events(ACK, RATE * EPOCHS - 2, i -> i < LATE - 1 ? i : i + 2));
    cluster.idle(3_000, A, B);
    assertThat(cluster.verdictsOf("long")).hasSize(RATE * EPOCHS - 2);
    assertThat(cluster.virtual.journal(A).first()).isGreaterThan(EPOCHS);

    cluster.restartAll();
    cluster.seal(B, events(ACK, 2, i -> LATE - i));
    cluster.seal(B, events(ACK, 1, _ -> -1));
    cluster.idle(50, A, B);

    assertThat(cluster.verdictsOf("long")).hasSize(RATE * EPOCHS).containsOnly(Verdict.MET);
    assertThat(cluster.verdictsOf("distant")).containsExactly(Verdict.BROKEN);
  }

  @Test
  void oneThatIsMetGetsItsVerdictThoughTheEarlierOnesStayOpen() {
    SmallCluster cluster = overfilled(SmallHeap.BOTH);

    cluster.seal(B, events(ACK, 1, _ -> RATE * EPOCHS - 1));
    cluster.idle(3_000, A, B);

    assertThat(cluster.verdictsOf("long")).containsExactly(Verdict.MET);
  }

  @Test
  void theOtherRulesKeepUpThoughAPeerIsFilled() {
    var cluster = new SmallCluster(List.of("a", "b"), PROMPT + LONG, Budget.DEFAULT);
    cluster.failOver(B, SMALL);

    for (int epoch = 0; epoch < 300; epoch++) {
      request(cluster);
      cluster.idle(1, B);
      assertThat(cluster.verdictsOf("prompt").size()).isGreaterThanOrEqualTo(RATE * (epoch - 7));
    }
  }

  @Test
  void thoseWhoseEventsAreLostWithALocalJournalEndUndecided() {
    SmallCluster cluster = overfilled(SmallHeap.BOTH);

    cluster.virtual.loseDisk(A);
    cluster.failOver(A, SMALL);
    cluster.virtual.save(A, new Batch(0, 0, List.of(), Batch.End.GAP, EPOCHS, false, false));
    cluster.idle(1_500, A, B);

    assertThat(cluster.verdictsOf("long").size()).isEqualTo(RATE * EPOCHS);
  }

  private static SmallCluster overfilled(SmallHeap heap) {
    return overfilled(heap, LONG);
  }

  private static SmallCluster overfilled(SmallHeap heap, String endless) {
    var cluster =
        new SmallCluster(
            List.of("a", "b"), PROMPT + endless, heap == SmallHeap.NODE ? Budget.DEFAULT : SMALL);
    cluster.failOver(A, heap == SmallHeap.LOG ? Budget.DEFAULT : SMALL);
    cluster.failOver(B, Budget.DEFAULT);
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      request(cluster);
      cluster.idle(1, B);
    }
    return cluster;
  }

  private static void request(SmallCluster cluster) {
    long first = RATE * cluster.nextEpoch(A);
    cluster.seal(A, events(REQ, RATE, i -> first + i));
  }
}
