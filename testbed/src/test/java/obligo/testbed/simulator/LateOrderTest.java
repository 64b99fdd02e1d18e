package obligo.testbed.simulator;

import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.DelayedEvent;
import obligo.model.Event;
import obligo.model.Topology;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rules that test {@code before} or {@code after} a trigger that came late. */
class LateOrderTest {
  private static final int KEYS = Integer.getInteger("keys", 400);

  /** It happened in epoch 20 and is saved in 50. One other event, of its own node, has its id. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "once[0,15] capture(id == x.id, before x) at here; 1; 19; MET",
        "once[0,15] capture(id == x.id, before x) at here; 1; 20; UNDECIDED",
        "once[0,15] capture(id == x.id, before x) at here; 1; 21; BROKEN",
        "once[0,15] capture(id == x.id, before x) at here; 2; 20; BROKEN",
        "once[0,15] capture(id == x.id, before x) at b; 1; 20; BROKEN",
        "eventually[0,15] capture(id == x.id, after x) at all; 1; 19; BROKEN",
        "eventually[0,15] capture(id == x.id, after x) at all; 1; 20; UNDECIDED",
        "eventually[0,15] capture(id == x.id, after x) at all; 1; 21; MET",
        "not once[0,15] auth(id == x.id, before x) at here; 0; 19; BROKEN",
        "not once[0,15] auth(id == x.id, before x) at here; 0; 20; UNDECIDED",
        "not once[0,15] auth(id == x.id, before x) at here; 0; 21; MET",
        "not eventually[0,40] auth(id == x.id, after x) at here; 1; 19; UNDECIDED"
      })
  void itsPlaceMattersOnlyAmongTheMatchesOfItsOwnEpochAndNode(
      String formula, int type, int other, Verdict wanted) {
    var nodes = new StoringCluster("rule r on x: auth(ref == 1) at a expect " + formula);
    nodes.cluster.journal(A).retain(100);
    nodes.idle(other);
    nodes.seal(A, List.of(new Event(type, new long[] {1, 0}, Event.NO_TEXTS)));
    nodes.idle(49 - other);
    nodes.end(A, LateMatchesTest.late(Batch.sealed(50, events(AUTH, 1, 2)), 1, 30));
    nodes.idle(30);
    assertThat(nodes.verdicts).containsExactly(wanted);
  }

  @Test
  void ofTwoEqualOnesNeitherIsTakenForTheFirst() {
    StoringCluster nodes =
        LateMatchesTest.cluster("not once[0,15] auth(id == x.id, before x) at here");
    nodes.cluster.journal(A).retain(100);
    nodes.idle(50);
    var twins = Collections.nCopies(2, events(AUTH, 1, 2).getFirst());
    nodes.end(A, LateMatchesTest.late(Batch.sealed(50, twins), 2, 30));
    nodes.idle(30);
    assertThat(nodes.verdicts).containsExactly(Verdict.UNDECIDED, Verdict.UNDECIDED);
  }

  /** Each key has four events in 12 epochs, of which a third are late. */
  @Test
  void noVerdictDiffersFromThatOfTheSortedEvents() {
    var text = new StringBuilder("event x(id: int, n: int) event p(id: int, n: int)\n");
    List<String> formulas =
        List.of(
            "once[0,8] p(id == t.id, before t) at here",
            "not once[0,8] x(id == t.id, before t) at here",
            "eventually[0,6] p(id == t.id, after t) at here",
            "not eventually[0,6] x(id == t.id, after t) at all",
            "count[-8,0](x(id == t.id, not after t) at here) <= 1",
            "count[-8,3](x(id == t.id, before t) at here) >= 1",
            "some[-8,0] c: p(id == t.id, before t) at here then once[0,3] x(id == c.id) at here");
    String never = "eventually[0,60] p(id < 0) at a";
    for (int i = 0; i < formulas.size(); i++) {
      // So no verdict comes before all the events have.
      text.append(
          "rule r%d on t: x at a expect ((%s) and not %s) or %3$s\n"
              .formatted(i, formulas.get(i), never));
    }
    RuleSet rules = Rules.compile(text.toString(), new Topology(List.of("a"), Map.of()));
    var random = new Random(1);
    List<DelayedEvent> all = new ArrayList<>();
    for (long n = 0; n < 4L * KEYS; n++) {
      int own = 20 + random.nextInt(12);
      int saved = own + (random.nextInt(3) == 0 ? random.nextInt(1, 10) : 0);
      var event = new Event(random.nextInt(2), new long[] {n / 4, n}, Event.NO_TEXTS);
      all.add(new DelayedEvent(own, saved, event));
    }
    Collections.shuffle(all, random);
    all.sort(Comparator.comparingLong(DelayedEvent::earliest));
    List<DelayedEvent> sorted =
        all.stream().map(it -> new DelayedEvent(it.earliest(), it.earliest(), it.event())).toList();

    var truth = byTrigger(rules, sorted);
    var got = byTrigger(rules, all);

    assertThat(got.keySet()).isEqualTo(truth.keySet());
    got.values().removeIf(Verdict.UNDECIDED::equals);
    assertThat(got.size()).isGreaterThan(truth.size() / 2);
    got.forEach((each, verdict) -> assertThat(verdict).as("%s", each).isEqualTo(truth.get(each)));
  }

  /** The verdicts by rule and trigger. The events are one node's, in the order of their times. */
  private static Map<List<Object>, Verdict> byTrigger(RuleSet rules, List<DelayedEvent> events) {
    List<Batch> batches = new ArrayList<>();
    for (long epoch = 0; epoch < 120; epoch++) {
      batches.add(LateMatchesTest.savedIn(epoch, events));
    }
    Map<List<Object>, Verdict> all = new HashMap<>();
    LateTriggersTest.verdicts(rules, List.of(batches))
        .forEach(
            (it, verdict) -> {
              Event trigger = batches.get((int) it.epoch()).events().get(it.index());
              all.put(List.of(it.rule(), trigger), verdict);
            });
    return all;
  }
}
