package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import obligo.backtest.Capacity;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Monitor;
import obligo.engine.Tuning;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;

/** A settler that has next to no time for a hot key's obligations, so that they pile up. */
class OverdueAnswersTest {
  private static final String RULES =
      """
      event req(k: int, n: int)
      event ack(k: int, n: int)
      rule hot on r: req at asker expect always[0,3] not ack(k == r.k, n > r.n) at busy
      """;
  private static final int EVENTS_AN_EPOCH = 500;
  private static final int ASKER = 0;
  private static final int BUSY = 1;

  private final VirtualCluster cluster = start();
  private final Monitor owner = cluster.leader(ASKER).orElseThrow().monitor();
  private long epoch;

  @Test
  void theirOwnerWorksNoHarderForThem() {
    workOf(10);
    long early = workOf(10);
    workOf(60);
    long late = workOf(10);

    assertThat(owner.status().openInstances()).isGreaterThan(60L * EVENTS_AN_EPOCH);
    assertThat(late).isLessThan(early * 3 / 2);
  }

  /** Runs so many epochs, and returns the owner's work in them. */
  private long workOf(int epochs) {
    long before = owner.workDone();
    for (long end = epoch + epochs; epoch < end; epoch++) {
      cluster.save(ASKER, batchOf(0));
      cluster.save(BUSY, batchOf(1));
      cluster.runFor(Ledger.EPOCH_MS);
    }
    return owner.workDone() - before;
  }

  private Batch batchOf(int type) {
    var event = new Event(type, new long[] {1, 1}, Event.NO_TEXTS);
    return Batch.sealed(epoch, Collections.nCopies(EVENTS_AN_EPOCH, event));
  }

  private static VirtualCluster start() {
    var rules = Rules.compile(RULES, new Topology(List.of("asker", "busy"), Map.of()));
    var plan =
        new VirtualCluster.Plan(rules, new Layout(List.of(0, 0), 1), Tuning.DEFAULT, 0, false);
    var conditions =
        new Conditions() {
          @Override
          public Capacity capacityOf(Address seat) {
            return seat.participant() == BUSY
                ? Capacity.ONE_CORE.withCores(0.002)
                : Capacity.UNLIMITED;
          }
        };
    var started = new VirtualCluster(plan, new VirtualTime(), conditions, (_, _, _, _, _, _) -> {});
    started.start();
    return started;
  }
}
