package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.monitor.Tuning;
import obligo.testbed.load.Scales;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * While a node or its ledger is away, what waits for it stays with the owner, at a few bytes an
 * instance. Settlers and routers hold no more after a long absence than after a short one.
 */
class AbsenceTest {
  private static final List<String> NODES = List.of("owner", "s0", "s1", "s2", "away");
  private static final int AWAY = NODES.size() - 1;
  private static final int EVENTS_AN_EPOCH = 20;
  private static final int EPOCHS_APART = 512;

  /** Tables are swept now and then, so weights vary. One watch for each event would take more. */
  private static final int MOST_BYTES_AN_EVENT = 40;

  private static final String RULES =
      """
      event req(id: int, k: int) event ack(id: int, k: int)
      rule addressed on r: req at owner expect eventually[0,30] ack(id == r.id) at away
      rule lasting on r: req at owner expect eventually[0,864000] ack(id == r.id, k == r.k) at away
      rule anywhere on r: req at owner expect count[-5,30](ack(id == r.id) at settlers) <= 4
      rule repeated on r: req at owner expect count[0,20](ack(k == r.k) at settlers) <= 900
      rule past on r: req at owner expect not once[1,100] req(id == r.id) at settlers
      rule asking on a: ack(k == 0) at away expect eventually req(id == a.id) at settlers
      rule forever on start expect always nodes(ack(k == 1) at settlers) <= 3
      """;

  enum Absence {
    LEDGER,
    PROCESS
  }

  private final VirtualTime time = new VirtualTime();
  private long epoch;

  @ParameterizedTest
  @EnumSource
  void settlersAndHubsDoNotGrow(Absence absence) {
    var topology = new Topology(NODES, Map.of("settlers", NODES.subList(1, NODES.size())));
    var layout = new Layout(List.of(0, 0, 1, 1, 1), 2);
    var plan =
        new VirtualCluster.Plan(Rules.compile(RULES, topology), layout, Tuning.DEFAULT, 0, false);
    var cluster = new VirtualCluster(plan, time, Conditions.IDEAL, (_, _, _, _, _, _) -> {});
    cluster.start();
    run(cluster, 20, NODES.size());
    if (absence == Absence.PROCESS) {
      cluster.leader(AWAY).orElseThrow().stop();
    }
    run(cluster, 400, AWAY);
    long[] before = weigh(cluster);
    run(cluster, EPOCHS_APART, AWAY);
    long[] after = weigh(cluster);

    for (int participant = 1; participant < layout.participants(); participant++) {
      assertThat(after[participant] - before[participant])
          .as("the growth of %s", cluster.nameOf(participant))
          .isLessThan((long) MOST_BYTES_AN_EVENT * EVENTS_AN_EPOCH * EPOCHS_APART);
    }
  }

  private void run(VirtualCluster cluster, int epochs, int sendingNodes) {
    for (long end = epoch + epochs; epoch < end; epoch++) {
      for (int node = 0; node < sendingNodes; node++) {
        List<Event> events = new ArrayList<>();
        for (int i = 0; i < EVENTS_AN_EPOCH; i++) {
          long[] words = {epoch * EVENTS_AN_EPOCH + i, i};
          events.add(new Event(node == 0 ? 0 : 1, words, Event.NO_TEXTS));
        }
        cluster.save(node, Batch.sealed(epoch, events));
      }
      cluster.runFor(Ledger.EPOCH_MS);
    }
  }

  private static long[] weigh(VirtualCluster cluster) {
    return IntStream.range(0, cluster.plan().layout().participants())
        .mapToLong(
            participant ->
                cluster
                    .leader(participant)
                    .map(each -> Scales.bytesReachedFrom(each.monitor()))
                    .orElse(0L))
        .toArray();
  }
}
