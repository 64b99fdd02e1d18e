package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import obligo.node.report.ClusterStatus.Member;
import obligo.node.security.Grant;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The log's processes have no replica of a node. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ArrivalPathsTest {
  private LocalServers cluster;

  @BeforeAll
  void start(@TempDir Path folder) throws IOException {
    String source = "{'from': 'http', 'at': 'all', 'time': 'arrival', 'retry': '2m'}";
    cluster = LocalServers.withSources(folder, source).startAll();
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void aSourceMissesAProcessThatHasPassedPostsOn() {
    Await.until("it serves", () -> post("log-1", "a", cluster.token) == 200);
    cluster.stop("log-1");
    Await.until("the source knows", () -> status().contains("hangs at log-1"));
    cluster.start("log-1");
  }

  @Test
  void aSourceHearsOfNoPostWithARevokedToken() throws IOException {
    Grant role = Grant.parse("ledger:b");
    String token = cluster.secrets.tokens().issue(role);
    Await.until("it knows the token", () -> post("b", "c", token) == 403);
    assertThat(cluster.secrets.tokens().revoke(role)).isOne();
    Await.until("it refuses", () -> post("b", "c", token) == 401);
    for (int round = 0; round < 10; round++) {
      assertThat(post("b", "b", token)).isEqualTo(401);
      Await.until("it serves", () -> post("b", "b", cluster.token) == 200);
      assertThat(statusOf("b")).doesNotContain("revoked");
    }
  }

  @Test
  void aSourceKnowsThatItsWriterHasLostItsToken() throws IOException {
    Grant role = Grant.parse("ledger:c");
    String token = cluster.secrets.tokens().issue(role);
    Await.until("it serves", () -> post("c", "c", token) == 200);
    assertThat(cluster.secrets.tokens().revoke(role)).isOne();
    Await.until("it refuses", () -> post("c", "c", token) == 401);
    Await.until("the source knows", () -> statusOf("c").contains("were revoked: 127.0.0.1"));
    Await.until("it serves others", () -> post("c", "c", cluster.token) == 200);
    Await.until("the writer is back", () -> !statusOf("c").contains("were revoked"));
  }

  @Test
  void aSourceMissesAProcessThatHasPassedNothingOn() {
    Await.until("all are up", () -> cluster.status("a").processes().stream().allMatch(Member::up));
    Await.until("it serves", () -> post("a", "a", cluster.token) == 200);
    cluster.stop("log-2");
    Await.until("the source knows", () -> statusOf("a").contains("hangs at log-2"));
    cluster.start("log-2");
  }

  private String statusOf(String node) {
    return cluster.status("a").nodes().stream()
        .filter(it -> it.name().equals(node))
        .map(it -> String.valueOf(it.source()))
        .findAny()
        .orElseThrow();
  }

  private String status() {
    return cluster.get("a", "/v1/status").body();
  }

  private int post(String process, String node, String token) {
    return cluster
        .send(
            cluster
                .request(process, "/v1/nodes/" + node + "/events", token)
                .POST(HttpRequest.BodyPublishers.noBody()))
        .statusCode();
  }
}
