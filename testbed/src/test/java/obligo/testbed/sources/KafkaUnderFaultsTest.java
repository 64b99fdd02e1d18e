package obligo.testbed.sources;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Future;
import obligo.golden.TakesMinutes;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Run with {@code -Dlong=true}, and perhaps {@code -Dposts.seed=N}. It runs alone, since on full
 * cores the restarts of a connector and a broker can add up to more than {@code max_outage}.
 */
@TakesMinutes
@Tag("alone")
class KafkaUnderFaultsTest {
  private static final List<String> LOG = List.of("log-0", "log-1", "log-2");

  @Test
  void killsAndPausesOfNodesConnectorAndBrokerChangeNoVerdictAndRepeatNone(@TempDir Path folder)
      throws Exception {
    long seed = Long.getLong("posts.seed", 1);
    System.out.println("seed " + seed);
    var random = new Random(seed);
    try (var cluster = OrdersCluster.overKafka(folder, "'lateness': '10s'")) {
      var orders =
          new Orders(
              seed,
              System.currentTimeMillis(),
              3000,
              Integer.getInteger("posts.seconds", 300),
              1,
              8000);
      List<Future<Long>> sending = cluster.send(orders);
      for (int fault = 0; !sending.stream().allMatch(Future::isDone); fault++) {
        Thread.sleep(random.nextLong(4_000, 14_000));
        String node = Orders.SERVICES.get(random.nextInt(Orders.SERVICES.size()));
        inflict(fault % 9, cluster, node, random.nextLong(12_000));
      }
      for (Future<Long> each : sending) {
        each.get();
      }
      cluster.assertEveryVerdictIsRight(orders);
    }
  }

  private static void inflict(int fault, OrdersCluster cluster, String node, long ms)
      throws IOException, InterruptedException {
    Broker broker = cluster.broker().orElseThrow();
    switch (fault) {
      case 0 -> cluster.killFor(List.of(node), ms);
      case 1 -> {
        System.out.println("killing the connector for " + ms + " ms");
        cluster.connector().destroyForcibly().waitFor();
        Thread.sleep(ms);
        cluster.startConnector();
      }
      case 2 -> {
        System.out.println("killing the broker for " + ms + " ms");
        broker.kill();
        Thread.sleep(ms);
        broker.start();
      }
      case 3 -> cluster.killFor(List.of("log-0"), ms);
      case 4 -> OrdersCluster.pauseFor("the connector", cluster.connector(), ms);
      case 5 -> OrdersCluster.pauseFor(node, cluster.process(node), ms);
      case 6 -> cluster.killFor(Orders.SERVICES, ms);
      case 7 -> OrdersCluster.pauseFor("the broker", broker.process(), ms);
      default -> cluster.killFor(LOG, ms);
    }
  }
}
