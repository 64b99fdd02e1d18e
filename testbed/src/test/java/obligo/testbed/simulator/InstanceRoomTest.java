package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import obligo.backtest.Budget;
import obligo.backtest.Capacity;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.MonitorStatus;
import obligo.engine.Tuning;
import obligo.engine.catchup.CatchUpLimits;
import obligo.engine.settler.SettlerLimits;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.testbed.load.Scales;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** Instances that do not fit wait in the journal, and other rules stay on time. */
@ParameterizedClass(name = "with the store: {0}, with the usual index: {1}")
@CsvSource({"false, false", "false, true", "true, false", "true, true"})
class InstanceRoomTest {

  private static final long ROOM = 1 << 20;

  /** The settler's index, the pending set, the sessions and the rules come on top of the room. */
  private static final long MOST_HEAP = 4 * ROOM;

  private static final String CANARY =
      """
      event req(k: int)
      event ack(k: int)
      event ping(k: int)
      event pong(k: int)
      rule canary on p: ping at a expect eventually[0,2] pong(k == p.k) at c
      """;

  private final int[] verdicts = new int[Verdict.values().length];
  private final List<Long> lateness = new ArrayList<>();
  private long now;
  private long mostHeap;

  @Parameter(0)
  boolean hasStore;

  @Parameter(1)
  boolean hasUsualIndex;

  @Test
  void aHugeEpochWaitsForASilentPeerInTheJournal() {
    VirtualCluster cluster = start("eventually[0,200] ack(k == r.k) at b");
    run(cluster, 20, epoch -> events(0, 0, epoch == 0 ? 40_000 : 0), null);
    assertThat(statusOf(cluster).costly()).containsOnlyKeys("big");
    cluster.save(1, new Batch(0, 0, events(1, 0, 40_000), Batch.End.SEAL, now - 1, false, false));
    run(cluster, 190, _ -> List.of(), _ -> List.of());
    check(cluster, Verdict.MET, 40_000);
  }

  @Test
  void instancesWhoseMatchesOutgrowTheRoomAreOpenedAFewAtATime() {
    VirtualCluster cluster = start("always[0,99] ack(k == r.k) at b");
    run(
        cluster,
        250,
        epoch -> events(0, 0, epoch == 0 ? 1_000 : 0),
        epoch -> events(1, 0, epoch < 100 ? 1_000 : 0));
    check(cluster, Verdict.MET, 1_000);
  }

  @Test
  void oneInstanceOfEachRuleIsNotEvictedAndOpenedAgainForEver() {
    var small =
        new SmallCluster(
            List.of("a", "b"),
            LogHeapTest.copies(20, "r", "on r: req at a expect eventually[0,#] ack(k == r.k) at b"),
            Budget.DEFAULT,
            20);

    small.restartAll();
    small.failOver(0, Budget.forHeap(9_000));
    small.failOver(0, Capacity.ONE_CORE);
    small.idle(20, 0, 1);
    small.seal(0, SmallCluster.events(SmallCluster.REQ, 1, _ -> 7));
    small.seal(1, SmallCluster.events(SmallCluster.ACK, 1, _ -> 7));
    small.idle(10, 0, 1);

    assertThat(small.verdicts()).isEqualTo(20);
  }

  @Test
  void instancesThatNeverEndDoNotHoldUpThoseBehindThem() {
    assumeFalse(hasUsualIndex, "in so many epochs that index outgrows the bound, within its own");
    VirtualCluster cluster =
        start("every[0,0] x: req(k == r.k) at a then always not ack(k == x.k + 1) at b");
    run(
        cluster,
        50,
        epoch -> events(0, 0, epoch == 0 ? 6_000 : 0),
        epoch -> events(1, 5_990, epoch == 5 ? 6_000 : 0));
    assertThat(verdicts).as("the store takes them at once").containsExactly(0, 10, 0);
    assertThat(mostHeap).isLessThan(MOST_HEAP);
    assertThat(statusOf(cluster).costly()).isEmpty();
    assertThat(lateness).allMatch(epochs -> epochs <= 5);
  }

