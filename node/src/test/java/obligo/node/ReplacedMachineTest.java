package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.DeploymentFile;
import obligo.node.deployment.Machine;
import obligo.node.deployment.PortPlan;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The process a is alone on the machine m1, which is taken for dead and replaced. */
@Timeout(180)
class ReplacedMachineTest {
  private LocalServers cluster;

  @BeforeEach
  void plan(@TempDir Path folder) throws IOException {
    cluster = new LocalServers(folder, Settings.DEFAULT);
    DeploymentFile.write(
        cluster
            .deployment()
            .withProcesses(it -> it.name().equals("a") ? it.on("m1", it.host()) : it),
        cluster.file);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aProcessThatNeverGetsTheNewFileIsStoppedByItsPeersForGoodAndItsSuccessorServes()
      throws IOException {
    Path oldFile = Files.copy(cluster.file, cluster.file.resolveSibling("on-m1.json"));
    cluster.start("a", oldFile);
    List.of("b", "c", "log-0", "log-1", "log-2").forEach(cluster::start);
    assertThat(cluster.postToLeader("{'node':'a','epoch':0}").statusCode()).isEqualTo(200);

    Deployment replaced = replaceM1();

    assertStops();
    assertThatThrownBy(() -> cluster.start("a", oldFile)).hasMessageContaining("has been replaced");
    cluster.secrets.certify(replaced.processesOn("m9"));
    cluster.start("a");
    Await.until("a serves", () -> cluster.get("a", "/v1/nodes/a/position").statusCode() == 200);
    assertThat(cluster.get("a", "/v1/nodes/a/position").body()).startsWith("{\"epoch\":1,");
  }

  @Test
  void aProcessThatReadsOfItsSuccessorStopsAndItsCertificateStartsNoOther() throws IOException {
    cluster.start("a");

    replaceM1();

    assertStops();
    assertThatThrownBy(() -> cluster.start("a")).hasMessageContaining("is of generation 0");
  }

  @Test
  void aPeerThatHasKnownOfTheSuccessorNeverStartsFromAnOlderFile() throws IOException {
    Path oldFile = Files.copy(cluster.file, cluster.file.resolveSibling("older.json"));
    cluster.start("b");
    replaceM1();
    cluster.server("b").host().tend();
    cluster.stop("b");

    assertThatThrownBy(() -> cluster.start("b", oldFile))
        .hasMessageContaining("from before the machine of a was replaced");
    cluster.start("b");
  }

  private Deployment replaceM1() throws IOException {
    var ports = PortPlan.free().next(Machine.LOCAL);
    Deployment replaced =
        cluster
            .deployment()
            .replacing("m1", "m9", "127.0.0.1")
            .withProcesses(it -> it.name().equals("a") ? it.withPorts(ports).withData("m9") : it);
    DeploymentFile.write(replaced, cluster.file);
    return replaced;
  }

  private void assertStops() {
    assertThat(CompletableFuture.supplyAsync(cluster.server("a")::awaitFatal))
        .succeedsWithin(Duration.ofSeconds(50))
        .asString()
        .contains("a stops for good");
    cluster.stop("a");
  }
}
