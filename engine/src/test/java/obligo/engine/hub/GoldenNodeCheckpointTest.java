package obligo.engine.hub;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import obligo.engine.settler.Settler;
import obligo.formats.Format;
import obligo.golden.Golden;
import obligo.language.Rules;
import obligo.language.StateStart;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Topology;
import obligo.planner.Need;
import obligo.planner.Plan;
import obligo.planner.Values;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GoldenNodeCheckpointTest {
  private static final String RULES =
      """
      event up(id: int)
      event down(id: int)
      state open(id) from up to down
      rule r on u: up at a expect open(id == u.id) at a
      """;

  @ParameterizedTest
  @ValueSource(strings = {"node-checkpoint.1", "node-checkpoint.2"})
  void storedStatesOutliveTheirJournalAndARenumbering(String version) {
    var journal =
        new TraceJournal(
            List.of(
                Batch.sealed(0, List.of(event(0, 1))),
                new Batch(1, 0, List.of(), Batch.End.GAP, 2, false, false),
                Batch.sealed(3, List.of(event(0, 2), event(1, 3))),
                Batch.sealed(4, List.of()),
                Batch.sealed(5, List.of(event(1, 2), event(0, 4))),
                new Batch(6, 0, List.of(event(0, 3)), Batch.End.SEAL, 7, true, false)));
    while (journal.next() < journal.end()) {
      journal.saveNext();
    }
    var settler = new Settler(0, journal, TestCluster.SECRET, 0, null);
    settler.addPlan(plan(RULES));
    assertThat(settler.step(100)).isFalse();
    Golden golden = Golden.of(Format.NODE_CHECKPOINT.id());
    golden.pin("states.bin", settler.checkpoint(4));
    journal.releaseBefore(4);

    byte[] stored = Golden.of(version).sample("states.bin", () -> settler.checkpoint(4));
    var successor = new Settler(0, journal, TestCluster.SECRET, 0, stored);
    Plan renumbered = plan("state closed(id) from down to up\n" + RULES);
    successor.addPlan(renumbered);
    var batch = new CheckedBatch(new int[] {0}, List.of(journal), false);
    for (long key = 1; key <= 5; key++) {
      batch.add(renumbered.queries().getFirst(), Need.NODES, key, Values.NONE, 4, 7);
    }
    successor.accept(batch.obligations, -1, new TestCluster.TestReply(batch::answered));
    assertThat(successor.step(100)).isFalse();
    assertThat(batch.hasEnded()).isTrue();
  }

  /** Its rules have no state, and it has not heard of the later ones. */
  @Test
  void aSuccessorCountsTheEventsThatCouldSetTheKeysOfAnAddedState() {
    var journal =
        new TraceJournal(
            List.of(
                Batch.sealed(0, List.of(event(0, 1))),
                Batch.sealed(1, List.of(event(0, 2), event(1, 3), event(2, 4), event(0, 5)))));
    var settler = new Settler(0, journal, TestCluster.SECRET, 0, null);
    Plan later = plan(RULES + "event other(id: int)");
    settler.addStates(later.ruleSet().states(), new StateStart(1, 1, Integer.MAX_VALUE));
    settler.addPlan(later);
    Golden golden = Golden.of(Format.NODE_CHECKPOINT.id());
    golden.pin("added.bin", settler.checkpoint(0));
    journal.saveNext();
    journal.saveNext();

    byte[] stored = golden.sample("added.bin", () -> settler.checkpoint(0));
    var successor = new Settler(0, journal, TestCluster.SECRET, 0, stored);
    successor.addPlan(
        plan(
            "event up(id: int) event down(id: int) event other(id: int) rule r on u: up at a expect up at a"));

    assertThat(successor.followStates(100)).isFalse();
    assertThat(successor.typesBeyond(3)).isEmpty();
    assertThat(successor.typesBeyond(2)).containsExactlyInAnyOrder(0, 1);
  }

  @Test
  void aCheckpointFirstReplaysTheEpochsThatItLetsGo() {
    var journal =
        new TraceJournal(
            List.of(Batch.sealed(0, List.of(event(0, 1))), Batch.sealed(1, List.of())));
    journal.saveNext();
    journal.saveNext();
    Plan plan = plan(RULES);
    var cluster = new TestCluster(plan, List.of(journal), 0, 0);
    TestCluster.Node node = cluster.nodes.getFirst();
    node.checkpointAndTrim(1);
    node.restart();
    node.learnRules();

    var batch = new CheckedBatch(new int[] {0}, List.of(journal), false);
    batch.add(plan.queries().getFirst(), Need.NODES, 1, Values.NONE, 1, 1);
    node.settler.accept(batch.obligations, -1, new TestCluster.TestReply(batch::answered));
    assertThat(node.settler.step(100)).isFalse();
    assertThat(batch.hasEnded()).isTrue();
  }

  private static Plan plan(String rules) {
    return Plan.of(Rules.compile(rules, new Topology(List.of("a"), Map.of())));
  }

  private static Event event(int type, long id) {
    return new Event(type, new long[] {id}, Event.NO_TEXTS);
  }
}
