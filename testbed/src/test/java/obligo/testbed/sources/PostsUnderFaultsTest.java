package obligo.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Future;
import obligo.client.LoggedVerdict;
import obligo.golden.TakesMinutes;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class PostsUnderFaultsTest {
  @TempDir Path folder;

  @Test
  @Timeout(300)
  void aLeaderThatIsKilledUnderLoadChangesNoVerdict() throws Exception {
    try (var cluster = new OrdersCluster(folder, "'lateness': '3s', 'retry': '4s'")) {
      var orders = new Orders(1, System.currentTimeMillis(), 2000, 9, 1, 1000);
      List<Future<Long>> sending = cluster.send(orders);
      while (Objects.requireNonNullElse(cluster.status().nodes().getFirst().openInstances(), 0L)
          == 0) {
        Thread.sleep(50);
      }
      cluster.kill("bank");
      cluster.start("bank");
      for (Future<Long> each : sending) {
        each.get();
      }
      cluster.assertEveryVerdictIsRight(orders);
    }
  }

  /** Run with {@code -Dlong=true}, and perhaps {@code -Dposts.seed=N}. */
  @Test
  @TakesMinutes
  void killsPausesAndRestartsOfEverythingChangeNoVerdict() throws Exception {
    long seed = Long.getLong("posts.seed", 1);
    System.out.println("seed " + seed);
    var random = new Random(seed);
    try (var cluster = new OrdersCluster(folder, "'lateness': '10s'")) {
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
        Thread.sleep(random.nextLong(35_000));
        String victim = Orders.SERVICES.get(random.nextInt(Orders.SERVICES.size()));
        long ms = random.nextLong(20_000);
        switch (fault % 3) {
          case 0 -> cluster.killFor(List.of(victim), ms);
          case 1 -> OrdersCluster.pauseFor(victim, cluster.process(victim), ms);
          default -> cluster.killFor(Orders.SERVICES, ms);
        }
      }
      for (Future<Long> each : sending) {
        each.get();
      }
      cluster.assertEveryVerdictIsRight(orders);
    }
  }

  @Test
  @TakesMinutes
  void withTooLittleLatenessFalseAlarmsEndWithinAMinuteAndEachIsExplained() throws Exception {
    try (var cluster = OrdersCluster.asAsked(folder, "'lateness': '2s'")) {
      var orders =
          new Orders(
              1,
              System.currentTimeMillis(),
              3000,
              Integer.getInteger("posts.seconds", 300),
              1,
              8000);
      for (Future<Long> each : cluster.send(orders)) {
        each.get();
      }
      Map<LoggedVerdict, String> alarms = cluster.falseAlarms(orders);
      System.out.println(
          "false alarms, by second: "
              + alarms.keySet().stream()
                  .mapToLong(it -> it.epoch() / 10 - orders.startMs() / 1000)
                  .summaryStatistics());
      long late = cluster.lateEvents();
      long undecided = cluster.logged(Verdict.UNDECIDED).size();
      System.out.println(late + " late events, " + undecided + " undecided");
      assertThat(late).isPositive();
      if (alarms.isEmpty()) {
        // Each late event may have come before its verdicts, but no gap may have hidden them.
        assertThat(undecided).isLessThanOrEqualTo(2 * late);
      }
      assertThat(alarms.keySet()).allMatch(it -> it.epoch() * 100 < orders.startMs() + 60_000);
      assertThat(alarms.values()).allMatch(story -> story.contains("was late"));
    }
  }

  @Test
  @Timeout(300)
  void aPaymentThatComesAfterItsVerdictIsAFalseAlarmAndIsExplained() throws Exception {
    try (var cluster = new OrdersCluster(folder, "'lateness': '2s'")) {
      Map<LoggedVerdict, String> alarms =
          cluster.falseAlarms(cluster.sendAPaymentAfterItsVerdict());
      assertThat(alarms.keySet()).extracting(LoggedVerdict::rule).containsExactly("paid");
      assertThat(alarms.values()).allMatch(story -> story.contains("was late"));
    }
  }
}
