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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The epochs that an owner asks about are several times what its settler's heap holds. */
class LargePastTest {
  private static final long HEAP = 16 << 20;
  private static final int ASKER = 0;
  private static final int BUSY = 1;
  private static final int KEYS = 100;
  private static final int OUTAGE = 1_200;

  /** Each request is about a key that is on for one epoch, half an outage later. */
  @ParameterizedTest
  @ValueSource(strings = {"on", "ack"})
  void aBacklogReadsItsSettlersJournalOnlyAFewTimes(String atom) {
    var cluster = start("eventually[0,864000] %s(k == r.k) at busy".formatted(atom));
    for (int epoch = 0; epoch < OUTAGE; epoch++) {
      cluster.seal(BUSY, changes(epoch));
      cluster.virtual.runFor(10);
    }

    int end = OUTAGE + OUTAGE / 2;
    for (int epoch = OUTAGE; epoch < end; epoch++) {
      for (int i = 0; i < 3; i++) {
        long own = cluster.nextEpoch(ASKER);
        cluster.seal(ASKER, events(REQ, own < OUTAGE - 50 ? 1 : 0, _ -> KEYS * (own + OUTAGE / 2)));
      }
      cluster.seal(BUSY, changes(epoch));
      cluster.tick();
    }

    assertThat(cluster.verdictsOf("r")).hasSize(OUTAGE - 50).containsOnly(Verdict.MET);
    assertThat(cluster.virtual.journal(BUSY).epochsRead()).isLessThan(5L * end);
  }

  @ParameterizedTest
  @ValueSource(strings = {"on", "ack"})
  void soDoesALookBack(String atom) {
    var cluster = start("once[0,500] %s(k == r.k) at busy".formatted(atom));
    int end = 800;
    for (int epoch = 0; epoch < end; epoch++) {
      long key = KEYS * (epoch - 490L);
      cluster.seal(ASKER, events(REQ, epoch < 500 ? 0 : 1, _ -> key));
      cluster.seal(BUSY, changes(epoch));
      cluster.tick();
    }
    cluster.idle(5, ASKER, BUSY);

    assertThat(cluster.verdictsOf("r")).hasSize(end - 500).containsOnly(Verdict.MET);
    assertThat(cluster.virtual.journal(BUSY).epochsRead()).isLessThan(3L * end);
  }

  private static SmallCluster start(String formula) {
    return new SmallCluster(
        List.of("asker", "busy"),
        """
        state on(k) from req to ack
        rule r on r: req at asker expect %s
        rule other on a: ack at asker expect once[0,1] req(k == a.k) at busy
        """
            .formatted(formula),
        Budget.forHeap(HEAP));
  }

  /** Each epoch turns keys of its own on, and those of the one before off. */
  private static List<Event> changes(long epoch) {
    var changes = new ArrayList<>(events(REQ, KEYS, i -> KEYS * epoch + i));
    changes.addAll(events(ACK, KEYS, i -> KEYS * (epoch - 1) + i));
    return changes;
  }
}