  @Test
  void rulesThatShareMoreMatchesThanTheRoomHoldsAreNotEvictedForEver() {
    String formula = "distinct[-300,40](k of ack at b) == 30000";
    VirtualCluster cluster = start(formula + " rule same on r: req at a expect " + formula);
    run(
        cluster,
        400,
        epoch -> events(0, 0, epoch == 300 ? 1 : 0),
        epoch -> events(1, 100 * epoch, epoch < 300 ? 100 * epoch + 100 : 0));
    assertThat(verdicts[Verdict.MET.ordinal()]).isEqualTo(2);
    assertThat(lateness).allMatch(epochs -> epochs <= 5);
    assertThat(cluster.leader(1).orElseThrow().monitor().workDone()).isLessThan(200_000);
  }

  @Test
  void aLargeTriggerTakesItsRoomOnceHoweverManyRulesItStarts() {
    VirtualCluster cluster =
        start(
            """
            ack at b
            event document(k: int, body: text)
            rule filed for each n in 1..100
              on d: document at a expect eventually[0,2] ack(k == d.k) at b
            """);
    var document = new Event(4, new long[] {7}, new String[] {"x".repeat((int) ROOM / 20)});
    run(cluster, 8, epoch -> epoch == 0 ? List.of(document, document) : List.of(), _ -> List.of());
    check(cluster, Verdict.BROKEN, 200);
  }

  private void check(VirtualCluster cluster, Verdict verdict, int count) {
    assertThat(mostHeap).isLessThan(MOST_HEAP);
    assertThat(verdicts[verdict.ordinal()]).isEqualTo(count);
    assertThat(lateness).hasSizeGreaterThan((int) now - 5).allMatch(epochs -> epochs <= 5);
    assertThat(statusOf(cluster).costly()).isEmpty();
  }

  /** Node b is silent if it has no events to give. */
  private void run(
      VirtualCluster cluster,
      int epochs,
      LongFunction<List<Event>> atA,
      @Nullable LongFunction<List<Event>> atB) {
    for (long end = now + epochs; now < end; now++) {
      List<Event> own = new ArrayList<>(events(2, now, now + 1));
      own.addAll(0, atA.apply(now));
      cluster.save(0, Batch.sealed(now, own));
      if (atB != null) {
        cluster.save(1, Batch.sealed(now, atB.apply(now)));
      }
      cluster.save(2, Batch.sealed(now, events(3, now, now + 1)));
      cluster.runFor(100);
      if (now % (now < 300 ? 10 : 500) == 9) {
        mostHeap =
            Math.max(mostHeap, Scales.bytesReachedFrom(cluster.leader(0).orElseThrow().monitor()));
      }
    }
  }

  private VirtualCluster start(String formula) {
    var smallRoom =
        new Conditions() {
          @Override
          public long durableAgeEpochs() {
            return hasStore ? Conditions.super.durableAgeEpochs() : 100_000;
          }

          @Override
          public CatchUpLimits catchUpLimits() {
            return CatchUpLimits.USUAL.withRooms(
                () -> ROOM,
                () ->
                    hasUsualIndex ? SettlerLimits.USUAL : SettlerLimits.USUAL.withIndexBytes(ROOM));
          }
        };
    var rules =
        Rules.compile(
            CANARY + "rule big on r: req at a expect " + formula,
            new Topology(List.of("a", "b", "c"), Map.of()));
    var cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(
                rules, new Layout(List.of(0, 0, 0), 1), Tuning.DEFAULT, 0, false),
            new VirtualTime(),
            smallRoom,
            (number, _, epoch, _, verdict, _) -> {
              if (number == 0) {
                lateness.add(now - epoch);
              } else {
                verdicts[verdict.ordinal()]++;
              }
            });
    cluster.start();
    cluster.runFor(1_000);
    return cluster;
  }

  private static List<Event> events(int type, long firstKey, long endKey) {
    return LongStream.range(firstKey, endKey)
        .mapToObj(key -> new Event(type, new long[] {key}, Event.NO_TEXTS))
        .toList();
  }

  private static MonitorStatus statusOf(VirtualCluster cluster) {
    return cluster.leader(0).orElseThrow().monitor().status();
  }
}
