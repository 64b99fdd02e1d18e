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
      now = lambda: datetime.datetime.now(datetime.timezone.utc)
      log = client.verdicts(follow=True, only=["broken"], since=now())
      for ids in [1], [1, 2]:
          counts = client.post("a", [{"type": "ask", "id": n, "ts": now()} for n in ids])
          print(counts["saved"], counts["repeated"], next(log)["trigger"]["id"], flush=True)
          sys.stdin.readline()
      try:
          client.post("a", [{"type": "ask", "id": "x"}])
      except obligo.Refused as refusal:
          print(refusal.status, refusal.detail[:6], len(list(client.verdicts())))
      """;

  /** The first process fails two posts at once, and the second answers with each one's key. */
  private static final String TWO_THREADS =
      """
      import concurrent.futures, http.server, json, threading, obligo
      both, failed = threading.Barrier(2), []
      class Process(http.server.BaseHTTPRequestHandler):
          def do_POST(self):
              self.rfile.read(int(self.headers["Content-Length"]))
              if self.path.startswith("/down"):
                  failed.append(self.headers["Idempotency-Key"])
                  both.wait()
                  return
              self.send_response_only(200)
              self.end_headers()
              self.wfile.write(json.dumps(self.headers["Idempotency-Key"]).encode())
      server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Process)
      threading.Thread(target=server.serve_forever, daemon=True).start()
      client = obligo.Client([f"http://127.0.0.1:{server.server_port}/{it}" for it in ("down", "up")], "token")
      saved = set(concurrent.futures.ThreadPoolExecutor(2).map(client.post, "ab", [[{}], [{}]]))
      print(len(failed), len(saved), saved == set(failed))
      """;

  @Test
  void threadsLeaveAFailingProcessTogetherAndEachPostKeepsItsKey() throws Exception {
    Process python =
        new ProcessBuilder(
                Installed.program("python3", "python3").toString(), "-B", "-c", TWO_THREADS)
            .directory(Path.of("..", "client", "python").toFile())
            .redirectErrorStream(true)
            .start();
    assertThat(python.inputReader(UTF_8).lines()).containsExactly("2 2 True");
  }

  @Test
  void itPostsAndFollowsOnWhenItsProcessStops(@TempDir Path folder) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(Installed.program("python3", "python3").toString(), "-B", "-c", PROGRAM));
    String source =
        "{'from': 'http', 'at': 'all', 'time': '/ts', 'id': '/id', 'lateness': '2s', 'writers': 'any', 'retry': '1s'}";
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
