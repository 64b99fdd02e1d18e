package obligo.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http.HttpHeaders;
import java.net.HttpURLConnection;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import obligo.formats.BatchRequest;
import obligo.formats.ClockHeaders;

/** The headers that go on with a request that is passed to another process, and with its answer. */
final class PassedHeaders {
  /** All that change what a post does. */
  private static final List<String> OF_A_REQUEST =
      List.of(
          "Content-Type",
          "Content-Encoding",
          ContentDigest.HEADER,
          EventPosts.KEY,
          EventPosts.OVERTAKES,
          ClockHeaders.LEAD,
          BatchRequest.FIELDS_KEPT,
          BatchRequest.PIPELINED);

  private static final List<String> OF_AN_ANSWER = List.of(ClockHeaders.TIME, "WWW-Authenticate");

  /**
   * Comes before the name of a header whose value is in base 64. Netty reads each byte as one
   * character, and the JDK would write two for any that is not ASCII.
   */
  private static final String ENCODED = "Obligo-Encoded-";

  private PassedHeaders() {}

  static void copy(Request request, HttpURLConnection to) {
    for (String name : OF_A_REQUEST) {
      request.header(name).ifPresent(value -> set(name, value, to));
    }
  }

  private static void set(String name, String value, HttpURLConnection to) {
    if (value.chars().allMatch(it -> it >= ' ' && it <= '~')) {
      to.setRequestProperty(name, value);
    } else {
      to.setRequestProperty(
          ENCODED + name, Base64.getEncoder().encodeToString(value.getBytes(ISO_8859_1)));
    }
  }

  /** A header as the client sent it, whether or not another process has passed it on. */
  static Optional<String> valueIn(HttpHeaders headers, String name) {
    return Optional.ofNullable(OF_A_REQUEST.contains(name) ? headers.get(ENCODED + name) : null)
        .map(PassedHeaders::decoded)
        .or(() -> Optional.ofNullable(headers.get(name)));
  }

  private static String decoded(String value) {
    try {
      return new String(Base64.getDecoder().decode(value), ISO_8859_1);
    } catch (IllegalArgumentException _) {
      throw Problem.badRequest("a header that begins with " + ENCODED + " is only for processes");
    }
  }

  static Map<String, String> ofTheAnswer(HttpURLConnection connection) {
    Map<String, String> headers = new HashMap<>();
    for (String name : OF_AN_ANSWER) {
      Optional.ofNullable(connection.getHeaderField(name)).ifPresent(it -> headers.put(name, it));
    }
    return headers;
  }
}
