package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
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

/** A node's leader and its partition's leader lose each other, and both reach everybody else. */
class LostLinkTest implements Conditions {
  private static final String RULES =
      "event ping(id: int) rule seen on p: ping at a expect ping(id == p.id) at here";
  private static final Layout LAYOUT = new Layout(List.of(0, 0), 1);
  private static final Set<Address> ENDS =
      Set.of(new Address(0, 0), new Address(LAYOUT.hubOf(0), 0));

  private final List<Verdict> verdicts = new ArrayList<>();
  private boolean isLost;

  @Test
  void verdictsComeOnceTheLinkIsBack() {
    VirtualCluster cluster = runWithoutTheLink();

    isLost = false;
    cluster.runFor(20_000);

    assertThat(verdicts).containsExactly(Verdict.MET);
  }

  @Test
  void verdictsComeByAnotherRoute() {
    runWithoutTheLink();

    assertThat(verdicts).containsExactly(Verdict.MET);
  }

  @Override
  public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
    if (!(isLost && ENDS.contains(from) && ENDS.contains(to))) {
      arriveAfterMs.accept(0);
    }
  }

  private VirtualCluster runWithoutTheLink() {
    var rules = Rules.compile(RULES, new Topology(List.of("a", "b"), Map.of()));
    var cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(rules, LAYOUT, Tuning.DEFAULT, 0, false),
            new VirtualTime(),
            this,
            (_, _, _, _, verdict, _) -> verdicts.add(verdict));
    cluster.start();
    cluster.runFor(1_000);
    isLost = true;
    cluster.save(0, Batch.sealed(0, List.of(new Event(0, new long[] {7}, Event.NO_TEXTS))));
    cluster.runFor(40_000);
    return cluster;
  }
}
