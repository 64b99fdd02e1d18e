package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import obligo.backtest.Budget;
import obligo.backtest.Capacity;
import obligo.golden.KnownBug;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;

/** An instance that counts the nodes of a long past is late if one of them is slow. */
class CostlyPastTest {
  private static final int OWNER = 0;
  private static final int MEMBERS = 3;
  private static final String RULES =
      """
      rule cheap on r: req at n0 expect req at here
      rule costly on r: req at n0 expect historically[1,5000] nodes(ack(k == r.k) at others) >= 3
      """;

  @Test
  void itsRuleAloneIsNamedUntilItHasItsVerdict() {
    assertThatItIsLateAndNamed(
        1, new Capacity(5e5, 0, 0, Double.POSITIVE_INFINITY, Long.MAX_VALUE));
  }

  @Test
  @KnownBug(value = "K56", fails = "the rules that were named")
  void soItIsIfItsOwnerIsTheSlowOne() {
    assertThatItIsLateAndNamed(OWNER, Capacity.ONE_CORE.withCores(1 / 3000.0));
  }

  private static void assertThatItIsLateAndNamed(int slowNode, Capacity capacity) {
    List<String> nodes = IntStream.rangeClosed(0, MEMBERS).mapToObj(node -> "n" + node).toList();
    var cluster = new SmallCluster(nodes, RULES, Budget.forHeap(1 << 20));
    for (int epoch = 0; epoch < 6_000; epoch++) {
      sealAll(cluster, 0);
    }
    cluster.idle(100);
    cluster.failOver(slowNode, capacity);
    cluster.idle(100);

    Set<String> named = new HashSet<>();
    int epochs = 0;
    for (; epochs < 2_000 && cluster.verdictsOf("costly").isEmpty(); epochs++) {
      sealAll(cluster, epochs == 0 ? 1 : 0);
      cluster.tick();
      named.addAll(cluster.monitor(OWNER).status().costly().keySet());
    }

    assertThat(cluster.verdictsOf("costly")).containsExactly(Verdict.MET);
    assertThat(epochs).as("how late it was").isGreaterThan(30);
    assertThat(named).as("the rules that were named").containsExactly("costly");
    assertThat(cluster.monitor(OWNER).status().costly()).isEmpty();
  }

  private static void sealAll(SmallCluster cluster, int requests) {
    cluster.seal(OWNER, events(REQ, requests, _ -> 1));
    IntStream.rangeClosed(1, MEMBERS).forEach(node -> cluster.seal(node, events(ACK, 1, _ -> 1)));
  }
}
