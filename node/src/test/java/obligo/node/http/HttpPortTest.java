package obligo.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static obligo.node.RawHttp.head;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import obligo.node.Await;
import obligo.node.RawHttp;
import obligo.node.Unreadable;
import obligo.node.deployment.Placement;
import obligo.node.deployment.Settings;
import obligo.node.security.Grant;
import obligo.node.security.Identity;
import obligo.node.security.Secrets;
import obligo.node.security.Tokens;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The protocol and the limits of the HTTP port, with small limits and a made-up API. */
@Timeout(60)
class HttpPortTest {
  private static final int CONNECTIONS = 8;
  private static final int MAX_BODY = 3 << 20;
  private static final long MEMORY = 12 << 20;
  private static final Duration SHORT = Duration.ofMillis(600);
  private static final Duration LONG = Duration.ofMinutes(10);
  private static final String HALF_A_REQUEST = "GET / HTTP/1.1\r\n";

  private final List<AutoCloseable> opened = new ArrayList<>();
  private final AtomicLong streamed = new AtomicLong();
  private final CompletableFuture<Void> streamEnded = new CompletableFuture<>();
  private final Semaphore holding = new Semaphore(0);
  private Tokens tokens;
  private String token;
  private String otherToken;
  private int port;

  @BeforeEach
  void issueTokens(@TempDir Path folder) throws IOException {
    tokens = new Secrets(folder).tokens();
    token = tokens.issue(new Grant.Reader());
    otherToken = tokens.issue(new Grant.Reader());
  }

  @AfterEach
  void close() throws Exception {
    for (AutoCloseable each : opened.reversed()) {
      each.close();
    }
  }

  static Stream<Arguments> malformed() {
    return Stream.of(
        Arguments.of("GET /%zz HTTP/1.1\r\n\r\n", 400),
        Arguments.of("GET /?a=% HTTP/1.1\r\n\r\n", 400),
        Arguments.of("nonsense\r\n\r\n", 400),
        Arguments.of("GET / HTTP/1.1\r\nno colon\r\n\r\n", 400),
        Arguments.of("POST / HTTP/1.1\r\nContent-Length: many\r\n\r\n", 400),
        Arguments.of("POST / HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\n", 400),
        Arguments.of("GET /" + "a".repeat(40_000) + " HTTP/1.1\r\n\r\n", 414),
        Arguments.of("GET / HTTP/1.1\r\nA: " + "a".repeat(40_000) + "\r\n\r\n", 431),
        Arguments.of("GET / HTTP/1.1\r\n" + "a:b\r\n".repeat(200) + "\r\n", 431));
  }

  @ParameterizedTest(name = "{index}: {1}")
  @MethodSource("malformed")
  void aMalformedRequestGetsAProblem(String request, int status) throws IOException {
    listen(LONG, LONG);

    connect().send(request).answer().problem(status);
  }

