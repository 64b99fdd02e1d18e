package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import obligo.node.deployment.Settings;
import obligo.node.inquiry.Inquiry;
import obligo.node.report.ReportJson;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The node is a process of its own, whose heap holds far fewer copies of the event than there are
 * readers.
 */
@Timeout(240)
class LargeEventsTest {
  private static final String RULES = "event note(first: text, second: text)";
  private static final int READERS = 200;

  @Test
  void manyInquiriesAboutALargeEventDoNotFillTheHeap(@TempDir Path folder) throws Exception {
    Settings settings = Settings.DEFAULT.withJournal(Settings.JournalMode.LOCAL);
    try (var cluster = new LocalServers(folder, settings, RULES)) {
      Stream.of("log-0", "log-1", "log-2").forEach(cluster::start);
      Process node = startNode(cluster.file);
      try {
        String text = "я".repeat(1 << 20);
        String batch =
            "{'node':'a','epoch':0,'events':[{'type':'note','first':'%s','second':'%s'}]}"
                .formatted(text, text);
        Await.until("the node serves", () -> serves(cluster));
        Await.until("the event is saved", () -> cluster.post("a", batch).statusCode() == 200);

        List<CompletableFuture<HttpResponse<Void>>> answers =
            Stream.generate(() -> inquire(cluster)).limit(READERS).toList();

        assertThat(answers.stream().map(answer -> answer.join().statusCode()))
            .isSubsetOf(200, 429, 503);
        Await.until(
            "one is answered",
            () ->
                inquire(cluster).thenApply(HttpResponse::statusCode).exceptionally(_ -> 0).join()
                    == 200);
      } finally {
        node.destroyForcibly().waitFor();
      }
    }
  }

  private static Process startNode(Path deployment) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx512m",
            "-XX:+ExitOnOutOfMemoryError",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            deployment.toString(),
            "a")
        .redirectErrorStream(true)
        .redirectOutput(deployment.resolveSibling("a.log").toFile())
        .start();
  }

  private static boolean serves(LocalServers cluster) {
    try {
      return cluster.get("a", "/healthz").statusCode() == 200;
    } catch (UncheckedIOException notListening) {
      return false;
    }
  }

  private static CompletableFuture<HttpResponse<Void>> inquire(LocalServers cluster) {
    var body = HttpRequest.BodyPublishers.ofString(ReportJson.write(new Inquiry.Event("a", 0, 0)));
    return cluster.http.sendAsync(
        cluster.request("a", Inquiry.Event.PATH, cluster.token).POST(body).build(),
        HttpResponse.BodyHandlers.discarding());
  }
}
