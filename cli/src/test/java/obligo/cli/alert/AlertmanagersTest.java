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
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import obligo.formats.Json;
import org.junit.jupiter.api.Test;

class AlertmanagersTest {
  @Test
  void anAlertLastsAsLongByAlertmanagersClockThoughOursIsBehind() throws IOException {
    var last = new AtomicReference<>("");
    var server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              last.set(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
              exchange.sendResponseHeaders(200, -1);
            });
    server.start();
    var slow = InstantSource.offset(InstantSource.system(), Duration.ofHours(-1));
    try (var managers =
        new Alertmanagers(
            List.of("http://127.0.0.1:" + server.getAddress().getPort()), Map.of(), slow)) {
      managers.send(
          List.of(
              new Alert(
                  Map.of("alertname", "ObligoRuleBroken"),
                  Map.of(),
                  slow.millis(),
                  slow.millis() + 300_000)));
    } finally {
      server.stop(0);
    }

    assertThat(
            Instant.parse(
                Json.parse(String.valueOf(last.get())).elements().getFirst().get("endsAt").text()))
        .isBetween(Instant.now().plusSeconds(270), Instant.now().plusSeconds(301));
  }
}
