package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import obligo.node.security.Grant;
import obligo.node.security.Secrets;
import obligo.node.security.Tokens;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Sources by arrival, whose writers all have one address. The relay has its own file of tokens. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LockedOutWritersTest {
  private static final String RELAY = "log-1";
  private static final String LOCKED_OUT = "were revoked: 127.0.0.1";

  private LocalServers cluster;
  private Tokens atTheRelay;
  private String ofA;
  private String ofB;

  @BeforeAll
  void start(@TempDir Path folder) throws IOException {
    cluster = LocalServers.withSources(folder, "{'from': 'http', 'at': 'all', 'time': 'arrival'}");
    ofA = issue("a");
    ofB = issue("b");
    Path secrets = folder.resolve("other-secrets");
    LocalServers.copy(Path.of(cluster.deployment().secrets()), secrets);
    atTheRelay = new Secrets(secrets).tokens();
    Path ownFile = folder.resolve("other.json");
    var root = (ObjectNode) JsonMapper.shared().readTree(cluster.file);
    JsonMapper.shared().writeValue(ownFile, root.put("secrets", secrets.toString()));
    cluster
        .deployment()
        .processes()
        .forEach(it -> cluster.start(it.name(), it.name().equals(RELAY) ? ownFile : cluster.file));
    cluster.awaitFirstSeats();
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void theLeaderHearsOfARevocationThatOnlyTheRelayHasRead() throws IOException {
    await(200, RELAY, "a", ofA);
    assertThat(atTheRelay.revoke(Grant.parse("ledger:a"))).isOne();
    await(401, RELAY, "a", ofA);
    Await.until("the source knows", () -> statusOf("a").contains(LOCKED_OUT));
    await(200, RELAY, "a", cluster.token);
    Await.until("the writer is back", () -> !statusOf("a").contains(LOCKED_OUT));
  }

  @Test
  void aTokenThatIsStillSentCountsThoughANeighbourHasANewOne() throws IOException {
    await(200, RELAY, "b", ofB);
    assertThat(cluster.secrets.tokens().revoke(Grant.parse("ledger:b"))).isOne();
    await(401, "b", "b", ofB);
    await(200, "b", "b", cluster.token);
    await(401, RELAY, "b", ofB);
    assertThat(post(RELAY, "b", ofB).body()).contains("this token is not known");
    Await.until(
        "the source knows",
        () ->
            post(RELAY, "b", ofB).statusCode() == 401
                && statusOf("b").contains("127.0.0.1 still sends its revoked token"));
  }

  @Test
  void oneNewTokenDoesNotStandForTwoThatWereRevoked() throws IOException {
    String one = issue("c");
    String other = issue("c");
    for (String token : new String[] {one, other, one}) {
      await(200, "c", "c", token);
    }
    assertThat(cluster.secrets.tokens().revoke(Grant.parse("ledger:c"))).isEqualTo(2);
    Await.until("the source knows", () -> statusOf("c").contains(LOCKED_OUT));
    String fresh = issue("c");
    for (int round = 0; round < 10; round++) {
      await(200, "c", "c", fresh);
      assertThat(statusOf("c")).contains(LOCKED_OUT);
    }
    await(200, "c", "c", issue("c"));
    Await.until("both are back", () -> !statusOf("c").contains(LOCKED_OUT));
  }

  private String issue(String node) throws IOException {
    return cluster.secrets.tokens().issue(Grant.parse("ledger:" + node));
  }

  private String statusOf(String node) {
    return cluster.status("a").nodes().stream()
        .filter(it -> it.name().equals(node))
        .map(it -> String.valueOf(it.source()))
        .findAny()
        .orElseThrow();
  }

  private void await(int status, String process, String node, String token) {
    Await.until(
        process + " answers " + status, () -> post(process, node, token).statusCode() == status);
  }

  private HttpResponse<String> post(String process, String node, String token) {
    return cluster.send(
        cluster
            .request(process, "/v1/nodes/" + node + "/events", token)
            .POST(HttpRequest.BodyPublishers.noBody()));
  }
}
