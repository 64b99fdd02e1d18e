package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import obligo.backtest.Capacity;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.MonitorStatus;
import obligo.engine.Tuning;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rule that needs several times a processor is late alone. */
class CostlyRuleTest {
  private static final int EPOCHS = 35;
  private static final int HOT_A_EPOCH = 1_000;
  private static final String CANARY =
      """
      event req(k: int)
      event ack(k: int, n: int)
      event ping(k: int)
      event pong(k: int)
      rule canary on p: ping at a expect eventually[0,2] pong(k == p.k) at b
      """;

  private final int[] verdicts = new int[2];
  private final List<Long> lateness = new ArrayList<>();
  private long now;

  /**
   * The first is live, and reads its trigger, so its instances are not twins. The second has two
   * steps, so it is in jobs.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "r.k > 0 and always[0,30] count[-30,0](ack(k == r.k) at b) <= 9999",
        "every[0,0] x: ack(k == r.k) at b then always[0,30] count[-30,0](ack(k == x.n) at b) <= 9999"
      })
  void theOthersStayOnTimeAndItIsNamedAndGetsAllItsVerdicts(String costly) {
    assertThatOnlyTheHotRuleIsLateAndThenCatchesUp(runWithAHotKey(costly));
  }

  @Test
  void theInstancesOfOneKeyAndEpochAreJudgedOnceAndSoKeepUp() {
    VirtualCluster cluster =
        runWithAHotKey("always[0,30] count[-30,0](ack(k == r.k) at b) <= 9999");

    assertThat(lateness).hasSizeGreaterThan(EPOCHS - 5).allMatch(epochs -> epochs <= 5);
    assertThat(statusOf(cluster).costly()).isEmpty();
    assertThat(verdicts[1]).isGreaterThanOrEqualTo(HOT_A_EPOCH);
  }

  private VirtualCluster runWithAHotKey(String formula) {
    VirtualCluster cluster = start("rule hot on r: req at a expect " + formula, 0);

    for (now = 0; now < EPOCHS; now++) {
      cluster.save(
          0, epochOf(hot(0, HOT_A_EPOCH, 7), new Event(2, new long[] {now}, Event.NO_TEXTS)));
      cluster.save(1, epochOf(hot(1, 1, 7, 7), new Event(3, new long[] {now}, Event.NO_TEXTS)));
      cluster.runFor(100);
    }
    return cluster;
  }

  private void assertThatOnlyTheHotRuleIsLateAndThenCatchesUp(VirtualCluster cluster) {
    assertThat(lateness).hasSizeGreaterThan(EPOCHS - 5).allMatch(epochs -> epochs <= 5);
    assertThat(statusOf(cluster).costly()).containsOnlyKeys("hot");
    assertThat(statusOf(cluster).costly().get("hot")).isGreaterThan(10L * HOT_A_EPOCH);

    for (; now < 10 * EPOCHS && verdicts[1] < EPOCHS * HOT_A_EPOCH; now++) {
      cluster.save(0, Batch.sealed(now, List.of()));
      cluster.save(1, Batch.sealed(now, List.of()));
      cluster.runFor(100);
    }

    assertThat(verdicts).containsExactly(EPOCHS, EPOCHS * HOT_A_EPOCH);
    assertThat(statusOf(cluster).costly()).isEmpty();
  }

  /** Every request is compared with every acknowledgement, and none fits. */
  @ParameterizedTest
  @ValueSource(strings = {"b", "all"})
  void oneThatIsCostlyAtASettlerIsLateAloneToo(String place) {
    VirtualCluster cluster =
        start(
            "rule hot on r: req at a expect always[0,10] not ack(k == 7, n > r.k) at " + place, 1);
    for (now = 0; now < EPOCHS; now++) {
      List<Event> requests =
          LongStream.range(0, HOT_A_EPOCH)
              .mapToObj(k -> new Event(0, new long[] {k}, Event.NO_TEXTS))
              .toList();
      cluster.save(0, epochOf(requests, new Event(2, new long[] {now}, Event.NO_TEXTS)));
      // Only the settler's silence can decide a canary of an odd epoch.
      long pong = now % 2 == 0 ? now : -1;
      cluster.save(1, epochOf(hot(1, 600, 7, 0), new Event(3, new long[] {pong}, Event.NO_TEXTS)));
      cluster.runFor(100);
    }
    assertThatOnlyTheHotRuleIsLateAndThenCatchesUp(cluster);
  }

  private VirtualCluster start(String rule, int slowNode) {
    var conditions =
        new Conditions() {
          @Override
          public Capacity capacityOf(Address seat) {
            return seat.participant() == slowNode
                ? Capacity.ONE_CORE.withCores(0.5)
                : Capacity.UNLIMITED;
          }
        };
    var rules = Rules.compile(CANARY + rule, new Topology(List.of("a", "b"), Map.of()));
    var cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(rules, new Layout(List.of(0, 0), 1), Tuning.DEFAULT, 0, false),
            new VirtualTime(),
            conditions,
            (number, _, epoch, _, verdict, _) -> {
              boolean isUnanswered = number == 0 && slowNode == 1 && epoch % 2 == 1;
              assertThat(verdict).isEqualTo(isUnanswered ? Verdict.BROKEN : Verdict.MET);
              verdicts[number]++;
              if (number == 0) {
                lateness.add(now - epoch - (isUnanswered ? 2 : 0));
              }
            });
    cluster.start();
    cluster.runFor(1_000);
    return cluster;
  }

  private static List<Event> hot(int type, int count, long... fields) {
    return Collections.nCopies(count, new Event(type, fields, Event.NO_TEXTS));
  }

  private Batch epochOf(List<Event> hot, Event canary) {
    List<Event> events = new ArrayList<>(hot);
    events.add(canary);
    return Batch.sealed(now, events);
  }

  private static MonitorStatus statusOf(VirtualCluster cluster) {
    return cluster.leader(0).orElseThrow().monitor().status();
  }
}
