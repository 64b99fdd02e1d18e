package obligo.testbed.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Instant;
import java.util.List;

/** If a post fails, it sends the same to the next process. */
final class HttpShipper implements Shipper {
  private static final int PAUSE_MS = 20;
  private static final int TIMEOUT_MS = 3000;

  private final int service;
  private final int instance;
  private final List<URI> processes;
  private final String token;
  private int process;

  HttpShipper(int service, int instance, List<URI> processes, String token) {
    this.service = service;
    this.instance = instance;
    this.processes = processes;
    this.token = token;
    process = service;
  }

  @Override
  public void post(String lines) throws InterruptedException {
    String until = lines.isEmpty() ? "&until=" + Instant.now() : "";
    while (!tryToPost(lines.getBytes(UTF_8), until)) {
      process = (process + 1) % processes.size();
      Thread.sleep(PAUSE_MS);
    }
  }

  private boolean tryToPost(byte[] body, String until) {
    String path =
        "/v1/nodes/%s/events?writer=w%d%s".formatted(Orders.SERVICES.get(service), instance, until);
    try {
      var connection =
          (HttpURLConnection)
              processes.get(process).resolve(path).toURL().openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout(TIMEOUT_MS);
      connection.setReadTimeout(TIMEOUT_MS);
      connection.setRequestProperty("Authorization", "Bearer " + token);
      connection.setDoOutput(true);
      connection.getOutputStream().write(body);
      int status = connection.getResponseCode();
      try (InputStream answer =
          status == 200 ? connection.getInputStream() : connection.getErrorStream()) {
        assertThat(status).as(new String(answer.readAllBytes(), UTF_8)).isIn(200, 429, 503);
      }
      return status == 200;
    } catch (IOException _) {
      return false;
    }
  }
}
