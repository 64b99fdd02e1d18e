package obligo.testbed.simulator;

import static java.util.stream.Collectors.joining;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import obligo.backtest.Budget;
import obligo.engine.MonitorStatus;
import org.junit.jupiter.api.Test;

/** A monitor does nothing else while it gives its status, and any reader may ask for that. */
class CostOfStatusTest {
  private static final int ASKER = 0;
  private static final int RULES = 100;
  private static final int EVENTS = 2_000;

  @Test
  void theInstancesThatWaitAreCountedWithoutAnObjectForEach() {
    var cluster =
        new SmallCluster(
            List.of("asker", "silent"),
            IntStream.range(0, RULES)
                .mapToObj(
                    "rule r%d on r: req at asker expect not ack(k == r.k) at silent\n"::formatted)
                .collect(joining()),
            Budget.DEFAULT);
    cluster.seal(ASKER, events(REQ, EVENTS, i -> i));
    cluster.idle(20, ASKER);
    var _ = cluster.monitor(ASKER).status();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long before = threads.getCurrentThreadAllocatedBytes();
    MonitorStatus status = cluster.monitor(ASKER).status();
    long allocated = threads.getCurrentThreadAllocatedBytes() - before;

    assertThat(status.waits().getFirst().instances().values())
        .hasSize(RULES)
        .containsOnly((long) EVENTS);
    assertThat(allocated).isLessThan(4L * RULES * EVENTS);
  }
}
