package obligo.cli.alert;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import obligo.formats.Json;
import org.junit.jupiter.api.Test;

class AlertmanagersTest {
  private static final InstantSource SLOW =
      InstantSource.offset(InstantSource.system(), Duration.ofHours(-1));

  @Test
  void anAlertLastsAsLongByAlertmanagersClockThoughOursIsBehind() throws IOException {
    Json sent = postsOf(List.of(startingAt(SLOW.millis()))).getLast().getFirst();

    assertThat(Instant.parse(sent.get("endsAt").text()))
        .isBetween(Instant.now().plusSeconds(270), Instant.now().plusSeconds(301));
  }

  @Test
  void anAlertThatBeganBeforeOurClockWasSetBackHasBegun() throws IOException {
    Json sent = postsOf(List.of(startingAt(SLOW.millis() + 3_600_000))).getLast().getFirst();

    assertThat(Instant.parse(sent.get("startsAt").text())).isBefore(Instant.now().plusSeconds(1));
  }

  @Test
  void theAlertsOfThousandsOfRulesGoInPostsThatAProxyTakes() throws IOException {
    List<List<Json>> posts = postsOf(Collections.nCopies(2_001, startingAt(SLOW.millis())));

    assertThat(posts).allMatch(it -> it.size() <= 200);
    // The first is sent again, once its answer has shown our clock to be behind.
    assertThat(posts.stream().skip(1).mapToInt(List::size).sum()).isEqualTo(2_001);
  }

  private static Alert startingAt(long startsMs) {
    return new Alert(
        Map.of("alertname", "ObligoRuleBroken"), Map.of(), startsMs, SLOW.millis() + 300_000);
  }

  private static List<List<Json>> postsOf(List<Alert> alerts) throws IOException {
    List<List<Json>> posts = new CopyOnWriteArrayList<>();
    var server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              posts.add(
                  Json.parse(new String(exchange.getRequestBody().readAllBytes(), UTF_8))
                      .elements());
              exchange.sendResponseHeaders(200, -1);
            });
    server.start();
    try (var managers =
        new Alertmanagers(
            List.of("http://127.0.0.1:" + server.getAddress().getPort()), Map.of(), SLOW)) {
      managers.send(alerts);
    } finally {
      server.stop(0);
    }
    return posts;
  }
}
