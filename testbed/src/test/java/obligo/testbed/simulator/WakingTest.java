package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import obligo.engine.Tuning;
import obligo.model.Batch;
import obligo.model.Topology;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;

/** An instance that reads a group node by node is judged when its last watermark comes. */
class WakingTest {
  @Test
  void thoughItComesWithAFirstGapThatTheInstanceDoesNotRead() {
    var run =
        new ScriptedCluster(
            new Topology(List.of("a", "b", "c", "d", "e"), Map.of()),
            Tuning.DEFAULT,
            "rule r on p: pay at a expect always[0,6] nodes(ack(k == p.k) at all) <= 1");
    Map<String, String> types = Map.of("a1", "pay", "b2", "ack", "c4", "ack");
    for (int epoch = 0; epoch < 20; epoch++) {
      for (String node : List.of("a", "b", "c", "d")) {
        String type = types.get(node + epoch);
        run.save(node, Batch.sealed(epoch, type == null ? List.of() : List.of(run.event(type, 7))));
      }
      run.runFor(100);
    }
    run.seal("e", 0, 0);
    run.runFor(5_000);
    run.seal("e", 1, 18);
    run.save("e", new Batch(19, 0, List.of(), Batch.End.GAP, 19, false, false));
    run.runFor(500);

    assertThat(run.verdicts).containsExactly(Verdict.MET);
  }

  @Test
  void thoughItIsThatOfAGap() {
    var run =
        new ScriptedCluster(
            new Topology(List.of("a", "b", "c", "d"), Map.of()),
            Tuning.DEFAULT,
            "rule r on p: pay at a expect eventually[0,5] always[0,3] not frozen(k == p.k) at all");
    run.seal("a", 0, 19, run.event("pay", 1));
    run.seal("b", 0, 0, run.event("freeze", 1));
    run.seal("b", 1, 19, run.event("thaw", 1));
    run.seal("c", 0, 19);
    run.runFor(6_000);
    run.save("d", new Batch(0, 0, List.of(), Batch.End.GAP, 19, false, false));
    run.runFor(1_500);

    assertThat(run.verdicts).containsExactly(Verdict.UNDECIDED);
  }

  /** Matches that name no node look like those of the first, which here is slow and unrelated. */
  @Test
  void thoughItComesWithNewsOfASlowNodeOutsideTheGroup() {
    String rules =
        """
        rule paid on p: pay at a expect eventually[0,20] approve(k == p.k) at banks
          and always[0,20] not frozen(k == p.k) at banks
        rule pinged on p: ping at b expect eventually[0,10] ack(k == p.k) at z
        """;
    var topology =
        new Topology(
            List.of("z", "a", "b", "p", "q", "r"), Map.of("banks", List.of("p", "q", "r")));
    var run = new ScriptedCluster(topology, Tuning.DEFAULT, rules);
    run.seal("z", 0, 5);
    run.seal("r", 0, 5);
    run.seal("q", 0, 20, run.event("approve", 1));
    run.seal("p", 0, 20);
    run.seal("a", 0, 21, run.event("pay", 1));
    run.runFor(2_500);
    run.seal("b", 0, 5, run.event("ping", 1));
    run.runFor(800);
    run.seal("r", 6, 20);
    run.runFor(500);

    assertThat(run.verdicts).containsExactly(Verdict.MET);
  }
}
