package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import obligo.formats.Json;
import obligo.node.deployment.DeploymentFile;
import obligo.node.deployment.Machine;
import obligo.node.deployment.PortPlan;
import obligo.node.deployment.ProcessSpec;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A new event and a rule about it, on a cluster that runs. */
@Timeout(120)
class NewEventsTest {
  private static final String ID = "6f1c2a4e-8d1b-4c57-9a63-0b7e5d2f9c10";
  private static final String SECOND =
      "event refund(id: uuid, of: int, note: text) event ask(id: int) event reply(id: int)"
          + " rule asked_for on r: refund at a expect once[0,1] ask(id == r.of) at b";
  private static final List<String> LOGS = List.of("log-0", "log-1", "log-2");

  @TempDir Path folder;

  @Test
  void itIsRefusedBeforeAndThenSavedJudgedAndFoundByAReplicaThatNeverTookOne() throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT).startAll()) {
      assertThat(cluster.post("a", refundAt(0)).statusCode()).isEqualTo(400);

      Json made = Json.parse(apply(cluster).body());
      long start = made.get("start").integer();
      assertThat(made.get("difference").get("declared").elements()).hasSize(1);
      cluster.post("a", "{'node':'a','epoch':0,'through':%d}".formatted(start - 1));
      assertThat(cluster.post("a", refundAt(start)).statusCode()).isEqualTo(200);

      cluster.stop("a");
      Await.until(
          "b is saved",
          () ->
              cluster.post("b", "{'node':'b','epoch':0,'through':%d}".formatted(start)).statusCode()
                  == 200);
      Await.until("it is judged", () -> !cluster.get("c", "/v1/verdicts").body().isEmpty());
      assertThat(cluster.get("c", "/v1/verdicts").body())
          .contains("\"broken\"", "{\"type\":\"refund\",\"id\":\"" + ID, "\"note\":\"d\\u00E9j");
      assertThat(cluster.get("c", "/v1/instances?key=" + ID).body()).contains("asked_for");
      assertThat(
              cluster.get("c", "/v1/explain?rule=asked_for&node=a&index=0&epoch=" + start).body())
          .contains("\"outcome\":\"broken\"");

      LOGS.forEach(cluster::stop);
      cluster.start("a");
      assertThat(cluster.post("a", refundAt(start + 1)).statusCode())
          .as("a process that has just started cannot know, and must not say no")
          .isEqualTo(503);
    }
  }

  @Test
  void aRestartedNodeDoesNotDenyItWhileTheLogIsAway() throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT).startAll()) {
      long start = Json.parse(apply(cluster).body()).get("start").integer();
      cluster.post("a", "{'node':'a','epoch':0,'through':%d}".formatted(start - 1));
      assertThat(cluster.post("a", refundAt(start)).statusCode()).isEqualTo(200);
      List<String> nodes = List.of("a", "b", "c");
      LOGS.forEach(cluster::stop);
      nodes.forEach(cluster::stop);
      nodes.forEach(cluster::start);
      String next = "{'node':'a','epoch':%d}".formatted(start + 1);
      Await.until("a has a leader", () -> cluster.post("a", next).statusCode() == 200);

      assertThat(cluster.get("a", "/v1/instances?node=a&key=" + ID).body())
          .contains("No answer came from a.");

      LOGS.forEach(cluster::start);
      Await.until(
          "it is found",
          () -> cluster.get("a", "/v1/instances?node=a&key=" + ID).body().contains("asked_for"));
    }
  }

  @Test
  void norDoesOneWhoseMonitorIsCutOffFromTheLog() throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT).startAll()) {
      String find = "/v1/instances?node=a&key=" + ID;
      Await.until(
          "a has heard of the first rules",
          () -> !cluster.get("a", find).body().contains("No answer"));
      PortPlan ports = PortPlan.free();
      Path cutOff = folder.resolve("cut-off.json");
      DeploymentFile.write(
          cluster
              .deployment()
              .withProcesses(
                  it ->
                      it.withPorts(
                          new ProcessSpec.Ports(
                              it.ports().http(),
                              ports.next(Machine.LOCAL).monitoring(),
                              it.ports().copy()))),
          cutOff);
      LOGS.forEach(cluster::stop);
      LOGS.forEach(log -> cluster.start(log, cutOff));
      Await.until("the event is added", () -> apply(cluster).statusCode() == 200);
      Await.until("a takes it", () -> cluster.post("a", refundAt(0)).statusCode() == 200);

      assertThat(cluster.get("a", find).body()).contains("No answer came from a.");
    }
  }

  @Test
  void aClusterThatTakesUndeclaredTypesRefusesIt() throws IOException {
    try (var cluster =
        new LocalServers(folder, Settings.DEFAULT.withUndeclaredTypes(true)).startAll()) {
      HttpResponse<String> answer = apply(cluster);

      assertThat(answer.statusCode()).isEqualTo(400);
      assertThat(answer.body()).contains("'refund' is new");
    }
  }

  private static String refundAt(long epoch) {
    return "{'node':'a','epoch':%d,'events':[{'type':'refund','id':'%s','of':7,'note':'déjà'}]}"
        .formatted(epoch, ID);
  }

  private static HttpResponse<String> apply(LocalServers cluster) {
    String body =
        "{'base':1,'topology':{'nodes':['a','b','c']},'files':[{'name':'r.obl','text':'%s'}]}"
            .formatted(SECOND)
            .replace('\'', '"');
    return cluster.send(
        cluster.request("c", "/v1/rules", cluster.token).POST(BodyPublishers.ofString(body)));
  }
}
