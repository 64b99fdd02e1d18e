package obligo.testbed.simulator;

import static obligo.model.Verdict.BROKEN;
import static obligo.model.Verdict.MET;
import static obligo.model.Verdict.UNDECIDED;
import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.C;
import static obligo.testbed.simulator.StoringCluster.CAPTURE;
import static obligo.testbed.simulator.StoringCluster.HUB;
import static obligo.testbed.simulator.StoringCluster.LEG;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.formats.BatchBytes;
import obligo.formats.ByteReader;
import obligo.golden.KnownBug;
import obligo.model.Batch;
import obligo.model.DelayedEvent;
import obligo.model.Event;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An instance is judged with its late events in their own epochs. */
class RelocationTest {
  private static final int FIRST_SEED = Integer.getInteger("firstSeed", 0);
  private static final int SEEDS = Integer.getInteger("seeds", 4);
  private static final int KEYS = 25;
  private static final long NEVER = 10_000;

  /** P and Q are captures and legs of the key, T is its trigger's type, and ~ is a place. */
  private static final List<String> ALWAYS_DECIDED =
      List.of(
          "eventually[2,9] P at ~",
          "once[0,8] P at ~",
          "always[0,6] not P at ~",
          "count[-6,4](P at ~) <= 1",
          "count[0,12](P at ~) == 2",
          "count[-5,0](T at a) <= 1",
          "(not Q at ~) until[0,10] P at ~",
          "(not Q at ~) since[0,10] P at ~",
          "eventually[0,8] (P at ~ and eventually[0,4] Q at ~)",
          "always[0,8] (not P at ~ or once[0,5] Q at ~)",
          "eventually[0,6] count[0,3](P at ~) >= 2",
          "(eventually[1,7] P at ~) implies eventually[3,9] P at ~",
          "eventually[0,9] nodes(P at all) >= 2");

  private static final List<String> OTHERS =
      List.of(
          "sum[-8,0](ref of P at ~) <= 3",
          "max[-4,6](ref of P at ~) <= 2",
          "not once[0,9] auth(id == x.id, before x) at a",
          "eventually[0,7] capture(id == x.id, after x) at ~",
          "some[0,8] c: P at ~ then eventually[1,5] leg(id == x.id, ref == c.ref) at ~",
          "some[0,8] c: P at ~ then c.ref > x.ref and eventually[0,4] Q at ~",
          "some[0,8] c: P at ~ then eventually[0,5] leg(id == x.id, after c) at ~");

  private static final List<String> SUMS =
      List.of(
          "sum[-8,0](ref of P at ~) <= 3",
          "sum[2,12](ref of P at ~) >= 4",
          "sum[-4,6](ref of P at ~) == 3",
          "sum[-6,0](ref of T at a) > 150",
          "sum[0,9](ref of P at ~) <= sum[0,9](ref of Q at ~) + 2");

  private static final List<String> STEPS_AND_SUMMARIES =
      List.of(
          "min[-4,6](ref of P at ~) < 2",
          "2 <= distinct[0,9](ref of P at ~)",
          "every[0,8] c: P at ~ then eventually[0,9] leg(id == x.id, ref != c.ref) at ~",
          "some[-4,12] c: P at ~ then not once[1,6] capture(id == x.id, ref >= c.ref) at ~",
          "some[0,12] c: P at ~ then count[-3,5](capture(id == x.id, ref != c.ref) at ~) == 1",
          "some[0,12] c: P at ~ then some[1,8] d: capture(id == x.id, ref != c.ref) at ~ then d.ref > 0",
          "some[0,12] c: P at ~ then some[1,8] d: capture(id == x.id, ref != c.ref) at ~"
              + " then always[0,5] not leg(id == x.id, ref <= d.ref) at ~",
          "always[0,3] some[0,8] c: P at ~"
              + " then eventually[0,9] leg(id == x.id, ref < c.ref or ref == 3) at ~");

