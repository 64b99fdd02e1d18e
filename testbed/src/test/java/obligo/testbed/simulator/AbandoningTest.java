package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import obligo.backtest.Budget;
import obligo.language.Circumstances;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open instances are given up when an operator asks for it in a change, and never otherwise. */
class AbandoningTest {
  private static final List<String> NODES = List.of("a", "b");
  private static final int A = 0;
  private static final int B = 1;
  private static final String OTHER = "rule other on r: req at a expect req at here\n";
  private static final String DAILY = lasting("daily", 864_000);

  @Test
  void aCostlyRuleThatIsRemovedStillGetsEveryVerdict() {
    String hot = "rule hot on r: req at a expect always[0,50] not ack(k == r.k, n > r.n) at b";
    var cluster = new SmallCluster(NODES, OTHER + hot, new Budget(1L << 30, 20_000));
    for (int epoch = 0; epoch < 20; epoch++) {
      cluster.seal(A, events(REQ, 20, _ -> 1));
      cluster.seal(B, events(ACK, 100, _ -> 1));
      cluster.tick();
    }

    cluster.change(OTHER);
    cluster.idle(600, A, B);

    assertThat(cluster.verdictsOf("hot")).hasSize(400).containsOnly(Verdict.MET);
  }

  @Test
  void onlyTheNamedRuleIsAbandonedThoughAnotherHasItsFormula() {
    var cluster =
        new SmallCluster(NODES, lasting("one", 100) + lasting("twin", 100), Budget.DEFAULT);
    ask(cluster, 10);

    cluster.change(OTHER, "one");
    cluster.idle(20, A, B);
    assertThat(cluster.verdictsOf("one")).hasSize(10).containsOnly(Verdict.UNDECIDED);
    assertThat(cluster.verdictsOf("twin")).isEmpty();

    cluster.idle(100, A, B);
    assertThat(cluster.verdictsOf("twin")).hasSize(10).containsOnly(Verdict.MET);
  }

  @Test
  void aRuleThatWasRemovedEarlierCanBeAbandonedAndARestartDoesNotForgetIt() {
    var cluster = new SmallCluster(NODES, OTHER + DAILY, Budget.DEFAULT);
    ask(cluster, 10);
    cluster.change(OTHER);
    cluster.idle(700, A, B);
    assertThat(cluster.verdictsOf("daily")).isEmpty();

    cluster.virtual.leader(A).orElseThrow().stop();
    cluster.change(OTHER, "daily");
    cluster.restartAll();
    cluster.idle(50, A, B);

    assertThat(cluster.verdictsOf("daily")).hasSize(10).containsOnly(Verdict.UNDECIDED);
  }

  @Test
  void theFormOfARuleThatStaysInForceIsNotAbandoned() {
    var cluster = new SmallCluster(NODES, DAILY, Budget.DEFAULT);
    ask(cluster, 10);
    long start = cluster.change(lasting("daily", 300));
    cluster.idle(100, A, B);
    ask(cluster, 7);

    cluster.change(lasting("daily", 300), "daily");
    cluster.idle(100, A, B);
    cluster.change(OTHER);
    cluster.idle(300, A, B);

    assertThat(cluster.verdictsOf("daily", 0, start)).hasSize(10).containsOnly(Verdict.UNDECIDED);
    assertThat(cluster.verdictsOf("daily", start, Long.MAX_VALUE))
        .hasSize(7)
        .containsOnly(Verdict.MET);
  }

  @ParameterizedTest
  @ValueSource(strings = {"on r: req at a", "on epoch"})
  void instancesThatWaitForASilentLedgerEndAndTheirNeighboursGoOnWaiting(String trigger) {
    String rule = "rule %s " + trigger + " expect always[0,5] not ack at b\n";
    var cluster =
        new SmallCluster(NODES, rule.formatted("gone") + rule.formatted("kept"), Budget.DEFAULT);
    int epochs = 1_200;
    for (int epoch = 0; epoch < epochs; epoch++) {
      cluster.seal(A, events(REQ, 1, _ -> 1));
      cluster.tick();
    }

    cluster.change(rule.formatted("kept"), "gone");
    cluster.virtual.runFor(5_000);
    assertThat(cluster.verdictsOf("gone")).hasSize(epochs).containsOnly(Verdict.UNDECIDED);
    assertThat(cluster.verdictsOf("kept")).isEmpty();

    cluster.idle(epochs + 20, B);
    assertThat(cluster.verdictsOf("kept", 0, epochs)).hasSize(epochs).containsOnly(Verdict.MET);
  }

