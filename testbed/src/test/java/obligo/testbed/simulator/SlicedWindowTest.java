package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.backtest.Budget;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Verdict;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A rule of {@code on epoch} whose matches do not fit gets the verdicts that it would if they did.
 */
class SlicedWindowTest {
  private static final int NODES = 31;
  private static final int EPOCHS = 3_000;
  private static final int EPOCHS_A_TICK = 20;
  private static final int STOP = 1_200;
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

  /** The last two nodes stop at different epochs, and later send all that they owe. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "always[0,1500] nodes(ack(k == 0, n >= 0) at others) >= 22",
        "eventually[0,1500] nodes(ack(k == 0, n >= 0) at others) <= 21",
        "count[-2000,0](ack(k == 0, n >= 0) at others) >= 52000 and once[0,2000] nodes(ack(k == 0) at others) < 22",
        "always[0,1500] (nodes(open(k == 1) at others) >= 13 and nodes(ack(k == 0) at others) >= 22)",
        "always nodes(ack(k == 0) at others) >= 22"
      })
  void whileNodesAreAbsentAndOnceTheyAreBack(String formula) {
    String rules =
        CHEAP + "state open(k) from ack to req\nrule large on epoch expect " + formula + "\n";
    List<List<List<Verdict>>> expected = withAbsentNodes(rules, Budget.DEFAULT);
    assertThat(expected.getFirst().subList(STOP, EPOCHS)).anyMatch(ofEpoch -> !ofEpoch.isEmpty());

    assertThat(withAbsentNodes(rules, Budget.forHeap(4 << 20))).isEqualTo(expected);
  }

  /** The verdicts of the large rule before the nodes are back, and in the end. */
  private static List<List<List<Verdict>>> withAbsentNodes(String rules, Budget budget) {
    SmallCluster cluster = start(rules, budget);
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      int present = NODES - (epoch < STOP ? 0 : 1) - (epoch < STOP + 300 ? 0 : 1);
      for (int node = 0; node < present; node++) {
        saveNext(cluster, node);
      }
      cluster.idle(epoch % EPOCHS_A_TICK == 0 ? 1 : 0);
    }
    cluster.idle(300);
    assertThat(cluster.verdictsOf("cheap")).hasSize(EPOCHS);
    List<List<Verdict>> meanwhile = verdictsByEpoch(cluster);
    for (int node = 0; node < NODES; node++) {
      while (cluster.nextEpoch(node) < EPOCHS) {
        saveNext(cluster, node);
      }
    }
    return List.of(meanwhile, afterTheClose(cluster));
  }

  private static SmallCluster start(String rules, Budget budget) {
    List<String> nodes = IntStream.range(0, NODES).mapToObj(node -> "n" + node).toList();
    return new SmallCluster(nodes, rules, budget);
  }

  private static void saveNext(SmallCluster cluster, int node) {
    long epoch = cluster.nextEpoch(node);
    save(cluster, node, new SplittableRandom(epoch * NODES + node));
  }

  private static void save(SmallCluster cluster, int node, RandomGenerator random) {
    long epoch = cluster.nextEpoch(node);
    List<Event> events =
        List.of(
            event(random.nextInt(10) == 0 ? REQ : ACK, 0),
            event((epoch + node) % 2 == 0 ? REQ : ACK, 1));
    Batch.End end = epoch == GAP && node % 2 == 0 ? Batch.End.GAP : Batch.End.SEAL;
    cluster.virtual.save(node, new Batch(epoch, 0, events, end, epoch, false, false));
  }

  private static SmallCluster run(String rules, Budget budget) {
    SmallCluster cluster = start(rules, budget);
    var random = new Random(1);
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      for (int node = 0; node < NODES; node++) {
        save(cluster, node, random);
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
    return verdictsByEpoch(cluster);
  }

  private static List<List<Verdict>> verdictsByEpoch(SmallCluster cluster) {
    return LongStream.range(0, EPOCHS)
        .mapToObj(epoch -> cluster.verdictsOf("large", epoch, epoch + 1))
        .toList();
  }

  private static Event event(int type, long key) {
    return new Event(type, new long[] {key, 0}, Event.NO_TEXTS);
  }
}
