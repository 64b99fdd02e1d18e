package obligo.testbed.simulator;

import static obligo.model.Verdict.UNDECIDED;
import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.C;
import static obligo.testbed.simulator.StoringCluster.CAPTURE;
import static obligo.testbed.simulator.StoringCluster.HUB;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import obligo.golden.KnownBug;
import obligo.model.Batch;
import obligo.model.DelayedEvent;
import obligo.model.Event;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The journal of b is lost after epoch 33, and its successor begins with a gap up to epoch 74. It
 * then saves late events, of which the others have heard some before.
 */
class ReadAgainTest {
  private static final int SEEDS = Integer.getInteger("seeds", 4);
  private static final int KEYS = 20;
  private static final int LOST_AT = 34;
  private static final int BACK_AT = 74;
  private static final long NEVER = 10_000;

  /** P is a capture of the trigger's key, and ~ is a place. */
  private static final List<String> FORMULAS =
      List.of(
          "count[0,100](P at ~) <= 1",
          "count[0,100](P at ~) >= 4",
          "count[0,100](P at ~) != 3",
          "count[0,31](P at ~) <= 2",
          "count[25,100](P at ~) < 2",
          "count[0,100](P at ~) <= x.ref",
          "sum[0,31](ref of P at ~) <= 4",
          "sum[0,100](ref of P at ~) <= 4",
          "sum[25,100](ref of P at ~) != 3",
          "max[0,100](ref of P at ~) <= 2",
          "eventually[0,30] count[0,3](P at ~) >= 2",
          "eventually[0,60] count[0,40](P at ~) >= 4",
          "some[0,30] c: P at ~ then count[0,70](capture(id == x.id, ref == c.ref) at ~) >= 2",
          "some[0,90] c: P at ~ then eventually[0,90] capture(id == x.id, after c) at ~");

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          count[0,100](P at ~) <= 1           ; 1  ; UNDECIDED
          count[0,100](P at ~) >= 2           ; 1  ; UNDECIDED
          count[0,100](P at ~) <= x.ref       ; 1  ; UNDECIDED
          count[0,31](P at ~) <= 1            ; 1  ; UNDECIDED
          sum[0,31](ref of P at ~) <= 1       ; 1  ; UNDECIDED
          count[0,100](P at ~) <= 200         ; 200; UNDECIDED
          count[0,31](P at ~) <= 1            ; 2  ; BROKEN
          count[0,100](P at ~) >= 1           ; 1  ; MET
          eventually[0,100] P at ~            ; 1  ; MET
          max[0,100](ref of P at ~) <= 0      ; 1  ; BROKEN
          """)
  void aCaptureThatOthersHaveHeardOfCountsOnce(String formula, int heard, Verdict right) {
    List<DelayedEvent> atB = new ArrayList<>();
    IntStream.range(0, heard).forEach(i -> atB.add(onTime(30 - i % 20, capture(1, 1))));
    atB.add(again(30, BACK_AT, capture(1, 1)));
    for (String place : List.of("b", "all")) {
      for (long storedAtAge : List.of(3L, NEVER)) {
        var nodes = cluster(rule("r", formula, place), storedAtAge);
        run(nodes, events(AUTH, 1, 2), atB, true, -1);
        assertThat(nodes.verdicts)
            .as("at %s, stored at %d", place, storedAtAge)
            .containsExactly(right);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {3, NEVER})
  void aLimitThatIsExceededWithoutTheRepeatIsBroken(long storedAtAge) {
    var nodes = cluster(rule("r", "count[0,100](P at ~) <= 1", "b"), storedAtAge);
    Event capture = capture(1, 1);
    var atB = List.of(onTime(30, capture), again(30, BACK_AT, capture), onTime(80, capture));
    run(nodes, events(AUTH, 1, 2), atB, true, -1);
    assertThat(nodes.verdicts).containsExactly(Verdict.BROKEN);
  }

  @Test
  void capturesThatNobodyHadHeardOfAllCount() {
    var nodes = cluster(rule("r", "count[0,100](P at ~) <= 1", "b"), NEVER);
    var atB = List.of(again(40, BACK_AT, capture(1, 1)), again(41, BACK_AT, capture(1, 1)));
    run(nodes, events(AUTH, 1, 2), atB, true, -1);
    assertThat(nodes.verdicts).containsExactly(Verdict.BROKEN);
  }

  /** A payment of 3 is saved after the loss, and one of 1 is on time after it. */
  @ParameterizedTest
  @CsvSource({"false, 3, BROKEN", "false, 4, UNDECIDED", "true, 4, UNDECIDED", "true, 0, BROKEN"})
  void aSumHasOneThatNobodyHadHeardOfAndNoneTwice(boolean wasHeard, long limit, Verdict right) {
    List<DelayedEvent> atB =
        new ArrayList<>(List.of(again(30, BACK_AT, payment(3)), onTime(BACK_AT + 1, payment(1))));
    if (wasHeard) {
      atB.add(onTime(30, payment(3)));
    }
    for (String place : List.of("b", "all")) {
      for (long storedAtAge : List.of(3L, NEVER)) {
        String rule = rule("r", "sum[0,100](amount of payment at ~) <= " + limit, place);
        var nodes = cluster("event payment(amount: int >= 0)\n" + rule, storedAtAge);
        run(nodes, events(AUTH, 1, 2), atB, true, -1);
        assertThat(nodes.verdicts)
            .as("at %s, stored at %d", place, storedAtAge)
            .containsExactly(right);
      }
    }
  }

  private static Event payment(long amount) {
    return new Event(StoringCluster.LEG + 1, new long[] {amount}, Event.NO_TEXTS);
  }

  @Test
  void aCaptureThatWasLateTheFirstTimeTooCountsOnce() {
    var nodes = cluster(rule("r", "count[0,20](P at ~) <= 1", "b"), NEVER);
    var atB = List.of(new DelayedEvent(10, 30, capture(1, 1)), again(10, BACK_AT, capture(1, 1)));
    run(nodes, events(AUTH, 1, 2), atB, true, -1);
    assertThat(nodes.verdicts).containsExactly(UNDECIDED);
  }

  @Test
  @KnownBug(value = "possible-repeat", fails = "actual: .UNDECIDED. to")
  void aRuleOfAHubCountsThoseThatNobodyHadHeardOf() {
    var nodes = cluster("rule r on start expect count[0,100](capture at b) <= 1", NEVER);
    var atB = List.of(again(40, BACK_AT, capture(1, 1)), again(41, BACK_AT, capture(2, 1)));
    run(nodes, List.of(), atB, true, -1);
    assertThat(nodes.verdicts).containsExactly(Verdict.BROKEN);
  }

  @Test
  void aRuleOfAHubCountsItOnce() {
    var nodes = cluster("rule r on start expect count[0,100](capture at b) <= 1", NEVER);
    run(
        nodes,
        List.of(),
        List.of(onTime(30, capture(1, 1)), again(30, BACK_AT, capture(1, 1))),
        true,
        -1);
    assertThat(nodes.verdicts).containsExactly(UNDECIDED);
  }

  /** Odd seeds use the store. Half have a failover after the return. */
  @Test
  void inRandomCasesNoVerdictDiffersFromThatOfARunWithNoLoss() {
    long decided = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new Random(seed * 7919L);
      var rules = new StringBuilder();
      for (int i = 0; i < FORMULAS.size(); i++) {
        rules.append(rule("r" + i, FORMULAS.get(i), random.nextBoolean() ? "b" : "all"));
      }
      List<DelayedEvent> real = new ArrayList<>();
      List<DelayedEvent> saved = new ArrayList<>();
      for (int i = 0; i < 3 * KEYS; i++) {
        int own = random.nextInt(4) == 0 ? random.nextInt(20, 90) : random.nextInt(20, LOST_AT);
        Event event = capture(random.nextInt(KEYS), random.nextInt(4));
        real.add(onTime(own, event));
        int first = own + (random.nextInt(4) == 0 ? random.nextInt(4) : 0);
        boolean isKept = first < LOST_AT || own >= BACK_AT;
        if (isKept) {
          saved.add(new DelayedEvent(own, first, event));
        }
        if (!isKept || (own < BACK_AT && random.nextBoolean())) {
          saved.add(again(own, BACK_AT + random.nextInt(3), event));
        }
      }
      List<Event> triggers = events(AUTH, 0, KEYS);
      var lossy = cluster(rules.toString(), seed % 2 == 1 ? 3 : NEVER);
      run(lossy, triggers, saved, true, seed % 4 < 2 ? -1 : random.nextBoolean() ? A : HUB);
      var whole = cluster(rules.toString(), NEVER);
      run(whole, triggers, real, false, -1);

      Map<String, Verdict> got = byInstance(lossy);
      assertThat(got.keySet()).as("seed %d", seed).isEqualTo(byInstance(whole).keySet());
      got.values().removeIf(UNDECIDED::equals);
      assertThat(byInstance(whole)).as("seed %d:%n%s", seed, rules).containsAllEntriesOf(got);
      decided += got.size();
    }
    assertThat(decided).isGreaterThan(SEEDS * KEYS * FORMULAS.size() / 10);
  }

  /** No verdict can come before every late event has. */
  private static String rule(String name, String formula, String place) {
    return ("rule %s on x: auth at a expect ((eventually[110,110] leg(id == -1) at c) and (%s))"
            + " or always[110,110] not leg(id == -1) at c\n")
        .formatted(name, formula.replace("P", "capture(id == x.id)").replace("~", place));
  }

  private static Event capture(long id, long ref) {
    return new Event(CAPTURE, new long[] {id, ref}, Event.NO_TEXTS);
  }

  private static DelayedEvent onTime(long epoch, Event event) {
    return new DelayedEvent(epoch, epoch, event);
  }

  private static DelayedEvent again(long own, long saved, Event event) {
    return new DelayedEvent(own, saved, event, /* isExact= */ true, /* mayRepeat= */ true);
  }

  /** The triggers are in epoch 0. One monitor is replaced in epoch 80, unless that is -1. */
  private static void run(
      StoringCluster nodes,
      List<Event> triggers,
      List<DelayedEvent> atB,
      boolean loses,
      int replaced) {
    var sorted = atB.stream().sorted(Comparator.comparingLong(DelayedEvent::earliest)).toList();
    for (int epoch = 0; epoch < 200; epoch++) {
      if (loses && epoch == LOST_AT) {
        nodes.cluster.loseDisk(B);
        nodes.cluster.save(B, gap(0, LOST_AT - 1));
        nodes.restart(B);
      }
      boolean isLost = loses && epoch >= LOST_AT && epoch < BACK_AT;
      nodes.cluster.save(A, Batch.sealed(epoch, epoch == 0 ? triggers : List.of()));
      nodes.cluster.save(B, isLost ? gap(epoch, epoch) : LateMatchesTest.savedIn(epoch, sorted));
      nodes.cluster.save(
          C, Batch.sealed(epoch, events(StoringCluster.LEG, -1, epoch == 110 ? 0 : -1)));
      nodes.cluster.runFor(100);
      if (epoch == 80 && replaced >= 0) {
        nodes.restart(replaced);
      }
    }
    nodes.cluster.runFor(20_000);
  }

  private static Batch gap(long from, long through) {
    return new Batch(from, 0, List.of(), Batch.End.GAP, through, false, false);
  }

  private static Map<String, Verdict> byInstance(StoringCluster nodes) {
    Map<String, Verdict> all = new TreeMap<>();
    for (int i = 0; i < nodes.named.size(); i++) {
      String name = nodes.named.get(i);
      assertThat(all.put(name.substring(0, name.lastIndexOf(' ')), nodes.verdicts.get(i))).isNull();
    }
    return all;
  }

  private static StoringCluster cluster(String rules, long storedAtAge) {
    return new StoringCluster(rules) {
      @Override
      public long durableAgeEpochs() {
        return storedAtAge;
      }
    };
  }
}
