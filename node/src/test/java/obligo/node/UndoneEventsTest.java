package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import obligo.formats.Json;
import obligo.golden.KnownBug;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.DeploymentFile;
import obligo.node.deployment.Placement;
import obligo.node.deployment.ProcessSpec;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A restore of the log undoes the declaration of events that a journal holds. */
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
  void anEventKeepsItsTypeWhateverGetsItsNumber() throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, FIRST).startAll()) {
      cluster.whileTheLogIsStopped(data -> LocalServers.copy(data, copyOf(data)));
      apply(cluster, UNDONE);
      save(cluster, "{'node':'a','epoch':0,'events':[{'type':'refund','id':7}]}");
      cluster.whileTheLogIsStopped(
          data -> {
            Files.move(data, data.resolveSibling(data.getFileName() + ".undone"));
            Files.move(copyOf(data), data);
          });
      long start = apply(cluster, SECOND);
      Await.until(
          "a has heard of the new events",
          () -> cluster.get("a", "/v1/schema").body().contains("chargeback"));

      save(cluster, "{'node':'a','epoch':1,'events':[{'type':'claim','id':1,'of':7}]}");
      save(cluster, "{'node':'a','epoch':2,'through':%d}".formatted(start + 2));
      save(cluster, "{'node':'b','epoch':0,'through':%d}".formatted(start + 1));
      save(
          cluster, "{'node':'b','epoch':%d,'events':[{'type':'ask','id':7}]}".formatted(start + 2));

      Await.until("all are judged", () -> verdicts(cluster).size() == 3);
      assertThat(verdicts(cluster))
          .containsExactlyInAnyOrder("charged broken", "claimed met", "refunded met");
    }
  }

  @Test
  void aNodeThatIsCutOffFromTheLogSavesNothingByAnUndoneDeclaration() throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, FIRST).startAll()) {
      cluster.whileTheLogIsStopped(data -> LocalServers.copy(data, copyOf(data)));
      apply(cluster, UNDONE);
      save(cluster, "{'node':'a','epoch':0,'events':[{'type':'claim','id':0}]}");
      LOGS.parallelStream().forEach(cluster::stop);
      for (String log : LOGS) {
        Path data = Path.of(cluster.deployment().process(log).data());
        Files.move(data, data.resolveSibling(data.getFileName() + ".undone"));
        Files.move(copyOf(data), data);
      }
      Path logsFile = folder.resolve("logs.json");
      Deployment whole = withTheLogOnOtherPorts(cluster.deployment());
      DeploymentFile.write(whole.withProcesses(UndoneEventsTest::misplacedIfANode), logsFile);
      LOGS.forEach(log -> cluster.start(log, logsFile));
      long start = apply(cluster, whole.process("log-0").url(whole.settings()), SECOND);

      String claim = "{'node':'a','epoch':2,'events':[{'type':'claim','id':1,'of':7}]}";
      save(cluster, "{'node':'a','epoch':1,'events':[{'type':'ask','id':1}]}");
      assertThat(cluster.post("a", claim).statusCode()).isEqualTo(503);
      assertThat(cluster.post("a", claim.replace("'id':1,", "")).statusCode())
          .as("nor does it refuse by that declaration")
          .isEqualTo(503);

      DeploymentFile.write(whole, cluster.file);
      DeploymentFile.write(whole, logsFile);
      save(cluster, claim);
      save(cluster, "{'node':'a','epoch':3,'through':%d}".formatted(start + 3));
      save(cluster, "{'node':'b','epoch':0,'through':%d}".formatted(start + 2));
      save(
          cluster, "{'node':'b','epoch':%d,'events':[{'type':'ask','id':7}]}".formatted(start + 3));
      Await.until("all are judged", () -> verdicts(cluster).size() == 3);
      assertThat(verdicts(cluster)).contains("claimed met");
    }
  }

  @Test
  void aLogThatComesBackWithOtherDeclarationsOutlastsWhatNodesWereToldBefore() throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, FIRST).startAll()) {
      cluster.whileTheLogIsStopped(data -> LocalServers.copy(data, copyOf(data)));
      long start = apply(cluster, SECOND);
      cluster.whileTheLogIsStopped(UndoneEventsTest::swapWithItsCopy);
      apply(cluster, UNDONE);
      save(cluster, "{'node':'a','epoch':0,'events':[{'type':'claim','id':0}]}");
      cluster.whileTheLogIsStopped(UndoneEventsTest::swapWithItsCopy);
      Await.until("the log is back", () -> cluster.get("log-0", "/v1/rules").statusCode() == 200);

      String claim = "{'node':'a','epoch':1,'events':[{'type':'claim','id':1,'of':7}]}";
      save(cluster, claim);
      save(cluster, "{'node':'a','epoch':2,'through':%d}".formatted(start + 2));
      save(cluster, "{'node':'b','epoch':0,'through':%d}".formatted(start + 1));
      save(
          cluster, "{'node':'b','epoch':%d,'events':[{'type':'ask','id':7}]}".formatted(start + 2));

      Await.until("all are judged", () -> verdicts(cluster).size() == 3);
      assertThat(verdicts(cluster)).contains("claimed met");
    }
  }

  /** Partition 0 may have been put back with its memory, and then only the others can tell. */
  @Test
  void anEventIsRefusedOnlyIfNoPartitionCanHaveItsDeclaration() throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, FIRST)) {
      Deployment usual = cluster.deployment();
      var partitions = new ArrayList<>(usual.partitions());
      partitions.set(1, new Deployment.Partition(List.of("log-1", "b", "c")));
      DeploymentFile.write(
          new Deployment(
              usual.rules(),
              usual.secrets(),
              usual.digestSecret(),
              usual.settings(),
              usual.processes(),
              usual.nodes(),
              partitions),
          cluster.file);
      cluster.startAll();
      String refund = "{'node':'a','epoch':0,'events':[{'type':'refund','id':7}]}";
      Await.until("all deny it", () -> cluster.post("a", refund).statusCode() == 400);

      List.of("log-1", "c").forEach(cluster::stop);
      Await.until(
          "0 answers", () -> cluster.get("a", "/v1/schema?confirm=true").statusCode() == 200);

      assertThat(cluster.post("a", refund).statusCode()).isEqualTo(503);
    }
  }

  @Test
  @KnownBug("P30")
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
  void aChangeThatDeclaresAnEventOutlastsWhatNodesWereToldBeforeIt() throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, FIRST).startAll()) {
      long beforeNanos = System.nanoTime();
      apply(cluster, UNDONE);

      assertThat(Duration.ofNanos(System.nanoTime() - beforeNanos))
          .isGreaterThan(Duration.ofSeconds(5));
    }
  }

  @Test
  void aRestoredFirstPartitionSaysNothingOfTheRulesUntilItHasThemBack() throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, FIRST).startAll()) {
      String first = "partition-" + cluster.deployment().layout().hub(0);
      cluster.whileTheLogIsStopped(data -> LocalServers.copy(data.resolve(first), copyOf(data)));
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
            Files.move(copyOf(data), data.resolve(first));
          });

      List<HttpResponse<String>> answers = new ArrayList<>();
      Await.until(
          "it answers",
          () ->
              answers.add(cluster.get("log-0", "/v1/rules"))
                  && answers.getLast().statusCode() == 200);

      assertThat(Json.parse(answers.getLast().body()).get("version").integer()).isEqualTo(2);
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

  private static Path copyOf(Path data) {
    return data.resolveSibling(data.getFileName() + ".copy");
  }

  private static void swapWithItsCopy(Path data) throws IOException {
    Path aside = Files.move(data, data.resolveSibling(data.getFileName() + ".aside"));
    Files.move(copyOf(data), data);
    Files.move(aside, copyOf(data));
  }

  private static void save(LocalServers cluster, String batch) {
    assertThat(cluster.postToLeader(batch).statusCode()).isEqualTo(200);
  }

  private static List<String> verdicts(LocalServers cluster) {
    HttpResponse<String> answer = cluster.get("c", "/v1/verdicts");
    return answer
        .body()
        .lines()
        .filter(_ -> answer.statusCode() == 200)
        .map(Json::parse)
        .map(each -> each.get("rule").text() + " " + each.get("verdict").text())
        .toList();
  }

  /** Makes version 2, and returns its first epoch. */
  private static long apply(LocalServers cluster, String rules) {
    Deployment deployment = cluster.deployment();
    return apply(cluster, deployment.process("c").url(deployment.settings()), rules);
  }

  private static long apply(LocalServers cluster, URI process, String rules) {
    String body =
        "{'base':1,'topology':{'nodes':['a','b','c']},'files':[{'name':'r.obl','text':'%s'}]}"
            .formatted(rules)
            .replace('\'', '"');
    var request =
        cluster
            .request("c", "/", cluster.token)
            .uri(process.resolve("/v1/rules"))
            .POST(BodyPublishers.ofString(body));
    List<HttpResponse<String>> answers = new ArrayList<>();
    Await.until(
        "the log can take a change",
        () -> answers.add(cluster.send(request)) && answers.getLast().statusCode() != 503);
    assertThat(answers.getLast().statusCode()).as(answers.getLast().body()).isEqualTo(200);
    return Json.parse(answers.getLast().body()).get("start").integer();
  }
}
