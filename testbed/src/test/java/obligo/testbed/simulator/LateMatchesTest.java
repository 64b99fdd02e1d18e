package obligo.testbed.simulator;

import static obligo.model.Verdict.MET;
import static obligo.model.Verdict.UNDECIDED;
import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.CAPTURE;
import static obligo.testbed.simulator.StoringCluster.HUB;
import static obligo.testbed.simulator.StoringCluster.LEG;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.golden.KnownBug;
import obligo.language.Formula;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.DelayedEvent;
import obligo.model.Event;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.testbed.oracle.Instance;
import obligo.testbed.oracle.RandomCase;
import obligo.transport.Address;
import obligo.verdicts.pending.Doubts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No verdict rests on the epoch in which a late event was saved. */
class LateMatchesTest {
  private static final int SEEDS = Integer.getInteger("seeds", 12);

  @Test
  void onlyTheInstanceThatALateEventPrecededIsUndecided() {
    for (String place : List.of("b", "all", "here")) {
      StoringCluster nodes = cluster("eventually[0,1d] capture(id == x.id) at " + place);
      nodes.idle(20);
      nodes.seal(A, events(AUTH, 1, 2));
      nodes.idle(20);
      nodes.seal(A, events(AUTH, 2, 4));
      nodes.idle(20);
      int settler = place.equals("here") ? A : B;
      nodes.end(settler, late(Batch.sealed(nodes.epoch, events(CAPTURE, 1, 4)), 2, 30));
      nodes.idle(30);
      assertThat(nodes.verdicts).as(place).containsExactlyInAnyOrder(MET, UNDECIDED, MET);
      assertThat(nodes.reasons).containsExactly(Doubts.REASON);
    }
  }

  @Test
  void successorsKnowWhatWasLate() {
    StoringCluster nodes = cluster("once[0,500] capture(id == x.id) at b");
    nodes.idle(300);
    nodes.end(B, late(Batch.sealed(nodes.epoch, events(CAPTURE, 1, 3)), 1, 200));
    nodes.idle(400);
    IntStream.rangeClosed(A, HUB).forEach(nodes::restart);
    nodes.seal(A, events(AUTH, 1, 3));
    nodes.idle(80);
    assertThat(nodes.named).containsExactlyInAnyOrder("r 0 BROKEN", "r 1 MET");
  }

  @ParameterizedTest
  @CsvSource({"x: auth at a", "start"})
  void aSuccessorKnowsThatAStoredMatchWasLateWhileItsNodeIsAway(String trigger) {
    String rule =
        "rule r%d on %s expect (eventually[15,1d] capture(id == %1$d) at b)"
            + " and eventually[0,1d] leg(id == 1) at c\n";
    StoringCluster nodes = clusterWith(rule.formatted(1, trigger) + rule.formatted(2, trigger));
    nodes.seal(A, events(AUTH, 1, 2));
    nodes.idle(20);
    nodes.end(B, late(Batch.sealed(nodes.epoch, events(CAPTURE, 1, 3)), 1, 10));
    for (int successors = 0; successors < 2; successors++) {
      nodes.idle(1000);
      IntStream.rangeClosed(A, HUB).forEach(nodes::stop);

      IntStream.of(HUB, A, StoringCluster.C).forEach(nodes::restart);
    }
    nodes.seal(StoringCluster.C, events(LEG, 1, 2));
    nodes.idle(100);
    assertThat(nodes.verdicts).containsExactlyInAnyOrder(UNDECIDED, MET);
  }

  /** The first instance has had b's answer already, and the second has yet to ask. */
  @ParameterizedTest
  @CsvSource({"b", "all"})
  void aLateEventCountsBeforeItsEpochIsSealed(String place) {
    StoringCluster nodes =
        cluster(
            "(once[30,90] capture(id == x.id) at %s) or eventually[0,30] leg() at c"
                .formatted(place));
    nodes.idle(100);
    nodes.seal(A, events(AUTH, 1, 2));
    nodes.idle(10);
    for (Event each : events(CAPTURE, 1, 3)) {
      nodes.cluster.journal(B).noteUnsealed(List.of(new DelayedEvent(50, nodes.epoch, each)));
      nodes.cluster.runFor(1_000);
    }
    for (int i = 0; i < 50; i++, nodes.epoch++) {
      nodes.cluster.save(A, Batch.sealed(nodes.epoch, events(AUTH, 2, i == 28 ? 4 : 2)));
      nodes.cluster.save(StoringCluster.C, Batch.sealed(nodes.epoch, List.of()));
      nodes.cluster.runFor(100);
    }
    nodes.cluster.save(
        StoringCluster.C, new Batch(nodes.epoch, 0, List.of(), Batch.End.SEAL, 200, false, false));
    nodes.cluster.runFor(2_000);
    assertThat(nodes.verdicts).containsExactly(UNDECIDED, UNDECIDED, Verdict.BROKEN);
  }

