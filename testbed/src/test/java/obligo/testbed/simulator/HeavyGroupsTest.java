package obligo.testbed.simulator;

import static java.util.stream.Collectors.joining;
import static obligo.testbed.simulator.LogHeapTest.copies;
import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import obligo.backtest.Budget;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;

/**
 * Rules of {@code on epoch} that take turns with their hub's heap get all their verdicts, and
 * right.
 */
class HeavyGroupsTest {
  private static final Budget BUDGET = Budget.forHeap(4 << 20);
  private static final int EPOCHS_A_TICK = 20;

  private static final String FITTING =
      "rule fitting on epoch expect always[0,300] nodes(ack(k == 0, n >= 0) at others) >= 20\n";
  private static final String TOO_LARGE =
      "rule large on epoch expect always[0,3000] nodes(ack(n >= 0) at others) >= 20\n";

  @Test
  void aGroupThatIsAsideWhenASilentLedgerReturnsCountsEachEventOnce() {
    int rules = 60;
    var cluster =
        new SmallCluster(
            List.of("a", "b", "c"),
            copies(
                rules,
                "both",
                "on epoch expect count[0,300](ack(k == #, n >= 0) at b) <= 301"
                    + " and always[0,300] not req(k == #) at c"),
            BUDGET);
    cluster.idle(1_100, 0);
    IntStream.range(0, 1_100).forEach(_ -> cluster.seal(1, events(ACK, rules, i -> i)));
    cluster.idle(50, 0);
    IntStream.range(0, 700).forEach(_ -> cluster.seal(2, List.of()));
    cluster.idle(500, 0);

    for (int key = 0; key < rules; key++) {
      assertThat(cluster.verdictsOf("both" + key)).containsOnly(Verdict.MET).hasSize(400);
    }
  }

  @Test
  void rulesThatLookBackDoNotKeepTheRoomOfThoseThatFillTheLog() {
    var cluster =
        new SmallCluster(
            List.of("a"),
            copies(8, "back", "on epoch expect count[-6000,0](ack(k == #, n >= 0) at a) <= 6001")
                + "\n"
                + copies(
                    8, "ahead", "on epoch expect count[0,1000](ack(k == 1#, n >= 0) at a) <= 1001"),
            BUDGET);
    run(cluster, 7_000, 18, 0);
    cluster.idle(100, 0);

    for (int key = 0; key < 8; key++) {
      assertThat(cluster.verdictsOf("back" + key, 0, 7_000)).hasSize(7_000);
      assertThat(cluster.verdictsOf("ahead" + key, 0, 6_000)).hasSize(6_000);
    }
  }

  @Test
  void aRuleThatDoesNotFitByItselfLeavesTheOthersTheirTurns() {
    SmallCluster cluster = withARuleThatDoesNotFit();

    assertThat(cluster.verdictsOf("fitting", 0, 2_900)).hasSize(2_900).containsOnly(Verdict.MET);
  }

  @Test
  void aRuleThatDoesNotFitByItselfIsNotNamedWhileItIsOnTimeAndCanBeAbandoned() {
    SmallCluster cluster = withARuleThatDoesNotFit();
    assertThat(cluster.monitor(21).status().costly()).isEmpty();

    long start = cluster.change(FITTING, "large");
    run(cluster, 200, 1, IntStream.range(0, 21).toArray());
    cluster.idle(50);
    assertThat(cluster.verdictsOf("large")).hasSize((int) start);
  }

  @Test
  void aRuleThatIsAsideCanBeAbandonedThoughAnotherKeepsTheRoom() {
    String lasting = "on epoch expect always[0,90000] count[0,0](ack(k == #, n >= 0) at a) <= 1";
    var cluster = new SmallCluster(List.of("a"), copies(16, "lasting", lasting), BUDGET);
    run(cluster, 4_500, 16, 0);
    for (int left = 600; !cluster.monitor(1).status().costly().containsKey("lasting15"); left--) {
      assertThat(left).as("epochs left for the rule to be set aside and named").isPositive();
      cluster.idle(1, 0);
    }

    long start = cluster.change(copies(15, "lasting", lasting), "lasting15");
    cluster.idle(100, 0);

    assertThat(cluster.verdictsOf("lasting15"))
        .hasSize((int) start)
        .containsOnly(Verdict.UNDECIDED);
    assertThat(cluster.verdictsOf("lasting0")).isEmpty();
  }

