package obligo.node;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The instances that wait for a silent ledger for ten minutes move to the state store. */
@Timeout(180)
class SilentLedgerTest {
  private static final String RULES =
      """
      event ask(id: int)
      event reply(id: int)
      rule quiet for each n in 1..250
        on q: ask at a expect always[0,30] not reply(id == q.id) at b
      """;
  private static final String ASKS =
      IntStream.range(0, 100).mapToObj("{'type':'ask','id':%d}"::formatted).collect(joining(","));

  @Test
  void theWorkOfStoringThemGetsNoOtherLedgerRefused(@TempDir Path folder)
      throws IOException, InterruptedException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, RULES).startAll()) {
      for (int epoch = 0; epoch < 100; epoch++) {
        save(cluster, "'epoch':%d,'events':[%s]".formatted(epoch, ASKS));
      }
      // Their ledger stays within 600 epochs of its monitor until they are old enough.
      for (int first = 100; first < 5_600; first += 500) {
        save(cluster, "'epoch':%d,'through':%d".formatted(first, first + 499));
        awaitProgressThrough(cluster, first + 499);
      }
      save(cluster, "'epoch':5600,'through':6098");
      save(cluster, "'epoch':6099");
      Path store = Path.of(cluster.deployment().process("a").data(), "journal-0", "state");
      Await.until("a stores its instances", () -> Files.exists(store));

      save(cluster, "'epoch':6100,'through':7099");
      for (int epoch = 7100; epoch < 7150; epoch++) {
        Thread.sleep(100);
        save(cluster, "'epoch':%d".formatted(epoch));
      }
    }
  }

  private static void awaitProgressThrough(LocalServers cluster, long epoch) {
    Await.until(
        "a has progressed through " + epoch,
        () ->
            Long.valueOf(epoch).equals(cluster.status("a").nodes().getFirst().progressedThrough()));
  }

  /** A pause of the machine moves the lead, and a busy stand-in keeps it for up to a minute. */
  private static void save(LocalServers cluster, String members) {
    String batch = "{'node':'a'," + members + "}";
    Await.until(
        "a saves its batch",
        () -> {
          var answer = cluster.postFollowingARedirect("a", batch);
          assertThat(answer.statusCode()).as(answer.body()).isIn(200, 307, 503);
          return answer.statusCode() == 200;
        });
  }
}
