package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(100)
class MovingTest {
  private static final String RULES = "event ask(id: int)\nrule r on q: ask at a expect true";

  @Test
  void aProcessStandsAsideThroughARestartUntilThatIsTakenBack(@TempDir Path folder)
      throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, RULES).startAll()) {
      assertThat(cluster.postToLeader("{'node':'a','epoch':0}").statusCode()).isEqualTo(200);

      assertThat(setMoving(cluster, true)).isEqualTo(200);
      cluster.stop("a");
      cluster.start("a");

      cluster.awaitInStatus("the process a is being moved");
      assertThat(cluster.postToLeader("{'node':'a','epoch':1}").statusCode()).isEqualTo(200);
      assertThat(cluster.post("a", "{'node':'a','epoch':2}").statusCode()).isEqualTo(503);
      assertThat(setMoving(cluster, false)).isEqualTo(200);
      Await.until(
          "it leads again", () -> cluster.post("a", "{'node':'a','epoch':2}").statusCode() == 200);
    }
  }

  private static int setMoving(LocalServers cluster, boolean isMoving) {
    var body = BodyPublishers.ofString("{\"moving\":" + isMoving + "}");
    return cluster
        .send(cluster.request("a", "/v1/process/moving", cluster.token).POST(body))
        .statusCode();
  }
}
