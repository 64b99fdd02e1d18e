package obligo.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URLDecoder;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import obligo.node.security.Grant;
import obligo.node.security.Tokens;
import org.jspecify.annotations.Nullable;

/** One request, and the means to answer it. */
final class Request {
  private static final String BEARER = "Bearer ";
  private static final Duration BETWEEN_CHECKS = Duration.ofSeconds(1);

  private final HttpExchange exchange;
  private final Tokens tokens;
  private @Nullable Grant grant;

  Request(HttpExchange exchange, Tokens tokens) {
    this.exchange = exchange;
    this.tokens = tokens;
  }

  String method() {
    return exchange.getRequestMethod();
  }

  String path() {
    return Objects.requireNonNullElse(exchange.getRequestURI().getPath(), "");
  }

  /** The path and the query, as they were sent. */
  String target() {
    String query = exchange.getRequestURI().getRawQuery();
    return exchange.getRequestURI().getRawPath() + (query == null ? "" : "?" + query);
  }

  Optional<String> header(String name) {
    return Optional.ofNullable(exchange.getRequestHeaders().getFirst(name));
  }

  /** Whether another process has passed it on, so that it must go no further. */
  boolean relayed() {
    return header(Peers.RELAYED).isPresent();
  }

  /** The query's parameters. The values of one that is repeated are joined with commas. */
  Map<String, String> parameters() {
    Map<String, String> parameters = new LinkedHashMap<>();
    String query = Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), "");
    for (String pair : query.split("&", -1)) {
      if (!pair.isEmpty()) {
        String[] parts = pair.split("=", 2);
        parameters.merge(
            URLDecoder.decode(parts[0], UTF_8),
            parts.length == 1 ? "" : URLDecoder.decode(parts[1], UTF_8),
            (one, other) -> one + "," + other);
      }
    }
    return parameters;
  }

  InputStream body() {
    return exchange.getRequestBody();
  }

  String token() {
    return header("Authorization")
        .filter(value -> value.regionMatches(true, 0, BEARER, 0, BEARER.length()))
        .map(value -> value.substring(BEARER.length()).strip())
        .orElseThrow(() -> Problem.unauthorized("send the header Authorization: Bearer TOKEN"));
  }

  Grant grant() {
    if (grant == null) {
      grant = checkToken();
    }
    return grant;
  }

  private Grant checkToken() {
    tokens.refresh();
    return tokens.check(token()).orElseThrow(() -> Problem.unauthorized("this token is not known"));
  }

  void setHeader(String name, String value) {
    exchange.getResponseHeaders().set(name, value);
  }

  void json(String text) throws IOException {
    send(200, "application/json", text + "\n");
  }

  void problem(Problem problem) throws IOException {
    problem.headers().forEach(exchange.getResponseHeaders()::set);
    send(problem.status(), "application/problem+json", problem.json() + "\n");
  }

  void send(int status, String contentType, String text) throws IOException {
    byte[] body = text.getBytes(UTF_8);
    boolean head = method().equals("HEAD");
    exchange.getResponseHeaders().set("Content-Type", contentType);
    exchange.sendResponseHeaders(status, head ? -1 : body.length);
    if (!head) {
      exchange.getResponseBody().write(body);
    }
  }

  /**
   * Begins an answer of unknown length. If its handler throws, or its token is revoked, the client
   * sees it cut short.
   */
  OutputStream stream(String contentType) throws IOException {
    exchange.getResponseHeaders().set("Content-Type", contentType);
    exchange.sendResponseHeaders(200, 0);
    return new WhileGranted(exchange.getResponseBody());
  }

  boolean answered() {
    return exchange.getResponseCode() > 0;
  }

  private final class WhileGranted extends FilterOutputStream {
    private long checkedNanos = System.nanoTime();

    WhileGranted(OutputStream out) {
      super(out);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      if (System.nanoTime() - checkedNanos > BETWEEN_CHECKS.toNanos()) {
        var _ = checkToken();
        checkedNanos = System.nanoTime();
      }
      out.write(bytes, offset, length);
    }

    @Override
    public void write(int oneByte) throws IOException {
      write(new byte[] {(byte) oneByte}, 0, 1);
    }
  }
}
