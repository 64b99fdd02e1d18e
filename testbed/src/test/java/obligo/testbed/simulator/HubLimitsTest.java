package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.backtest.Budget;
import obligo.backtest.Capacity;
import obligo.engine.NodeMonitor;
import obligo.engine.Tuning;
import obligo.golden.KnownBug;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.testbed.load.Scales;
import org.junit.jupiter.api.Test;

/** A hub must keep to its heap, and delay no rule that asks little of it. */
class HubLimitsTest {
  private static final List<String> NODES = List.of("a", "b", "c");
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;
  private static final int HUB = 3;
  private static final int HEAP = 1 << 20;
  private static final int MEMBERS = 10;
  private static final List<String> GROUP =
      IntStream.rangeClosed(0, MEMBERS).mapToObj(node -> "n" + node).toList();

  @Test
  @KnownBug(value = "no bound", fails = "the hub's bytes")
  void aMembersMatchesForOneBatchKeepToItsHeap() {
    SmallCluster cluster = withAGroup("sum[-100,0](n of ack(k == r.k) at others) >= 0");
    endEpoch(cluster, List.of(), amounts(new SplittableRandom(1), 300_000, 1));
    long[] most = {0};
    cluster.beforeHubAnswers(() -> most[0] = Math.max(most[0], hubBytes(cluster)));

    endEpoch(cluster, events(REQ, 100, i -> i), List.of());
    for (int epoch = 0; epoch < 10; epoch++) {
      most[0] = Math.max(most[0], hubBytes(cluster));
      cluster.tick();
    }

    assertThat(cluster.verdictsOf("r")).hasSize(100).containsOnly(Verdict.MET);
    assertThat(most[0]).as("the hub's bytes").isLessThan(HEAP);
  }

  @Test
  @KnownBug(value = "no bound", fails = "the hub's bytes")
  void soDoThoseForAnOwnerThatIsPaused() {
    assertThatAPausedOwnersMatchesTakeUnder(HEAP);
  }

  /** Those are a few MiB in any heap. */
  @Test
  void beyondTheBuffersOfItsSessionTheyDoNotPileUp() {
    assertThatAPausedOwnersMatchesTakeUnder(8L * HEAP);
  }

  private static void assertThatAPausedOwnersMatchesTakeUnder(long mostBytes) {
    SmallCluster cluster = withAGroup("sum[0,250](n of ack(k == r.k) at others) == 0");
    endEpoch(cluster, events(REQ, 100, i -> i), List.of());
    IntStream.range(0, 5).forEach(_ -> endEpoch(cluster, List.of(), List.of()));

    cluster.virtual.leader(A).orElseThrow().pause(20_000);
    var random = new SplittableRandom(1);
    List<Event> last = List.of();
    for (int epoch = 0; epoch < 200; epoch++) {
      List<Event> some = amounts(random, 4_000, 100);
      endEpoch(
          cluster,
          List.of(),
          Stream.concat(some.stream(), last.stream().map(HubLimitsTest::negated)).toList());
      last = some;
      assertThat(hubBytes(cluster)).as("the hub's bytes").isLessThan(mostBytes);
    }

    // The sums are 0 only if each match counts once.
    endEpoch(cluster, List.of(), last.stream().map(HubLimitsTest::negated).toList());
    IntStream.range(0, 300).forEach(_ -> endEpoch(cluster, List.of(), List.of()));
    assertThat(cluster.verdictsOf("r")).hasSize(100).containsOnly(Verdict.MET);
  }

  @Test
  void soDoesTheWindowOfAGlobalSum() {
    var cluster =
        new SmallCluster(
            NODES, "rule r on epoch expect sum[-36000,0](n of ack at b) >= 0", Budget.DEFAULT);
    cluster.failOver(HUB, Budget.forHeap(HEAP));

    var random = new SplittableRandom(1);
    for (int epoch = 0; epoch < 200; epoch++) {
      endEpoch(cluster, List.of(), amounts(random, 400, 1));
    }

    assertThat(cluster.verdictsOf("r")).hasSizeGreaterThan(190).containsOnly(Verdict.MET);
    assertThat(hubBytes(cluster)).as("the hub's bytes").isLessThan(HEAP);
  }

