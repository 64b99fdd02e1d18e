package obligo.testbed.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Callable;

/** Posts its events as they fall due. If a post fails, it sends the same to the next process. */
final class ServiceInstance implements Callable<Long> {
  private static final int MOST_LINES = 4000;
  private static final int LINGER_MS = 20;
  private static final int TIMEOUT_MS = 3000;

  private record Due(long timeNs, long order) {}

  private final Orders orders;
  private final int service;
  private final int instance;
  private final List<URI> processes;
  private final String token;
  private int process;

  ServiceInstance(Orders orders, int service, int instance, List<URI> processes, String token) {
    this.orders = orders;
    this.service = service;
    this.instance = instance;
    this.processes = processes;
    this.token = token;
    process = service;
  }

  /** Returns the longest that an event waited for its acknowledgement, in the run's second half. */
  @Override
  public Long call() throws InterruptedException {
    Queue<Due> unsent = new PriorityQueue<>(Comparator.comparingLong(Due::timeNs));
    long longestMs = 0;
    for (long next = 0; next < orders.count() || !unsent.isEmpty(); ) {
      long nowNs = System.currentTimeMillis() * 1_000_000;
      for (; next < orders.count() && orders.timeNs(0, next) <= nowNs; next++) {
        if (orders.reaches(service, next) && orders.instance(service, next) == instance) {
          for (long timeNs : orders.sendingTimesNs(service, next)) {
            unsent.add(new Due(timeNs, next));
          }
        }
      }
      long oldestNs = unsent.isEmpty() ? nowNs : Math.min(nowNs, unsent.element().timeNs);
      var body = new StringBuilder();
      int lines = 0;
      for (; lines < MOST_LINES && !unsent.isEmpty() && unsent.element().timeNs <= nowNs; lines++) {
        body.append(orders.line(service, unsent.remove().order));
      }
      post(body.toString());
      if (next > orders.count() / 2) {
        longestMs = Math.max(longestMs, System.currentTimeMillis() - oldestNs / 1_000_000);
      }
      Thread.sleep(
          Math.max(
              0,
              lines < MOST_LINES
                  ? LINGER_MS - (System.currentTimeMillis() - nowNs / 1_000_000)
                  : 0));
    }
    return longestMs;
  }

  void post(String lines) throws InterruptedException {
    while (!tryToPost(lines.getBytes(UTF_8))) {
      process = (process + 1) % processes.size();
      Thread.sleep(LINGER_MS);
    }
  }

  private boolean tryToPost(byte[] body) {
    String path =
        "/v1/nodes/%s/events?writer=w%d".formatted(Orders.SERVICES.get(service), instance);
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
