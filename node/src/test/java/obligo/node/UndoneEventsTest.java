package obligo.node;

import static obligo.node.LocalServers.spareOf;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import obligo.formats.Json;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.DeploymentFile;
import obligo.node.deployment.Placement;
import obligo.node.deployment.ProcessSpec;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A declaration is never undone: a log that is put back to before one halts. */
@Timeout(180)
class UndoneEventsTest {
  private static final String FIRST =
      "event ask(id: int) rule old on q: ask(id < 0) at b expect once[0,500] ask at a ";
  private static final String UNDONE = FIRST + "event refund(id: int) event claim(id: int)";

  /** The number of refund goes to chargeback, and claim gets another field. */
  private static final String SECOND =
      FIRST
          + "event chargeback(id: int) event claim(id: int, of: int) event refund(id: int)"
          + " rule charged on q: ask at b expect once[0,500] chargeback(id == q.id) at a"
          + " rule claimed on q: ask at b expect once[0,500] claim(of == q.id) at a"
          + " rule refunded on q: ask at b expect once[0,500] refund(id == q.id) at a";

  private static final List<String> LOGS = List.of("log-0", "log-1", "log-2");

  @TempDir Path folder;

  @Test
  void aLogThatIsPutBackDeclaresNothingElseAndServesNoVerdicts() throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, FIRST).startAll()) {
      cluster.whileTheLogIsStopped(data -> LocalServers.copy(data, spareOf(data)));
      apply(cluster, UNDONE);
      save(cluster, "{'node':'a','epoch':0,'events':[{'type':'refund','id':7}]}");
      cluster.whileTheLogIsStopped(
          data -> {
            Files.move(data, data.resolveSibling(data.getFileName() + ".undone"));
            Files.move(spareOf(data), data);
          });
      assertHalted(cluster);
    }
  }

  @Test
  void oneThatDeclaredOtherEventsWhileCutOffFromAllNodesHaltsWhenItMeetsThem() throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, FIRST).startAll()) {
      cluster.whileTheLogIsStopped(data -> LocalServers.copy(data, spareOf(data)));
      apply(cluster, UNDONE);
      save(cluster, "{'node':'a','epoch':0,'events':[{'type':'claim','id':0}]}");
      LOGS.parallelStream().forEach(cluster::stop);
      for (String log : LOGS) {
        Path data = Path.of(cluster.deployment().process(log).data());
        Files.move(data, data.resolveSibling(data.getFileName() + ".undone"));
        Files.move(spareOf(data), data);
      }
      Path logsFile = folder.resolve("logs.json");
      Deployment whole = withTheLogOnOtherPorts(cluster.deployment());
      DeploymentFile.write(whole.withProcesses(UndoneEventsTest::misplacedIfANode), logsFile);
      LOGS.forEach(log -> cluster.start(log, logsFile));
      apply(cluster, whole.process("log-0").url(whole.settings()), SECOND);

      save(cluster, "{'node':'a','epoch':1,'events':[{'type':'claim','id':1}]}");

      DeploymentFile.write(whole, cluster.file);
      DeploymentFile.write(whole, logsFile);
      assertHalted(cluster);
    }
  }

  @Test
  void anEventIsRefusedOnlyOnTheWordOfTheControlLog() throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, FIRST).startAll()) {
      String refund = "{'node':'a','epoch':0,'events':[{'type':'refund','id':7}]}";
      Await.until("it denies it", () -> cluster.post("a", refund).statusCode() == 400);

      List.of("log-1", "log-2").forEach(cluster::stop);
      assertThat(cluster.post("a", refund).statusCode()).isEqualTo(503);
    }
  }

  @Test
  void anAddedEventIsTakenWhileTheLogIsAway() throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, FIRST).startAll()) {
      apply(cluster, UNDONE);
      Await.until("a has heard", () -> cluster.get("a", "/v1/schema").body().contains("refund"));
      LOGS.parallelStream().forEach(cluster::stop);

      String refund = "{'node':'a','epoch':0,'events':[{'type':'refund','id':7}]}";
      assertThat(cluster.post("a", refund).statusCode()).isEqualTo(200);
    }
  }

  @Test
  void aRestoredPartitionHaltsAndTakesNoVersionWithIt() throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, FIRST).startAll()) {
      String first = "partition-" + cluster.deployment().layout().hub(0);
      cluster.whileTheLogIsStopped(data -> LocalServers.copy(data.resolve(first), spareOf(data)));
      apply(cluster, UNDONE);
      for (String node : List.of("a", "b", "c")) {
        Await.until(
            "every partition has it",
            () -> cluster.get(node, "/v1/schema").body().contains("refund"));
      }
      Await.until("and none waits for it", () -> cluster.status("a").settled());
      cluster.whileTheLogIsStopped(
          data -> {
            Files.move(data.resolve(first), data.resolveSibling(data.getFileName() + ".undone"));
            Files.move(spareOf(data), data.resolve(first));
          });

      List<HttpResponse<String>> answers = new ArrayList<>();
      Await.until(
          "it answers",
          () ->
              answers.add(cluster.get("log-0", "/v1/rules"))
                  && answers.getLast().statusCode() == 200);

      assertThat(Json.parse(answers.getLast().body()).get("version").integer()).isEqualTo(2);
      cluster.awaitInStatus("put back from a copy");
    }
  }

  private static Deployment withTheLogOnOtherPorts(Deployment deployment) {
    Deployment other =
        Placement.onThisMachine(".", List.of("a", "b", "c"), Set.of(), deployment.settings());
    return deployment.withProcesses(
        it -> LOGS.contains(it.name()) ? it.withPorts(other.process(it.name()).ports()) : it);
  }

  /** Nothing listens on such low ports. */
  private static ProcessSpec misplacedIfANode(ProcessSpec process) {
    int port = 3 * (process.name().charAt(0) - 'a') + 1;
    return LOGS.contains(process.name())
        ? process
        : process.withPorts(new ProcessSpec.Ports(port, port + 1, port + 2));
  }

  private static void save(LocalServers cluster, String batch) {
    assertThat(cluster.postToLeader(batch).statusCode()).isEqualTo(200);
  }

  private static void assertHalted(LocalServers cluster) {
    cluster.awaitInStatus("put back from a copy");
    assertThat(cluster.get("c", "/v1/verdicts").statusCode()).isEqualTo(503);
    var change =
        cluster.request("c", "/v1/rules", cluster.token).POST(changeTo(FIRST + "event other()"));
    assertThat(cluster.send(change).statusCode()).isNotEqualTo(200);
  }

  private static BodyPublisher changeTo(String rules) {
    return BodyPublishers.ofString(
        "{'base':1,'topology':{'nodes':['a','b','c']},'files':[{'name':'r.obl','text':'%s'}]}"
            .formatted(rules)
            .replace('\'', '"'));
  }

  /** Makes version 2, and returns its first epoch. */
  private static long apply(LocalServers cluster, String rules) {
    Deployment deployment = cluster.deployment();
    return apply(cluster, deployment.process("c").url(deployment.settings()), rules);
  }

  private static long apply(LocalServers cluster, URI process, String rules) {
    var request =
        cluster
            .request("c", "/", cluster.token)
            .uri(process.resolve("/v1/rules"))
            .POST(changeTo(rules));
    List<HttpResponse<String>> answers = new ArrayList<>();
    Await.until(
        "the log can take a change",
        () -> answers.add(cluster.send(request)) && answers.getLast().statusCode() != 503);
    assertThat(answers.getLast().statusCode()).as(answers.getLast().body()).isEqualTo(200);
    return Json.parse(answers.getLast().body()).get("start").integer();
  }
}
