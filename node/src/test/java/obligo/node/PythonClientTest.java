package obligo.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import obligo.node.deployment.Deployment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class PythonClientTest {
  private static final String PROGRAM =
      """
      import datetime, sys, obligo
      client = obligo.Client(sys.argv[1:], input())
      began = datetime.datetime.now(datetime.timezone.utc)
      log = client.verdicts(follow=True, only=["broken"], since=began)
      for ids in [1], [1, 2]:
          counts = client.post("a", [{"type": "ask", "id": n} for n in ids])
          print(counts["saved"], counts["repeated"], next(log)["trigger"]["id"], flush=True)
          sys.stdin.readline()
      try:
          client.post("a", [{"type": "ask", "id": "x"}])
      except obligo.Refused as refusal:
          print(refusal.status, refusal.detail[:6], len(list(client.verdicts())))
      """;

  @Test
  void itPostsAndFollowsOnWhenItsProcessStops(@TempDir Path folder) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(Installed.program("python3", "python3").toString(), "-B", "-c", PROGRAM));
    String source = "{'from': 'http', 'at': 'all', 'time': 'arrival', 'id': '/id'}";
    try (LocalServers cluster = LocalServers.withSources(folder, source).startAll()) {
      Deployment deployment = cluster.deployment();
      deployment.processes().forEach(it -> command.add(it.url(deployment.settings()).toString()));
      Process python =
          new ProcessBuilder(command)
              .directory(Path.of("..", "client", "python").toFile())
              .redirectErrorStream(true)
              .start();
      try {
        python.outputWriter(UTF_8).append(cluster.token + "\n").flush();
        assertThat(python.inputReader(UTF_8).readLine()).isEqualTo("1 0 1");
        cluster.stop("a");
        python.getOutputStream().close();
        assertThat(python.inputReader(UTF_8).lines()).containsExactly("1 1 2", "400 line 1 2");
      } finally {
        python.destroyForcibly();
      }
    }
  }
}
