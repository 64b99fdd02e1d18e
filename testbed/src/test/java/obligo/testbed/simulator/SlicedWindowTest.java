package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.monitor.Budget;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A rule of {@code on epoch} whose matches do not fit gets the verdicts that it would if they did.
 */
class SlicedWindowTest {
  private static final int NODES = 31;
  private static final int EPOCHS = 3_000;
  private static final int EPOCHS_A_TICK = 20;
  private static final int GAP = 2_700;
  private static final String CHEAP = "rule cheap on epoch expect ack at n1\n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "always[0,1500] nodes(ack(k == 0, n >= 0) at others) >= 21",
        "count[-2000,0](ack(k == 0, n >= 0) at others) >= 54000 and once[0,2000] nodes(ack(k == 0) at others) < 21",
        "always[0,1500] nodes(open(k == 1) at others) >= 15",
        "always nodes(ack(k == 0) at others) >= 21"
      })
  void throughAGapARestartAndAClose(String formula) {
    String rules =
        CHEAP + "state open(k) from ack to req\nrule large on epoch expect " + formula + "\n";
    SmallCluster roomy = run(rules, Budget.DEFAULT);
    SmallCluster cramped = run(rules, Budget.forHeap(4 << 20));
    assertThat(cramped.verdictsOf("cheap")).hasSize(EPOCHS);

    List<List<Verdict>> expected = afterTheClose(roomy);
    assertThat(expected).allMatch(ofEpoch -> ofEpoch.size() == 1);
    assertThat(expected.stream().distinct()).hasSizeGreaterThan(1);
    assertThat(afterTheClose(cramped)).isEqualTo(expected);
  }

  private static SmallCluster run(String rules, Budget budget) {
    List<String> nodes = IntStream.range(0, NODES).mapToObj(node -> "n" + node).toList();
    var cluster = new SmallCluster(nodes, rules, budget);
    var random = new Random(1);
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      for (int node = 0; node < NODES; node++) {
        List<Event> events =
            List.of(
                event(random.nextInt(10) == 0 ? REQ : ACK, 0),
                event((epoch + node) % 2 == 0 ? REQ : ACK, 1));
        Batch.End end = epoch == GAP && node % 2 == 0 ? Batch.End.GAP : Batch.End.SEAL;
        cluster.virtual.save(node, new Batch(epoch, 0, events, end, epoch, false, false));
      }
      if (epoch % EPOCHS_A_TICK == 0) {
        cluster.tick();
      }
      if (epoch == EPOCHS / 4 * 3) {
        cluster.restartAll();
      }
    }
    cluster.idle(200);
    return cluster;
  }

  /** The verdicts of the large rule, by epoch. */
  private static List<List<Verdict>> afterTheClose(SmallCluster cluster) {
    for (int node = 0; node < NODES; node++) {
      cluster.virtual.save(
          node, new Batch(EPOCHS, 0, List.of(), Batch.End.MORE, EPOCHS, false, true));
    }
    cluster.idle(200);
    return LongStream.range(0, EPOCHS)
        .mapToObj(epoch -> cluster.verdictsOf("large", epoch, epoch + 1))
        .toList();
  }

  private static Event event(int type, long key) {
    return new Event(type, new long[] {key, 0}, Event.NO_TEXTS);
  }
}
