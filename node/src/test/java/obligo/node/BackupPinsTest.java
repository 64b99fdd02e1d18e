package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import obligo.node.deployment.Settings;
import obligo.node.report.BackupReply;
import obligo.node.report.ReportJson;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One process's side of a backup whose command misbehaves or dies. */
@Timeout(120)
class BackupPinsTest {
  private final AtomicInteger backups = new AtomicInteger();

  private BackupReply lastPinned =
      new BackupReply("", "", List.of(), List.of(), 0, Map.of(), List.of());

  @TempDir Path folder;

  @Test
  void nothingIsHeldForEverAndNothingDamagedIsSent() throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT).trimSoon().startAll()) {
      assertThat(ask(cluster, "0a/begin").statusCode()).isEqualTo(200);
      assertThat(ask(cluster, "0a/pin").body()).contains("cannot follow");

      List.of("0b/begin", "0b/hold").forEach(step -> ask(cluster, step));
      Path pins = Path.of(cluster.deployment().process("a").data(), "pins");
      assertThat(cluster.postToLeader("{'node':'a','epoch':0}").statusCode()).isEqualTo(200);
      sleepBeyondTheHold();
      List.of("0b/cut_partitions", "0b/cut_journals").forEach(step -> ask(cluster, step));
      assertThat(ask(cluster, "0b/release").body()).contains("not all cut within");

      String id = pin(cluster);
      BackupReply.File file = lastPinned.files().getFirst();
      Path pinned = pins.resolve(id).resolve(file.name());
      assertThat(ask(cluster, id + "/fetch?file=0").statusCode()).isEqualTo(200);
      byte[] content = Files.readAllBytes(pinned);
      content[content.length - 1] ^= 1;
      Files.delete(pinned); // It may be a link to the replica's own file.
      Files.write(pinned, content);
      assertThat(ask(cluster, id + "/fetch?file=0").body()).contains("409", "damaged");

      long later = System.nanoTime() + Duration.ofSeconds(61).toNanos();
      cluster.server("a").host().backups().tend(later);
      Await.until("the pins are gone", () -> !Files.exists(pins.resolve(id)));
      assertThat(ask(cluster, id + "/renew").statusCode()).isEqualTo(409);

      assertThat(pins.resolve(pin(cluster))).isNotEmptyDirectory();
      cluster.stop("a");
      cluster.start("a");
      assertThat(pins).doesNotExist();
    }
  }

  /** It begins again if this machine is too slow for the hold, as the command does. */
  private String pin(LocalServers cluster) {
    Await.until(
        "a has pinned its journal",
        () -> {
          backups.incrementAndGet();
          List.of("begin", "hold", "cut_partitions", "cut_journals", "release")
              .forEach(step -> ask(cluster, backups + "/" + step));
          Optional<BackupReply> reply =
              Optional.of(ask(cluster, backups + "/pin"))
                  .filter(answer -> answer.statusCode() == 200)
                  .map(answer -> ReportJson.read(answer.body(), BackupReply.class));
          lastPinned = reply.orElse(lastPinned);
          return reply.isPresent();
        });
    return backups.toString();
  }

  private static void sleepBeyondTheHold() {
    long untilNanos = System.nanoTime() + Duration.ofSeconds(3).toNanos();
    Await.until("the hold is over", () -> System.nanoTime() > untilNanos);
  }

  private static HttpResponse<String> ask(LocalServers cluster, String step) {
    return cluster.send(
        cluster.request("a", "/v1/backups/" + step, cluster.token).POST(BodyPublishers.noBody()));
  }
}
