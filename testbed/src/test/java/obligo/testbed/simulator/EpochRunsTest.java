package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import obligo.backtest.Budget;
import obligo.engine.Monitor;
import obligo.engine.heap.HeapShare;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.testbed.load.Scales;
import org.junit.jupiter.api.Test;

/**
 * Instances of {@code on epoch} that stay open do not stop their hub's other rules, and all get
 * their verdicts. The log has room for about a tenth of these epochs, if each is kept by itself.
 */
class EpochRunsTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int EPOCHS = 20_000;
  private static final int EPOCHS_A_TICK = 50;
  private static final long HEAP = 2 << 20;
  private static final Budget BUDGET = Budget.forHeap(HEAP);

  private static final String PROMPT = "rule prompt on epoch expect not req(k == 1) at a\n";
  private static final String ENDLESS = "rule endless on epoch expect always not ack at all\n";
  private static final String SCATTERED =
      "rule scattered on epoch expect req(k == 0) at a implies eventually ack at b\n";

  @Test
  void aRuleWithNoDeadlineDoesNotStopTheOthers() {
    SmallCluster cluster = afterQuietEpochs(PROMPT + ENDLESS);

    assertThatPromptIsOnTime(cluster);
    assertThat(hub(cluster).logIsFull()).isFalse();
    assertThat(hub(cluster).status().openInstances()).isGreaterThan(EPOCHS);
  }

  @Test
  void norDoesOneWithADistantDeadline() {
    assertThatPromptIsOnTime(
        afterQuietEpochs(PROMPT + ENDLESS.replace("always", "always[0,864000]")));
  }

  @Test
  void oneEventBreaksThemAllThoughTheHubFailsOverBeforeAndMeanwhile() {
    SmallCluster cluster = afterQuietEpochs(PROMPT + ENDLESS);
    cluster.restartAll();
    cluster.idle(20, A, B);

    long last = cluster.nextEpoch(B);
    cluster.seal(B, events(ACK, 1, _ -> 0));
    cluster.idle(5, A, B);
    assertThat(cluster.verdictsOf("endless").size()).isBetween(1, EPOCHS - 1);
    cluster.restartAll();
    cluster.idle(600, A, B);

    assertThatEachIs(Verdict.BROKEN, cluster, "endless", last + 1);
  }

  @Test
  void theirVerdictsFitInTheHeapAndHoldUpNoOtherRule() {
    String slow = "rule slow on epoch expect always[0,300] not req at a\n";
    String other = "rule other on epoch expect always not req(k == 2) at b\n";
    SmallCluster cluster = afterQuietEpochs(slow + other + ENDLESS);
    long before = Scales.bytesReachedFrom(hub(cluster));

    cluster.seal(B, events(ACK, 1, _ -> 0));
    for (int epoch = 0; epoch < 20; epoch++) {
      cluster.idle(1, A, B);
      assertThat(Scales.bytesReachedFrom(hub(cluster)) - before).isLessThan(HEAP / 4);
      assertThat(cluster.verdictsOf("slow").size()).isGreaterThan((int) cluster.nextEpoch(A) - 305);
    }
    assertThat(cluster.verdictsOf("endless").size()).isBetween(1, EPOCHS - 1);
  }

  /** A failure takes some 100 bytes until it is logged, so the log must get them in parts. */
  @Test
  void soDoThoseOfManyRulesThatOneEventBreaks() {
    String slow = "rule slow on epoch expect always[0,300] not req at a\n";
    String many = LogHeapTest.copies(60, "many", "on epoch expect always not ack(k != #) at all");
    var cluster = new SmallCluster(List.of("a", "b"), slow + many, BUDGET);
    for (int epoch = 0; epoch < 3_000; epoch += EPOCHS_A_TICK) {
      sealEmpty(cluster, EPOCHS_A_TICK);
      cluster.tick();
    }
    cluster.idle(50, A, B);

    long last = cluster.nextEpoch(B);
    cluster.seal(A, List.of());
    cluster.seal(B, events(ACK, 1, _ -> -1));
    for (int epoch = 0; epoch < 20; epoch++) {
      for (int ms = 0; ms < Ledger.EPOCH_MS; ms++) {
        int before = cluster.verdicts();
        cluster.virtual.runFor(1);
        assertThat(100L * (cluster.verdicts() - before)).isLessThan(HEAP / 4);
      }
      assertThat(cluster.verdictsOf("slow").size()).isGreaterThan((int) cluster.nextEpoch(A) - 305);
      sealEmpty(cluster, 1);
    }
    cluster.idle(600, A, B);

    for (int rule = 0; rule < 60; rule++) {
      assertThatEachIs(Verdict.BROKEN, cluster, "many" + rule, last + 1);
    }
  }

  @Test
  void aCloseEndsThemAll() {
    SmallCluster cluster = afterQuietEpochs(PROMPT + ENDLESS);

    for (int node : List.of(A, B)) {
      long epoch = cluster.nextEpoch(node);
      cluster.virtual.save(
          node, new Batch(epoch, 0, List.of(), Batch.End.MORE, epoch, false, true));
    }
    cluster.idle(600);

    assertThat(cluster.verdictsOf("endless", 0, EPOCHS).size()).isEqualTo(EPOCHS);
    assertThat(cluster.verdictsOf("endless")).containsOnly(Verdict.UNDECIDED);
    assertThat(hub(cluster).status().openInstances()).isZero();
  }

  @Test
  void theyCanBeAbandoned() {
    SmallCluster cluster = afterQuietEpochs(PROMPT + ENDLESS);

    long start = cluster.change(PROMPT, "endless");
    cluster.idle(600, A, B);

    assertThatEachIs(Verdict.UNDECIDED, cluster, "endless", start);
  }

  /** The rules have each other's numbers in the next version, and the same bits are open there. */
  @Test
  void aRunEndsWithItsVersion() {
    String first = "rule first on epoch expect always not ack(k == 1) at a\n";
    String second = "rule second on epoch expect always not ack(k == 2) at a\n";
    SmallCluster cluster = afterQuietEpochs(first + second);
    cluster.change(second + first);
    cluster.idle(300, A, B);
    cluster.restartAll();

    long last = cluster.nextEpoch(A);
    cluster.seal(A, events(ACK, 1, _ -> 1));
    cluster.idle(600, A, B);

    assertThatEachIs(Verdict.BROKEN, cluster, "first", last + 1);
    assertThat(cluster.verdictsOf("second")).isEmpty();
  }

  /** The first ack meets every other instance, and leaves the rest to the second. */
  @Test
  void verdictsThatScatterARunDoNotOverfillTheLog() {
    var cluster =
        new SmallCluster(
            List.of("a", "b"),
            "rule split on epoch expect (eventually ack(k == 1) at b)"
                + " and (req at a implies eventually ack(k == 2) at b)",
            BUDGET);
    run(cluster, epoch -> events(REQ, epoch % 2, _ -> 0));
    var log = cluster.virtual.partitionOf(0).stateMachine();
    long before = Scales.bytesReachedFrom(log);

    cluster.seal(B, events(ACK, 1, _ -> 1));
    cluster.idle(100, A, B);
    assertThat(Scales.bytesReachedFrom(log) - before).isLessThan(HeapShare.PENDING_SETS.of(HEAP));

    cluster.seal(B, events(ACK, 1, _ -> 2));
    cluster.idle(600, A, B);
    assertThat(cluster.verdictsOf("split", 0, EPOCHS).size()).isEqualTo(EPOCHS);
    assertThat(cluster.verdictsOf("split")).containsOnly(Verdict.MET);
  }

  @Test
  void theGroupsThatWaitForASilentLedgerStayWithinTheirShare() {
    var cluster =
        new SmallCluster(
            List.of("a", "b"),
            LogHeapTest.copies(80, "waits", "on epoch expect not req(k == #) at b"),
            BUDGET);
    for (int tick = 0; tick < EPOCHS / EPOCHS_A_TICK; tick++) {
      IntStream.range(0, EPOCHS_A_TICK).forEach(_ -> cluster.seal(A, List.of()));
      cluster.tick();
    }

    IntStream.range(0, EPOCHS).forEach(_ -> cluster.seal(B, List.of()));
    cluster.idle(2_000, A, B);

    assertThat(cluster.verdictsOf("waits79", 0, EPOCHS).size()).isEqualTo(EPOCHS);
    assertThat(hub(cluster).logIsFull()).isFalse();
  }

  @Test
  void andHoldUpNoRuleThatDoesNotReadIt() {
    var cluster =
        new SmallCluster(
            List.of("a", "b"),
            LogHeapTest.copies(80, "waits", "on epoch expect not req(k == #) at b")
                + "\nrule bystander on epoch expect not ack at a",
            BUDGET);
    for (int tick = 0; tick < EPOCHS / EPOCHS_A_TICK; tick++) {
      IntStream.range(0, EPOCHS_A_TICK).forEach(_ -> cluster.seal(A, List.of()));
      cluster.tick();
    }
    cluster.idle(300, A);

    assertThat(cluster.verdictsOf("bystander", 0, EPOCHS).size()).isEqualTo(EPOCHS);
  }

  @Test
  void statusNamesARuleWhoseScatteredInstancesWouldFillTheLog() {
    SmallCluster cluster = afterScatteredRequests();

    assertThat(hub(cluster).logIsFull()).isFalse();
    assertThat(hub(cluster).status().costly()).containsOnlyKeys("scattered");
  }

  @Test
  void aRuleWithScatteredOpenInstancesDoesNotStopTheOthers() {
    assertThatPromptIsOnTime(afterScatteredRequests());
  }

  private static SmallCluster afterScatteredRequests() {
    var cluster = new SmallCluster(List.of("a", "b"), PROMPT + SCATTERED, BUDGET);
    run(cluster, epoch -> events(REQ, epoch % 2, _ -> 0));
    return cluster;
  }

  private static SmallCluster afterQuietEpochs(String rules) {
    var cluster = new SmallCluster(List.of("a", "b"), rules, BUDGET);
    run(cluster, _ -> List.of());
    return cluster;
  }

  private static void run(SmallCluster cluster, IntFunction<List<Event>> eventsOfA) {
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      cluster.seal(A, eventsOfA.apply(epoch));
      cluster.seal(B, List.of());
      if (epoch % EPOCHS_A_TICK == 0) {
        cluster.tick();
      }
    }
    cluster.idle(50, A, B);
  }

  private static void sealEmpty(SmallCluster cluster, int epochs) {
    for (int epoch = 0; epoch < epochs; epoch++) {
      cluster.seal(A, List.of());
      cluster.seal(B, List.of());
    }
  }

  private static void assertThatPromptIsOnTime(SmallCluster cluster) {
    long epoch = cluster.nextEpoch(A);
    cluster.seal(A, events(REQ, 1, _ -> 1));
    cluster.idle(5, A, B);
    assertThat(cluster.verdictsOf("prompt", epoch, epoch + 1)).containsExactly(Verdict.BROKEN);
  }

  private static void assertThatEachIs(
      Verdict verdict, SmallCluster cluster, String rule, long epochs) {
    assertThat(cluster.verdictsOf(rule).size()).isEqualTo((int) epochs);
    assertThat(cluster.verdictsOf(rule).stream().distinct()).containsExactly(verdict);
  }

  private static Monitor hub(SmallCluster cluster) {
    return cluster.virtual.leader(cluster.virtual.plan().layout().hub(0)).orElseThrow().monitor();
  }
}