  /** They take turns, until even the few bytes that each keeps meanwhile are too many. */
  @ParameterizedTest
  @ValueSource(strings = {"b", "here"})
  void abandoningARuleLetsInTheLedgerThatItsInstancesKeptOut(String place) {
    var cluster =
        new SmallCluster(
            NODES, OTHER + DAILY.replace("at b", "at " + place), Budget.forHeap(8 << 20));
    int epochs = 500;
    for (int epoch = 0; epoch < epochs; epoch++) {
      cluster.seal(A, keysOf(epoch));
      cluster.idle(1, B);
    }
    cluster.change(OTHER);
    cluster.idle(100, A, B);

    cluster.change(OTHER, "daily");
    cluster.idle(50, A, B);

    assertThat(cluster.hasRoom(A, keysOf(0))).isTrue();
    assertThat(cluster.verdictsOf("daily")).hasSize(50 * epochs).containsOnly(Verdict.UNDECIDED);
  }

  /** After 700 epochs a checkpoint holds them, and the journal no longer has their events. */
  @ParameterizedTest
  @ValueSource(ints = {0, 700})
  void instancesThatHaveLeftMemoryEndThoughAnotherRuleKeepsAllTheRoom(int age) {
    String kept = lasting("kept", 1_500);
    var cluster = new SmallCluster(NODES, kept + DAILY, Budget.DEFAULT);
    int epochs = 100;
    for (int epoch = 0; epoch < epochs; epoch++) {
      cluster.seal(A, keysOf(epoch));
      cluster.idle(1, B);
    }
    cluster.idle(age, A, B);
    cluster.failOver(A, Budget.forHeap(4 << 20));
    cluster.idle(20, A, B);

    cluster.change(kept, "daily");
    cluster.idle(50, A, B);
    assertThat(cluster.verdictsOf("daily")).hasSize(50 * epochs).containsOnly(Verdict.UNDECIDED);
    assertThat(cluster.verdictsOf("kept")).isEmpty();

    cluster.idle(700, A, B);
    cluster.restartAll();
    cluster.idle(1_000, A, B);
    assertThat(cluster.verdictsOf("kept")).hasSize(50 * epochs).containsOnly(Verdict.MET);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "always[0,20] not ack(k == r.k) at b",
        "always[0,2000] not ack(k == r.k) at b",
        "always[0,20] (ack at b implies eventually[0,2] req at b)"
      })
  void aNodeThatWasFarBehindLosesOnlyTheInstancesThatItHadBegun(String formula) {
    var cluster =
        new SmallCluster(NODES, "rule old on r: req at a expect " + formula, Budget.DEFAULT);
    cluster.seal(A, keysOf(0));
    cluster.tick();
    long start = cluster.change(new Circumstances(Epochs.FOREVER, Map.of(A, 1L)), OTHER, "old");
    cluster.seal(A, keysOf(1));
    cluster.idle(700, A, B);
    cluster.restartAll();
    cluster.idle(1_400, A, B);

    assertThat(cluster.verdictsOf("old", 0, 1)).hasSize(50).containsOnly(Verdict.UNDECIDED);
    assertThat(cluster.verdictsOf("old", 1, start)).hasSize(50).containsOnly(Verdict.MET);
  }

  /** The log would have no trigger to show for it. */
  @Test
  void aVerdictThatIsOnItsWayToTheLogIsNotGivenUp() {
    var cluster = new SmallCluster(NODES, OTHER, Budget.DEFAULT, 200);
    cluster.idle(30, A, B);
    cluster.change(DAILY, "other");
    cluster.seal(A, keysOf(0));
    cluster.idle(30, A, B);

    assertThat(cluster.verdictsOf("other")).hasSize(50).containsOnly(Verdict.MET);
  }

  private static String lasting(String name, int epochs) {
    return "rule %s on r: req at a expect always[0,%d] not ack(k == r.k) at b\n"
        .formatted(name, epochs);
  }

  private static List<Event> keysOf(int epoch) {
    return events(REQ, 50, i -> 50L * epoch + i);
  }

  private static void ask(SmallCluster cluster, int requests) {
    cluster.seal(A, events(REQ, requests, i -> i));
    cluster.idle(1, B);
    cluster.idle(5, A, B);
  }
}