  @Test
  void aBodyInChunksIsReadWholeAndAMalformedChunkGetsAProblem() throws IOException {
    listen(LONG, LONG);
    String chunked = head("POST /echo", token, "Transfer-Encoding: chunked");
    String large = "x".repeat(300_000);
    RawHttp client = connect();

    client.send(chunked + "2\r\nab\r\n%x\r\n%s\r\n0\r\n\r\n".formatted(large.length(), large));
    assertThat(client.answer().body()).isEqualTo("ab" + large);

    client.send(chunked + "zz\r\n").answer().problem(400);
    assertThat(client.rest()).isEmpty();
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrderEvenAfterTheClientHasEndedItsSide() throws IOException {
    listen(LONG, LONG);

    RawHttp client = connect().send(post(token, "1") + post("guess", "2") + post(token, "3"));
    client.send(head("GET /large", token)).endOutput();

    assertThat(client.answer().body()).isEqualTo("1");
    client.answer().problem(401);
    assertThat(client.answer().body()).isEqualTo("3");
    assertThat(client.answer().body().length()).isEqualTo(20 << 20);
    assertThat(client.rest()).isEmpty();
  }

  @Test
  void endlessPipeliningClosesTheConnection() throws IOException {
    listen(LONG, LONG);

    String answers = connect().send("GET / HTTP/1.1\r\n\r\n".repeat(1000)).rest();

    assertThat(answers.lines().filter(line -> line.contains("200 OK"))).hasSizeLessThan(1000);
  }

  @Test
  void aClientThatAsksFirstIsToldToContinueOnlyIfItsBodyIsWanted() throws IOException {
    listen(LONG, LONG);
    String[] asking = {"Content-Length: 2", "Expect: 100-continue"};

    RawHttp known = connect().send(head("POST /echo", token, asking));
    assertThat(known.answer().status()).isEqualTo(100);
    assertThat(known.send("ok").answer().body()).isEqualTo("ok");

    RawHttp stranger = connect().send(head("POST /echo", "guess", asking));
    stranger.answer().problem(401);
    assertThat(stranger.rest()).isEmpty();
  }

  @Test
  void aClientThatSendsAllOfARefusedBodyFirstStillGetsItsAnswer() throws IOException {
    listen(LONG, LONG);
    RawHttp client = connect();

    client.send(post(token, "x".repeat(20 << 20))).answer().problem(413);

    assertThat(client.send(post(token, "next")).answer().body()).isEqualTo("next");
  }

  @Test
  void anOldClientGetsAStreamThatEndsWithTheConnection() throws IOException {
    listen(LONG, LONG);

    RawHttp client = connect().send(head("GET /short", token).replace("1.1", "1.0"));

    assertThat(client.answer().status()).isEqualTo(200);
    assertThat(client.rest()).isEqualTo("all");
  }

  @Test
  void halfSentRequestsGiveWayToNewClientsButKnownClientsDoNot() throws IOException {
    listen(LONG, LONG);
    RawHttp known = served(token);
    RawHttp oldest = connect().send(HALF_A_REQUEST);
    for (int i = 0; i < 4 * CONNECTIONS; i++) {
      connect().send(HALF_A_REQUEST);
    }

    served(token);
    assertThat(oldest.rest()).isEmpty();
    assertThat(known.send(post(token, "still")).answer().body()).isEqualTo("still");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aStrangerEvictsItsOwnConnectionsAndNotThoseOfAnotherAddress() throws IOException {
    listen(LONG, LONG);
    RawHttp slowButHonest = connectFrom("127.0.0.2").send(HALF_A_REQUEST);
    for (int i = 0; i < 4 * CONNECTIONS; i++) {
      assertThat(connect().send(HALF_A_REQUEST + "\r\n").answer().status()).isEqualTo(200);
    }

    assertThat(slowButHonest.send("\r\n").answer().status()).isEqualTo(200);
  }

  @Test
  void aTokenWithTooManyConnectionsLosesItsOwn() throws IOException {
    listen(LONG, LONG);
    RawHttp other = served(otherToken);
    RawHttp oldest = served(token);
    for (int i = 0; i < 2 * CONNECTIONS; i++) {
      served(token);
    }

    assertThat(oldest.rest()).isEmpty();
    assertThat(other.send(post(otherToken, "still")).answer().body()).isEqualTo("still");
  }

  @Test
  void headersThatTrickleInMissTheirDeadline() throws IOException {
    listen(SHORT, LONG);
    RawHttp client = connect().send(HALF_A_REQUEST + "A: ");

    Await.until(
        "it is closed",
        () -> {
          try {
            client.send("a");
            return false;
          } catch (IOException closed) {
            return true;
          }
        });
  }

  @Test
  void aBodyThatStallsGetsA408() throws IOException {
    listen(SHORT, SHORT);

    RawHttp client = connect().send(head("POST /echo", token, "Content-Length: 9") + "half");

    client.answer().problem(408);
    assertThat(client.rest()).isEmpty();
  }

  @Test
  void aReaderThatStopsReadingHoldsUpItsStreamAndIsThenCutOff() throws IOException {
    listen(SHORT, SHORT);

    connect().send(head("GET /endless", token));

    streamEnded.join();
    // What the two sockets' buffers hold.
    assertThat(streamed.get()).isBetween(1L, 32L << 20);
  }

  @Test
  void aStreamThatFailsHasNoLastChunk() throws IOException {
    listen(LONG, LONG);

    RawHttp client = connect().send(head("GET /failing", token));

    assertThat(client.answer().headers()).containsEntry("transfer-encoding", "chunked");
    assertThat(client.rest()).doesNotEndWith("0\r\n\r\n");
    assertThatIOException().isThrownBy(client::answer);
  }

  @Test
  void anOldClientsStreamThatFailsEndsInAReset() throws IOException {
    listen(LONG, LONG);

    try (var client = new Socket(InetAddress.getLoopbackAddress(), port)) {
      client
          .getOutputStream()
          .write(head("GET /failing", token).replace("1.1", "1.0").getBytes(UTF_8));

      assertThatIOException().isThrownBy(client.getInputStream()::readAllBytes);
    }
  }

  @Test
  void overTlsTooOnlyAnOldClientsWholeStreamEndsCleanly(@TempDir Path folder) throws IOException {
    var secrets = new Secrets(folder);
    secrets.certifyMissing(
        Placement.onThisMachine(
                ".",
                List.of("a"),
                Set.of(),
                Settings.DEFAULT.withJournal(Settings.JournalMode.LOCAL))
            .processes());
    Identity identity = Identity.load(secrets, "a");
    listen(LONG, LONG, CONNECTIONS, HttpPort.tls(identity));

    assertThat(readOverTls(identity, "/short")).endsWith("all");
    assertThatIOException().isThrownBy(() -> readOverTls(identity, "/failing"));
  }

  private String readOverTls(Identity identity, String path) throws IOException {
    var sockets = identity.httpsContext().getSocketFactory();
    try (Socket client = sockets.createSocket(InetAddress.getLoopbackAddress(), port)) {
      client
          .getOutputStream()
          .write(head("GET " + path, token).replace("1.1", "1.0").getBytes(UTF_8));
      return new String(client.getInputStream().readAllBytes(), UTF_8);
    }
  }

  @Test
  void aStreamSendsNothingOnceItsTokenIsRevoked() throws IOException {
    listen(LONG, LONG);

    String sent = connect().send(head("GET /revoking", token)).rest();

    assertThat(sent).doesNotContain("secret").doesNotEndWith("0\r\n\r\n");
  }

  @Test
  void aTokenWhoseBodiesFillItsShareLeavesRoomForAnother() throws Exception {
    listen(LONG, LONG);
    String announced = head("POST /hold", token, "Content-Length: " + (2 << 20));
    List<RawHttp> stalled = List.of(connect().send(announced), connect().send(announced));
    holding.acquire(2);
    String large = "x".repeat(1 << 20);

    assertThat(connect().send(announced).answer().problem(429)).contains("12 MiB");
    assertThat(connect().send(post("/count", otherToken, large)).answer().status()).isEqualTo(200);

    for (RawHttp client : stalled) {
      client.close();
    }
    RawHttp again = connect();
    Await.until(
        "the room is back", () -> status(again, post("/count", token, large + large)) == 200);
  }

  @Test
  void manyGreedyTokensGiveWayToOneThatHoldsLess() throws IOException {
    listen(LONG, LONG, 1000);
    for (int i = 0; i < 10; i++) {
      String greedy = tokens.issue(new Grant.Reader());
      // A request that is told to continue has its memory, and keeps it while its body is missing.
      String stalled = head("POST /echo", greedy, "Content-Length: 9", "Expect: 100-continue");
      for (int tries = 0, status = 100; tries < 40 && status == 100; tries++) {
        status = connect().send(stalled).answer().status();
      }
    }

    assertThat(connect().send(post("/count", token, "x".repeat(400_000))).answer().status())
        .isEqualTo(200);
  }

  @Test
  void largeAnswersThatAreNotReadCountAgainstTheirToken() throws IOException {
    listen(LONG, LONG);

    // It is more than the sockets can take.
    RawHttp slow = connect().send(head("GET /large", token));
    assertThat(slow.status()).isEqualTo(200);
    RawHttp next = connect();

    next.send(head("GET /large", token)).answer().problem(429);
    served(otherToken);
    slow.close();
    Await.until("the room is back", () -> status(next, post(token, "")) == 200);
  }

  @Test
  void whileTheTokensCannotBeReadAClientIsToldToTryAgain() throws IOException {
    listen(LONG, LONG);
    RawHttp client = connect();

    Unreadable.during(
        tokens.file(), () -> assertThat(status(client, post(token, ""))).isEqualTo(503));

    assertThat(status(client, post(token, ""))).isEqualTo(200);
    assertThat(status(client, post("guess", ""))).isEqualTo(401);
  }

  private void listen(Duration anonymous, Duration known) {
    listen(anonymous, known, CONNECTIONS);
  }

  private void listen(Duration anonymous, Duration known, int connections) {
    listen(anonymous, known, connections, null);
  }

  private void listen(
      Duration anonymous, Duration known, int connections, @Nullable SslContext tls) {
    var limits = new HttpLimits(connections, connections, anonymous, known, known, MEMORY);
    var http = new HttpPort(limits, tokens, this::answer);
    opened.add(http);
    var bound = http.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), tls);
    port = ((InetSocketAddress) bound.channel().localAddress()).getPort();
  }

