package obligo.testbed.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.stream.Stream;
import obligo.node.deployment.Machine;
import obligo.node.deployment.PortPlan;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The folder of a cluster on loopback, and requests to the processes that it lists. */
record ClusterFolder(Path path) {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  Path deploymentFile() {
    return path.resolve("deployment.json");
  }

  void edit(Consumer<JsonNode> change) {
    JsonNode deployment = JsonMapper.shared().readTree(deploymentFile());
    change.accept(deployment);
    JsonMapper.shared().writeValue(deploymentFile(), deployment);
  }

  void moveToFreePorts() {
    edit(
        deployment -> {
          for (JsonNode process : deployment.get("processes")) {
            ((ObjectNode) process).putPOJO("ports", PortPlan.free().next(Machine.LOCAL));
          }
        });
  }

  /** Asks the processes in turn, for as long as they are down, or say to ask elsewhere or later. */
  Stream<String> ask(String method, String route, String body)
      throws IOException, InterruptedException {
    JsonNode processes = JsonMapper.shared().readTree(deploymentFile()).get("processes");
    String token = Files.readString(path.resolve("token")).strip();
    for (int attempt = 0; ; attempt++, Thread.sleep(50)) {
      int port = processes.get(attempt % processes.size()).at("/ports/http").asInt();
      HttpResponse<Stream<String>> answer;
      try {
        answer =
            HTTP.send(
                HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + route))
                    .header("Authorization", "Bearer " + token)
                    .method(method, BodyPublishers.ofString(body))
                    .build(),
                BodyHandlers.ofLines());
      } catch (ConnectException _) {
        continue;
      }
      if (answer.statusCode() == 200) {
        return answer.body();
      }
      assertThat(answer.statusCode())
          .as("%s: %s", route, answer.body().toList())
          .isIn(307, 429, 503);
    }
  }
}