  @ParameterizedTest
  @CsvSource({"b", "all"})
  void aCaptureFromBeforeItsSaleHidesNoOther(String place) {
    var nodes =
        cluster(
            "rule r on x: auth at a expect eventually[0,40] capture(id == x.id) at " + place,
            NEVER);
    nodes.idle(20);
    nodes.seal(A, events(AUTH, 1, 4));
    var captures = new ArrayList<>(events(CAPTURE, 1, 4));
    captures.addAll(events(CAPTURE, 1, 2));
    nodes.end(B, LateMatchesTest.late(Batch.sealed(nodes.epoch, captures), 3, 10));
    nodes.idle(20);
    nodes.seal(B, events(CAPTURE, 2, 3));
    nodes.idle(30);
    assertThat(nodes.named).containsExactly("r 0 " + MET, "r 1 " + MET, "r 2 " + BROKEN);
  }

  /** The capture happens in epoch 20, and is saved in epoch 30. */
  @ParameterizedTest
  @CsvSource({"b, 25, MET", "all, 25, MET", "b, 15, BROKEN", "all, 15, BROKEN"})
  void aStoredInstanceTakesALateEventInItsOwnOrder(String place, int legAt, Verdict right) {
    var nodes =
        cluster(
            ("rule r on x: auth at a expect (eventually[0,1d] leg(id == 9) at c)"
                    + " and ((not leg(id == x.id) at c) until[0,1d] capture(id == x.id) at %s"
                    + " or always[0,40] not leg(id == 9) at c)")
                .formatted(place),
            3);
    nodes.seal(A, events(AUTH, 1, 2));
    nodes.idle(legAt - 1);
    nodes.seal(C, events(LEG, 1, 2));
    nodes.idle(29 - legAt);
    nodes.end(B, LateMatchesTest.late(Batch.sealed(30, events(CAPTURE, 1, 2)), 1, 10));
    nodes.idle(5);
    nodes.seal(C, events(LEG, 9, 10));
    nodes.idle(30);
    assertThat(nodes.verdicts).containsExactly(right);
  }

  /** The capture is in epoch 10, so its step's window is from 10 to 30. The leg is saved late. */
  @ParameterizedTest
  @CsvSource({
    "12, 30, MET",
    "9, 12, UNDECIDED",
    "30, 31, UNDECIDED",
    "31, 35, BROKEN",
    "10, 11, MET"
  })
  void aLateStepCountsUnlessItCrossesAnEndOfItsOwnWindow(int own, int saved, Verdict wanted) {
    for (long storedAtAge : List.of(3L, NEVER)) {
      var nodes =
          cluster(
              "rule r on x: auth at a expect some[0,40] c: capture(id == x.id) at b"
                  + " then eventually[0,20] leg(ref == c.ref) at c",
              storedAtAge);
      nodes.seal(A, events(AUTH, 1, 2));
      nodes.idle(9);
      nodes.seal(B, events(CAPTURE, 1, 2));
      nodes.idle(saved - 11);
      nodes.end(C, LateMatchesTest.late(Batch.sealed(saved, events(LEG, 1, 2)), 1, saved - own));
      nodes.idle(70);
      assertThat(nodes.verdicts).as("stored at %d", storedAtAge).containsExactly(wanted);
    }
  }

  /** A payment of 2 from before the window is saved inside it, where another of 3 belongs. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          sum[0,20](%s) <= 5     ; MET
          x.id + 4 >= sum[0,20](%s) ; MET
          sum[0,20](%s) > 5      ; BROKEN
          max[0,20](%s) <= 3     ; MET
          min[0,20](%s) >= 2     ; MET
          distinct[0,20](%s) < 3 ; MET
          sum[0,20](%s) <= 4     ; MET
          sum[0,20](%s) <= 2     ; BROKEN
          min[0,20](%s) >= 3     ; UNDECIDED
          sum[0,20](%s) == 5     ; BROKEN
          sum[0,20](%s) == 3     ; MET
          """)
  void aLimitThatHoldsWithAnEventTooManyHoldsWithoutIt(String formula, Verdict wanted) {
    var nodes =
        cluster(
            "event payment(amount: int >= 0)\nrule r on x: auth at a expect "
                + formula.formatted("amount of payment at b"),
            NEVER);
    nodes.idle(20);
    nodes.seal(A, events(AUTH, 1, 2));
    List<Event> payments =
        LongStream.of(2, 3)
            .mapToObj(it -> new Event(LEG + 1, new long[] {it}, Event.NO_TEXTS))
            .toList();
    nodes.end(B, LateMatchesTest.late(Batch.sealed(nodes.epoch, payments), 1, 10));
    nodes.idle(40);
    assertThat(nodes.verdicts).containsExactly(wanted);
  }

  /** Of 5, 7 and -5, the first two came before the window, and the first has lost its fields. */
  @ParameterizedTest
  @ValueSource(longs = {3, NEVER})
  void amountsThatCancelDoNotHideAnEventThatCannotBeMoved(long storedAtAge) {
    var nodes =
        cluster("rule r on x: auth at a expect sum[0,20](ref of capture at b) == 0", storedAtAge);
    nodes.idle(20);
    nodes.seal(A, events(AUTH, 1, 2));
    List<Event> saved = new ArrayList<>(events(CAPTURE, 5, 6));
    saved.addAll(events(LEG, 0, 20_000));
    saved.addAll(events(CAPTURE, 7, 8));
    saved.addAll(events(CAPTURE, -5, -4));
    nodes.end(B, LateMatchesTest.late(Batch.sealed(nodes.epoch, saved), saved.size() - 1, 10));
    nodes.idle(40);
    assertThat(nodes.verdicts).containsExactly(UNDECIDED);
  }

