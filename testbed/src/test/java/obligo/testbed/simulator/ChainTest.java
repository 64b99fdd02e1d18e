package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;

/** A chain's first node takes its step and then stops. The second node takes its own later. */
class ChainTest {
  private static final String RULES =
      """
      event request(id: int)
      event step(id: int)
      event posted(id: int)
      event refused(id: int)
      rule chain on r: request at asker expect eventually[0,5] (
        step(id == r.id) at first and eventually[0,30] posted(id == r.id) at second
        or refused(id == r.id) at first)
      """;
  private static final int FIRST = 1;

  /** By node, the epoch of its one event, whose type is the node's number too. */
  private static final List<Integer> EVENT_EPOCHS = List.of(0, 1, 25);

  private static final int STOPS_AT = 20;
  private static final int EPOCHS = 50;

  private final List<Verdict> verdicts = new ArrayList<>();

  @Test
  void aChainIsFinishedByItsSecondNode() {
    run();

    assertThat(verdicts).containsExactly(Verdict.MET);
  }

  @Test
  void andOnlyOnceThoughAnotherReplicaLeadsItsFirstNode() {
    VirtualCluster cluster = run();
    cluster.lead(new Address(FIRST, 1), 1);
    cluster.runFor(2_000);

    assertThat(verdicts).containsExactly(Verdict.MET);
  }

  /** Both its round trips go through the hub, so with the record it takes nine legs. */
  @Test
  void aChainIsOnTimeThoughAllItsStepsAreInOneEpoch() {
    var run =
        new ScriptedCluster(
            new Topology(List.of("a", "b", "c"), Map.of()),
            Tuning.DEFAULT,
            """
            rule chain on p: pay at a expect eventually[0,5] (
              approve(k == p.k) at b and eventually[0,30] ack(k == p.k) at c
              or freeze(k == p.k) at b)
            """);
    run.links = (_, _, arriveAfterMs) -> arriveAfterMs.accept(35);

    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      assertThat(run.verdicts).hasSizeGreaterThan(epoch - 5);
      run.seal("a", epoch, epoch, run.event("pay", epoch));
      run.seal("b", epoch, epoch, run.event("approve", epoch));
      run.seal("c", epoch, epoch, run.event("ack", epoch));
      run.runFor(Ledger.EPOCH_MS);
    }
  }

  private VirtualCluster run() {

    var rules = Rules.compile(RULES, new Topology(List.of("asker", "first", "second"), Map.of()));
    var cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(
                rules, new Layout(List.of(0, 0, 0), 1), Tuning.DEFAULT, 0, false),
            new VirtualTime(),
            new Conditions() {},
            (_, _, _, _, verdict, _) -> verdicts.add(verdict));
    cluster.start();
    cluster.runFor(1_000);
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      if (epoch == STOPS_AT) {
        cluster.leader(FIRST).orElseThrow().stop();
      }
      for (int node = 0; node < EVENT_EPOCHS.size(); node++) {
        var event = new Event(node, new long[] {7}, Event.NO_TEXTS);
        if (node != FIRST || epoch < STOPS_AT) {
          cluster.save(
              node,
              Batch.sealed(epoch, epoch == EVENT_EPOCHS.get(node) ? List.of(event) : List.of()));
        }
      }
      cluster.runFor(Ledger.EPOCH_MS);
    }
    return cluster;
  }
}