  @Test
  @KnownBug(value = "late-event", fails = "actual: .BROKEN. to")
  void aVerdictThatCameBeforeALateEventHasIt() {
    StoringCluster nodes = cluster("eventually[0,50] capture(id == x.id) at b");
    nodes.seal(A, events(AUTH, 1, 2));
    nodes.idle(100);
    nodes.end(B, late(Batch.sealed(nodes.epoch, events(CAPTURE, 1, 2)), 1, 80));
    nodes.idle(30);
    assertThat(nodes.verdicts).containsExactly(MET);
  }

  /** Only c hears from b. It keeps shares of the group. */
  @Test
  void aNodeThatPassesOnAMatchSaysThatItWasLate() {
    var nodes =
        new StoringCluster(
            "rule r on x: auth at a expect eventually[50,1d] capture(id == x.id) at all") {
          @Override
          public int fewNodes() {
            return 1;
          }

          @Override
          public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
            if (epoch <= 100 || from.participant() != B || to.participant() == C) {
              super.carry(from, to, packet, arriveAfterMs);
            }
          }
        };
    nodes.seal(A, events(AUTH, 0, 20));
    nodes.seal(StoringCluster.C, events(LEG, 0, 20));
    nodes.idle(110);
    nodes.end(B, late(Batch.sealed(nodes.epoch, events(CAPTURE, 0, 20)), 20, 80));
    nodes.idle(50);
    assertThat(nodes.verdicts).containsOnly(UNDECIDED);
  }

  /**
   * The sale is in epoch 50, and has two captures on time in epoch 55. A third is saved late, and a
   * leg in epoch 100 comes before any verdict.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "eventually[0,20] %s; 60; 80; MET; MET",
        "always[0,20] not %s; 60; 80; BROKEN; BROKEN",
        "count[0,20](%s) >= 2; 60; 80; MET; MET",
        "count[0,20](%s) <= 1; 60; 80; BROKEN; BROKEN",
        "count[0,20](%s) >= 3; 60; 80; UNDECIDED; MET",
        "count[0,20](%s) <= 2; 60; 80; UNDECIDED; BROKEN",
        "count[0,20](%s) == 2; 60; 80; UNDECIDED; BROKEN",
        "count[0,20](%s) <= 3; 40; 60; MET; MET",
        "count[0,20](%s) >= 4; 40; 60; BROKEN; BROKEN",
        "count[0,20](%s) <= 2; 40; 60; UNDECIDED; MET",
        "count[0,20](%s) >= 3; 40; 60; UNDECIDED; BROKEN"
      })
  void aVerdictStandsIfTheLateEventsOwnEpochCouldOnlyConfirmIt(
      String formula, int own, int saved, Verdict ofARange, Verdict ofAnExactTime) {
    assertThat(ofThreeCaptures(formula, saved, new Batch.Delay(0, saved - own)))
        .containsExactly(ofARange);
    assertThat(ofThreeCaptures(formula, saved, new Batch.Delay(saved - own, saved - own)))
        .containsExactly(ofAnExactTime);
  }

  private static List<Verdict> ofThreeCaptures(String formula, int saved, Batch.Delay delay) {
    StoringCluster nodes =
        cluster(
            "((eventually[50,50] leg() at c) and (%s)) or always[50,50] not leg() at c"
                .formatted(formula.formatted("capture(id == x.id) at b")));
    nodes.idle(50);
    nodes.seal(A, events(AUTH, 1, 2));
    nodes.idle(4);
    nodes.seal(B, List.of(events(CAPTURE, 1, 2).getFirst(), events(CAPTURE, 1, 2).getFirst()));
    nodes.idle(saved - 56);
    Batch third = Batch.sealed(saved, events(CAPTURE, 1, 2));
    nodes.end(B, with(third, third.events(), new Batch.Marks(List.of(delay), 0, false)));
    nodes.idle(99 - saved);
    nodes.seal(StoringCluster.C, events(LEG, 1, 2));
    nodes.idle(20);
    return nodes.verdicts;
  }

  @Test
  void aStoreKeepsTheLateEventsOfHundredsOfCommits() {
    StoringCluster nodes =
        cluster(
            "(eventually[0,1d] capture(id == x.id) at b) and eventually[0,1d] leg(id == 1) at c");
    nodes.idle(5);
    nodes.seal(A, events(AUTH, 0, 300));
    for (int id = 0; id < 300; id++) {
      nodes.idle(10);
      nodes.end(B, late(Batch.sealed(nodes.epoch, events(CAPTURE, id, id + 1)), 1, nodes.epoch));
    }
    nodes.idle(50);
    nodes.stop(B);
    IntStream.of(HUB, A).forEach(nodes::restart);
    nodes.seal(StoringCluster.C, events(LEG, 1, 2));
    nodes.idle(100);
    assertThat(nodes.verdicts).hasSize(300).containsOnly(UNDECIDED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void aLateStepLeavesOtherKeysAlone(int epochsToBeStored) {
    StoringCluster nodes =
        cluster(
            "some[0,1d] c: capture(id == x.id) at b then eventually[0,1d] leg(ref == c.ref) at b");
    nodes.idle(20);
    nodes.seal(A, events(AUTH, 1, 3));
    nodes.seal(B, events(CAPTURE, 1, 3));
    nodes.idle(epochsToBeStored);
    nodes.end(B, late(Batch.sealed(nodes.epoch, events(LEG, 1, 2)), 1, epochsToBeStored + 10));
    nodes.seal(B, events(LEG, 2, 3));
    nodes.idle(50);
    assertThat(nodes.verdicts).containsExactlyInAnyOrder(UNDECIDED, MET);
  }

  /** It happened in epoch 25, inside its window, and is saved in epoch 60. */
  @Test
  @KnownBug(value = "unmoved-step", fails = "actual: .UNDECIDED. to")
  void aLateStepIsMovedToItsOwnEpoch() {
    StoringCluster nodes =
        cluster(
            "once[100,100] (some[0,20] c: capture(id == x.id) at b"
                + " then eventually[0,20] leg(ref == c.ref) at b)");
    nodes.idle(20);
    nodes.seal(B, events(CAPTURE, 1, 2));
    nodes.idle(39);
    nodes.end(B, late(Batch.sealed(60, events(LEG, 1, 2)), 1, 35));
    nodes.idle(50);
    nodes.seal(A, events(AUTH, 1, 2));
    nodes.idle(50);
    assertThat(nodes.verdicts).containsExactly(MET);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "some[0,20] c: capture(id == x.id) at b then eventually[0,20]",
        "every[0,20] c: capture(id == x.id) at b then always[0,20] not"
      })
  void aStepThatIsSavedAfterItsWindowIsNotAbsent(String start) {
    StoringCluster nodes = cluster("once[100,100] (" + start + " leg(ref == c.ref) at b)");
    nodes.idle(20);
    nodes.seal(B, events(CAPTURE, 1, 2));
    nodes.idle(60);
    nodes.end(B, late(Batch.sealed(nodes.epoch, events(LEG, 1, 2)), 1, 55));
    nodes.idle(30);
    nodes.seal(A, events(AUTH, 1, 2));
    nodes.idle(50);
    assertThat(nodes.verdicts).containsExactly(UNDECIDED);
  }

  @Test
  void aStepThatIsLateWithinItsWindowHidesNoMissingOne() {
    StoringCluster nodes =
        cluster(
            "some[0,5] c: capture(id == x.id) at b then eventually[0,30] leg(ref == c.ref) at b");
    nodes.idle(20);
    nodes.seal(A, events(AUTH, 1, 3));
    nodes.seal(B, events(CAPTURE, 1, 3));
    nodes.idle(20);
    nodes.end(B, late(Batch.sealed(nodes.epoch, events(LEG, 1, 2)), 1, 5));
    nodes.idle(50);
    assertThat(nodes.verdicts).containsExactlyInAnyOrder(MET, Verdict.BROKEN);
  }

  @Test
  void aBeatThatMovesWithinItsWindowIsNotAbsent() {
    for (String start : List.of("historically[5,25]", "once[5,25] not")) {
      StoringCluster nodes = cluster(start + " capture(id == x.id) at b");
      for (int i = 0; i < 40; i++) {
        List<Event> beats = new ArrayList<>(events(CAPTURE, 1, i == 25 ? 1 : 2));
        beats.addAll(events(CAPTURE, 1, i == 27 ? 2 : 1));
        nodes.end(B, late(Batch.sealed(nodes.epoch, beats), i == 27 ? 1 : 0, 2));
      }
      nodes.seal(A, events(AUTH, 1, 2));
      nodes.idle(30);
      assertThat(nodes.verdicts)
          .as(start)
          .containsExactly(start.endsWith("not") ? Verdict.BROKEN : MET);
    }
  }

  @Test
  void aFloodOfLateCapturesHidesNoMissingOne() {
    StoringCluster nodes = cluster("eventually[0,50] capture(id == x.id) at b");
    nodes.idle(20);
    nodes.seal(A, events(AUTH, 0, 2));
    nodes.end(B, late(Batch.sealed(nodes.epoch, events(CAPTURE, 1, 40_001)), 40_000, 10));
    nodes.idle(100);
    assertThat(nodes.verdicts).containsExactly(UNDECIDED, Verdict.BROKEN);
  }

  /**
   * The only capture of the first sale is in the flood, and came before that sale. The second's is
   * on time, and the third has none.
   */
  @ParameterizedTest
  @CsvSource({"b, 3", "all, 3", "b, 10000", "all, 10000"})
  @KnownBug(value = "many-late-events", fails = "actual: .UNDECIDED, UNDECIDED, BROKEN. to")
  void norOneThatIsSavedAfterIt(String place, long storedAtAge) {
    var nodes =
        RelocationTest.cluster(
            "rule r on x: auth at a expect eventually[0,50] capture(id == x.id) at " + place,
            storedAtAge);
    nodes.idle(20);
    nodes.seal(A, events(AUTH, 1, 2));
    nodes.seal(A, events(AUTH, -2, 0));
    nodes.end(B, late(Batch.sealed(nodes.epoch, events(CAPTURE, 1, 20_001)), 20_000, 10));
    nodes.idle(10);
    nodes.seal(B, events(CAPTURE, -2, -1));
    nodes.idle(100);
    assertThat(nodes.verdicts).containsExactly(UNDECIDED, MET, Verdict.BROKEN);
  }

  /** The capture came before the window, and is saved inside it, some epochs before the flood. */
  @Test
  void butAFloodTakesTheFieldsOfEarlierEpochsToo() {
    StoringCluster nodes = cluster("once[0,40] capture(id == x.id) at b");
    nodes.idle(22);
    nodes.end(B, late(Batch.sealed(22, events(CAPTURE, 1, 2)), 1, 12));
    for (int part = 0; part < 6; part++) {
      nodes.idle(2);
      nodes.end(B, late(Batch.sealed(nodes.epoch, events(LEG, 0, 5_000)), 5_000, 15));
    }
    nodes.idle(19);
    nodes.seal(A, events(AUTH, 1, 2));
    nodes.idle(30);
    assertThat(nodes.verdicts).containsExactly(UNDECIDED);
  }

  /** Of 201 captures, one in the flood repeats another. A total would have the date of the last. */
  @ParameterizedTest
  @CsvSource({"b, 3", "all, 3", "b, 10000", "all, 10000"})
  void aTotalHidesNoMatchThatIsInAFlood(String place, long storedAtAge) {
    var nodes =
        RelocationTest.cluster(
            ("rule r on x: auth at a expect count[-1100,0](capture(id == x.id) at %s) <= 200"
                    + " or always[100,100] not leg() at c")
                .formatted(place),
            storedAtAge);
    nodes.idle(20);
    IntStream.range(0, 100).forEach(_ -> nodes.seal(B, events(CAPTURE, 1, 2)));
    nodes.idle(10);
    nodes.seal(B, events(CAPTURE, 1, 2));
    List<Event> flood = events(CAPTURE, 1, 20_001);
    var again = Collections.nCopies(flood.size(), new Batch.Delay(1, 1, /* mayRepeat= */ true));
    nodes.end(B, with(Batch.sealed(nodes.epoch, flood), flood, new Batch.Marks(again, 0, false)));
    IntStream.range(0, 99).forEach(_ -> nodes.seal(B, events(CAPTURE, 1, 2)));
    nodes.idle(1110 - (int) nodes.epoch);
    nodes.seal(A, events(AUTH, 1, 2));
    nodes.idle(99);
    nodes.seal(StoringCluster.C, events(LEG, 1, 2));
    nodes.idle(50);
    assertThat(nodes.verdicts).containsExactly(UNDECIDED);
  }

  @Test
  void aStateIsUnknownFromWhenItsLateChangeHappened() {
    StoringCluster nodes =
        cluster("once[20,20] held(id == x.id) at b\nstate held(id) from capture to leg");
    nodes.seal(B, events(CAPTURE, 2, 4));
    nodes.idle(50);
    var turns = List.of(events(CAPTURE, 1, 2).getFirst(), events(LEG, 2, 3).getFirst());
    nodes.end(B, late(new Batch(51, 0, turns, Batch.End.GAP, 51, false, false), 2, 30));
    nodes.seal(A, events(AUTH, 1, 4));
    nodes.idle(30);
    assertThat(nodes.verdicts).containsExactlyInAnyOrder(UNDECIDED, UNDECIDED, MET);
  }

  /** A verdict that came before the late event did could not know of it. */
  @Test
  void inRandomCasesAVerdictHasTheEventInItsOwnEpochOrMissesIt() {
    int withheld = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      boolean isWhole = seed % 2 == 0;
      withheld += check(seed, isWhole ? RandomCase.ofWholeLanguage(seed, 20) : RandomCase.of(seed));
    }
    assertThat(withheld).isPositive();
  }

  /** Each key has a few events, and its trigger comes after them all, so none may be missed. */
  @Test
  void ofManyRandomKeysNoneHasAVerdictThatItsSortedEventsLack() {
    List<String> formulas =
        List.of(
            "eventually[5,20] P",
            "always[5,20] not P",
            "count[5,20](P) <= 1",
            "(not Q) until[0,20] P",
            "eventually[0,15] (P and eventually[0,5] Q)",
            "always[0,20] (not P or once[0,5] Q)",
            "count[5,20](P) >= 2",
            "not (count[5,20](P) < 1) and count[10,25](Q) > 0",
            "(eventually[5,20] P) implies eventually[10,15] Q",
            "eventually[0,10] count[0,5](P) >= 2",
            "some[5,20] s: P then eventually[2,8] Q",
            "not some[5,20] s: P then count[0,8](Q) <= 0");
    var text =
        new StringBuilder(
            "event x(id: int, r: int) event p(id: int, r: int) event q(id: int, r: int)\n");
    for (int i = 0; i < formulas.size(); i++) {
      String formula =
          formulas.get(i).replace("P", "p(id == t.id) at b").replace("Q", "q(id == t.id) at b");
      text.append("rule r%d on t: x at a expect once[60,60] (%s)\n".formatted(i, formula));
    }
    RuleSet rules = Rules.compile(text.toString(), new Topology(List.of("a", "b"), Map.of()));
    var random = new Random(1);
    List<DelayedEvent> all = new ArrayList<>();
    for (int i = 0; i < 100 * SEEDS; i++) {
      int own = random.nextInt(30);
      int saved = own + (random.nextInt(3) == 0 ? random.nextInt(1, 10) : 0);
      all.add(new DelayedEvent(own, saved, events(1 + i % 2, i / 4, i / 4 + 1).getFirst()));
    }
    all.sort(Comparator.comparingLong(DelayedEvent::earliest));

    var truth =
        verdictsOfKeys(
            rules,
            epoch ->
                Batch.sealed(
                    epoch,
                    all.stream()
                        .filter(it -> it.earliest() == epoch)
                        .map(DelayedEvent::event)
                        .toList()));
    var got = verdictsOfKeys(rules, epoch -> savedIn(epoch, all));
    assertThat(got.keySet()).isEqualTo(truth.keySet());
    got.values().removeIf(UNDECIDED::equals);
    assertThat(got).hasSizeGreaterThan(truth.size() / 3);
    got.forEach((each, verdict) -> assertThat(verdict).as("%s", each).isEqualTo(truth.get(each)));
  }

  /** Of events that are in the order of their times. */
  static Batch savedIn(long epoch, List<DelayedEvent> all) {
    var saved = all.stream().filter(it -> it.saved() == epoch).toList();
    var delays =
        saved.stream()
            .filter(it -> it.earliest() < epoch)
            .map(
                it ->
                    new Batch.Delay(epoch - it.earliest(), epoch - it.earliest(), it.mayRepeat()));
    return with(
        Batch.sealed(epoch, List.of()),
        saved.stream().map(DelayedEvent::event).toList(),
        new Batch.Marks(delays.toList(), 0, false));
  }

  private static Map<Instance, Verdict> verdictsOfKeys(RuleSet rules, LongFunction<Batch> atB) {
    LongFunction<Batch> atA =
        epoch -> Batch.sealed(epoch, events(0, 0, epoch == 60 ? 25L * SEEDS : 0));
    return LateTriggersTest.verdicts(
        rules,
        Stream.of(atA, atB).map(node -> LongStream.range(0, 70).mapToObj(node).toList()).toList());
  }

  /** Makes one event late. Returns how many verdicts its saved epoch would have made false. */
  private static int check(int seed, RandomCase given) {
    var random = new Random(31L * seed);
    RuleSet rules = given.compile();
    int node = seed % given.batches().size();
    List<Batch> own = given.batches().get(node);
    int[] ends =
        IntStream.range(0, own.size()).filter(i -> own.get(i).end() != Batch.End.MORE).toArray();
    int[] targets =
        IntStream.range(1, ends.length).filter(i -> mayBeLate(own.get(ends[i]))).toArray();
    if (targets.length == 0) {
      return 0;
    }
    int target = targets[random.nextInt(targets.length)];
    int to = ends[target];
    int from = ends[target - 1 - random.nextInt(Math.min(target, 6))];
    Batch saved = own.get(to);

    List<Event> rest = new ArrayList<>(saved.events());
    List<Event> joined = new ArrayList<>(own.get(from).events());
    joined.add(rest.set(0, Event.UNDECLARED));
    var without = replaced(given.batches(), node, to, with(saved, rest, Batch.Marks.NONE));
    var missing = LateTriggersTest.verdicts(rules, without);
    var truth =
        LateTriggersTest.verdicts(
            rules, replaced(without, node, from, with(own.get(from), joined, Batch.Marks.NONE)));
    var asSaved = LateTriggersTest.verdicts(rules, given.batches());

    Batch marked = late(saved, 1, saved.epoch() - own.get(from).epoch());
    Map<Instance, Verdict> got =
        LateTriggersTest.verdicts(rules, replaced(given.batches(), node, to, marked));
    int withheld = 0;
    for (Instance each : asSaved.keySet()) {
      if (rules
          .rules()
          .get(each.rule())
          .formula()
          .atoms()
          .anyMatch(Formula.StateAtom.class::isInstance)) {
        continue; // A source leaves a gap if a late event changes a state.
      }
      var inItsEpoch =
          new Instance(
              each.rule(), node, own.get(from).epoch(), own.get(from).offset() + joined.size() - 1);
      var right =
          missing.containsKey(each)
              ? List.of(truth.get(each), missing.get(each), UNDECIDED)
              : List.of(truth.get(inItsEpoch), UNDECIDED);
      assertThat(got.get(each)).as("seed %d, %s", seed, each).isIn(right);
      withheld += right.contains(asSaved.get(each)) ? 0 : 1;
    }
    return withheld;
  }

  private static boolean mayBeLate(Batch batch) {
    return batch.offset() == 0 && !batch.events().isEmpty();
  }

  private static List<List<Batch>> replaced(List<List<Batch>> all, int node, int at, Batch other) {
    List<Batch> own = new ArrayList<>(all.get(node));
    own.set(at, other);
    List<List<Batch>> copy = new ArrayList<>(all);
    copy.set(node, own);
    return copy;
  }

  static StoringCluster cluster(String formula) {
    return clusterWith("rule r on x: auth at a expect " + formula);
  }

  private static StoringCluster clusterWith(String rules) {
    return new StoringCluster(rules) {};
  }

  /** Its first events happened so many epochs before it. */
  static Batch late(Batch batch, int events, long epochs) {
    var delays = Collections.nCopies(events, new Batch.Delay(epochs, epochs));
    return with(batch, batch.events(), new Batch.Marks(delays, 0, false));
  }

  static Batch with(Batch b, List<Event> events, Batch.Marks marks) {
    return new Batch(
        b.epoch(), b.offset(), events, b.end(), b.through(), b.restate(), b.close(), marks);
  }
}
