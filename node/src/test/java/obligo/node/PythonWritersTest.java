package obligo.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import obligo.golden.Installed;
import obligo.golden.KnownBug;
import obligo.node.deployment.Deployment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The exact writers of the Python client. */
@Timeout(120)
class PythonWritersTest {
  /** No ask is answered, so each is broken unless its reply may have been lost. */
  private static final String ON_A_CLUSTER =
      """
      import collections, concurrent.futures, itertools, logging, sys, time, obligo
      logging.disable()
      client = obligo.Client(sys.argv[1:], input())
      log = client.verdicts(follow=True, rule="answered")
      tally = lambda count: sorted(collections.Counter(it["verdict"] for it in itertools.islice(log, count)).items())
      a, b, c = (obligo.WallClockWriter(client, node, "w", unit="ms") for node in "abc")
      time.sleep(0.2)
      def trade(n):
          a.write({"type": "ask", "id": n})
          b.write({"type": "reply", "id": -1})
          time.sleep(0.01)
      with concurrent.futures.ThreadPoolExecutor(4) as threads:
          threads.map(trade, range(800))
          print("trading", flush=True)
      print(sorted(it["trigger"]["id"] for it in itertools.islice(log, 800) if it["verdict"] == "broken") == list(range(800)))

      with b._changed:  # so that the three replies go in one post
          saved = [b.write({"type": "reply", "id": 7})]
          a.write({"type": "ask", "id": 1001})
          saved += [b.write({"type": "reply", "id": n}) for n in ("x", 9)]
      print([it.exception() and it.exception().status for it in saved], tally(1))

      b.close()
      a.write({"type": "ask", "id": 1003})
      time.sleep(1)
      with obligo.WallClockWriter(client, "b", "w", unit="ms"):
          print(tally(1))
          time.sleep(0.5)
          a.write({"type": "ask", "id": 1005})
          print(tally(1))
      """;

  /** A node with one writer, which prints each post that it saves. */
  private static final String NODE =
      """
      import datetime, http.server, json, logging, threading, urllib.parse, obligo
      logging.disable()
      position = {"next": 1, "until": None}
      class Process(http.server.BaseHTTPRequestHandler):
          def answer(self, status):
              self.send_response_only(status)
              self.send_header("Content-Type", "application/problem+json")
              self.send_header("Obligo-Time", int(1000 * datetime.datetime.now().timestamp()))
              self.end_headers()
              self.wfile.write(json.dumps({"detail": "", **position}).encode())
          def do_GET(self):
              self.answer(200)
          def do_POST(self):
              body = self.rfile.read(int(self.headers["Content-Length"]))
              query = dict(urllib.parse.parse_qsl(self.path.partition("?")[2]))
              if int(query["seq"]) != position["next"]:
                  return self.answer(409)
              position.update(next=position["next"] + 1, until=query["until"].replace("+00:00", "Z"))
              print(query["seq"], len(body.splitlines()), "gap" in query)
              self.answer(200)
      server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Process)
      threading.Thread(target=server.serve_forever, daemon=True).start()
      client = obligo.Client(f"http://127.0.0.1:{server.server_port}", "token")
      """;

  @Test
  void afterARestoreAWriterGoesOnWithAGapAndLosesNothingMore() throws IOException {
    String program =
        """
        with obligo.WallClockWriter(client, "a", "w", heartbeat=100) as writer:
            backup = dict(position)
            writer.write({}).result()
            position.update(backup)
            writer.write({}, {}).result()
        """;
    assertThat(PythonClientTest.outputOf(NODE + program))
        .containsExactly("1 0 False", "2 1 False", "2 2 True", "3 0 True");
  }

  @Test
  void theTimeThatItsClockLeapsOverIsAGap() throws IOException {
    String program =
        """
        right = obligo._now
        with obligo.WallClockWriter(client, "a", "w", heartbeat=100) as writer:
            for lead in 0, 8, 0, 0, 16:
                obligo._now = lambda: right() + datetime.timedelta(seconds=lead)
                writer.write({}).result()
        """;
    assertThat(PythonClientTest.outputOf(NODE + program))
        .startsWith("1 0 False", "2 1 False", "3 1 True", "4 1 True", "5 1 False", "6 1 True");
  }

