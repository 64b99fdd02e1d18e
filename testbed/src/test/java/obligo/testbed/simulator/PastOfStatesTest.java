package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import obligo.backtest.Budget;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.testbed.load.Scales;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's keys fit in its heap, but their past does not. */
class PastOfStatesTest {
  private static final long HEAP = 16 << 20;
  private static final int ASKER = 0;
  private static final int BUSY = 1;
  private static final int KEYS_AN_EPOCH = 100;
  private static final int EPOCHS = 1_000;

  @Test
  void aLedgerIsNotRefusedForAPastThatOnlyItsOwnEpochsCanFree() {
    var cluster =
        start("rule soon on r: req at asker expect eventually[0,600] on(k == r.k) at busy");

    for (int tries = 0; tries < 4 * EPOCHS && cluster.nextEpoch(BUSY) < EPOCHS; tries++) {
      var _ = cluster.offer(BUSY, changes(cluster.nextEpoch(BUSY), 1));
      cluster.seal(ASKER, events(REQ, 1, _ -> -1));
      cluster.tick();
    }

    assertThat(cluster.nextEpoch(BUSY)).isEqualTo(EPOCHS);
  }

  /**
   * In the second case the keys that are on all but fill their room, and the snapshot holds as many
   * others. The asker asks by turns about the first key of 300 epochs ago, and of the epoch after.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 110})
  void whatIsLeftToTheJournalIsStillAnsweredAboutAndTheRestKeepsToItsRoom(int onForEpochs) {
    var cluster =
        start(
            """
            rule was on r: req at asker expect once[300,300] on(k == r.k) at busy
            rule slow on r: ack at asker expect always[0,200] not req(k == r.k) at busy
            """);

    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      long key = KEYS_AN_EPOCH * (epoch - 300L + epoch % 2);
      var questions = new ArrayList<>(events(ACK, 1, _ -> -1));
      questions.addAll(events(REQ, epoch > 400 && epoch % 50 < 2 ? 1 : 0, _ -> key));
      cluster.seal(ASKER, questions);
      assertThat(cluster.offer(BUSY, changes(epoch, onForEpochs))).as("epoch %d", epoch).isTrue();
      if (epoch == 560 || epoch == 790) {
        cluster.failOver(BUSY, Budget.forHeap(HEAP));
      }
      cluster.tick();
      if (epoch % 100 == 0) {
        assertThat(Scales.bytesReachedFrom(cluster.monitor(BUSY))).isLessThan(HEAP / 2);
      }
    }

    for (int epoch = 450; epoch < EPOCHS; epoch += 50) {
      assertThat(cluster.verdictsOf("was", epoch, epoch + 1)).containsExactly(Verdict.MET);
      assertThat(cluster.verdictsOf("was", epoch + 1, epoch + 2)).containsExactly(Verdict.BROKEN);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {SmallCluster.LONGEST_NEAR_WINDOW, 5_000})
  void keysAreNotRefusedForInstancesThatWaitForTheirNodesEpochs(int window) {
    var cluster =
        start(
            """
            event ask(k: int, n: int)
            rule slow on a: ask at busy expect eventually[0,%d] ack(k == a.k) at busy
            """
                .formatted(window));
    cluster.idle(10, ASKER, BUSY);
    cluster.seal(BUSY, events(2, 30_000, i -> -1 - i));
    cluster.idle(10, ASKER, BUSY);

    for (int epoch = 0; epoch < 200; epoch++) {
      assertThat(cluster.offer(BUSY, changes(epoch, 110))).as("epoch %d", epoch).isTrue();
      cluster.idle(1, ASKER);
    }
  }

  /**
   * All keys are on in the even epochs and off in the odd ones, and all are asked about at once.
   */
  @Test
  void aReplayDoesNotBringBackAllThePastThatDidNotFit() {
    int keys = 600;
    var cluster = start("rule was on r: req at asker expect once[1000,1000] on(k == r.k) at busy");
    cluster.failOver(ASKER, Budget.DEFAULT);
    long empty = Scales.bytesReachedFrom(cluster.monitor(BUSY));

    for (int epoch = 0; epoch < EPOCHS + 50; epoch++) {
      cluster.seal(ASKER, events(REQ, epoch == EPOCHS ? keys : 0, i -> i));
      cluster.seal(BUSY, events(epoch % 2 == 0 ? REQ : ACK, keys, i -> i));
      cluster.tick();
      if (epoch >= EPOCHS) {
        assertThat(Scales.bytesReachedFrom(cluster.monitor(BUSY)) - empty).isLessThan(HEAP / 3);
      }
    }

    assertThat(cluster.verdictsOf("was")).hasSize(keys).containsOnly(Verdict.MET);
  }

  @Test
  void aRuleThatAlwaysLooksBeyondThePastThatFitsDoesNotMultiplyTheWork() {
    var cluster = start("rule was on r: req at asker expect once[300,300] on(k == r.k) at busy");

    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      long key = KEYS_AN_EPOCH * (epoch - 300L);
      cluster.seal(ASKER, events(REQ, 1, _ -> key));
      cluster.seal(BUSY, changes(epoch, 110));
      cluster.tick();
    }

    assertThat(cluster.virtual.journal(BUSY).epochsRead()).isLessThan(10L * EPOCHS);
  }

  /** The asker's stored instances ask about one key of every hundredth epoch. */
  @Test
  void thePastThatStoredInstancesReadIsLeftToTheJournalWhileTheirOwnerIsAway() {
    var cluster =
        start("rule soon on r: req at asker expect eventually[0,864000] on(k == r.k) at busy");
    cluster.seal(ASKER, events(REQ, 20, i -> KEYS_AN_EPOCH * (450 + 100 * i)));
    cluster.idle(400, ASKER, BUSY);
    cluster.virtual.leader(ASKER).orElseThrow().stop();
    long before = Scales.bytesReachedFrom(cluster.monitor(BUSY));

    for (int epoch = 400; epoch < 400 + 2 * EPOCHS; epoch++) {
      cluster.seal(BUSY, epoch == 950 ? List.of() : changes(epoch, 1));
      cluster.tick();
    }
    cluster.failOver(ASKER, Budget.forHeap(HEAP));
    for (int epoch = 0; epoch < 10; epoch++) {
      assertThat(Scales.bytesReachedFrom(cluster.monitor(BUSY)) - before).isLessThan(HEAP / 4);
      cluster.idle(1, ASKER, BUSY);
    }

    assertThat(cluster.verdictsOf("soon")).hasSize(19).containsOnly(Verdict.MET);
  }

  private static SmallCluster start(String rules) {
    return new SmallCluster(
        List.of("asker", "busy"), "state on(k) from req to ack\n" + rules, Budget.forHeap(HEAP));
  }

  /** Each epoch turns keys of its own on, and those of an earlier one off. */
  private static List<Event> changes(long epoch, int onForEpochs) {
    long first = KEYS_AN_EPOCH * epoch;
    long firstOff = KEYS_AN_EPOCH * (epoch - onForEpochs);
    var changes = new ArrayList<>(events(REQ, KEYS_AN_EPOCH, i -> first + i));
    changes.addAll(events(ACK, epoch < onForEpochs ? 0 : KEYS_AN_EPOCH, i -> firstOff + i));
    return changes;
  }
}
