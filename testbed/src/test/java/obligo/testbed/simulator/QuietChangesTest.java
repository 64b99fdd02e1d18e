package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.language.Amendment;
import obligo.language.RuleFile;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;

/** Changes of the rules in a cluster that has no events and no faults. */
class QuietChangesTest implements Conditions {
  private static final Topology FIRST_NODES = new Topology(List.of("a"), Map.of());

  @Test
  void withLongEpochsAChangeStartsWithinTwo() {
    VirtualCluster cluster = start("epoch 10s event ask()");
    seal(cluster, 3, 10_000, 0);

    change(cluster, "epoch 10s event ask() event reply()", FIRST_NODES);

    assertThat(cluster.control().rulebook().version(2).start()).isBetween(3L, 5L);
  }

  @Test
  void aSilentNodeThatNoVersionHasListedHoldsBackNoJournal() {
    VirtualCluster cluster = start("event ask()");
    cluster.add(2);
    cluster.add(3);
    var written = new Topology(List.of("a", "west"), Map.of());
    change(cluster, "event ask()", written.numberedAs(List.of("a", "", "east", "west")));

    seal(cluster, 1000, 100, 0, 3);

    assertThat(cluster.journal(0).first()).isPositive();
  }

  private VirtualCluster start(String rules) {
    RuleSet first = Rules.compile(rules, FIRST_NODES);
    var plan = new VirtualCluster.Plan(first, new Layout(List.of(0), 1), Tuning.DEFAULT, 0, false);
    var cluster = new VirtualCluster(plan, new VirtualTime(), this, (_, _, _, _, _, _) -> {});
    cluster.start();
    cluster.runFor(5_000);
    return cluster;
  }

  private static void seal(VirtualCluster cluster, int epochs, int epochMs, int... nodes) {
    for (int epoch = 0; epoch < epochs; epoch++) {
      for (int node : nodes) {
        cluster.save(node, Batch.sealed(epoch, List.of()));
      }
      cluster.runFor(epochMs);
    }
  }

  private static void change(VirtualCluster cluster, String rules, Topology nodes) {
    Rulebook.Version base = cluster.control().rulebook().version(1);
    var files = List.of(new RuleFile("rules.obl", rules));
    cluster.amend(
        cluster.proposal(base, Amendment.of(base.ruleSet(), files, nodes, List.of())), _ -> {});
    cluster.runFor(5_000);
    assertThat(cluster.control().rulebook().version()).isEqualTo(2);
  }

  @Override
  public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
    arriveAfterMs.accept(1);
  }
}
