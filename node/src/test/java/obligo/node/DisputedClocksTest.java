package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class DisputedClocksTest {
  private volatile boolean isTold;

  @Test
  void aGoodRecordIsNotRefusedForGoodWhileOneOfOnlyTwoClocksIsSlow(@TempDir Path folder)
      throws IOException {
    String source = "{'from': 'http', 'at': 'a', 'time': '/ts', 'writers': ['w'], 'exact': true}";
    try (LocalServers cluster = LocalServers.withSources(folder, source)) {
      assertThat(cluster.deployment().seats(0)).containsExactly("a", "b", "c");
      cluster.startWithClockAhead("a", Duration.ofMinutes(-10)::toMillis);
      cluster.startWithClockAhead("c", this::leadOfAClockThatIsNotTold);
      List.of("b", "log-0", "log-1", "log-2").forEach(cluster::start);
      cluster.awaitFirstSeats();
      String path = "/v1/nodes/a/events?writer=w&seq=1&until=" + Instant.now();
      Supplier<HttpResponse<String>> post =
          () ->
              cluster.send(cluster.request("a", path, cluster.token).POST(BodyPublishers.noBody()));

      Await.until(
          "it asks for the post again",
          () -> {
            HttpResponse<String> answer = post.get();
            assertThat(answer.statusCode()).as(answer.body()).isNotEqualTo(400);
            return answer.body().contains("clocks disagree");
          });
      cluster.awaitInStatus("ms behind half of the clocks");

      isTold = true;
      Await.until("the post is saved", () -> post.get().statusCode() == 200);
    }
  }

  /** It stands for a dead process, which a restarted one would have to wait out first. */
  private long leadOfAClockThatIsNotTold() {
    if (!isTold
        && StackWalker.getInstance()
            .walk(frames -> frames.anyMatch(it -> it.getClassName().endsWith(".ClockCalls")))) {
      throw new IllegalStateException("no answer");
    }
    return 0;
  }
}