  private void answer(Request request) throws IOException {
    try {
      switch (request.path()) {
        case "/echo" -> text(request, new String(request.body(MAX_BODY, "too large"), UTF_8));
        case "/count" -> text(request, "" + request.body(MAX_BODY, "too large").length);
        case "/hold" -> {
          request.memory().reserve(2 << 20);
          holding.release();
          var _ = request.bodyPrefix(1);
        }
        case "/large" -> text(request, "x".repeat(20 << 20));
        case "/short" -> request.stream("text/plain").write("all".getBytes(UTF_8));
        case "/endless" -> streamForEver(request.stream("text/plain"));
        case "/revoking" -> {
          OutputStream out = request.stream("text/plain");
          var _ = tokens.revoke(new Grant.Reader());
          out.write("secret".getBytes(UTF_8));
        }
        case "/failing" -> {
          request.stream("text/plain").write(new byte[100_000]);
          throw new IOException("planted by a test");
        }
        default -> text(request, "ok");
      }
    } catch (Problem problem) {
      if (request.answered()) {
        throw new IOException(problem);
      }
      request.problem(problem);
    }
  }

  private static void text(Request request, String text) throws IOException {
    request.send(200, "text/plain", text);
  }

  private void streamForEver(OutputStream out) throws IOException {
    try {
      while (streamed.get() < 1L << 30) {
        out.write(new byte[1 << 16]);
        streamed.addAndGet(1 << 16);
      }
    } finally {
      streamEnded.complete(null);
    }
  }

  private static String post(String bearer, String body) {
    return post("/echo", bearer, body);
  }

  private static String post(String path, String bearer, String body) {
    return head("POST " + path, bearer, "Content-Length: " + body.length()) + body;
  }

  private static int status(RawHttp client, String request) {
    try {
      return client.send(request).answer().status();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private RawHttp served(String bearer) throws IOException {
    RawHttp client = connect();
    assertThat(status(client, post(bearer, ""))).isEqualTo(200);
    return client;
  }

  private RawHttp connect() throws IOException {
    return connectFrom("127.0.0.1");
  }

  private RawHttp connectFrom(String address) throws IOException {
    var client =
        new RawHttp(
            new Socket(InetAddress.getLoopbackAddress(), port, InetAddress.getByName(address), 0));
    opened.add(client);
    return client;
  }
}