  @Test
  void aCaptureThatIsReadAgainAfterALostJournalIsNotMovedBesideItself() {
    var nodes = judgeACaptureThatIsReadAgain(50);
    assertThat(nodes.verdicts).containsExactly(UNDECIDED);
  }

  @Test
  void norIsItCountedAgainWhereItIsSaved() {
    var nodes = judgeACaptureThatIsReadAgain(100);
    assertThat(nodes.verdicts).containsExactly(UNDECIDED);
  }

  @ParameterizedTest
  @CsvSource({"50", "100"})
  void norIfAnEarlierReleaseSavedItWithNoMark(int window) {
    byte[] ofLevel9 = {0x20, 74, 0, 0, 1, 1, 44, 0, 0, CAPTURE + 1, 2, 2};
    var nodes =
        judgeACaptureThatIsReadAgain(
            window,
            codec -> {
              var unmarked = new DelayedEvent(30, 74, events(CAPTURE, 1, 2).getFirst());
              assertThat(codec.decode(ofLevel9))
                  .isEqualTo(LateMatchesTest.savedIn(74, List.of(unmarked)));
              return codec.readFromJournal(10, new ByteReader(ofLevel9));
            });
    assertThat(nodes.verdicts).containsExactly(UNDECIDED);
  }

  @Test
  @KnownBug(value = "K13", fails = "a count that may have the capture twice")
  void norIfAnEarlierReleaseSavedItAsOnTime() {
    Batch onTime = Batch.sealed(74, events(CAPTURE, 1, 2));
    var nodes =
        judgeACaptureThatIsReadAgain(
            100, codec -> codec.readFromJournal(10, new ByteReader(codec.encode(onTime))));
    assertThat(nodes.verdicts).hasSize(1);
    assertThat(nodes.verdicts)
        .as("a count that may have the capture twice")
        .containsExactly(UNDECIDED);
  }

  @Test
  void twoLateCapturesCountIfNothingWasLost() {
    assertThat(judgeTwoLateCaptures((codec, saved) -> codec.decode(saved)))
        .containsExactly(Verdict.BROKEN);
  }

  @Test
  @KnownBug(value = "old-late-event", fails = "actual: .UNDECIDED. to")
  void soTheyDoIfAnEarlierReleaseSavedThem() {
    assertThat(
            judgeTwoLateCaptures(
                (codec, saved) -> codec.readFromJournal(10, new ByteReader(saved))))
        .containsExactly(Verdict.BROKEN);
  }

  private static List<Verdict> judgeTwoLateCaptures(BiFunction<BatchBytes, byte[], Batch> reader) {
    var nodes = cluster("rule r on start expect count[0,100](capture at b) <= 1", NEVER);
    var codec = BatchBytes.stored(nodes.cluster.rulebook(A).firstSchema());
    nodes.idle(20);
    Batch late = LateMatchesTest.late(Batch.sealed(nodes.epoch, events(CAPTURE, 1, 3)), 2, 10);
    nodes.end(B, reader.apply(codec, codec.encode(late)));
    nodes.idle(120);
    return nodes.verdicts;
  }

