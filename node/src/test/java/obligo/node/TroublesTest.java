package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What goes wrong shows in both the status and the metrics. */
@Timeout(120)
class TroublesTest {
  @TempDir Path folder;

  @Test
  void aRefusedLedgerALostLogAndALostMajorityAreEachNamed() throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT)) {
      List.of("a", "b", "c").forEach(cluster::start);
      awaitTrouble(cluster, "log_overdue", "a", "waits for the verdict log");

      // Until the log has spoken, a journal cannot tell a new cluster from a loss of its disks.
      assertThat(cluster.post("a", "{'node':'a','epoch':5}").statusCode()).isIn(307, 503);
      List.of("log-0", "log-1", "log-2").forEach(cluster::start);
      Await.until(
          "a refuses", () -> cluster.post("a", "{'node':'a','epoch':5}").statusCode() == 409);
      awaitTrouble(cluster, "ledger_refused", "a", "refused with 409");
      assertThat(cluster.postToLeader("{'node':'a','epoch':0}").statusCode()).isEqualTo(200);
      Await.until("that is over", () -> !metrics(cluster).contains("ledger_refused"));

      List.of("b", "c").forEach(cluster::stop);
      awaitTrouble(cluster, "no_leader", "b", "it has no leader");
      assertThat(metrics(cluster))
          .contains("obligo_serving{replica=\"b\"} 0.0", "obligo_saved_epoch{node=\"b\"}");
    }
  }

  @Test
  void soIsAControlLogWithNoMajority() throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT)) {
      List.of("a", "log-0").forEach(cluster::start);
      String series = "obligo_trouble{cause=\"no_leader\",subject=\"the control log\"} 1.0";
      String stopped = series.replace("no_leader", "stopped");
      Await.until(
          "the metrics say so",
          () ->
              Stream.of(series, stopped)
                  .anyMatch(cluster.get("log-0", "/metrics").body()::contains));
      assertThat(cluster.status("a").troubles())
          .anyMatch(it -> it.subject().equals("the control log"));

      List.of("log-1", "log-2").forEach(cluster::start);
      Await.until(
          "that is over",
          () ->
              cluster.status("a").troubles().stream()
                  .noneMatch(it -> it.subject().equals("the control log")));
    }
  }

  /** The second case stands for a folder that can be written, but allows no programs. */
  @ParameterizedTest
  @CsvSource({"java.io.tmpdir, true", "ZstdNativePath, false"})
  void metricsAreServedThoughNativeCodeHasNowhereToGo(String property, boolean estimates)
      throws Exception {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT)) {
      List.of("b", "c").forEach(cluster::start);
      Process a =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-D" + property + "=" + cluster.file.resolve("nowhere"),
                  "--add-opens=java.base/java.util=ALL-UNNAMED",
                  "-cp",
                  System.getProperty("java.class.path"),
                  Main.class.getName(),
                  cluster.file.toString(),
                  "a")
              .redirectError(folder.resolve("a.log").toFile())
              .start();
      try {
        Await.until("a saves an event", () -> savesAnEvent(cluster));

        String metrics = metrics(cluster);
        assertThat(metrics).contains("obligo_events_total{node=\"a\"} 1.0");
        assertThat(metrics.contains("obligo_estimated_central_bytes_total{node=\"a\"} 0.0"))
            .isNotEqualTo(estimates);
        assertThat(cluster.get("a", "/v1/process").statusCode()).isEqualTo(200);
      } finally {
        a.destroyForcibly().waitFor();
      }
    }
  }

  private static boolean savesAnEvent(LocalServers cluster) {
    try {
      String batch = "{'node':'a','epoch':0,'events':[{'type':'ask','id':1}]}";
      return cluster.post("a", batch).statusCode() == 200;
    } catch (UncheckedIOException notListeningYet) {
      return false;
    }
  }

  private static void awaitTrouble(
      LocalServers cluster, String cause, String subject, String words) {
    String series = "obligo_trouble{cause=\"%s\",subject=\"%s\"} 1.0".formatted(cause, subject);
    Await.until(series, () -> metrics(cluster).contains(series));
    Await.until(
        "the status says that " + words,
        () ->
            cluster.status("a").troubles().stream()
                .anyMatch(it -> it.subject().equals(subject) && it.detail().contains(words)));
  }

  private static String metrics(LocalServers cluster) {
    return cluster.get("a", "/metrics").body();
  }
}
