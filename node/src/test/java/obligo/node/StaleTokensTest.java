package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import obligo.golden.KnownBug;
import obligo.node.deployment.ProcessSpec;
import obligo.node.security.Grant;
import obligo.node.security.Secrets;
import obligo.node.security.Tokens;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** One process has a file of tokens of its own, and nobody copies it to the others. */
@Timeout(120)
class StaleTokensTest {
  private static final String INFORMED = "c";
  private static final Grant ROLE = Grant.parse("ledger:a");

  private LocalServers cluster;
  private List<String> all;
  private Tokens newest;
  private String leaked;
  private String kept;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    cluster = LocalServers.withSources(folder, "{'from': 'http', 'at': 'all', 'time': 'arrival'}");
    all = cluster.deployment().processes().stream().map(ProcessSpec::name).toList();
    leaked = cluster.secrets.tokens().issue(ROLE);
    kept = cluster.secrets.tokens().issue(ROLE);
    Path secrets = folder.resolve("other-secrets");
    LocalServers.copy(Path.of(cluster.deployment().secrets()), secrets);
    newest = new Secrets(secrets).tokens();
    Path ownFile = folder.resolve("other.json");
    var root = (ObjectNode) JsonMapper.shared().readTree(cluster.file);
    JsonMapper.shared().writeValue(ownFile, root.put("secrets", secrets.toString()));
    all.forEach(it -> cluster.start(it, it.equals(INFORMED) ? ownFile : cluster.file));
    cluster.awaitFirstSeats();
    await(200, "a", leaked);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aRevocationThatOneProcessReadsCountsAtAllAndOutlastsARestart() throws IOException {
    assertThat(newest.revoke(ROLE, List.of(kept))).isOne();

    all.forEach(process -> await(401, process, leaked));
    await(200, "a", kept);

    Path copy = Path.of(cluster.deployment().process("a").data(), "revoked-tokens");
    Await.until("it is saved", () -> Files.exists(copy));
    all.forEach(cluster::stop);
    cluster.start("a", cluster.file);
    assertThat(post("a", leaked)).isEqualTo(401);
  }

  @Test
  void itNeedsNoControlLogAndReachesThoseThatWereDown() throws IOException {
    List<String> log = all.stream().filter(it -> it.startsWith("log-")).toList();
    log.forEach(cluster::stop);

    assertThat(newest.revoke(ROLE)).isEqualTo(2);
    await(401, "a", leaked);

    cluster.stop(INFORMED);
    log.forEach(it -> cluster.start(it, cluster.file));
    log.forEach(process -> await(401, process, leaked));
  }

  @Test
  @KnownBug(value = "unheard-revocation", fails = "at a process that has not heard")
  void aProcessThatWasDownAndReachesNoOtherRefusesItToo() throws IOException {
    cluster.stop("a");
    assertThat(newest.revoke(ROLE, List.of(kept))).isOne();
    await(401, "b", leaked);
    cluster.stopAtOnce(all.stream().filter(it -> !it.equals("a")).toList());

    cluster.start("a", cluster.file);

    assertThat(cluster.send(cluster.request("a", "/v1/schema", leaked)).statusCode())
        .as("at a process that has not heard")
        .isNotEqualTo(200);
  }

  private void await(int status, String process, String token) {
    Await.until(process + " answers " + status, () -> post(process, token) == status);
  }

  private int post(String process, String token) {
    return cluster
        .send(
            cluster
                .request(process, "/v1/nodes/a/events", token)
                .POST(HttpRequest.BodyPublishers.noBody()))
        .statusCode();
  }
}