  @Test
  void aGlobalRuleWhoseWindowDoesNotFitWaitsAndIsNamed() {
    var cluster =
        new SmallCluster(
            NODES,
            """
            rule wide on epoch expect distinct[0,60](n of ack at b) < 715000
            rule other on epoch expect not req at a
            """,
            Budget.DEFAULT);
    cluster.failOver(HUB, Budget.forHeap(64L * HEAP));
    var random = new SplittableRandom(1);
    for (int epoch = 0; epoch < 70; epoch++) {
      endEpoch(cluster, List.of(), amounts(random, 12_000, 1));
      if (epoch % 20 == 0) {
        assertThat(hubBytes(cluster)).as("the hub's bytes").isLessThan(32L * HEAP);
      }
    }

    assertThat(cluster.verdictsOf("other")).hasSizeGreaterThan(65).containsOnly(Verdict.MET);
    assertThat(cluster.verdictsOf("wide")).isEmpty();
    assertThat(cluster.monitor(HUB).status().costly()).containsOnlyKeys("wide");

    cluster.failOver(HUB, Budget.DEFAULT);
    cluster.idle(100, A, B, C);
    assertThat(cluster.verdictsOf("wide", 0, 11)).hasSize(11).containsOnly(Verdict.BROKEN);
    assertThat(cluster.verdictsOf("wide", 11, 70)).hasSize(59).containsOnly(Verdict.MET);
  }

  @Test
  void aRuleOfOnStartThatOutgrowsTheHeapWaitsForALargerOne() {
    var cluster =
        new SmallCluster(
            NODES,
            """
            rule wide on start expect distinct[0,60](n of ack at b) == 488000
            rule other on epoch expect not req at a
            """,
            Budget.DEFAULT);
    cluster.failOver(HUB, Budget.forHeap(32L * HEAP));
    var random = new SplittableRandom(1);
    for (int epoch = 0; epoch < 70; epoch++) {
      endEpoch(cluster, List.of(), amounts(random, 8_000, 1));
      if (epoch % 20 == 19) {
        assertThat(hubBytes(cluster)).as("the hub's bytes").isLessThan(32L * HEAP);
      }
    }

    assertThat(cluster.verdictsOf("other")).hasSizeGreaterThan(65).containsOnly(Verdict.MET);
    assertThat(cluster.verdictsOf("wide")).isEmpty();
    assertThat(cluster.monitor(HUB).status().costly()).containsOnlyKeys("wide");

    cluster.failOver(HUB, Budget.DEFAULT);
    cluster.idle(100, A, B, C);
    assertThat(cluster.verdictsOf("wide")).containsExactly(Verdict.MET);
  }

  @Test
  @KnownBug(value = "no bound", fails = "the hub's bytes")
  void itsOpenStepsKeepToTheHeapToo() {
    var cluster =
        new SmallCluster(
            NODES,
            "rule r on start expect every[0,60] x: ack at b then eventually[0,300] req(k == x.n) at c",
            Budget.DEFAULT);
    cluster.failOver(HUB, Budget.forHeap(2L * HEAP));
    var random = new SplittableRandom(1);
    for (int epoch = 0; epoch < 20; epoch++) {
      endEpoch(cluster, List.of(), amounts(random, 1_000, 1));
    }

    assertThat(hubBytes(cluster)).as("the hub's bytes").isLessThan(2L * HEAP);
  }

  /** What it has read while c was silent is folded away a span at a time. */
  @Test
  void itsBacklogIsReadInSpans() {
    var cluster =
        new SmallCluster(
            NODES,
            "rule r on start expect always[0,60] distinct[0,1](n of ack at b) + count[0,1](req at c) == 16000",
            Budget.DEFAULT);
    cluster.failOver(HUB, Budget.forHeap(32L * HEAP));
    var random = new SplittableRandom(1);
    for (int epoch = 0; epoch < 62; epoch++) {
      cluster.seal(B, amounts(random, 8_000, 1));
      cluster.idle(1, A);
    }

    IntStream.range(0, 62).forEach(_ -> cluster.seal(C, List.of()));
    cluster.idle(200, A, B, C);

    assertThat(cluster.verdictsOf("r")).containsExactly(Verdict.MET);
    assertThat(cluster.monitor(HUB).status().costly()).isEmpty();
  }

