package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import obligo.formats.Json;
import obligo.model.BadInput;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.DeploymentFile;
import obligo.node.deployment.Machine;
import obligo.node.deployment.PortPlan;
import obligo.node.deployment.ProcessSpec;
import obligo.node.deployment.Settings;
import obligo.node.host.Host;
import obligo.node.host.PartitionReplica;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class ServerTest {
  private LocalServers cluster;

  @BeforeEach
  void plan(@TempDir Path folder) throws IOException {
    cluster = new LocalServers(folder, Settings.DEFAULT);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aFollowerOfTheLogOutlivesItsLeaderAndAnyCursorResumesAnywhere() throws Exception {
    cluster.startAll();
    var request = cluster.request("c", "/v1/verdicts?follow=true", cluster.token).build();
    Iterator<String> followed =
        cluster.http.send(request, HttpResponse.BodyHandlers.ofLines()).body().iterator();

    save("a", "{'node':'a','epoch':0,'events':[{'type':'ask','id':1},{'type':'ask','id':2}]}");
    save("b", "{'node':'b','epoch':0,'events':[{'type':'reply','id':1},{'type':'ask','id':1}]}");
    List<String> early = List.of(followed.next(), followed.next());
    assertThat(cluster.status("log-1").settled()).isFalse();
    assertThat(cluster.get("log-1", "/metrics").body())
        .contains(
            "obligo_rule_verdicts_total{partition=\"1\",rule=\"answered\",verdict=\"met\"} 1.0");
    cluster.stop("log-0");
    save("a", "{'node':'a','epoch':1,'through':2}");
    save("b", "{'node':'b','epoch':1,'through':2}");
    String late = followed.next();
    Await.until("all is settled", () -> cluster.status("log-1").settled());

    assertThat(early).map(ServerTest::gist).containsExactlyInAnyOrder("a 0 met", "b 1 met");
    assertThat(gist(late)).isEqualTo("a 1 broken");
    assertThat(read("log-2", "")).containsExactlyInAnyOrder("a 0 met", "b 1 met", "a 1 broken");
    assertThat(read("b", "after=" + cursor(early.getFirst())))
        .containsExactlyInAnyOrder(gist(early.getLast()), gist(late));
    assertThat(read("a", "after=" + cursor(late))).isEmpty();
    assertThat(read("a", "only=broken,undecided")).containsExactly("a 1 broken");
    assertThat(read("a", "node=b&rule=answered")).containsExactly("b 1 met");

    cluster.stop("log-1");
    assertThat(cluster.get("a", "/v1/verdicts").statusCode()).isEqualTo(503);
  }

  @Test
  void anotherProcessTakesOverAndTheFirstComesBackElsewhereWithAnEmptyDisk() throws IOException {
    cluster.startAll();
    save("a", "{'node':'a','epoch':0}");

    cluster.stop("a");
    Await.until(
        "another serves a", () -> cluster.status("b").nodes().getFirst().position() != null);
    save(
        Objects.requireNonNull(cluster.status("b").nodes().getFirst().servedBy()),
        "{'node':'a','epoch':1}");
    assertThat(cluster.status("b").processes().getFirst().up()).isFalse();
    var ports = PortPlan.free().next(Machine.LOCAL);
    DeploymentFile.write(
        cluster
            .deployment()
            .withProcesses(
                process ->
                    process.name().equals("a")
                        ? process.withPorts(ports).withData("elsewhere")
                        : process),
        cluster.file);
    cluster.start("a");

    Await.until(
        "a serves again", () -> cluster.get("a", "/v1/nodes/a/position").statusCode() == 200);
    assertThat(cluster.get("a", "/v1/nodes/a/position").body()).startsWith("{\"epoch\":2,");
  }

  @Test
  void aRestoreOfOnePartitionIsToldToAFollowedReadAndServesNothingUntilItIsUndone()
      throws Exception {
    cluster.startAll();
    String beforeCopy = cursor(breakRuleAt(0));
    whileTheLogIsStopped(
        partition -> LocalServers.copy(partition, partition.resolveSibling("copy")));
    String undone = cursor(breakRuleAt(3));
    var request =
        cluster.request("c", "/v1/verdicts?follow=true&after=" + beforeCopy, cluster.token).build();
    Iterator<String> followed =
        cluster.http.send(request, HttpResponse.BodyHandlers.ofLines()).body().iterator();
    assertThat(cursor(followed.next())).isEqualTo(undone);

    whileTheLogIsStopped(
        partition -> {
          Files.move(partition, partition.resolveSibling("undone"));
          Files.move(partition.resolveSibling("copy"), partition);
        });

    assertThat(followed.next()).contains("\"status\":503", "partition 0");
    List<String> nodes = List.of("a", "b", "c");
    nodes.parallelStream().forEach(cluster::stop);
    nodes.forEach(cluster::start);
    cluster.awaitInStatus("put back from a copy");
    for (String process : List.of("a", "log-0", "log-1")) {
      assertThat(cluster.get(process, "/v1/verdicts?after=" + beforeCopy).statusCode())
          .isEqualTo(503);
    }
    assertThat(read("a", "partition=1&after=" + undone)).isEmpty();

    whileTheLogIsStopped(
        partition -> {
          Files.move(partition, partition.resolveSibling("halted"));
          Files.move(partition.resolveSibling("undone"), partition);
        });
    breakRuleAt(6);
    assertThat(read("a", "after=" + undone)).hasSize(1);
  }

  @Test
  void aRestoreOfEveryProcessGivesEachVerdictOnceAndRefusesOnlyTheCursorsThatItUndid()
      throws IOException {
    cluster.startAll();
    String beforeCopy = cursor(breakRuleAt(0));
    cluster.whileAllAreStopped(data -> LocalServers.copy(data, LocalServers.spareOf(data)));
    cluster.awaitFirstSeats();
    String undone = cursor(breakRuleAt(3));

    cluster.whileAllAreStopped(LocalServers::swapWithItsCopy);
    cluster.awaitFirstSeats();
    breakRuleAt(3);
    breakRuleAt(6);

    for (String process : List.of("a", "log-0", "log-1")) {
      assertThat(cluster.get(process, "/v1/verdicts?after=" + undone).statusCode()).isEqualTo(410);
      assertThat(read(process, "after=" + beforeCopy)).hasSize(2);
    }
  }

  /** No monitor remembers anything, and the control log goes back with the partitions. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLogThatIsPutBackOrEmptiedWhileAllIsStoppedHaltsUntilTheLossIsAccepted(boolean isEmptied)
      throws IOException {
    cluster.startAll();
    breakRuleAt(0);
    cluster.whileAllAreStopped(data -> LocalServers.copy(data, LocalServers.spareOf(data)));
    cluster.awaitFirstSeats();
    breakRuleAt(3);
    Path ofA = Path.of(cluster.deployment().process("a").data());
    File before = LocalServers.spareOf(ofA).resolve("control-position").toFile();
    File now = ofA.resolve("control-position").toFile();
    Await.until("a has seen the log move on", () -> now.lastModified() > before.lastModified());

    cluster.whileAllAreStopped(
        data -> {
          if (data.getFileName().toString().startsWith("log-")) {
            Files.move(data, data.resolveSibling(data.getFileName() + ".lost"));
            if (!isEmptied) {
              Files.move(LocalServers.spareOf(data), data);
            }
          }
        });

    cluster.awaitInStatus("the control log lacks records");
    Await.until("no verdict is served", () -> cluster.get("a", "/v1/verdicts").statusCode() == 503);
    assertThat(cluster.get("a", "/v1/rules").statusCode()).isEqualTo(503);
    // The control log may halt before the partition has a leader, and so before it has replayed.
    PartitionReplica putBack = cluster.server("log-0").host().partition(0).orElseThrow();
    int verdictsInTheCopy = isEmptied ? 0 : 1;
    Await.until("the copy is replayed", () -> putBack.log().end() >= verdictsInTheCopy);
    assertThat(putBack.log().end()).isEqualTo(verdictsInTheCopy);

    var accept =
        cluster.request("log-0", "/v1/accepted-loss", cluster.token).POST(BodyPublishers.noBody());
    Await.until("the loss is accepted", () -> cluster.send(accept).body().contains("\"0\":"));
    int cut =
        (int) Json.parse(cluster.send(accept).body()).get("missing_before").get("0").integer();
    save("a", "{'node':'a','epoch':6,'through':%d}".formatted(cut));
    save("b", "{'node':'b','epoch':6,'through':%d}".formatted(cut));
    breakRuleAt(cut + 1);
    assertThat(read("c", "only=broken")).hasSize(isEmptied ? 1 : 2);
    assertThat(
            cluster
                .get("c", "/v1/verdicts")
                .headers()
                .firstValue("Obligo-Accepted-Loss")
                .orElse(""))
        .contains("partition 0 may lack verdicts of the epochs before " + cut);

    // By its file the control log has other ports, so only the partition can tell it.
    PortPlan ports = PortPlan.free();
    Path astray = cluster.file.resolveSibling("astray.json");
    DeploymentFile.write(
        cluster
            .deployment()
            .withProcesses(it -> it.role() == Deployment.Role.LOG ? withCopyPort(it, ports) : it),
        astray);
    cluster.stop("c");
    cluster.start("c", astray);
    assertThat(
            cluster
                .get("c", "/v1/verdicts")
                .headers()
                .firstValue("Obligo-Accepted-Loss")
                .orElse(""))
        .contains("partition 0 may lack verdicts of the epochs before " + cut);
  }

  private static ProcessSpec withCopyPort(ProcessSpec process, PortPlan plan) {
    ProcessSpec.Ports own = process.ports();
    return process.withPorts(
        new ProcessSpec.Ports(own.http(), own.monitoring(), plan.next(Machine.LOCAL).copy()));
  }

  /** Changes each replica's folder of partition 0. */
  private void whileTheLogIsStopped(LocalServers.Change change) throws IOException {
    int hub = cluster.deployment().layout().hub(0);
    cluster.whileTheLogIsStopped(data -> change.make(data.resolve("partition-" + hub)));
  }

  /** Has a ask in vain, and gives the line of that verdict. */
  private String breakRuleAt(int epoch) {
    String epochs = "'epoch':%d,'through':%d".formatted(epoch, epoch + 2);
    save("a", "{'node':'a'," + epochs + ",'events':[{'type':'ask','id':1}]}");
    save("b", "{'node':'b'," + epochs + "}");
    List<String> found = new ArrayList<>();
    Await.until(
        "epoch " + epoch + " has its verdict",
        () ->
            found.addAll(
                cluster
                    .get("c", "/v1/verdicts")
                    .body()
                    .lines()
                    .filter(line -> line.contains("\"epoch\":" + epoch + ","))
                    .toList()));
    return found.getFirst();
  }

  @Test
  void aProcessAloneSaysToTryAgain() {
    cluster.start("a");

    var answer = cluster.post("a", "{'node':'a','epoch':0}");

    assertThat(answer.statusCode()).isEqualTo(503);
    assertThat(answer.headers().firstValue("Retry-After")).isPresent();
    assertThat(cluster.get("a", "/healthz").statusCode()).isEqualTo(503);
  }

  @Test
  void aNewProcessServesOnlyOnceItsMonitorHasItsLease() {
    long frozenNanos = System.nanoTime();
    List.of("a", "b", "c").forEach(cluster::start);
    Host host = cluster.server("a").host();
    Await.until("a leads", () -> host.journal(0).orElseThrow().saved().isPresent());

    assertThat(host.serving(frozenNanos)).isFalse();

    List.of("log-0", "log-1", "log-2").forEach(cluster::start);
    Await.until("a serves", () -> host.serving(frozenNanos));
  }

  @Test
  void aDataFolderThatWasOpenToOthersIsClosed() throws IOException {
    Path data = Files.createDirectories(Path.of(cluster.deployment().process("a").data()));
    Files.setPosixFilePermissions(data, PosixFilePermissions.fromString("rwxrwxrwx"));

    cluster.start("a");

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(data)))
        .isEqualTo("rwx------");
  }

  @Test
  void aPortInUseIsNamedAndTheOthersAreGivenBack() throws IOException {
    int port = cluster.deployment().process("a").ports().http();
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      assertRefused("HTTP port, 127.0.0.1:" + port + ": it is in use");
    }
    cluster.start("a");
  }

  @Test
  void aProcessThatNoClientWouldAcceptDoesNotStart() throws IOException {
    Deployment old = cluster.deployment();
    DeploymentFile.write(
        old.withSettings(old.settings().withClientTls(true))
            .withProcesses(process -> process.on("local", "localhost")),
        cluster.file);

    assertRefused("Run ./obligo certs");
  }

  @Test
  void tokensAreNotTakenInTheClearBeyondLoopback() throws IOException {
    DeploymentFile.write(cluster.deployment().replacing("local", "local", "0.0.0.0"), cluster.file);
    cluster.secrets.certify(cluster.deployment().processes());

    assertRefused("\"client_tls\": true");
  }

  @Test
  void aProcessStopsAtASnapshotOfAnotherVersionEvenIfItsFolderHasNoLabel() throws IOException {
    byte[] body = {'S', 99};
    var checksum = new CRC32C();
    checksum.update(body);
    Path journal =
        Files.createDirectories(Path.of(cluster.deployment().process("a").data(), "journal-0"));
    Files.write(
        journal.resolve("snapshot"),
        ByteBuffer.allocate(10).putLong(checksum.getValue()).put(body).array());

    cluster.start("a");

    assertThat(CompletableFuture.supplyAsync(cluster.server("a")::awaitFatal))
        .succeedsWithin(Duration.ofSeconds(50))
        .asString()
        .contains("a stops", "journal-0", "version 99 of the snapshot format", "Run the build");
  }

  @Test
  void dataIsNotReadUnderOtherRules() throws IOException {
    cluster.start("a");
    cluster.stop("a");
    Files.writeString(
        cluster.file.resolveSibling("rules.obl"),
        "rule new on epoch expect ask at a",
        StandardOpenOption.APPEND);

    assertRefused("with other rules");
  }

  private void assertRefused(String complaint) {
    assertThatThrownBy(() -> cluster.start("a"))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining(complaint);
  }

  /** Sends a batch until it is saved, following the node if it has moved. */
  private void save(String process, String batch) {
    Await.until(
        batch + " is saved",
        () ->
            Stream.of(process, "b", "c")
                .anyMatch(to -> cluster.post(to, batch).statusCode() == 200));
  }

  private List<String> read(String process, String query) {
    var answer = cluster.get(process, "/v1/verdicts?" + query);
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
    return answer.body().lines().map(ServerTest::gist).toList();
  }

  private static String gist(String line) {
    Json verdict = Json.parse(line);
    return verdict.get("node").text()
        + " "
        + verdict.get("index").integer()
        + " "
        + verdict.get("verdict").text();
  }

  private static String cursor(String line) {
    return Json.parse(line).get("cursor").text();
  }
}
