package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import obligo.formats.Folders;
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

/** The process a, which has a local journal, is replaced, and reaches nobody who could tell it. */
@Timeout(180)
class ReplacedLocalJournalTest {
  private static final List<String> LOG = List.of("log-0", "log-1", "log-2");

  private final AtomicLong nowMs = new AtomicLong();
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
    cluster.start("a", ownFile, nowMs::get);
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
  void theFirstBatchAfterItsDiskIsLostCannotPassItsClose() throws IOException {
    LOG.forEach(cluster::start);
    String close = "{'node':'a','epoch':1,'close':true}";
    Await.until("it closes", () -> cluster.post("a", close).statusCode() == 200);
    cluster.stop("a");
    Folders.delete(Path.of(cluster.deployment().process("a").data()));

    cluster.start("a", ownFile);

    Await.until(
        "it is refused",
        () -> {
          int status = cluster.post("a", "{'node':'a','epoch':0,'through':2}").statusCode();
          assertThat(status).isNotEqualTo(200);
          return status == 409;
        });
  }

  /** The old process is cut off by its file, in which the log has the ports that it has left. */
  @Test
  void oneThatWasOnlyCutOffAnswersNothingOnceItsSuccessorDoes() throws IOException {
    replaceByOneWithThisClock(nowMs);
  }

  @Test
  void norDoesItIfItsClockStandsStill() throws IOException {
    replaceByOneWithThisClock(new AtomicLong());
  }

  private void replaceByOneWithThisClock(AtomicLong nowMs) throws IOException {
    PortPlan ports = PortPlan.free();
    Deployment before = cluster.deployment();
    Deployment replaced =
        before
            .replacing("m1", "m9", "127.0.0.1")
            .withProcesses(it -> it.withPorts(ports.next(Machine.LOCAL)))
            .withProcesses(it -> it.name().equals("a") ? it.withData("m9") : it);
    DeploymentFile.write(replaced, cluster.file);
    cluster.secrets.certify(replaced.processesOn("m9"));
    var old =
        HttpRequest.newBuilder(before.process("a").url(before.settings()).resolve("/v1/batches"))
            .header("Authorization", "Bearer " + cluster.token)
            .POST(HttpRequest.BodyPublishers.ofString("{\"node\":\"a\",\"epoch\":1}"));

    try (Server _ = cluster.server("a")) {
      LOG.forEach(cluster::start);
      cluster.start("a", cluster.file, nowMs::get);
      Await.until("the log has heard it", () -> position().body().contains("first heard this one"));
      nowMs.addAndGet(40_000);
      Await.until("the successor answers", () -> position().statusCode() == 200);

      assertThat(cluster.send(old).statusCode()).as("the old one").isEqualTo(503);
      Await.until("the ledger is told to send epoch 0 again", () -> post(1) == 409);
    }

    cluster.stop("a");
    cluster.start("a", cluster.file, nowMs::get);
    Await.until("it serves, and does not wait again", () -> post(0) == 200);
  }

  private HttpResponse<String> position() {
    return cluster.get("a", "/v1/nodes/a/position");
  }

  private int post(int epoch) {
    return cluster.post("a", "{'node':'a','epoch':" + epoch + "}").statusCode();
  }
}
