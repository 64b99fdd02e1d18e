package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import obligo.backtest.Budget;
import obligo.engine.heap.HeapShare;
import obligo.model.Batch;
import obligo.model.Verdict;
import obligo.testbed.load.Scales;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Instances with distant deadlines are several times what their node or its peer has room for. */
class DistantDeadlinesTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int RATE = 50;
  private static final int EPOCHS = 200;
  private static final Budget SMALL = Budget.forHeap(4 << 20);

  @ParameterizedTest
  @ValueSource(strings = {"here", "b", "all"})
  void eachGetsItsVerdictThroughRestarts(String place) {
    SmallCluster cluster = overfilled("eventually[0,2000] ack(k == r.k) at " + place);
    cluster.idle(700, A, B);
    cluster.restartAll();
    cluster.idle(150, A, B);

    cluster.seal(place.equals("here") ? A : B, events(ACK, EPOCHS, i -> RATE * i + 7));
    cluster.idle(300, A, B);
    cluster.failOver(B, SMALL);
    cluster.idle(900, A, B);

    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      assertThat(cluster.verdictsOf("long", epoch, epoch + 1))
          .hasSize(RATE)
          .containsOnlyOnce(Verdict.MET)
          .doesNotContain(Verdict.UNDECIDED);
    }
    assertThat(cluster.monitor(A).status().costly()).isEmpty();
  }

  @Test
  void theOldestAndTheNewestAreOnTime() {
    SmallCluster cluster = overfilled("eventually[0,864000] ack(k == r.k) at b");
    cluster.idle(300, A, B);

    cluster.seal(B, events(ACK, 2, i -> i * (RATE * EPOCHS - 1)));
    cluster.idle(5, A, B);

    assertThat(cluster.verdictsOf("long")).containsExactly(Verdict.MET, Verdict.MET);
  }

  @Test
  void soAreThoseInBetween() {
    SmallCluster cluster = overfilled("eventually[0,864000] ack(k == r.k) at b");

    cluster.seal(B, events(ACK, 1, _ -> RATE * EPOCHS / 2));
    cluster.idle(5, A, B);

    assertThat(cluster.verdictsOf("long")).containsExactly(Verdict.MET);
  }

  @Test
  void howeverManyThereAreTheirLedgerIsLetIn() {
    SmallCluster cluster = overfilled("eventually[0,864000] ack(k == r.k) at b");

    for (int epoch = EPOCHS; epoch < 10 * EPOCHS; epoch++) {
      long first = (long) RATE * epoch;
      assertThat(cluster.offer(A, events(REQ, RATE, i -> first + i)))
          .as("room in epoch %d", epoch)
          .isTrue();
      cluster.idle(1, B);
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 10000", "200, 500"})
  void everMoreOfThemStayWithinTheirShare(int rate, int epochs) {
    var cluster =
        new SmallCluster(
            List.of("a", "b"),
            "rule long on r: req at a expect always[0,864000] not ack(k == r.k, n > 0) at b",
            SMALL);
    long empty = Scales.bytesReachedFrom(cluster.monitor(A));
    for (int epoch = 0; epoch < epochs; epoch++) {
      var _ = cluster.offer(A, events(REQ, rate, i -> rate * cluster.nextEpoch(A) + i));
      cluster.idle(1, B);
    }

    // A match that decides nothing has every instance rewritten.
    cluster.seal(B, events(ACK, rate * (int) cluster.nextEpoch(A), i -> i));
    for (int spell = 0; spell < 5; spell++) {
      assertThat(Scales.bytesReachedFrom(cluster.monitor(A)) - empty)
          .isLessThan(HeapShare.INSTANCES.of(SMALL.heapBytes()) / 2 * 3);
      cluster.idle(400, A, B);
    }
  }

  @Test
  void theyDoNotHaveTheSettlerReadEverMoreOfItsJournal() {
    SmallCluster cluster = overfilled("eventually[0,864000] ack(k == r.k) at b");
    long[] work = new long[4];
    for (int spell = 0; spell < work.length; spell++) {
      long before = cluster.monitor(B).workDone();
      for (int epoch = 0; epoch < 2_000; epoch++) {
        cluster.seal(B, events(ACK, RATE, i -> -1 - i));
        cluster.idle(1, A);
      }
      work[spell] = cluster.monitor(B).workDone() - before;
    }

    assertThat(work[3]).isLessThan(work[1] / 2 * 3);
  }

  @Test
  void thoseWhoseEventsAreLostWithALocalJournalEndUndecided() {
    SmallCluster cluster = overfilled("eventually ack(k == r.k) at b");

    cluster.virtual.loseDisk(A);
    cluster.failOver(A, SMALL);
    cluster.virtual.save(A, new Batch(0, 0, List.of(), Batch.End.GAP, EPOCHS + 5, false, false));
    cluster.idle(100, A, B);

    assertThat(cluster.verdictsOf("long")).hasSize(RATE * EPOCHS).containsOnly(Verdict.UNDECIDED);
  }

  @Test
  void theyAreNotBlamedIfItIsAnotherRuleThatFillsAPeer() {
    var cluster =
        new SmallCluster(
            List.of("a", "b"),
            """
            rule long on r: req at a expect eventually[0,864000] ack(k == r.k) at here
            rule filler on r: req at a expect always[0,200] not ack(k == r.k) at b
            """,
            SMALL);
    cluster.failOver(A, Budget.DEFAULT);

    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      long first = (long) RATE * epoch;
      cluster.seal(A, events(REQ, RATE, i -> first + i));
      cluster.idle(1, B);
      assertThat(cluster.monitor(A).status().costly()).doesNotContainKey("long");
    }
  }

  @Test
  void theyLeaveRoomInTheLogForANeighbourWhoseInstancesFit() {
    assertThatNeighboursFindRoomInTheLog(14, 1);
  }

  @Test
  void andForManySuchNeighbours() {
    assertThatNeighboursFindRoomInTheLog(40, 39);
  }

  private static void assertThatNeighboursFindRoomInTheLog(int nodes, int busyNeighbours) {
    var cluster =
        new SmallCluster(
            IntStream.range(0, nodes).mapToObj(node -> "n" + node).toList(),
            """
            rule long on r: req at all expect eventually[0,864000] ack(k == r.k) at here
            rule prompt on r: req at others expect not ack at here
            """,
            SMALL);
    for (int epoch = 0; epoch < 10 * EPOCHS; epoch++) {
      long first = (long) RATE * epoch;
      cluster.seal(A, events(REQ, RATE, i -> first + i));
      cluster.tick();
    }

    int[] busy = IntStream.rangeClosed(1, busyNeighbours).toArray();
    for (int epoch = 0; epoch < 30; epoch++) {
      long first = (long) RATE * epoch;
      IntStream.of(busy).forEach(node -> cluster.seal(node, events(REQ, RATE, i -> first + i)));
      cluster.tick();
    }
    cluster.idle(50, busy);

    assertThat(cluster.verdictsOf("prompt").size())
        .as("the neighbours' verdicts")
        .isEqualTo(busyNeighbours * 30 * RATE);
  }

  @Test
  void aRuleWithFewInstancesAndADeadlineOfFiveMinutesIsOnTimeBesideThem() {
    var cluster =
        new SmallCluster(
            List.of("a", "b"),
            """
            rule long on r: req at a expect eventually[0,864000] ack(k == r.k) at b
            rule small on s: ack at a expect eventually[0,3000] req(k == s.k) at b
            """,
            SMALL);
    int age = 100;
    for (int epoch = 0; epoch < 3 * EPOCHS; epoch++) {
      long key = epoch;
      var triggers = new ArrayList<>(events(REQ, epoch < EPOCHS ? RATE : 0, i -> RATE * key + i));
      triggers.addAll(events(ACK, epoch % 2, _ -> key));
      assertThat(cluster.offer(A, triggers)).isTrue();
      cluster.seal(B, events(REQ, epoch % 2, _ -> key - age));
      cluster.tick();

      assertThat(cluster.verdictsOf("small").size()).isGreaterThanOrEqualTo((epoch - age - 3) / 2);
    }
    assertThat(cluster.verdictsOf("small")).containsOnly(Verdict.MET);
    assertThat(cluster.monitor(A).status().costly()).doesNotContainKey("small");
  }

  /** No batch is refused meanwhile, and the other rule is on time. */
  private static SmallCluster overfilled(String formula) {
    var cluster =
        new SmallCluster(
            List.of("a", "b"),
            "rule prompt on r: req at a expect not req at b rule long on r: req at a expect "
                + formula,
            SMALL);
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      long first = (long) RATE * epoch;
      assertThat(cluster.offer(A, events(REQ, RATE, i -> first + i))).isTrue();
      cluster.idle(1, B);
      assertThat(cluster.verdictsOf("prompt").size()).isGreaterThanOrEqualTo(RATE * (epoch - 4));
    }
    cluster.idle(5, A, B);
    return cluster;
  }
}