  @Test
  void aRuleThatDoesNotFitByItselfIsJudged() {
    assertThat(withARuleThatDoesNotFit().verdictsOf("large")).hasSize(200);
  }

  @Test
  void aRuleWhoseAtomsChangeTooOftenEvenForSlicesIsJudged() {
    int keys = 60;
    String any =
        IntStream.range(0, keys).mapToObj("ack(k == %d) at a or "::formatted).collect(joining());
    var cluster =
        new SmallCluster(
            List.of("a"),
            "rule changing on epoch expect always[0,3000] (" + any + "not ack at a)",
            BUDGET);
    for (int epoch = 1; epoch <= 3_200; epoch++) {
      cluster.seal(0, events(ACK, epoch % 2 * keys, i -> i));
      if (epoch % EPOCHS_A_TICK == 0) {
        cluster.tick();
      }
    }
    cluster.idle(200);
    assertThat(cluster.verdictsOf("changing")).hasSize(200);
  }

  /**
   * Every second epoch waits for the one req, so none of them is settled before it comes. The first
   * instances are judged by the first answer, before their block is found to be too large.
   */
  @Test
  void aRuleWithTooManyEpochsThatWaitForALaterOneIsJudged() {
    int window = 140_000;
    var cluster =
        new SmallCluster(
            List.of("a"),
            "rule waiting on epoch expect always[0,#] (ack at a implies eventually[0,200000] req at a)"
                .replace("#", Integer.toString(window)),
            BUDGET);
    for (int epoch = 0; epoch < window; epoch++) {
      cluster.seal(0, events(ACK, epoch % 2, _ -> 0));
    }
    cluster.seal(0, events(REQ, 1, _ -> 0));
    cluster.idle(300);
    assertThat(cluster.verdictsOf("waiting", 0, 1)).containsExactly(Verdict.MET);
    IntStream.range(0, 1_000).forEach(_ -> cluster.seal(0, List.of()));
    cluster.idle(300);
    assertThat(cluster.verdictsOf("waiting", 0, 1_000).size()).isEqualTo(1_000);
    assertThat(cluster.verdictsOf("waiting", 0, 1_000)).containsOnly(Verdict.MET);
  }

  /** The nodes that go on have no ack, which breaks the rule whatever n20 has. */
  @Test
  void aSlicedRuleDoesNotWaitForAnAbsentNodeWhereTheOthersProveAVerdict() {
    SmallCluster cluster = withARuleThatDoesNotFit();
    cluster.idle(100, IntStream.range(0, 20).toArray());

    assertThat(cluster.verdictsOf("large", 3_000, 3_001)).containsExactly(Verdict.BROKEN);
  }

  private static SmallCluster withARuleThatDoesNotFit() {
    List<String> nodes = IntStream.range(0, 21).mapToObj(node -> "n" + node).toList();
    var cluster = new SmallCluster(nodes, FITTING + TOO_LARGE, BUDGET);
    run(cluster, 3_200, 1, IntStream.range(0, 21).toArray());
    cluster.idle(50);
    return cluster;
  }

  /** These nodes have one event for each key in every epoch. */
  private static void run(SmallCluster cluster, int epochs, int keys, int... nodes) {
    for (int epoch = 1; epoch <= epochs; epoch++) {
      for (int node : nodes) {
        cluster.seal(node, events(ACK, keys, i -> i));
      }
      if (epoch % EPOCHS_A_TICK == 0) {
        cluster.tick();
      }
    }
  }
}
