package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.nio.file.Path;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A subscriber follows the log at a node, and a stand-in for the log's leader turns the node away.
 */
@Timeout(120)
class RelayedReadsTest {
  private LocalServers cluster;
  private HttpServer leader;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    cluster = new LocalServers(folder, Settings.DEFAULT);
    leader = HttpServer.create(cluster.deployment().process("log-0").httpPort().resolve(), 0);
    leader.start();
    cluster.start("a");
  }

  @AfterEach
  void stop() {
    leader.stop(0);
    cluster.close();
  }

  @Test
  void theSubscriberIsToldThatTheLeaderHasNoRoom() {
    assertThat(followWhileTheLeaderSays(429)).contains("\"status\":429", "log-0");
  }

  @Test
  void theSubscriberIsToldThatTheLeaderDoesNotKnowItsToken() {
    assertThat(followWhileTheLeaderSays(401)).contains("\"status\":503", "log-0 does not know");
  }

  private String followWhileTheLeaderSays(int status) {
    leader.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(status, -1);
          exchange.close();
        });
    return cluster.get("a", "/v1/verdicts?follow=true").body();
  }
}
