package obligo.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** An HTTP server on a free port, whose behaviour a test can change as it goes. */
final class StubProcess implements AutoCloseable {
  private static final String TOKEN = "secret";

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final HttpServer server;
  private volatile HttpHandler behaviour;

  StubProcess(HttpHandler behaviour) {
    this.behaviour = behaviour;
    try {
      server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    server.setExecutor(threads);
    server.createContext("/", this::handle);
    server.start();
  }

  static Endpoints endpoints(StubProcess... processes) {
    return Endpoints.of(Arrays.stream(processes).map(StubProcess::url).toList(), TOKEN);
  }

  String url() {
    return "http://localhost:" + server.getAddress().getPort();
  }

  void behave(HttpHandler next) {
    behaviour = next;
  }

  /** What a follower of this process does. */
  HttpHandler redirectHere() {
    return exchange -> {
      exchange.getResponseHeaders().add("Location", url() + exchange.getRequestURI());
      answer(exchange, 307, "{}");
    };
  }

  static void answer(HttpExchange exchange, int status, String body) throws IOException {
    exchange.getRequestBody().readAllBytes();
    exchange.sendResponseHeaders(status, body.getBytes(UTF_8).length);
    exchange.getResponseBody().write(body.getBytes(UTF_8));
  }

  /** Says nothing until the process is closed. */
  static void hang() throws IOException {
    await(new CountDownLatch(1));
  }

  static void await(CountDownLatch latch) throws IOException {
    try {
      latch.await();
    } catch (InterruptedException e) {
      throw new IOException(e);
    }
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }

  private void handle(HttpExchange exchange) throws IOException {
    if (("Bearer " + TOKEN).equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
      behaviour.handle(exchange);
    } else {
      answer(exchange, 401, "{\"detail\": \"no such token\"}");
    }
    exchange.close();
  }
}
