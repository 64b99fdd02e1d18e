package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import obligo.golden.KnownBug;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.DeploymentFile;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The process a, which has a local journal, is replaced, and reaches nobody who could tell it. */
@Timeout(180)
class ReplacedLocalJournalTest {
  private static final List<String> LOG = List.of("log-0", "log-1", "log-2");

  private LocalServers cluster;
  private Path ownFile;

  @BeforeEach
  void serve(@TempDir Path folder) throws IOException {
    cluster = new LocalServers(folder, Settings.DEFAULT.withJournal(Settings.JournalMode.LOCAL));
    Deployment deployment =
        cluster
            .deployment()
            .withProcesses(it -> it.name().equals("a") ? it.on("m1", it.host()) : it);
    DeploymentFile.write(deployment, cluster.file);
    ownFile = Files.copy(cluster.file, folder.resolve("on-m1.json"));
    cluster.start("a", ownFile);
    LOG.subList(0, 2).forEach(cluster::start);
    Await.until("a serves", () -> post(0) == 200);
    LOG.subList(0, 2).parallelStream().forEach(cluster::stop);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void afterARestartItAnswersItsLedgerOnlyOnceTheLogHasHeardIt() {
    cluster.stop("a");
    cluster.start("a", ownFile);
    Await.until("it leads", cluster.server("a").host().journal(0).orElseThrow()::leading);

    assertThat(post(1)).isEqualTo(503);
    assertThat(cluster.get("a", "/v1/nodes/a/position").body()).contains("has not been replaced");

    LOG.forEach(cluster::start);
    Await.until("a serves again", () -> post(1) == 200);
  }

  @Test
  @KnownBug("W5")
  void oneThatWasOnlyCutOffAcknowledgesNothingOnceItIsReplaced() throws IOException {
    DeploymentFile.write(cluster.deployment().replacing("m1", "m9", "127.0.0.1"), cluster.file);

    assertThat(post(1)).isNotEqualTo(200);
  }

  private int post(int epoch) {
    return cluster.post("a", "{'node':'a','epoch':" + epoch + "}").statusCode();
  }
}
