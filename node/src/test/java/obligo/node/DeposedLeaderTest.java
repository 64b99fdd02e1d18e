package obligo.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import obligo.node.deployment.DeploymentFile;
import obligo.node.deployment.ProcessSpec;
import obligo.node.deployment.Settings;
import obligo.node.host.LateNotice;
import obligo.node.host.Replica;
import obligo.node.report.ReportJson;
import obligo.node.watch.RuleCatalog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A leader is cut off from its group, and clients ask it before it knows of its successor. */
@Timeout(180)
class DeposedLeaderTest {
  private static final String FIRST =
      "event ask(id: int) rule small on q: ask at all expect ask(id < 10) at here";
  private static final String SECOND = FIRST + " event added(id: int)";

  private LocalServers cluster;
  private Path ownFile;

  @BeforeEach
  void plan(@TempDir Path folder) throws IOException {
    cluster = new LocalServers(folder, Settings.DEFAULT, FIRST);
    ownFile = Files.copy(cluster.file, folder.resolve("own.json"));
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aDeposedLeaderOfTheLogNeverAnswersFromTheRulesThatItHad() {
    whileDeposed(
        "log-0",
        cluster.deployment().layout().hub(0),
        () -> {
          Await.until("a successor answers", () -> successorOfLog0().isPresent());
          String successor = successorOfLog0().orElseThrow();
          Await.until("the rules change", () -> change(successor, 1, SECOND).statusCode() != 503);

          assertThat(cluster.get("log-0", "/v1/rules/2").statusCode()).isEqualTo(200);
          assertThat(change("log-0", 1, FIRST).statusCode()).as("undoing it").isEqualTo(409);
          assertThat(change("log-0", 2, SECOND).statusCode()).as("repeating it").isEqualTo(200);
          assertThat(cluster.get("log-0", "/v1/schema?confirm=true").body()).contains("added");
        });
  }

  @Test
  void aDeposedLeaderOfAJournalNeverSaysThatASavedEventIsNotThere() {
    whileDeposed(
        "a",
        0,
        () -> {
          String batch = "{'node':'a','epoch':0,'events':[{'type':'ask','id':77}]}";
          Await.until(
              "a successor saves an event",
              () ->
                  Stream.of("b", "c").anyMatch(to -> cluster.post(to, batch).statusCode() == 200));

          assertThat(cluster.get("a", "/v1/instances?key=77&node=a").body())
              .containsAnyOf("\"id\"", "No answer came from a");
        });
  }

  /**
   * A change is acknowledged once the control log has it. A stand-in plays the leader of that one.
   */
  @Test
  void theLeaderOfAPartitionNeverGivesAnOlderCatalogThanTheControlLog() throws IOException {
    byte[] newer = ReportJson.write(new RuleCatalog(2, List.of())).getBytes(UTF_8);
    var standIn = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    standIn.createContext(
        "/v1/catalog",
        exchange -> {
          exchange.sendResponseHeaders(200, newer.length);
          exchange.getResponseBody().write(newer);
          exchange.close();
        });
    standIn.start();
    try {
      int port = standIn.getAddress().getPort();
      DeploymentFile.write(
          cluster
              .deployment()
              .withProcesses(
                  it ->
                      it.name().equals("log-0")
                          ? it.withPorts(
                              new ProcessSpec.Ports(
                                  port, it.ports().monitoring(), it.ports().copy()))
                          : it),
          ownFile);
      List.of("log-0", "log-2").forEach(cluster::start);
      cluster.start("log-1", ownFile);
      var host = cluster.server("log-1").host();

      Await.until(
          "log-1 leads only its own partition, and gives the newer catalog",
          () ->
              host.partition(1).orElseThrow().leading()
                  && cluster.get("log-1", "/v1/catalog").body().contains("\"version\":2"));
    } finally {
      standIn.stop(0);
    }
  }

  private Optional<String> successorOfLog0() {
    return Stream.of("log-1", "log-2")
        .filter(seat -> cluster.server(seat).host().partition(0).orElseThrow().leading())
        .findAny();
  }

  private void whileDeposed(String process, int participant, Runnable check) {
    for (ProcessSpec each : cluster.deployment().processes()) {
      cluster.start(each.name(), each.name().equals(process) ? ownFile : cluster.file);
    }
    cluster.awaitFirstSeats();
    var host = cluster.server(process).host();
    String name = host.cluster().nameOf(participant);
    Replica replica =
        host.replicas().stream().filter(it -> it.name().equals(name)).findAny().orElseThrow();
    LateNotice.during(
        replica,
        () -> {
          misplaceCopyPorts(cluster.file, process::equals);
          misplaceCopyPorts(ownFile, Predicate.not(process::equals));
          check.run();
        });
  }

  /** Whoever reads that file then looks for these processes' replicas where nothing listens. */
  private static void misplaceCopyPorts(Path file, Predicate<String> processes) {
    var nowhere = new AtomicInteger();
    try {
      DeploymentFile.write(
          DeploymentFile.read(file)
              .withProcesses(
                  it ->
                      processes.test(it.name())
                          ? it.withPorts(
                              new ProcessSpec.Ports(
                                  it.ports().http(),
                                  it.ports().monitoring(),
                                  nowhere.incrementAndGet()))
                          : it),
          file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private HttpResponse<String> change(String process, int base, String rules) {
    String body =
        """
        {"base": %d, "topology": {"nodes": ["a", "b", "c"]}, "files": [{"name": "rules.obl", "text": "%s"}]}
        """
            .formatted(base, rules);
    return cluster.send(
        cluster
            .request(process, "/v1/rules", cluster.token)
            .POST(HttpRequest.BodyPublishers.ofString(body)));
  }
}
