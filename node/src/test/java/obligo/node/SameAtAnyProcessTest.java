package obligo.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import obligo.formats.ClockHeaders;
import obligo.node.RawHttp.Answer;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Timetable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A request has the same effect and answer at a leader, at a replica, and at a process with none.
 * The node a takes any writers, b has an exact one, and c takes batches.
 */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SameAtAnyProcessTest {
  private static final List<String> PROCESSES = List.of("a", "b", "c", "log-0", "log-1");

  /** Has a request passed on that would else be redirected. */
  private static final String FETCH = "Sec-Fetch-Mode: cors";

  private LocalServers cluster;

  @BeforeAll
  void start(@TempDir Path folder) throws IOException {
    String sources =
        """
        {'sources': [
          {'from': 'http', 'at': 'a', 'time': '/ts', 'lateness': '1s', 'writers': 'any', 'bad': 'gap'},
          {'from': 'http', 'at': 'b', 'time': '/ts', 'writers': ['w'], 'exact': true}]}
        """;
    Files.writeString(folder.resolve("sources.json"), sources.replace('\'', '"'));
    var timetable = new Timetable(System.currentTimeMillis() / 100, 0, true);
    String rules = LocalServers.RULES + "event sent(dest: node)";
    cluster = new LocalServers(folder, Settings.DEFAULT.withTimetable(timetable), rules).startAll();
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"plain", "zürich.log:7", "z%C3%BCrich", "東京\t1", "a, b; c=\"d\"", ""})
  void aKeyMeansTheSameEverywhere(String key) {
    String record = "{'type': 'ask', 'id': 1, 'ts': '%s'}".formatted(Instant.now());
    List<String> answers =
        PROCESSES.stream()
            .map(it -> ask(it, "POST /v1/nodes/a/events", record, "Idempotency-Key: " + key).body())
            .toList();
    assertThat(answers.getFirst()).contains("\"saved\":1");
    assertThat(answers.subList(1, answers.size())).allMatch(it -> it.contains("\"repeated\":1"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          POST /v1/nodes/a/events                 | Content-Encoding: deflate | x | 400 | only with gzip
          POST /v1/nodes/a/events                 | Content-Encoding: zöpfli  | x | 400 | only with gzip
          POST /v1/nodes/a/events                 | Content-Type: text/ü      | {'type': 'x'} | 200 | passed_over
          POST /v1/nodes/a/events?größe=ß         | A: b | {}  | 400 | u00DF
          POST /v1/nodes/a/events?until=a+b       | A: b | []  | 400 | ISO 8601
          POST /v1/nodes/b/events?writer=w&seq=1  | A: b | {'type': 'sent', 'dest': 'bnak'} | 400 | must name a node
          POST /v1/nodes/b/events?writer=w&seq=9  | A: b | []  | 409 | "next":1
          POST /v1/nodes/b/events?writer=ü&seq=1  | A: b | []  | 400 | writers: w
          GET /v1/nodes/b/writers/w               | A: b | ``  | 200 | "next":1
          GET /v1/nodes/b/writers/jürgen          | A: b | ``  | 404 | u00FCrgen
          GET /v1/nodes/c/position                | A: b | ``  | 200 | offset
          POST /v1/batches | Obligo-Clock-Lead: x    | {'node': 'c', 'epoch': 1} | 400 | whole number
          POST /v1/batches | Obligo-Added-Fields: -1 | {'node': 'c', 'epoch': 1} | 400 | drops
          POST /v1/batches | A: b | {'node': 'c', 'epoch': 1, 'events': [{'type': 'x'}]} | 400 | declared
          POST /v1/nodes/a/skip                   | A: b | {'as': 'gap', 'partition': 0, 'offset': 0} | 400 | topic
          POST /v1/rules                          | A: b | {'ü': 1} | 400 | detail
          POST /v1/routers                        | A: b | {'ü': 1} | 400 | detail
          GET /v1/routers                         | A: b | ``  | 200 | {
          GET /v1/rules                           | A: b | ``  | 200 | version
          GET /v1/rules/9                         | A: b | ``  | 404 | versions 1 to 1
          GET /v1/schema?confirm=true             | A: b | ``  | 200 | dest
          GET /v1/catalog                         | A: b | ``  | 200 | answered
          GET /v1/explain?rule=prüfung&node=a&epoch=99999999999&index=0 | A: b | `` | 404 | u00FCfung
          GET /v1/verdicts?rule=prüfung           | A: b | ``  | 400 | u00FCfung
          GET /v1/failures?rule=prüfung           | A: b | ``  | 400 | u00FCfung
          """)
  void soDoesARequest(String line, String header, String body, int status, String words) {
    Answer first = ask(PROCESSES.getFirst(), line, body, header);
    assertThat(first.status()).as(first.body()).isEqualTo(status);
    assertThat(first.body()).contains(words);
    for (String process : PROCESSES) {
      Answer answer = ask(process, line, body, header);
      assertThat(answer.body()).as(process).isEqualTo(first.body());
      assertThat(answer.headers().keySet()).as(process).isEqualTo(first.headers().keySet());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET /v1/nodes/c/position", "GET /v1/nodes/b/writers/w"})
  void aLedgerOrAWriterHearsTheTimeThroughAnyProcess(String line) {
    assertThat(ask("log-1", line, "", "A: b").headers())
        .containsKey(ClockHeaders.TIME.toLowerCase(Locale.ROOT));
  }

  /** Sends it in UTF-8, until the answer is final. */
  private Answer ask(String process, String line, String body, String header) {
    int length = body.getBytes(UTF_8).length;
    String text =
        RawHttp.head(line, cluster.token, header, FETCH, "Content-Length: " + length)
            + body.replace('\'', '"');
    List<Answer> answers = new ArrayList<>();
    Await.until(
        process + " answers " + line,
        () -> {
          answers.add(send(process, new String(text.getBytes(UTF_8), ISO_8859_1)));
          return Stream.of(429, 503).noneMatch(it -> it == answers.getLast().status());
        });
    return answers.getLast();
  }

  private Answer send(String process, String bytes) {
    URI url = cluster.request(process, "/", cluster.token).build().uri();
    try (var client =
        new RawHttp(
            url.getScheme().equals("https")
                ? cluster
                    .http
                    .sslContext()
                    .getSocketFactory()
                    .createSocket(url.getHost(), url.getPort())
                : new Socket(url.getHost(), url.getPort()))) {
      return client.send(bytes).answer();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
