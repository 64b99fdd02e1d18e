package obligo.node.http;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import obligo.formats.CursorRefused;
import obligo.formats.Json;
import obligo.model.Position;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** An answer other than success, thrown to be sent as {@code application/problem+json}. */
final class Problem extends RuntimeException {
  private static final Map<String, String> RETRY = Map.of("Retry-After", "1");

  private final int status;
  private final String title;
  private final Map<String, String> headers;

  /** Writes what it has beyond a title, a status and a detail. */
  private final Consumer<JsonGenerator> members;

  private Problem(
      int status,
      String title,
      String detail,
      Map<String, String> headers,
      @Nullable Consumer<JsonGenerator> members) {
    super(detail, null, false, false);
    this.status = status;
    this.title = title;
    this.headers = headers;
    this.members = members == null ? _ -> {} : members;
  }

  static Problem moved(String detail, URI location) {
    return new Problem(
        307, "Temporary Redirect", detail, Map.of("Location", location.toString()), null);
  }

  static Problem badRequest(String detail) {
    return new Problem(400, "Bad Request", detail, Map.of(), null);
  }

  static Problem badLines(String detail, int[] lines) {
    return new Problem(
        400,
        "Bad Request",
        detail,
        Map.of(),
        out -> out.writeName("bad_lines").writeArray(lines, 0, lines.length));
  }

  static Problem unauthorized(String detail) {
    return new Problem(401, "Unauthorized", detail, Map.of("WWW-Authenticate", "Bearer"), null);
  }

  static Problem forbidden(String detail) {
    return new Problem(403, "Forbidden", detail, Map.of(), null);
  }

  static Problem notFound(String detail) {
    return new Problem(404, "Not Found", detail, Map.of(), null);
  }

  static Problem wrongMethod(List<String> allowed) {
    return new Problem(
        405,
        "Method Not Allowed",
        "use " + String.join(" or ", allowed),
        Map.of("Allow", String.join(", ", allowed)),
        null);
  }

  static Problem timeout(String detail) {
    return new Problem(408, "Request Timeout", detail, Map.of(), null);
  }

  static Problem lineTooLong(String detail) {
    return new Problem(414, "URI Too Long", detail, Map.of(), null);
  }

  static Problem headersTooLarge(String detail) {
    return new Problem(431, "Request Header Fields Too Large", detail, Map.of(), null);
  }

  static Problem conflict(String detail, @Nullable Position next) {
    return new Problem(
        409, "Conflict", detail, Map.of(), next == null ? null : out -> write(next, out));
  }

  /** A conflict whose further members say where an exact writer goes on. */
  static Problem outOfTurn(String detail, Consumer<JsonGenerator> members) {
    return new Problem(409, "Conflict", detail, Map.of(), members);
  }

  private static void write(Position next, JsonGenerator out) {
    out.writeNumberProperty("epoch", next.epoch()).writeNumberProperty("offset", next.offset());
  }

  static Problem gone(String detail) {
    return new Problem(CursorRefused.STATUS, "Gone", detail, Map.of(), null);
  }

  static Problem tooLarge(String detail) {
    return new Problem(413, "Content Too Large", detail, Map.of(), null);
  }

  static Problem overLimit(String limit, String detail, Position next) {
    return new Problem(
        413,
        "Content Too Large",
        detail,
        Map.of(),
        out -> write(next, out.writeStringProperty("limit", limit)));
  }

  static Problem busy(String detail) {
    return new Problem(429, "Too Many Requests", detail, RETRY, null);
  }

  static Problem internal() {
    return new Problem(500, "Internal Server Error", "the process's log says more", Map.of(), null);
  }

  static Problem unavailable(String detail) {
    return new Problem(503, "Service Unavailable", detail, RETRY, null);
  }

  /** For another process, which passes the reason on to its reader. */
  static Problem halted(String detail) {
    return new Problem(503, "Service Unavailable", detail, Map.of(Peers.HALTED, "true"), null);
  }

  /** Where a redirect points. */
  Optional<URI> location() {
    return Optional.ofNullable(headers.get("Location")).map(URI::create);
  }

  int status() {
    return status;
  }

  Map<String, String> headers() {
    return headers;
  }

  String json() {
    return json(Map.of());
  }

  /** With these members besides its own. */
  String json(Map<String, Integer> more) {
    return Json.write(
        out -> {
          out.writeStartObject()
              .writeStringProperty("title", title)
              .writeNumberProperty("status", status)
              .writeStringProperty("detail", getMessage());
          members.accept(out);
          more.forEach(out::writeNumberProperty);
          out.writeEndObject();
        });
  }
}