  /** Each window fits, but not all that the rule reads while c is silent. */
  @Test
  void aGlobalRulesBacklogIsReadInSpans() {
    var cluster =
        new SmallCluster(
            NODES,
            "rule r on epoch expect distinct[0,5](n of ack at b) + count[0,5](req at c) == 60000",
            Budget.DEFAULT);
    cluster.failOver(HUB, Budget.forHeap(64L * HEAP));
    var random = new SplittableRandom(1);
    for (int epoch = 0; epoch < 81; epoch++) {
      cluster.seal(B, amounts(random, epoch == 40 ? 9_999 : 10_000, 1));
      cluster.idle(1, A);
      if (epoch % 20 == 0) {
        assertThat(hubBytes(cluster)).as("the hub's bytes").isLessThan(32L * HEAP);
      }
    }

    IntStream.range(0, 81).forEach(_ -> cluster.seal(C, List.of()));
    cluster.idle(200, A, B, C);

    assertThat(cluster.verdictsOf("r", 0, 35)).hasSize(35).containsOnly(Verdict.MET);
    assertThat(cluster.verdictsOf("r", 35, 41)).hasSize(6).containsOnly(Verdict.BROKEN);
    assertThat(cluster.verdictsOf("r", 41, 76)).hasSize(35).containsOnly(Verdict.MET);
    assertThat(cluster.monitor(HUB).status().costly()).isEmpty();
  }

  /** Each epoch's amounts at b add up to far more than 64 bits hold, and those at c cancel them. */
  @Test
  void theTotalsOfAGlobalSumAreExact() {
    var cluster =
        new SmallCluster(
            NODES,
            """
            rule sum on epoch expect sum[-50,0](n of ack at b) + sum[-50,0](n of ack at c) == 0
            rule least on epoch expect min[-600,0](n of ack at others) + max[-600,0](n of ack(k >= 0) at others) == 0
            """,
            Budget.DEFAULT);
    var random = new SplittableRandom(1);
    for (int epoch = 0; epoch < 700; epoch++) {
      List<Event> atB = amounts(random, 100, 1);
      cluster.seal(B, atB);
      cluster.seal(C, atB.stream().map(HubLimitsTest::negated).toList());
      cluster.seal(A, List.of());
      cluster.virtual.runFor(10);
      if (epoch == 650) {
        cluster.restartAll();
      }
    }
    cluster.idle(20);

    assertThat(cluster.verdictsOf("sum")).hasSize(700).containsOnly(Verdict.MET);
    assertThat(cluster.verdictsOf("least")).hasSize(700).containsOnly(Verdict.MET);
  }

  @Test
  void aGlobalRuleWithFewMatchesLetsTheJournalsBeTrimmed() {
    assertThatJournalsAreTrimmed(100);
  }

  @Test
  @KnownBug(value = "no bound", fails = "the first epoch kept")
  void soDoesOneWhoseMatchesExceedACheckpoint() {
    assertThatJournalsAreTrimmed(500_000);
  }

  private static void assertThatJournalsAreTrimmed(int matches) {
    var cluster =
        new SmallCluster(
            NODES,
            "rule r on epoch expect distinct[0,36000](n of ack at b) < 9000000",
            Budget.DEFAULT,
            0,
            Tuning.DEFAULT.withCheckpointEpochs(10));
    var random = new SplittableRandom(1);
    for (int epoch = 0; epoch < 40; epoch++) {
      cluster.seal(A, List.of());
      cluster.seal(B, amounts(random, epoch == 0 ? matches : 0, 1));
      cluster.seal(C, List.of());
    }
    cluster.idle(100);

    assertThat(cluster.virtual.journal(C).first()).as("the first epoch kept").isPositive();
  }

  @Test
  @KnownBug(value = "no bound", fails = "the costly rules")
  void aRuleThatIsCostlyAtAHubIsNamed() {
    SmallCluster cluster = withAGroup("always[0,2] not ack(k == r.k) at others");
    int hub = MEMBERS + 1;
    cluster.failOver(hub, Capacity.ONE_CORE.withCores(0.01));

    Set<String> named = new HashSet<>();
    for (int epoch = 0; epoch < 100; epoch++) {
      long first = 1_000L * epoch;
      endEpoch(cluster, events(REQ, 1_000, i -> first + i), List.of());
      IntStream.rangeClosed(0, hub)
          .forEach(each -> named.addAll(cluster.monitor(each).status().costly().keySet()));
    }

    assertThat(cluster.verdicts()).as("it is five seconds late").isLessThan(50_000);
    assertThat(named).as("the costly rules").containsExactly("r");
  }

