package obligo.node;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class UncheckedPostsTest {
  @Test
  void aSourceHearsOfAPostWhoseTokenCouldNotBeChecked(@TempDir Path folder) throws IOException {
    String source = "{'from': 'http', 'at': 'a', 'time': 'arrival', 'retry': '2m'}";
    try (LocalServers cluster = LocalServers.withSources(folder, source).startAll()) {
      var post =
          cluster
              .request("a", "/v1/nodes/a/events", cluster.token)
              .POST(HttpRequest.BodyPublishers.noBody());
      Await.until("it serves", () -> cluster.send(post).statusCode() == 200);
      Path tokens = cluster.secrets.revoked().resolveSibling("tokens");
      byte[] whole = Files.readAllBytes(tokens);
      Files.writeString(tokens, "cut");
      Await.until("it refuses", () -> cluster.send(post).body().contains("file of tokens"));
      Files.write(tokens, whole);
      Await.until("it serves again", () -> cluster.send(post).statusCode() == 200);
      Await.until(
          "the source knows",
          () ->
              cluster
                  .get("a", "/v1/status")
                  .body()
                  .contains("a process cannot read its file of tokens"));
    }
  }
}
