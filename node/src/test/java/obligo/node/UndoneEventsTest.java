package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import obligo.formats.Json;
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

  private static Path copyOf(Path data) {
    return data.resolveSibling(data.getFileName() + ".copy");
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
    String body =
        "{'base':1,'topology':{'nodes':['a','b','c']},'files':[{'name':'r.obl','text':'%s'}]}"
            .formatted(rules)
            .replace('\'', '"');
    var request =
        cluster.request("c", "/v1/rules", cluster.token).POST(BodyPublishers.ofString(body));
    List<HttpResponse<String>> answers = new ArrayList<>();
    Await.until(
        "the log can take a change",
        () -> answers.add(cluster.send(request)) && answers.getLast().statusCode() != 503);
    assertThat(answers.getLast().statusCode()).as(answers.getLast().body()).isEqualTo(200);
    return Json.parse(answers.getLast().body()).get("start").integer();
  }
}