  private static StoringCluster judgeACaptureThatIsReadAgain(int window) {
    var again =
        new DelayedEvent(30, 74, events(CAPTURE, 1, 2).getFirst(), true, /* mayRepeat= */ true);
    return judgeACaptureThatIsReadAgain(window, _ -> LateMatchesTest.savedIn(74, List.of(again)));
  }

  /** The owner has heard of the only capture, in epoch 30. It comes again in epoch 74, as late. */
  private static StoringCluster judgeACaptureThatIsReadAgain(
      int window, Function<BatchBytes, Batch> again) {
    var nodes =
        new StoringCluster(
            """
            rule r on x: auth at a
              expect count[0,%d](capture(id == x.id) at b) <= 1 and always[0,100] not leg at c
            """
                .formatted(window));
    nodes.seal(A, events(AUTH, 1, 2));
    nodes.idle(29);
    nodes.seal(B, events(CAPTURE, 1, 2));
    nodes.idle(3);
    nodes.cluster.loseDisk(B);
    nodes.cluster.save(B, new Batch(0, 0, List.of(), Batch.End.GAP, nodes.epoch - 1, false, false));
    nodes.restart(B);
    while (nodes.epoch < 74) {
      nodes.end(B, new Batch(nodes.epoch, 0, List.of(), Batch.End.GAP, nodes.epoch, false, false));
    }
    nodes.end(B, again.apply(BatchBytes.stored(nodes.cluster.rulebook(A).firstSchema())));
    nodes.idle(60);
    return nodes;
  }

  /** Odd seeds use the store, which cannot count again what it has asked. Half have failovers. */
  @Test
  void inRandomCasesEachVerdictIsThatOfTheSortedEvents() {
    assertThat(decidedShare(ALWAYS_DECIDED, OTHERS)).isGreaterThan(2.0 / 3);
  }

  @Test
  void soItIsWithStepsThatNameTheirMatches() {
    assertThat(decidedShare(List.of(), STEPS_AND_SUMMARIES)).isGreaterThan(0.5);
  }

  @Test
  void soItIsWithSums() {
    assertThat(decidedShare(SUMS, List.of("eventually[0,6] sum[0,3](ref of P at ~) >= 3")))
        .isGreaterThan(0.9);
  }

  @Test
  void soItIsWhereTheEarlierLateEventsHaveLostTheirFields() {
    var all =
        Stream.of(ALWAYS_DECIDED, OTHERS, SUMS, STEPS_AND_SUMMARIES).flatMap(List::stream).toList();
    assertThat(decidedShare(List.of(), all, /* floods= */ true)).isGreaterThan(0.2);
  }

  private static double decidedShare(List<String> alwaysDecided, List<String> others) {
    return decidedShare(alwaysDecided, others, /* floods= */ false);
  }

