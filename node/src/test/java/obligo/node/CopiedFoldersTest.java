package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import obligo.formats.Folders;
import obligo.node.host.Replica;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopiedFoldersTest {
  private static final String SOURCES =
      """
      {'from': 'http', 'at': 'a', 'time': '/ts', 'lateness': '200ms', 'writers': ['w'], 'retry': '500ms', 'id': '/id'},
      {'from': 'http', 'at': 'b', 'time': '/ts', 'lateness': '200ms', 'writers': ['w'], 'retry': '500ms'}
      """;

  @Test
  void oneFolderThatMovesToANewDiskLeavesNoGap(@TempDir Path folder) throws IOException {
    try (var cluster = LocalServers.withSources(folder, SOURCES).startAll()) {
      post(cluster, "b", "");
      post(cluster, "a", "{\"type\": \"ask\", \"id\": 1, \"ts\": \"" + Instant.now() + "\"}");
      cluster.stop("b");
      Path data = Path.of(cluster.deployment().process("b").data());
      LocalServers.copy(data, LocalServers.spareOf(data));
      LocalServers.swapWithItsCopy(data);
      cluster.start("b");
      cluster.awaitFirstSeats();

      assertIsBrokenOnceTheWritersGoOn(cluster);
    }
  }

  @Test
  void norDoTwoThatBeginEmptyInTurnWhileTheWriterIsSilent(@TempDir Path folder) throws Exception {
    try (var cluster = LocalServers.withSources(folder, SOURCES).startAll()) {
      post(cluster, "b", "");
      post(cluster, "a", "{\"type\": \"ask\", \"id\": 1, \"ts\": \"" + Instant.now() + "\"}");

      for (String follower : List.of("a", "c")) {
        cluster.stop(follower);
        Folders.delete(Path.of(cluster.deployment().process(follower).data()));
        cluster.start(follower);
        var host = cluster.server(follower).host();
        Await.until("it has caught up", () -> host.replicas().stream().allMatch(Replica::serving));
      }
      Thread.sleep(Duration.ofSeconds(2)); // A process does its chores once a second.
      cluster.stop("b");

      assertIsBrokenOnceTheWritersGoOn(cluster);
    }
  }

  private static void assertIsBrokenOnceTheWritersGoOn(LocalServers cluster) {
    Await.until(
        "a verdict",
        () -> {
          post(cluster, "a", "");
          post(cluster, "b", "");
          return !cluster.get("c", "/v1/verdicts").body().isEmpty();
        });
    assertThat(cluster.get("c", "/v1/verdicts").body()).contains("\"broken\"");
  }

  private static void post(LocalServers cluster, String node, String lines) {
    String path = "/v1/nodes/%s/events?writer=w&until=%s".formatted(node, Instant.now());
    var request = cluster.request("c", path, cluster.token).POST(BodyPublishers.ofString(lines));
    Await.until("the post is saved", () -> cluster.send(request).statusCode() == 200);
  }
}
