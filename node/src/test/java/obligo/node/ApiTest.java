package obligo.node;

import static obligo.node.RawHttp.head;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import obligo.client.Endpoints;
import obligo.client.Ledger;
import obligo.formats.BatchBytes;
import obligo.formats.BatchRequest;
import obligo.formats.Json;
import obligo.formats.SchemaJson;
import obligo.formats.VerdictFrame;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.node.deployment.Settings;
import obligo.node.security.Grant;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The statuses of the HTTP API, over TLS. Each test that saves batches has a node to itself. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ApiTest {
  private LocalServers cluster;

  @BeforeAll
  void start(@TempDir Path folder) throws IOException {
    cluster = new LocalServers(folder, Settings.DEFAULT.withClientTls(true)).startAll();
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void aBatchIsAcknowledgedAgainButCannotBeContradictedOrSkipped() {
    String batch = "{'node':'a','epoch':0,'events':[{'type':'ask','id':1}]}";
    String position = "{\"epoch\":1,\"offset\":0}\n";

    assertThat(cluster.post("a", batch).body()).isEqualTo(position);
    assertThat(cluster.post("a", batch).body()).isEqualTo(position);
    assertThat(problem(cluster.post("a", batch.replace("1", "2")), 409).get("epoch").integer())
        .isEqualTo(1);
    problem(cluster.post("a", "{'node':'a','epoch':1}\n{'node':'a','epoch':3}"), 409);

    assertThat(cluster.get("a", "/v1/nodes/a/position").body()).isEqualTo(position);
    assertThat(cluster.get("a", "/metrics").body())
        .contains("obligo_events_total{node=\"a\"} 1.0", "obligo_leading{replica=\"a\"} 1.0");
  }

  @Test
  void theClientSendsTheBinaryFormAndFindsTheLeader() {
    var deployment = cluster.deployment();
    Endpoints endpoints =
        Endpoints.of(List.of(deployment.process("log-0").url(deployment.settings())), cluster.token)
            .trusting(cluster.secrets.authorityCertificate());

    try (Ledger ledger = Ledger.open(endpoints, "b")) {
      assertThat(ledger.seal(List.of(ledger.event("reply").set("id", 1).build())).join().epoch())
          .isEqualTo(1);
    }
  }

  @Test
  void aProcessThatDoesNotLeadSaysWhichDoes() {
    var deployment = cluster.deployment();

    for (String other : List.of("b", "log-1")) {
      HttpResponse<String> answer = cluster.post(other, "{'node':'c','epoch':0}");
      problem(answer, 307);
      assertThat(answer.headers().firstValue("Location"))
          .contains(deployment.process("c").url(deployment.settings()) + "/v1/batches");
    }
  }

  @Test
  void badRequestsSayWhatIsWrong() {
    assertThat(
            problem(cluster.post("c", "{'node':'c','epoch':0,'events':[{'type':'ask'}]}"), 400)
                .get("detail")
                .text())
        .contains("events[0]");
    problem(cluster.post("c", ""), 400);
    problem(cluster.post("c", "{'node':'c','epoch':0}\n{'node':'a','epoch':0}"), 400);
    problem(cluster.post("c", " ".repeat(17 << 20)), 413);
    problem(cluster.get("c", "/v1/verdicts?after=!"), 400);
    assertThat(
            problem(cluster.get("c", "/v1/verdicts?after=c2-zzz.a_zzz.a_"), 410)
                .get("detail")
                .text())
        .contains("not from this log's history");
    problem(cluster.get("c", "/v1/verdicts?node=nobody"), 400);
    problem(cluster.get("c", "/v1/nodes/nobody/position"), 404);
    problem(cluster.get("c", "/v2"), 404);
    problem(cluster.get("c", "/v1/batches"), 405);

    assertThat(cluster.get("c", "/v1/nodes/c/position").body()).startsWith("{\"epoch\":0,");
  }

  @Test
  void aMalformedUrlOrRequestLineGetsAProblemToo() throws IOException {
    for (String request :
        List.of(head("GET /v1/verdicts?after=%zz", cluster.token), "GET\r\n\r\n")) {
      try (RawHttp client = connect("c")) {
        client.send(request).answer().problem(400);
      }
    }
  }

  @Test
  void aRequestForAnotherNodeIsAnsweredWithoutWaitingForItsBody() throws IOException {
    String ledger = cluster.secrets.tokens().issue(new Grant.Ledger("a"));
    String ofC = "{\"node\":\"c\",\"epoch\":0,\"events\":[" + " ".repeat(5000);

    // log-0 has no replica of a or c, and b follows both.
    for (String process : List.of("log-0", "b")) {
      beginBatches(process, "guess", "").problem(401);
      assertThat(beginBatches(process, ledger, "").problem(307)).startsWith("a serves");
      assertThat(beginBatches(process, cluster.token, ofC).problem(307)).startsWith("c serves");
    }
    beginBatches("a", ledger, ofC).problem(403);
  }

  @Test
  void aBodyThatNamesItsNodeLastIsRedirectedWithoutBeingDecoded() {
    String batch = "{'events':[" + "'no event',".repeat(1000) + "0],'epoch':0,'node':'c'}";

    problem(cluster.post("b", batch), 307);
    assertThat(problem(cluster.post("c", batch), 400).get("detail").text()).contains("events[0]");
  }

  @Test
  void aSmallBodyThatWouldDecodeToTooMuchIsRefused() {
    var vocabulary = SchemaJson.fromText(cluster.get("c", "/v1/schema").body());
    Event ask = vocabulary.schema().type(0).blank();
    // Two bytes each. The batch skips ahead, so that it could not be saved in any case.
    Batch batch = Batch.sealed(7, Collections.nCopies(4_000_000, ask));
    byte[] body =
        new BatchRequest(vocabulary).write(2, List.of(new BatchBytes(vocabulary).encode(batch)));
    var request =
        cluster
            .request("c", "/v1/batches", cluster.token)
            .header("Content-Type", BatchRequest.CONTENT_TYPE)
            .POST(HttpRequest.BodyPublishers.ofByteArray(body));

    assertThat(problem(cluster.send(request), 413).get("detail").text()).contains("decoded");
  }

  /** Announces a large body, sends only this much of it, and waits for the answer. */
  private RawHttp.Answer beginBatches(String process, String token, String start)
      throws IOException {
    try (RawHttp client = connect(process)) {
      return client
          .send(head("POST /v1/batches", token, "Content-Length: 16000000") + start)
          .answer();
    }
  }

  private RawHttp connect(String process) throws IOException {
    var address = cluster.deployment().process(process).httpPort().resolve();
    return new RawHttp(
        cluster
            .http
            .sslContext()
            .getSocketFactory()
            .createSocket(address.getAddress(), address.getPort()));
  }

  @Test
  void aBodyOfUnknownLengthIsLimitedToo() {
    var endless =
        HttpRequest.BodyPublishers.ofInputStream(
            () -> new ByteArrayInputStream(new byte[17 << 20]));

    problem(cluster.send(cluster.request("c", "/v1/batches", cluster.token).POST(endless)), 413);
  }

  @Test
  void eachRoleMayDoOnlyItsOwn() throws IOException {
    String ledger = cluster.secrets.tokens().issue(new Grant.Ledger("a"));
    String reader = cluster.secrets.tokens().issue(new Grant.Reader());
    String lost = "/v1/processes/a/lost";

    for (String path :
        List.of("/v1/verdicts", "/v1/status", "/v1/process", "/metrics", "/v1/nodes/c/position")) {
      problem(cluster.send(cluster.request("c", path, "guess")), 401);
      problem(cluster.send(cluster.request("c", path, ledger)), 403);
      assertThat(cluster.send(cluster.request("c", path, reader)).statusCode()).isEqualTo(200);
    }
    problem(cluster.post("c", "{'node':'c','epoch':0}", "guess"), 401);
    problem(cluster.post("c", "{'node':'c','epoch':0}", ledger), 403);
    problem(cluster.post("c", "{'node':'c','epoch':0}", reader), 403);
    problem(
        cluster.send(cluster.request("c", lost, reader).POST(HttpRequest.BodyPublishers.noBody())),
        403);
    problem(cluster.post("a", "{'node':'a','epoch':99}", ledger), 409);
    assertThat(cluster.send(cluster.request("c", "/healthz", "guess")).statusCode()).isEqualTo(200);
  }

  @Test
  void aSubscriptionEndsWhenItsTokenIsRevoked() throws Exception {
    String reader = cluster.secrets.tokens().issue(new Grant.Reader());
    var request =
        cluster
            .request("c", "/v1/verdicts?follow=true", reader)
            .header("Accept", VerdictFrame.CONTENT_TYPE);
    var answer = cluster.http.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
    assertThat(answer.statusCode()).isEqualTo(200);

    cluster.secrets.tokens().revoke(new Grant.Reader());

    assertThatIOException()
        .isThrownBy(
            () -> {
              // Keep-alives come several times a second.
              for (int frames = 0; frames < 100; frames++) {
                var _ = VerdictFrame.read(answer.body());
              }
            });
  }

  @Test
  void aWrongMethodIsToldAllTheRightOnes() {
    var answer = cluster.send(cluster.request("c", "/v1/rules", cluster.token).DELETE());

    problem(answer, 405);
    assertThat(answer.headers().firstValue("Allow")).contains("GET, HEAD, POST");
  }

  @Test
  void aHeadIsAnsweredLikeAGetWithNoBodyAndLeavesItsConnectionUsable() throws IOException {
    try (RawHttp client = connect("c")) {
      for (String path : List.of("/healthz", "/metrics", "/v1/verdicts?follow=true")) {
        client.send(head("HEAD " + path, cluster.token));
      }
      String answers = client.send(head("GET /healthz", "", "Connection: close")).rest();

      assertThat(answers).matches("(HTTP/1.1 200 OK\r\n(.+\r\n)+\r\n){4}ok\n");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "application/x-obligo-verdicts;q=0 | application/x-ndjson",
        "application/x-obligo-verdicts; q=0.5, */* | application/x-ndjson",
        "application/x-obligo-verdicts-2 | application/x-ndjson",
        "*/* | application/x-ndjson",
        "application/x-ndjson;q=0.1, Application/X-Obligo-Verdicts | application/x-obligo-verdicts"
      })
  void theFormOfVerdictsFollowsTheWeightsOfAccept(String accept, String form) {
    var answer =
        cluster.send(cluster.request("c", "/v1/verdicts", cluster.token).header("Accept", accept));

    assertThat(answer.headers().firstValue("Content-Type")).contains(form);
  }

  @Test
  void aClientThatWouldDropItsTokenOnARedirectGetsTheLeadersAnswer() {
    for (String other : List.of("b", "log-1")) {
      var position = cluster.request(other, "/v1/nodes/c/position", cluster.token);
      var skipping =
          cluster
              .request(other, "/v1/batches", cluster.token)
              .POST(HttpRequest.BodyPublishers.ofString("{\"node\":\"c\",\"epoch\":9}"));

      assertThat(cluster.send(position.header("Sec-Fetch-Mode", "cors")).body())
          .isEqualTo("{\"epoch\":0,\"offset\":0}\n");
      Json conflict = problem(cluster.send(skipping.header("Sec-Fetch-Mode", "cors")), 409);
      assertThat(conflict.get("epoch").integer()).isZero();
    }
  }

  @Test
  void aMisspeltRuleIsRefusedRatherThanMetWithSilence() {
    for (String process : List.of("c", "log-0", "log-1")) {
      var answer = cluster.get(process, "/v1/verdicts?rule=answered,answerd");

      assertThat(problem(answer, 400).get("detail").text()).contains("\"answerd\"");
      assertThat(cluster.get(process, "/v1/verdicts?rule=answered").statusCode()).isEqualTo(200);
    }
  }

  private static Json problem(HttpResponse<String> answer, int status) {
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(status);
    assertThat(answer.headers().firstValue("Content-Type")).contains("application/problem+json");
    return Json.parse(answer.body());
  }
}
