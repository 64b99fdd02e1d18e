package obligo.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import obligo.golden.Installed;
import obligo.golden.KnownBug;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Settings;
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

  /**
   * The first process reports progress and falls silent. The second says where it was asked to go
   * on.
   */
  private static final String QUIET_READ =
      """
      import http.server, threading, time, obligo
      class Process(http.server.BaseHTTPRequestHandler):
          def do_GET(self):
              self.send_response_only(200)
              if self.path.startswith("/paused"):
                  self.end_headers()
                  self.wfile.write(b'{"cursor": "far"}\\n' * (self.headers["Prefer"] == "progress"))
                  time.sleep(100)
              self.send_header("Obligo-Accepted-Loss", "before epoch 7")
              self.end_headers()
              self.wfile.write(b'{"verdict": "%s", "cursor": "", "amount": 1.234567890123456789}\\n' % self.path[-9:].encode())
      server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Process)
      threading.Thread(target=server.serve_forever, daemon=True).start()
      for line in obligo.Client([f"http://127.0.0.1:{server.server_port}/{it}" for it in ("paused", "up")], "token").verdicts():
          print(line["verdict"], line["amount"])
      """;

  /** The first post is held up until the second has been answered, or waits for it. */
  private static final String OVERTAKING =
      """
      import http.server, sys, threading, traceback, obligo
      obligo._HELD_UP_S = 1000
      arrived = threading.Event()
      def waits(thread):
          frame = sys._current_frames().get(thread.ident)
          return frame and [it.name for it in traceback.extract_stack(frame)[-3:]] == ["_in_order", "wait", "wait"]
      class Process(http.server.BaseHTTPRequestHandler):
          def do_POST(self):
              is_first = b"first" in self.rfile.read(int(self.headers["Content-Length"]))
              arrived.set()
              while is_first and not (second.ident and (waits(second) or not second.is_alive() and answered)):
                  pass
              print("first" if is_first else "second")
              answered.append(is_first)
              self.send_response_only(200)
              self.end_headers()
              self.wfile.write(b"{}")
      server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Process)
      threading.Thread(target=server.serve_forever, daemon=True).start()
      client, answered = obligo.Client(f"http://127.0.0.1:{server.server_port}", "token"), []
      obligo._POST_TIMEOUT_S = 100
      second = threading.Thread(target=client.post, args=("a", [], "w"))
      first = threading.Thread(target=client.post, args=("a", [{"first": 1}], "w"))
      first.start()
      arrived.wait()
      second.start()
      first.join(), second.join()
      """;

  /**
   * One thread's post is held up until the node has sealed all that it will after another's, which
   * is a second younger by its record and by the client's clock.
   */
  private static final String HELD_UP =
      """
      import datetime, json, math, threading, time, types, obligo
      obligo._HELD_UP_S = 1000
      client = obligo.Client(url, token)
      def position():
          try:
              with client._open(0, "/v1/status", {}, None, 10) as answer:
                  return json.load(answer)["nodes"][0]["position"]["epoch"]
          except (OSError, TypeError):
              return 0
      def post(n, at):
          return client.post("a", [{"type": "ask", "id": n, "ts": at}], "w")
      client.post("a", [], "w")
      first_at = obligo._now() + datetime.timedelta(seconds=1)
      second_at = first_at + datetime.timedelta(seconds=1)
      while obligo._now() < second_at:
          time.sleep(0.05)
      began, released, counts, ask = threading.Event(), threading.Event(), [], client._ask
      def held_up(*arguments, **headers):
          began.set()
          released.wait()
          return ask(*arguments, **headers)
      obligo.time = types.SimpleNamespace(sleep=time.sleep, monotonic=lambda: 0)
      client._ask = held_up
      first = threading.Thread(target=lambda: counts.append(post(1, first_at)))
      first.start()
      began.wait()
      client._ask = ask
      obligo.time.monotonic = lambda: 1
      post(2, second_at)
      while position() < math.floor(first_at.timestamp() * 10) - 2:
          time.sleep(0.05)
      released.set()
      first.join()
      print("late", counts[0]["late"])
      """;

  @Test
  @KnownBug(value = "no-run-file", fails = "waits")
  void aWriterWithNoRunFileStartsWhileTheClusterIsAway() throws IOException {
    String program =
        """
        import logging, socket, threading, obligo
        logging.disable()
        closed = socket.socket()
        closed.bind(("127.0.0.1", 0))
        client = obligo.Client(f"http://127.0.0.1:{closed.getsockname()[1]}", "token")
        start = threading.Thread(target=obligo.WallClockWriter, args=(client, "a", "w"), daemon=True)
        start.start()
        start.join(2)
        print("waits" if start.is_alive() else "has started")
        """;
    assertThat(outputOf(program)).containsExactly("has started");
  }

  @Test
  void threadsLeaveAFailingProcessTogetherAndEachPostKeepsItsKey() throws Exception {
    assertThat(outputOf(TWO_THREADS)).containsExactly("2 2 True");
  }

  @Test
  void aReadLeavesASilentProcessNamesALossAndKeepsEveryDigit() throws Exception {
    assertThat(outputOf(QUIET_READ))
        .containsExactly(
            "an operator has accepted a loss: before epoch 7", "after=far 1.234567890123456789");
  }

  @Test
  void noPostOvertakesOneOfItsWriterThatIsHeldUp() throws Exception {
    String program =
        """
        import decimal, http.server, threading, time, obligo
        arrived = threading.Event()
        class Process(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body = self.rfile.read(int(self.headers["Content-Length"])).decode().strip()
                arrived.set()
                time.sleep(3 if body else 0)
                print(body or "until")
                self.send_response_only(200)
                self.end_headers()
                self.wfile.write(b"{}")
        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Process)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        client = obligo.Client(f"http://127.0.0.1:{server.server_port}", "token")
        threading.Thread(target=client.post, args=("a", [{"amount": decimal.Decimal("1E+2")}], "w")).start()
        arrived.wait()
        time.sleep(1)
        client.post("a", writer="w")
        """;
    assertThat(outputOf(program)).containsExactly("{\"amount\": \"100\"}", "until");
  }

  @Test
  void anEmptyPostOvertakesNoneHoweverRecent() throws Exception {
    assertThat(outputOf(OVERTAKING)).containsExactly("first", "second");
  }

  @Test
  void oneWithRecordsMakesNoEventOfAnEarlierOneLate(@TempDir Path folder) throws Exception {
    String source =
        "{'from': 'http', 'at': 'a', 'time': '/ts', 'id': '/id', 'lateness': '100ms', 'writers': ['w']}";
    try (LocalServers cluster = LocalServers.withSources(folder, source).startAll()) {
      Deployment deployment = cluster.deployment();
      String relay = deployment.process("log-0").url(deployment.settings()).toString();

      assertThat(outputOf("url, token = '%s', '%s'\n".formatted(relay, cluster.token) + HELD_UP))
          .containsExactly("late 0");
    }
  }

  @Test
  void aWriterCanSayThatAPostIsItsLast() throws Exception {
    String program =
        """
        import http.server, json, threading, obligo
        class Process(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                self.rfile.read(int(self.headers["Content-Length"]))
                self.send_response_only(200)
                self.end_headers()
                self.wfile.write(json.dumps(self.path.partition("?")[2]).encode())
        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Process)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        client = obligo.Client(f"http://127.0.0.1:{server.server_port}", "token")
        print(client.post("a", [{}], "w"), client.post("a", [{}], "w", last=True))
        """;
    assertThat(outputOf(program)).containsExactly("writer=w writer=w&last=true");
  }

  @Test
  void aQuietReadIsToldItsCursorIfItAsks(@TempDir Path folder) throws Exception {
    try (LocalServers cluster = new LocalServers(folder, Settings.DEFAULT).startAll();
        var http = HttpClient.newHttpClient()) {
      var read =
          cluster
              .request("a", "/v1/verdicts?follow=true", cluster.token)
              .header("Prefer", "progress");
      Await.until("the log serves", () -> cluster.get("a", "/v1/verdicts").statusCode() == 200);
      try (Stream<String> lines = http.send(read.build(), BodyHandlers.ofLines()).body()) {
        assertThat(lines.findFirst().orElseThrow()).matches("\\{\"cursor\":\"c\\d+-(0_)+\"}");
      }
    }
  }

  static Stream<String> outputOf(String program) throws IOException {
    return new ProcessBuilder(
            Installed.program("python3", "python3").toString(), "-B", "-c", program)
        .directory(Path.of("..", "client", "python").toFile())
        .redirectErrorStream(true)
        .start()
        .inputReader(UTF_8)
        .lines();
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