  @Test
  void aRecordThatWaitsForRoomKeepsTheTimeOfItsCall() throws IOException {
    String program =
        """
        obligo._BUFFER_BYTES = 1
        saved, save, held_up, outage = [], Process.do_POST, threading.Event(), threading.Event()
        def held(self):
            held_up.set()
            outage.wait()
            save(self)
        lines = obligo._lines
        def noting(records):
            saved.extend(records)
            return lines(saved[-1:])
        obligo._lines = noting
        with obligo.WallClockWriter(client, "a", "w", heartbeat=100) as writer:
            Process.do_POST = held
            writer.write({})
            held_up.wait()
            callers = [threading.Thread(target=writer.write, args=[{}]) for _ in range(3)]
            for each in callers:
                each.start()
            while len(writer._changed._waiters) < sum(it.is_alive() for it in callers):
                pass
            mended = obligo._now()
            outage.set()
            for each in callers:
                each.join()
        print([it["ts"] <= mended for it in saved])
        """;
    assertThat(PythonClientTest.outputOf(NODE + program)).endsWith("[True, True, True, True]");
  }

  @Test
  void aForkedProcessIsRefusedAndItsRecordsTimeIsAGap() throws IOException {
    String program =
        """
        import os, sys, warnings
        warnings.simplefilter("ignore")
        with obligo.WallClockWriter(client, "a", "w", heartbeat=100) as writer:
            sys.stdout.flush()
            if not os.fork():
                try:
                    writer.write({})
                except RuntimeError as refusal:
                    print(str(refusal).partition(".")[0], flush=True)
                os._exit(0)
            os.wait()
            writer.write({}).result()
        """;
    assertThat(PythonClientTest.outputOf(NODE + program))
        .startsWith("1 0 False", "this writer was made before a fork", "2 1 True");
  }

  @Test
  void aGapEndsWithTheFirstWriteAfterTheLoss() throws IOException {
    String program =
        """
        with obligo.WallClockWriter(client, "a", "w", heartbeat=100) as writer:
            with writer._changed:  # so that all would go in one post
                try:
                    writer.write({(): "no JSON"})
                except TypeError:
                    saved = [writer.write({}) for _ in range(3)]
            saved[-1].result()
        """;
    assertThat(PythonClientTest.outputOf(NODE + program))
        .containsExactly("1 0 False", "2 1 True", "3 2 False", "4 0 False");
  }

  /** Starts a writer with a run file, and returns once its first post is saved. */
  private static final String WITH_A_RUN_FILE =
      NODE
          + """
          import contextlib, pathlib, tempfile
          folder = tempfile.TemporaryDirectory()
          file = pathlib.Path(folder.name, "run")
          def start(client=client):
              return obligo.WallClockWriter(client, "a", "w", heartbeat=100, run_file=file)
          """;

