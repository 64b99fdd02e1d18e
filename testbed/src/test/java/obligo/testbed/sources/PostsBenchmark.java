package obligo.testbed.sources;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Posts JSON to one node of a real cluster at a steady rate, and checks every verdict. It runs only
 * when named, with {@code -Dtest=PostsBenchmark}, and takes {@code -Dposts.rate} and {@code
 * -Dposts.seconds}. With {@code -Dposts.via=kafka} the events and the verdicts go through Kafka.
 */
class PostsBenchmark {
  @Test
  void run(@TempDir Path folder) throws Exception {
    int rate = Integer.getInteger("posts.rate", 100_000);
    int seconds = Integer.getInteger("posts.seconds", 100);
    try (var cluster = OrdersCluster.asAsked(folder, "'lateness': '10s'")) {
      var orders = new Orders(1, System.currentTimeMillis(), rate, seconds, 10, 8000);
      List<Future<Long>> sending = cluster.send(orders);
      Thread.sleep(seconds * 500L);
      Duration cpuBefore = cpuOfShop(cluster);
      long before = savedAtShop(cluster);
      Thread.sleep(seconds * 500L);
      Duration cpu = cpuOfShop(cluster).minus(cpuBefore);
      long saved = savedAtShop(cluster) - before;
      long behindMs = 1000 * (orders.count() - before - saved) / rate;
      long longestMs = 0;
      for (Future<Long> each : sending) {
        longestMs = Math.max(longestMs, each.get());
      }
      System.out.printf(
          "second half: %d events/s of %d bytes, %d ns of the leader's CPU each, acknowledged within %d ms, and %d ms of events unsaved at the end%n",
          2 * saved / seconds,
          orders.line(0, orders.count() - 1).length(),
          cpu.toNanos() / saved,
          longestMs,
          behindMs);
      cluster.assertEveryVerdictIsRight(orders);
      System.out.println("all " + 2 * orders.events(1) + " verdicts are right");
    }
  }

  private static Duration cpuOfShop(OrdersCluster cluster) {
    return cluster.process("shop").info().totalCpuDuration().orElseThrow();
  }

  private static long savedAtShop(OrdersCluster cluster) {
    return Objects.requireNonNull(cluster.status().nodes().getFirst().source()).records().saved();
  }
}
