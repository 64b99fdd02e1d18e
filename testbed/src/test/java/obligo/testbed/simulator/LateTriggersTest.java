package obligo.testbed.simulator;

import static obligo.model.Verdict.BROKEN;
import static obligo.model.Verdict.MET;
import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.C;
import static obligo.testbed.simulator.StoringCluster.CAPTURE;
import static obligo.testbed.simulator.StoringCluster.HUB;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.backtest.Backtest;
import obligo.engine.late.LateTriggers;
import obligo.golden.KnownBug;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.language.Truth;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Event;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.testbed.oracle.Instance;
import obligo.testbed.oracle.RandomCase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A late event's instances are undecided if they need its epoch, and all others are as they would
 * be.
 */
class LateTriggersTest {
  private static final int SEEDS = Integer.getInteger("seeds", 40);

  /** As by arrival, and so slight that it changes no match. */
  private static final Batch.Delay WITHIN_ITS_EPOCH = new Batch.Delay(0, 0);

  @Test
  void inRandomCases() {
    long changed = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      RandomCase given = RandomCase.ofAnyKind(seed);
      var random = new Random(seed);
      List<List<Batch>> marked =
          given.batches().stream()
              .map(all -> all.stream().map(it -> withLate(it, random.nextInt(3))).toList())
              .toList();
      changed += compare("seed " + seed, given.compile(), marked);
    }
    assertThat(changed).isPositive();
  }

  @Test
  void inAnEpochOfManySlices() {
    RuleSet rules =
        Rules.compile(
            """
            event sale(n: int)
            event paid(n: int)
            rule soon on s: sale at till expect eventually[0,5s] paid(n == s.n) at till
            rule ever on s: sale at till expect eventually sale(n == s.n) at till
            """,
            new Topology(List.of("till"), Map.of()));
    List<Event> sales =
        LongStream.range(0, 30_000)
            .mapToObj(n -> new Event(0, new long[] {n}, Event.NO_TEXTS))
            .toList();
    var batches = List.of(List.of(withLate(Batch.sealed(0, sales), 20_000)));
    assertThat(compare("one epoch", rules, batches)).isEqualTo(20_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "s.n <= 100; BROKEN",
        "not (s.n <= 100); MET",
        "s.n > 100 or once[1s,5s] sale() at till; MET",
        "s.n <= 100 and eventually sale() at till; BROKEN",
        "s.n <= 100 or once[1s,5s] sale() at till; UNDECIDED"
      })
  void whatItsFieldsAloneDecideIsDecided(String formula, Verdict wanted) {
    assertThat(ofALateSale(formula)).containsExactly(wanted);
  }

  @Test
  void itsWindowsCountFromItsOwnEpochAcrossFailovers() {
    StoringCluster nodes = LateMatchesTest.cluster("eventually[0,4000] capture(id == x.id) at b");
    IntStream.rangeClosed(A, C).forEach(node -> nodes.cluster.journal(node).retain(100));
    nodes.seal(B, events(CAPTURE, 1, 2));
    nodes.seal(B, events(CAPTURE, 2, 3));
    nodes.idle(49);
    nodes.end(A, LateMatchesTest.late(Batch.sealed(51, events(AUTH, 1, 5)), 4, 50));
    nodes.idle(3900);
    assertThat(nodes.verdicts).containsExactly(MET);
    assertThat(nodes.cluster.journal(A).first()).isGreaterThan(51);
    IntStream.rangeClosed(A, HUB).forEach(nodes::restart);
    nodes.idle(49);
    nodes.end(B, Batch.sealed(4001, events(CAPTURE, 3, 4)));
    nodes.seal(B, events(CAPTURE, 4, 5));
    nodes.idle(30);
    assertThat(nodes.verdicts).containsExactlyInAnyOrder(MET, MET, BROKEN, BROKEN);
  }

  @Test
  void journalsKeepItsOwnEpochForASuccessor() {
    StoringCluster nodes = LateMatchesTest.cluster("eventually[0,700] capture(id == x.id) at b");
    IntStream.rangeClosed(A, C).forEach(node -> nodes.cluster.journal(node).retain(100));
    nodes.idle(100);
    for (int id = 1; id <= 200; id++) {
      nodes.end(
          A, LateMatchesTest.late(Batch.sealed(nodes.epoch, events(AUTH, id, id + 1)), 1, 80));
      nodes.idle(9);
    }
    IntStream.rangeClosed(A, HUB).forEach(nodes::restart);
    nodes.idle(750);
    assertThat(nodes.verdicts).hasSize(200).containsOnly(BROKEN);
  }

  @Test
  void itCountsItselfInItsOwnEpoch() {
    StoringCluster nodes = LateMatchesTest.cluster("count[-10,0](auth(id == x.id) at a) <= 1");
    nodes.cluster.journal(A).retain(100);
    nodes.idle(50);
    nodes.end(A, LateMatchesTest.late(Batch.sealed(50, events(AUTH, 1, 2)), 1, 30));
    nodes.idle(30);
    assertThat(nodes.verdicts).containsExactly(MET);
  }

  @Test
  void noRuleJudgesWhatHappenedBeforeItWasMade() {
    String kept = "rule kept on x: auth at a expect x.id <= 1000\n";
    var nodes = new StoringCluster(kept + "rule r on x: auth at a expect x.id <= 1000");
    nodes.change(kept + "rule r on x: auth at a expect x.id <= 100");
    nodes.idle(200);
    Batch saved = Batch.sealed(nodes.epoch, events(AUTH, 500, 501));
    nodes.end(A, LateMatchesTest.late(saved, 1, 200));
    nodes.idle(10);
    assertThat(nodes.named).containsExactlyInAnyOrder("kept 0 MET", "r 0 MET");
  }

  @ParameterizedTest
  @CsvSource({"b", "all"})
  void aChangeOfOtherRulesLeavesItsInstancesAlone(String place) {
    String formula = "eventually[0,900] capture(id == x.id) at " + place;
    StoringCluster nodes = LateMatchesTest.cluster(formula);
    IntStream.rangeClosed(A, C).forEach(node -> nodes.cluster.journal(node).retain(300));
    nodes.idle(9);
    nodes.seal(B, events(CAPTURE, 1, 2));
    nodes.seal(B, events(CAPTURE, 2, 3));
    nodes.change(
        "rule added on x: leg at c expect once[0,5] leg() at b\nrule r on x: auth at a expect "
            + formula);
    nodes.idle(199);
    assertThat(nodes.cluster.rulebook(0).inForceAt(nodes.epoch).start()).isGreaterThan(10);
    nodes.end(A, LateMatchesTest.late(Batch.sealed(210, events(AUTH, 1, 5)), 4, 200));
    nodes.idle(699);
    IntStream.rangeClosed(A, HUB).forEach(nodes::restart);
    nodes.end(B, Batch.sealed(910, events(CAPTURE, 3, 4)));
    nodes.seal(B, events(CAPTURE, 4, 5));
    nodes.idle(50);
    assertThat(nodes.verdicts).containsExactlyInAnyOrder(BROKEN, MET, MET, BROKEN);
  }

  @Test
  @KnownBug(value = "late-trigger-undecided", fails = "actual: .UNDECIDED. to")
  void aRuleThatWasRemovedMeanwhileStillReadsOtherEvents() {
    var nodes = new StoringCluster("rule r on x: auth at a expect next capture(id == x.id) at b");
    nodes.change("rule other on x: leg at a expect x.id <= 100");
    nodes.idle(200);
    nodes.end(A, LateMatchesTest.late(Batch.sealed(200, events(AUTH, 500, 501)), 1, 200));
    nodes.idle(10);
    assertThat(nodes.verdicts).containsExactly(BROKEN);
  }

  /**
   * By arrival it happened in one of the epochs 20 to 30, and each has the capture in its window.
   */
  @Test
  @KnownBug(value = "late-trigger-undecided", fails = "actual: .UNDECIDED. to")
  void aRangeOfTimesThatAllGiveOneVerdictGivesThat() {
    StoringCluster nodes = LateMatchesTest.cluster("eventually[0,100] capture(id == x.id) at b");
    nodes.idle(30);
    var marks = new Batch.Marks(List.of(new Batch.Delay(0, 10)), 0, false);
    List<Event> sale = events(AUTH, 1, 2);
    nodes.end(A, LateMatchesTest.with(Batch.sealed(30, sale), sale, marks));
    nodes.idle(10);
    nodes.seal(B, events(CAPTURE, 1, 2));
    nodes.idle(20);
    assertThat(nodes.verdicts).containsExactly(MET);
  }

  @Test
  void aRuleThatWasRemovedMeanwhileJudgesIt() {
    var nodes = new StoringCluster("rule r on x: auth at a expect x.id <= 100");
    nodes.change("rule other on x: leg at a expect x.id <= 100");
    nodes.idle(200);
    nodes.end(A, LateMatchesTest.late(Batch.sealed(200, events(AUTH, 500, 501)), 1, 200));
    nodes.idle(10);
    assertThat(nodes.verdicts).containsExactly(BROKEN);
  }

  private static List<Verdict> ofALateSale(String formula) {
    RuleSet rules =
        Rules.compile(
            "event sale(n: int)\nevent paid(n: int)\nrule r on s: sale at till expect " + formula,
            new Topology(List.of("till"), Map.of()));
    long[] fields = {999};
    var events =
        List.of(new Event(0, fields, Event.NO_TEXTS), new Event(1, fields, Event.NO_TEXTS));
    var batches = List.of(List.of(withLate(Batch.sealed(0, events), 1)));
    return List.copyOf(verdicts(rules, batches).values());
  }

  /** Returns how many verdicts the marks have changed. */
  private static long compare(String name, RuleSet rules, List<List<Batch>> marked) {
    List<List<Batch>> plain =
        marked.stream().map(all -> all.stream().map(it -> withLate(it, 0)).toList()).toList();
    Map<Instance, Verdict> onTime = verdicts(rules, plain);
    Map<Instance, Verdict> wanted = new HashMap<>(onTime);
    wanted.replaceAll(
        (instance, usual) -> needsALateEpoch(instance, rules, marked) ? Verdict.UNDECIDED : usual);
    assertThat(verdicts(rules, marked)).as(name).isEqualTo(wanted);
    return wanted.keySet().stream().filter(it -> wanted.get(it) != onTime.get(it)).count();
  }

  private static boolean needsALateEpoch(
      Instance instance, RuleSet rules, List<List<Batch>> batches) {
    return instance.node() >= 0
        && batches.get(instance.node()).stream()
            .filter(it -> it.epoch() == instance.epoch() && !it.events().isEmpty())
            .limit(1)
            .filter(it -> instance.index() < it.lateEvents())
            .map(it -> it.events().get(instance.index()))
            .map(
                it ->
                    LateTriggers.truthInAnyEpoch(rules.rules().get(instance.rule()).formula(), it))
            .anyMatch(Truth.UNKNOWN::equals);
  }

  static Map<Instance, Verdict> verdicts(RuleSet rules, List<List<Batch>> batches) {
    Map<Instance, Verdict> got = new HashMap<>();
    Backtest.run(
        rules,
        new EpochOffset(0, /* hasPast= */ false),
        batches.stream().map(List::iterator).toList(),
        (rule, node, epoch, index, verdict, _) ->
            assertThat(got.put(new Instance(rule, node, epoch, index), verdict)).isNull());
    return got;
  }

  private static Batch withLate(Batch batch, int most) {
    int late = batch.offset() == 0 ? Math.min(most, batch.events().size()) : 0;
    return new Batch(
        batch.epoch(),
        batch.offset(),
        batch.events(),
        batch.end(),
        batch.through(),
        batch.restate(),
        batch.close(),
        new Batch.Marks(Collections.nCopies(late, WITHIN_ITS_EPOCH), 0, false));
  }
}