  @Test
  void aStopInGoodOrderLeavesNoGapButACrashDoes() throws IOException {
    String program =
        """
        with start():
            pass
        start().write({}).result()
        start().close()
        """;
    assertThat(PythonClientTest.outputOf(WITH_A_RUN_FILE + program))
        .containsExactly(
            "1 0 False", "2 0 False", "3 0 False", "4 1 False", "5 0 True", "6 0 False");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "with contextlib.suppress(KeyError), start(): raise KeyError",
        "w = start(); w.close()\nwith contextlib.suppress(ValueError): w.write({})",
        "w = start(); w.close(); start(obligo.Client('http://127.0.0.1:1', 't'))",
        "w = start(); start(obligo.Client('http://127.0.0.1:1', 't')); w.close()",
        "start().close(); file.write_text('2020-01-01T00:00:00+00:00')",
        "start().close(); file.write_text('new')",
        "start().close(); file.write_text('')",
        "start().close(); file.unlink()"
      })
  void soDoesAnythingThatMayHaveLostARecord(String before) throws IOException {
    assertThat(PythonClientTest.outputOf(WITH_A_RUN_FILE + before + "\nstart().close()"))
        .containsExactly("1 0 False", "2 0 False", "3 0 True", "4 0 False");
  }

  /** A writer whose clock is so many seconds ahead takes a record before it reaches the node. */
  private static final String CUT_OFF_WITH_A_WRONG_CLOCK =
      WITH_A_RUN_FILE
          + """
          def start_cut_off(lead):
              right, serve = obligo._now, Process.do_GET
              obligo._now = lambda: right() + datetime.timedelta(seconds=lead)
              Process.do_GET = lambda self: self.answer(503)
              writer = start()
              saved = writer.write({})
              Process.do_GET = serve
              return writer, saved
          """;

  @Test
  void andAStartWithAClockThatIsAhead() throws IOException {
    String program =
        """
        start().close()
        start_cut_off(30)[0].close()
        """;
    assertThat(PythonClientTest.outputOf(CUT_OFF_WITH_A_WRONG_CLOCK + program))
        .startsWith("1 0 False", "2 0 False", "3 0 True");
  }

  @Test
  void aCrashsGapLastsUntilTheNextStartThoughThatHasASlowClock() throws IOException {
    String program =
        """
        start().write({}).result()
        writer, saved = start_cut_off(-30)
        saved.result()
        writer.write({}).result()
        """;
    assertThat(PythonClientTest.outputOf(CUT_OFF_WITH_A_WRONG_CLOCK + program))
        .containsExactly("1 0 False", "2 1 False", "3 0 True", "4 1 True", "5 1 True");
  }

  /** The writer's clock is 30 s fast until it is set right. */
  private static final String WITH_A_FAST_CLOCK =
      WITH_A_RUN_FILE
          + """
          right = obligo._now
          obligo._now = lambda: right() + datetime.timedelta(seconds=30)
          """;

  @Test
  void anIdleWriterWithAFastClockPromisesNoTimeThatIsYetToCome() throws IOException {
    String program =
        """
        writer = obligo.WallClockWriter(client, "a", "w", heartbeat=0.01)
        began = obligo._parse_time(position["until"])
        while position["next"] < 10:
            pass
        writer.close()
        print(obligo._parse_time(position["until"]) - began < datetime.timedelta(milliseconds=50))
        """;
    assertThat(PythonClientTest.outputOf(WITH_A_FAST_CLOCK + program)).endsWith("True");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "writer = start()", "writer.close(); writer = start()"})
  void whatAFastClockHasPromisedIsAGapOnceTheClockIsRight(String restart) throws IOException {
    String program =
        """
        writer = start()
        writer.write({}).result()
        writer.write({}).result()
        obligo._now, save = right, Process.do_POST
        def noting(self):
            promised = position["until"]
            save(self)
            if position["until"] < promised and "gap=true" in self.path:
                taken_back.set()
        Process.do_POST, taken_back = noting, threading.Event()
        %s
        writer.write({}).result()
        print(taken_back.wait(60))
        """
            .formatted(restart);
    assertThat(PythonClientTest.outputOf(WITH_A_FAST_CLOCK + program))
        .startsWith("1 0 False", "2 1 False", "3 1 False")
        .endsWith("True");
  }

  /** The node gets the same from a right clock if its own is slow, and must then give verdicts. */
  @Test
  @KnownBug(value = "fast-clock", fails = "the record's post")
  void andSoIsTheTrueTimeOfARecordThatItDates() throws IOException {
    String program = "start().write({}).result()";
    assertThat(PythonClientTest.outputOf(WITH_A_FAST_CLOCK + program))
        .as("the record's post")
        .endsWith("2 1 True");
  }

  @Test
  void aRecordThatTheOldProcessRefusesIsAGapInTheNextRun() throws IOException {
    String program =
        """
        old = start()
        old.close()
        with start() as writer:
            writer.write({}).result()
            with contextlib.suppress(ValueError):
                old.write({})
            for _ in range(3):
                writer.write({}).result()
        """;
    assertThat(PythonClientTest.outputOf(WITH_A_RUN_FILE + program))
        .endsWith("4 1 False", "5 1 True", "6 1 True", "7 1 False", "8 0 False");
  }

  @Test
  void andAFirstRunThatNeverReachedItsNode() throws IOException {
    String program =
        """
        file.write_text("new")
        start(obligo.Client("http://127.0.0.1:1", "token")).write({})
        start().close()
        """;
    assertThat(PythonClientTest.outputOf(WITH_A_RUN_FILE + program))
        .containsExactly("1 0 True", "2 0 False");
  }

  @Test
  void aWriterStartsWhileTheClusterIsAwayAndLosesNothing() throws IOException {
    String program =
        """
        start().close()
        serve, Process.do_GET = Process.do_GET, lambda self: self.answer(503)
        with start() as writer:
            saved = writer.write({})
            Process.do_GET = serve
            saved.result()
        """;
    assertThat(PythonClientTest.outputOf(WITH_A_RUN_FILE + program))
        .containsExactly("1 0 False", "2 0 False", "3 0 False", "4 1 False", "5 0 False");
  }

  @Test
  void withNoRunFileItVouchesForNoTimeInWhichItWaitedToStart() throws IOException {
    String program =
        """
        serve, asked = Process.do_GET, []
        Process.do_GET = lambda self: (asked.append(obligo._now()), serve(self))
        obligo.WallClockWriter(client, "a", "w", heartbeat=100)
        print(obligo._parse_time(position["until"]) >= asked[0])
        """;
    assertThat(PythonClientTest.outputOf(NODE + program)).containsExactly("1 0 False", "True");
  }

  @Test
  void aPostThatIsNotExactStatesItsDigest() throws IOException {
    String program =
        """
        Process.do_POST = lambda self: (print(self.headers["Content-Digest"]), self.rfile.read(3), self.answer(200))
        client.post("a", [{}])
        """;
    assertThat(PythonClientTest.outputOf(NODE + program))
        .containsExactly("sha-256=:yj0WO6sFU4GCciYUBWjzvvfqrBh869doeOC2Pp5EI1Y=:");
  }

  @Test
  void aNewCopyVouchesForAllThePast() throws IOException {
    String program =
        """
        save = Process.do_POST
        Process.do_POST = lambda self: (print("until=2010-" in self.path), save(self))
        file.write_text("new")
        start().write({}).result()
        """;
    assertThat(PythonClientTest.outputOf(WITH_A_RUN_FILE + program))
        .containsExactly("True", "1 0 False", "False", "2 0 False", "False", "3 1 False");
  }

  @Test
  void aLargePostGetsMoreTimeAndThoseAfterASlowOneAreSmaller() throws IOException {
    String program =
        """
        import time
        with obligo.WallClockWriter(client, "a", "w", heartbeat=100) as writer:
            obligo._POST_TIMEOUT_S = 0.05
            open_, sizes = client._open, []
            def slowly(turn, path, query, body, timeout):
                if len(body) > 90_000 and timeout < 0.2:
                    time.sleep(timeout)
                    raise TimeoutError()
                sizes.append(len(body) // 10_000)
                return open_(turn, path, query, body, 100)
            client._open = slowly
            obligo._POST_BYTES_AFTER_A_SLOW_ONE = 20_000
            with writer._changed:  # so that they are a backlog
                saved = [writer.write({"text": "x" * 10_000}) for _ in range(110)]
            saved[-1].result(30)
        print(sizes[0] >= 10, sizes[1])
        """;
    assertThat(PythonClientTest.outputOf(NODE + program)).endsWith("True 2");
  }

  @Test
  void noProcessGetsMoreTimeBeforeAllAreTriedNorEverFromAWriterThatIsNotExact() throws IOException {
    String program =
        """
        import time
        client = obligo.Client([client._urls[0]] * 3, "token")
        writer, timeouts = obligo.Writer(client, "a", "w"), []
        obligo._POST_TIMEOUT_S = obligo._PAUSE_S = 0.01
        def hang(turn, path, query, body, timeout, **headers):
            timeouts.append(timeout)
            time.sleep(timeout)
            raise TimeoutError() if len(timeouts) % 5 else obligo.Refused(400, "")
        client._open, records = hang, [{"text": "x" * 100_000}]
        for post in lambda: client.post("a", records), lambda: writer.post(records, obligo._now()):
            try:
                post()
            except obligo.Refused:
                print(timeouts[-5:])
        """;
    assertThat(PythonClientTest.outputOf(NODE + program))
        .containsExactly("[0.01, 0.01, 0.01, 0.01, 0.01]", "[0.01, 0.01, 0.01, 0.02, 0.02]");
  }

  @Test
  void thousandsOfRefusedWritesInARowStopNoWriter() throws IOException {
    String program =
        """
        with obligo.WallClockWriter(client, "a", "w", heartbeat=100) as writer:
            open_ = client._open
            def refusing(turn, path, query, body, timeout):
                if b"bad" in body:
                    raise obligo.Refused(400, "")
                return open_(turn, path, query, body, timeout)
            client._open = refusing
            with writer._changed:  # so that they are a backlog
                for _ in range(3000):
                    writer.write({"bad": 1})
                good = writer.write({})
        print(good.exception())
        """;
    assertThat(PythonClientTest.outputOf(NODE + program)).endsWith("None");
  }

  @Test
  void aNodeThatCannotNameBadLinesRefusesAWriterBeforeItTakesAnyRecord() throws IOException {
    String program =
        """
        save = Process.do_POST
        Process.do_POST = lambda self: self.answer(400) if "bad=" in self.path else save(self)
        try:
            obligo.WallClockWriter(client, "a", "w")
        except obligo.Refused as refusal:
            print(refusal.status)
        """;
    assertThat(PythonClientTest.outputOf(NODE + program)).containsExactly("400");
  }

  @Test
  void aWriterThatHasClosedCanStillEndAndAForkMayCloseItsCopy() throws IOException {
    String program =
        """
        import os, sys, warnings
        warnings.simplefilter("ignore")
        with obligo.WallClockWriter(client, "a", "w", heartbeat=100) as writer:
            sys.stdout.flush()
            if not os.fork():
                print(writer.close(), flush=True)
                os._exit(0)
            os.wait()
        save = Process.do_POST
        Process.do_POST = lambda self: (print("last=true" in self.path), save(self))
        writer.close(last=True), writer.close(last=True)
        """;
    assertThat(PythonClientTest.outputOf(NODE + program))
        .containsExactly("1 0 False", "None", "2 0 False", "True", "3 0 False");
  }

  @Test
  void aWriterCanCloseForGood() throws IOException {
    String program =
        """
        with obligo.WallClockWriter(client, "a", "w", heartbeat=100) as writer:
            save = Process.do_POST
            Process.do_POST = lambda self: (print("last=true" in self.path), save(self))
            writer.close(last=True)
        """;
    assertThat(PythonClientTest.outputOf(NODE + program))
        .containsExactly("1 0 False", "True", "2 0 False");
  }

  @Test
  void aWriterStopsOnceAnotherProgramHasTakenItsName() throws IOException {
    String program =
        """
        first, second = (obligo.WallClockWriter(client, "a", "w", heartbeat=100) for _ in "12")
        print(first.write({}).exception().status)
        try:
            first.write({})
        except obligo.Refused:
            print("stopped")
        """;
    assertThat(PythonClientTest.outputOf(NODE + program))
        .containsExactly("1 0 False", "2 0 True", "409", "stopped");
  }

  @Test
  void aWriterOfTimedRecordsGoesOnFromItsUntil() throws IOException {
    String program =
        """
        position.update(next=7, until="2030-01-31T12:00:00.000000001Z")
        writer = obligo.Writer(client, "a", "w")
        print(writer.until.isoformat())
        writer.post([{}], writer.until + datetime.timedelta(seconds=1))
        print(obligo.Writer(client, "a", "w").until == writer.until)
        """;
    assertThat(PythonClientTest.outputOf(NODE + program))
        .containsExactly("2030-01-31T12:00:00.000001+00:00", "7 1 False", "True");
  }

  @Test
  void aBadRecordsFutureFailsThoughItsSourceTakesThePost(@TempDir Path folder) throws Exception {
    String program =
        """
        import logging, sys, obligo
        logging.disable()
        with obligo.WallClockWriter(obligo.Client(sys.argv[1:], input()), "a", "w") as writer:
            with writer._changed:  # so that they go in one post
                saved = [writer.write(*({"type": "ask", "id": n} for n in ids)) for ids in ([1, 2], [3, "x"], [], [4])]
                burst = [writer.write({"type": "ask", "id": "x"}) for _ in range(500)]
        print([it.exception() and it.exception().status for it in saved], all(it.exception() for it in burst))
        print("posts", "few" if writer._writer._next < 250 else "many")
        """;
    String source =
        "{'from': 'http', 'at': 'a', 'time': '/ts', 'writers': ['w'], 'exact': true, 'bad': 'gap'}";
    try (LocalServers cluster = LocalServers.withSources(folder, source).startAll()) {
      Process python = start(program, cluster);
      try {
        assertThat(python.inputReader(UTF_8).lines())
            .containsExactly("[None, 400, None, None] True", "posts few");
      } finally {
        python.destroyForcibly();
      }
    }
  }

  /** Gives the program the processes' URLs as its arguments, and the token as its input. */
  private static Process start(String program, LocalServers cluster) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(Installed.program("python3", "python3").toString(), "-B", "-c", program));
    Deployment deployment = cluster.deployment();
    deployment.processes().forEach(it -> command.add(it.url(deployment.settings()).toString()));
    Process python =
        new ProcessBuilder(command)
            .directory(Path.of("..", "client", "python").toFile())
            .redirectErrorStream(true)
            .start();
    python.outputWriter(UTF_8).append(cluster.token + "\n").flush();
    return python;
  }

  @Test
  void verdictsAreRightThroughAFailoverAndUndecidedWhereRecordsMayBeLost(@TempDir Path folder)
      throws Exception {
    String source =
        "{'from': 'http', 'at': 'all', 'time': '/ts', 'unit': 'ms', 'writers': ['w'], 'exact': true}";
    try (LocalServers cluster = LocalServers.withSources(folder, source).startAll()) {
      Process python = start(ON_A_CLUSTER, cluster);
      try {
        assertThat(python.inputReader(UTF_8).readLine()).isEqualTo("trading");
        cluster.stop("a");
        assertThat(python.inputReader(UTF_8).lines())
            .containsExactly(
                "True",
                "[None, 400, None] [('undecided', 1)]",
                "[('undecided', 1)]",
                "[('broken', 1)]");
      } finally {
        python.destroyForcibly();
      }
    }
  }
}
