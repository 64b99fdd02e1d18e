package obligo.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import obligo.engine.Tuning;
import obligo.node.deployment.Settings;
import obligo.node.security.Grant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** How a process says "not now", and how an operator ends a wait. */
@Timeout(180)
class RefusalsTest {
  private static final Tuning SHORT_HISTORY_AND_LAG = Tuning.DEFAULT;
  private static final int BODY_BYTES = 16 << 20;

  /** One more than the largest heap has room for. */
  private static final int FLOOD_BODIES = 17;

  private LocalServers cluster;
  private int nextEpoch;

  @BeforeEach
  void plan(@TempDir Path folder) throws IOException {
    cluster = new LocalServers(folder, Settings.DEFAULT.withTuning(SHORT_HISTORY_AND_LAG));
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void ingestGoesOnHoweverMuchWaitsForASilentLedger() {
    cluster.startAll();

    // That is thousands of times as many as it keeps in memory.
    Await.until("a takes a batch", () -> sendNext(1, 10).statusCode() == 200);
    while (nextEpoch < 400) {
      assertThat(sendNext(20, 10).statusCode()).isEqualTo(200);
    }
    Await.until(
        "they wait for b",
        () -> cluster.status("c").nodes().get(1).waiting().getOrDefault("answered", 0L) >= 3_900);
    assertThat(cluster.status("c").nodes().get(1).waiting().get("answered"))
        .isBetween(150L, 10L * nextEpoch);
    save("b", "{'node':'b','epoch':0,'through':10000}");

    Await.until("a takes more", () -> sendNext(1, 10).statusCode() == 200);
    Await.until("all is settled", () -> cluster.status("c").settled());
    assertThat(cluster.get("c", "/v1/verdicts").body().lines()).hasSize(10 * nextEpoch);
    assertThat(cluster.status("c").nodes().get(1).waiting()).isEmpty();
  }

  @Test
  void aLedgerCannotRunEverFurtherAheadOfItsMonitor() throws IOException {
    // An event then costs far more to monitor than to save, on any machine.
    Files.writeString(
        cluster.file.resolveSibling("rules.obl"),
        IntStream.range(0, 300)
            .mapToObj("rule r%1$d on q: ask at a expect not reply(id == %1$d) at here\n"::formatted)
            .collect(joining()),
        StandardOpenOption.APPEND);
    cluster.startAll();
    save("b", "{'node':'b','epoch':0,'close':true}");

    Await.until("a refuses", () -> isBusy(sendNext(200, 5), "epochs behind its ledger"));
    Await.until("a takes more", () -> sendNext(1, 0).statusCode() == 200);
  }

  @Test
  void aFloodIsRefusedUntilItEnds() throws IOException {
    cluster.startAll();
    List<Socket> flood = new ArrayList<>();
    try {
      Await.until(
          "a refuses",
          () -> {
            topUp(flood);
            return fillsUp();
          });
    } finally {
      for (Socket socket : flood) {
        socket.close();
      }
    }

    Await.until("a takes more", () -> sendNext(1, 1).statusCode() == 200);
  }

  @Test
  void aRestartedReplicaWaitsForADeadOneUntilAnOperatorGivesUp() throws IOException {
    cluster.startAll();
    save("a", "{'node':'a','epoch':0}");
    cluster.stop("c");
    cluster.stop("a");
    cluster.start("a");
    String reader = cluster.secrets.tokens().issue(new Grant.Reader());

    assertThat(giveUp("c", reader)).isEqualTo(403);
    assertThat(giveUp("nobody", cluster.token)).isBetween(400, 404);
    assertThat(cluster.post("a", "{'node':'a','epoch':1}").statusCode()).isNotEqualTo(200);
    assertThat(giveUp("c", cluster.token)).isEqualTo(200);

    Await.until(
        "a's next epoch is saved",
        () ->
            cluster.post("a", "{'node':'a','epoch':1}").statusCode() == 200
                || cluster.post("b", "{'node':'a','epoch':1}").statusCode() == 200);
  }

  private int giveUp(String process, String token) {
    var request = cluster.request("a", "/v1/processes/" + process + "/lost", token);
    return cluster.send(request.POST(HttpRequest.BodyPublishers.noBody())).statusCode();
  }

  private void save(String process, String batch) {
    Await.until(batch + " is saved", () -> cluster.post(process, batch).statusCode() == 200);
  }

  private HttpResponse<String> sendNext(int epochs, int asks) {
    String events =
        IntStream.range(0, asks)
            .mapToObj("{'type':'ask','id':%d}"::formatted)
            .collect(joining(","));
    var answer =
        cluster.post(
            "a",
            IntStream.range(nextEpoch, nextEpoch + epochs)
                .mapToObj(epoch -> "{'node':'a','epoch':%d,'events':[%s]}".formatted(epoch, events))
                .collect(joining("\n")));
    nextEpoch += answer.statusCode() == 200 ? epochs : 0;
    return answer;
  }

  private static boolean isBusy(HttpResponse<String> answer, String why) {
    return answer.statusCode() == 429
        && answer.headers().firstValue("Retry-After").isPresent()
        && answer.body().contains(why);
  }

  /** A body that is as large as any of the flood's finds no room. */
  private boolean fillsUp() {
    return isBusy(cluster.post("a", " ".repeat(BODY_BYTES - 1)), "hold its share");
  }

  /** Two bodies that reach for the last room at once may both be refused, and then hold none. */
  private void topUp(List<Socket> flood) {
    long refused = refusals();
    try {
      while (flood.size() - refused < FLOOD_BODIES) {
        flood.add(stallInABody());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private long refusals() {
    String series = "obligo_refused_requests_total{status=\"429\"} ";
    return cluster
        .get("a", "/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith(series))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(series.length())))
        .sum();
  }

  private Socket stallInABody() throws IOException {
    int port = cluster.deployment().process("a").ports().http();
    var socket = new Socket(InetAddress.getLoopbackAddress(), port);
    String head =
        "POST /v1/batches HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
            .formatted(cluster.token, BODY_BYTES);
    socket.getOutputStream().write(head.getBytes(US_ASCII));
    socket.getOutputStream().write(new byte[BODY_BYTES - 1]);
    return socket;
  }
}
