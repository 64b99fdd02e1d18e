package obligo.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpRequest;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLDecoder;
import java.time.Duration;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import obligo.node.security.Grant;
import obligo.node.security.Tokens;
import org.jspecify.annotations.Nullable;

/**
 * One request, and the means to answer it. The event loop makes it once its headers have come, and
 * then it belongs to the thread that answers it.
 */
final class Request implements AutoCloseable {
  static final String UNKNOWN_TOKEN = "this token is not known";

  private static final String BEARER = "Bearer ";
  private static final Pattern NOT_ASCII = Pattern.compile("[\\x80-\\xff]");

  /** A larger answer counts as memory of its request until the client has read it. */
  private static final int SMALL_ANSWER_BYTES = 64 << 10;

  private final HttpRequest head;
  private final URI uri;
  private final RequestBody body;
  private final Response response;
  private final Tokens tokens;
  private final @Nullable Grant grant;
  private final @Nullable RequestMemory memory;
  private byte @Nullable [] wholeBody;

  /** Checks the token. Throws a {@link Problem} if the URL is malformed, or there is no memory. */
  Request(HttpRequest head, RequestBody body, Response response, Tokens tokens, TokenQuota quota) {
    this.head = head;
    this.uri = parse(head.uri());
    this.body = body;
    this.response = response;
    this.tokens = tokens;
    this.grant = senderOf(head, tokens).map(Sender::grant).orElse(null);
    this.memory = grant == null ? null : new RequestMemory(quota.capacity(), reserveFrom(quota));
    if (tokenInDoubt().isPresent()) {
      body.keepStart();
    }
  }

  private static URI parse(String target) {
    try {
      return new URI(NOT_ASCII.matcher(target).replaceAll(Request::escaped));
    } catch (URISyntaxException e) {
      throw Problem.badRequest(
          "the URL is malformed at index " + e.getIndex() + ": " + e.getReason());
    }
  }

  /** Netty reads each byte as one character. Escaped, it is read as UTF-8 and can be passed on. */
  private static String escaped(MatchResult oneByte) {
    return "%%%02X".formatted((int) oneByte.group().charAt(0));
  }

  String method() {
    return head.method().name();
  }

  boolean isHead() {
    return method().equals("HEAD");
  }

  String path() {
    return Objects.requireNonNullElse(uri.getPath(), "");
  }

  /** The path and the query, as they were sent. */
  String target() {
    return uri.getRawPath() + (uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery());
  }

  Optional<String> header(String name) {
    return PassedHeaders.valueIn(head.headers(), name);
  }

  /** Whether another process has passed it on, so that it must go no further. */
  boolean relayed() {
    return header(Peers.RELAYED).isPresent();
  }

  /** The address of the client, also if another process has passed its request on. */
  String origin() {
    return header(Peers.ORIGIN)
        .filter(given -> relayed() && given.matches("[0-9A-Za-z.:%]{1,64}"))
        .orElseGet(response::remoteHost);
  }