  @Test
  void noneIsNamedThatOnlyWaitsForASilentGroup() {
    SmallCluster cluster = withAGroup("always[0,2] not ack(k == r.k) at others");

    Set<String> named = new HashSet<>();
    for (int epoch = 0; epoch < 100; epoch++) {
      long first = 100L * epoch;
      cluster.seal(A, events(REQ, 100, i -> first + i));
      cluster.tick();
      named.addAll(cluster.monitor(A).status().costly().keySet());
    }

    assertThat(cluster.verdicts()).isZero();
    assertThat(named).isEmpty();
  }

  @Test
  void aSlowHubDelaysNoRuleThatAsksNothingOfIt() {
    SmallCluster cluster =
        withAGroup(
            "always[0,2] not ack(k == r.k) at others rule local on l: ack at n0 expect ack at here");
    cluster.failOver(MEMBERS + 1, new Capacity(100_000, 0, 0, 200, 8 << 20));

    for (int epoch = 0; epoch < 100; epoch++) {
      long first = 1_000L * epoch;
      var all = new java.util.ArrayList<>(events(REQ, 1_000, i -> first + i));
      all.addAll(events(ACK, 1, _ -> 0));
      endEpoch(cluster, all, List.of());
    }

    assertThat(cluster.verdictsOf("local").size()).as("local verdicts").isGreaterThanOrEqualTo(95);
  }

  @Test
  void theRecentInstancesOfManyRulesThatOneEventBreaksComeInParts() {
    String many = LogHeapTest.copies(300, "many", "on epoch expect always not ack(k != #) at b");
    var cluster = new SmallCluster(NODES, many, Budget.forHeap(2 * HEAP));
    cluster.idle(120, A, B, C);

    cluster.seal(B, events(ACK, 1, _ -> -1));
    int most = 0;
    for (int ms = 0; ms < 10_000; ms++) {
      int before = cluster.verdicts();
      cluster.virtual.runFor(1);
      most = Math.max(most, cluster.verdicts() - before);
    }

    assertThat(cluster.verdicts()).isGreaterThanOrEqualTo(300 * 120);
    assertThat(100L * most).as("bytes of verdicts at once").isLessThan(2 * HEAP);
  }

  /** Saving, committing and serving take 300 of the 500 ms here, which leaves no time to wait. */
  @Test
  void verdictsAreOnTimeThoughCommitsAreSlow() {
    var cluster =
        new SmallCluster(
            GROUP, "rule r on r: req at n0 expect not ack(k == r.k) at others", Budget.DEFAULT, 2);
    for (int node = 0; node < GROUP.size(); node++) {
      var monitor = (NodeMonitor) cluster.monitor(node);
      IntStream.range(0, 10).forEach(_ -> monitor.noteSave(100));
    }

    for (int epoch = 0; epoch < 50; epoch++) {
      long first = 100L * epoch;
      endEpoch(cluster, events(REQ, 100, i -> first + i), List.of());
      assertThat(cluster.verdicts())
          .as("verdicts within 200 ms")
          .isGreaterThanOrEqualTo(100 * epoch);
    }
  }

  /** Only the hub's heap is small. */
  private static SmallCluster withAGroup(String formula) {
    var cluster =
        new SmallCluster(GROUP, "rule r on r: req at n0 expect " + formula, Budget.DEFAULT);
    cluster.failOver(MEMBERS + 1, Budget.forHeap(HEAP));
    return cluster;
  }

  private static List<Event> amounts(SplittableRandom random, int count, int keys) {
    return IntStream.range(0, count)
        .mapToObj(
            i -> new Event(ACK, new long[] {i % keys, random.nextLong(1L << 62)}, Event.NO_TEXTS))
        .toList();
  }

  private static Event negated(Event ack) {
    return new Event(ACK, new long[] {ack.words()[0], -ack.words()[1]}, Event.NO_TEXTS);
  }

  private static void endEpoch(SmallCluster cluster, List<Event> atA, List<Event> atB) {
    cluster.seal(A, atA);
    cluster.seal(B, atB);
    cluster.idle(1, IntStream.range(C, cluster.virtual.plan().layout().nodes()).toArray());
  }

  private static long hubBytes(SmallCluster cluster) {
    return Scales.bytesReachedFrom(cluster.monitor(cluster.virtual.plan().layout().hub(0)));
  }
}