  /** Fails if any verdict but undecided differs. */
  private static double decidedShare(
      List<String> alwaysDecided, List<String> others, boolean floods) {
    long decided = 0;
    long all = 0;
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      var random = new Random(seed * 7919L);
      String rules = rules(alwaysDecided, others, random);
      List<List<DelayedEvent>> saved = eventsByNode(random);
      Map<String, String> truth = verdicts(cluster(rules, NEVER), onTime(saved), 0);
      if (floods) {
        flood(saved.get(B), random.nextInt(15, 45));
      }
      boolean stores = seed % 2 == 1;
      Map<String, String> got =
          verdicts(
              cluster(rules, stores ? 3 : NEVER), saved, seed % 4 < 2 ? 0 : 1 + random.nextInt(60));

      assertThat(got.keySet()).as("seed %d", seed).isEqualTo(truth.keySet());
      all += got.size();
      got.entrySet()
          .removeIf(
              it -> it.getValue().equals("UNDECIDED") && (stores || it.getKey().startsWith("o")));
      decided += got.size();
      assertThat(truth).as("seed %d:%n%s", seed, rules).containsAllEntriesOf(got);
    }
    return (double) decided / all;
  }

  /**
   * So many of other keys come late in that epoch that the node's earlier ones lose their fields.
   */
  private static void flood(List<DelayedEvent> ofANode, int epoch) {
    // A monitor keeps the fields of what it has read, unless its own list overflows.
    for (int saved : List.of(epoch, epoch + 1)) {
      events(LEG, 1_000, 11_000).forEach(it -> ofANode.add(new DelayedEvent(saved - 1, saved, it)));
    }
    ofANode.sort(Comparator.comparingLong(DelayedEvent::earliest));
  }

  /** No verdict can come before every late event has. */
  private static String rules(List<String> alwaysDecided, List<String> others, Random random) {
    var text = new StringBuilder();
    Map.of("d", alwaysDecided, "o", others).entrySet().stream()
        .sorted(Map.Entry.comparingByKey())
        .forEach(
            kind -> {
              for (int i = 0; i < kind.getValue().size(); i++) {
                String formula =
                    kind.getValue()
                        .get(i)
                        .replace("P", "capture(id == x.id)")
                        .replace("Q", "leg(id == x.id)")
                        .replace("T", "auth(id == x.id)")
                        .replace("~", List.of("b", "all", "here").get(random.nextInt(3)));
                text.append(
                    ("rule %s%d on x: auth at a expect ((eventually[45,45] leg(id == -1) at c) and (%s))"
                            + " or always[45,45] not leg(id == -1) at c\n")
                        .formatted(kind.getKey(), i, formula));
              }
            });
    return text.toString();
  }

  /** Each node's are in the order of their times. A trigger's ref is its own. */
  private static List<List<DelayedEvent>> eventsByNode(Random random) {
    List<List<DelayedEvent>> byNode =
        List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (int i = 0; i < 10 * KEYS; i++) {
      int type = i % 5 == 0 ? AUTH : i % 5 == 1 ? LEG : CAPTURE;
      int own = type == AUTH ? random.nextInt(12, 22) : random.nextInt(2, 34);
      long[] words = {random.nextInt(KEYS), type == AUTH ? i : random.nextInt(4)};
      byNode
          .get(type == AUTH ? A : random.nextInt(3))
          .add(
              new DelayedEvent(
                  own,
                  own + (random.nextInt(3) == 0 ? random.nextInt(1, 12) : 0),
                  new Event(type, words, Event.NO_TEXTS)));
    }
    IntStream.range(50, 70)
        .forEach(at -> byNode.get(C).add(new DelayedEvent(at, at, events(LEG, -1, 0).getFirst())));
    byNode.forEach(all -> all.sort(Comparator.comparingLong(DelayedEvent::earliest)));
    return byNode;
  }

  private static List<List<DelayedEvent>> onTime(List<List<DelayedEvent>> byNode) {
    return byNode.stream()
        .map(
            all ->
                all.stream()
                    .map(it -> new DelayedEvent(it.earliest(), it.earliest(), it.event()))
                    .toList())
        .toList();
  }

  /**
   * By rule and trigger. One monitor is replaced in the epoch of the failover, unless that is 0.
   */
  private static Map<String, String> verdicts(
      StoringCluster nodes, List<List<DelayedEvent>> byNode, int failover) {
    for (int epoch = 0; epoch < 100; epoch++) {
      for (int node = A; node <= C; node++) {
        nodes.cluster.save(node, LateMatchesTest.savedIn(epoch, byNode.get(node)));
      }
      nodes.cluster.runFor(100);
      if (failover > 0 && epoch == failover) {
        nodes.restart(failover % (HUB + 1));
      }
    }
    nodes.cluster.runFor(20_000);
    return IntStream.range(0, nodes.named.size())
        .boxed()
        .collect(
            Collectors.toMap(
                at -> {
                  String[] words = nodes.named.get(at).split(" ", -1);
                  Batch saved = LateMatchesTest.savedIn(nodes.verdictEpochs.get(at), byNode.get(A));
                  return words[0] + " " + saved.events().get(Integer.parseInt(words[1]));
                },
                at -> nodes.verdicts.get(at).name(),
                (one, other) -> one + " and " + other,
                TreeMap::new));
  }

  static StoringCluster cluster(String rules, long storedAtAge) {
    return new StoringCluster(rules) {
      @Override
      public long durableAgeEpochs() {
        return storedAtAge;
      }
    };
  }
}