  /** The query's parameters. The values of one that is repeated are joined with commas. */
  Map<String, String> parameters() {
    Map<String, String> parameters = new LinkedHashMap<>();
    String query = Objects.requireNonNullElse(uri.getRawQuery(), "");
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

  /** Whether the headers promise a body of at most this many bytes. */
  boolean bodyIsAtMost(int bytes) {
    return body.declaredLength() != RequestBody.UNKNOWN_LENGTH && body.declaredLength() <= bytes;
  }

  /** Throws a 413 with this detail if the headers announce a longer body. */
  void requireBodyAtMost(int bytes, String tooLarge) {
    if (body.declaredLength() > bytes) {
      throw Problem.tooLarge(tooLarge);
    }
  }

  /** The first few bytes of the body, or all of it if it is shorter. */
  byte[] bodyPrefix(int bytes) throws IOException {
    var _ = body.await(bytes);
    return body.prefix(bytes);
  }

  /** For what must be known of a body that cannot be read whole. */
  RequestBody rawBody() {
    return body;
  }

  /**
   * See {@link RequestBody#start}. A process that passed it on may have told more than has come.
   */
  RequestBody.Start bodyStart(Duration patience) {
    RequestBody.Start come = body.start(patience);
    try {
      byte[] told = Base64.getDecoder().decode(header(Peers.BODY_START).orElse(""));
      return relayed() && !come.isWhole() && told.length > come.bytes().length
          ? new RequestBody.Start(told, told.length == body.declaredLength())
          : come;
    } catch (IllegalArgumentException _) {
      // No process wrote that header, so it tells nothing.
      return come;
    }
  }

  /** The whole body, for which memory is reserved first. A longer one gets a 413. */
  byte[] body(int maxBytes, String tooLarge) throws IOException {
    if (wholeBody == null) {
      requireBodyAtMost(maxBytes, tooLarge);
      int room =
          bodyIsAtMost(maxBytes) ? (int) body.declaredLength() : RequestBody.READ_AHEAD_BYTES;
      memory().reserve(room);
      // Only a body in chunks can outgrow its room.
      for (int size = body.await(room + 1); size > room; size = body.await(room + 1)) {
        if (size > maxBytes) {
          throw Problem.tooLarge(tooLarge);
        }
        int doubled = Math.min(2 * room, maxBytes);
        memory().reserve(doubled - room);
        room = doubled;
      }
      wholeBody = body.bytes();
    }
    return wholeBody;
  }

  /** Only a request with a known token may hold memory. */
  RequestMemory memory() {
    if (memory == null) {
      throw unauthorized();
    }
    return memory;
  }

  /** Opens a reservation for this request's token. If it is evicted, the connection is closed. */
  TokenQuota.Reservation reserveFrom(TokenQuota quota) {
    return quota.open(token(), response::abort);
  }

  boolean authenticated() {
    return grant != null;
  }

  String token() {
    return bearer().orElseThrow(this::unauthorized);
  }

  Grant grant() {
    if (grant == null) {
      throw unauthorized();
    }
    return grant;
  }

  /** A known token, and what it allows. */
  record Sender(String token, Grant grant) {}

  static Optional<Sender> senderOf(HttpRequest head, Tokens tokens) {
    return bearer(head)
        .flatMap(token -> lookUp(token, tokens).map(grant -> new Sender(token, grant)));
  }

  Optional<String> bearer() {
    return bearer(head);
  }

  private static Optional<String> bearer(HttpRequest head) {
    return Optional.ofNullable(head.headers().get("Authorization"))
        .filter(value -> value.regionMatches(true, 0, BEARER, 0, BEARER.length()))
        .map(value -> value.substring(BEARER.length()).strip());
  }

  private static Optional<Grant> lookUp(String token, Tokens tokens) {
    tokens.refresh();
    return tokens.check(token);
  }

  /** Its token, if this process cannot tell whether that is good. */
  Optional<String> tokenInDoubt() {
    return grant == null ? bearer().filter(tokens::mayBeGood) : Optional.empty();
  }

  private Problem unauthorized() {
    if (tokenInDoubt().isPresent()) {
      // A ledger takes a 401 as final.
      return Problem.unavailable("this process cannot read its file of tokens; its log says why");
    }
    return Problem.unauthorized(
        bearer().isPresent()
            ? UNKNOWN_TOKEN
            : "send the header Authorization: Bearer TOKEN. Many clients drop it when they follow a"
                + " redirect: follow a 307 yourself, or give curl --location-trusted");
  }

  void setHeader(String name, String value) {
    response.setHeader(name, value);
  }

  void json(String text) throws IOException {
    prepareJson(text).send();
  }

  /** An answer whose memory is counted. */
  interface Prepared {
    void send() throws IOException;
  }

  /** For a thread that makes answers one at a time, so that none waits uncounted. */
  Prepared prepareJson(String text) {
    // A text that many requests share is not copied for one that has no room.
    countAnswer(text.length());
    return prepare(200, "application/json", text + "\n");
  }

  /** Takes memory for an answer of this length, or for what it will be made of, or throws a 429. */
  void countAnswer(long bytes) {
    if (bytes > SMALL_ANSWER_BYTES && memory != null) {
      // The text, its bytes, and the socket's copy of them.
      memory.reserveAnswer(3 * bytes);
    }
  }

  void problem(Problem problem) {
    response.send(problem);
  }

  void send(int status, String contentType, String text) throws IOException {
    prepare(status, contentType, text).send();
  }

  Prepared prepare(int status, String contentType, String text) {
    return prepare(status, contentType, text.getBytes(UTF_8));
  }

  Prepared prepare(int status, String contentType, byte[] bytes) {
    if (bytes.length <= SMALL_ANSWER_BYTES || memory == null) {
      return () -> response.send(status, contentType, bytes);
    }
    countAnswer(bytes.length);
    return () -> {
      response.send(status, contentType, bytes);
      response.awaitSent();
    };
  }

  /**
   * Begins an answer of unknown length. If its handler throws, or its token is revoked, the client
   * sees it cut short.
   */
  OutputStream stream(String contentType) {
    return new WhileGranted(response.stream(contentType));
  }

  boolean answered() {
    return response.begun();
  }

  /** Gives back the request's memory. */
  @Override
  public void close() {
    if (memory != null) {
      memory.close();
    }
  }

  /** Checks the token at every write, even an empty one, as an idle subscription makes. */
  private final class WhileGranted extends FilterOutputStream {
    WhileGranted(OutputStream out) {
      super(out);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      var _ = lookUp(token(), tokens).orElseThrow(Request.this::unauthorized);
      out.write(bytes, offset, length);
    }

    @Override
    public void write(int oneByte) throws IOException {
      write(new byte[] {(byte) oneByte}, 0, 1);
    }
  }
}
