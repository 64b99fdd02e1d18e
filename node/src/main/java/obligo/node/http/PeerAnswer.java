package obligo.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Another process's answer, whose body is not read until there is memory for it. */
record PeerAnswer(int status, Map<String, String> headers, long length, InputStream body)
    implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PeerAnswer.class);
  private static final int MOST_BYTES = 1 << 30;

  /** Stands for a process that is down. */
  static PeerAnswer unavailable() {
    return empty(503);
  }

  private static PeerAnswer empty(int status) {
    return new PeerAnswer(status, Map.of(), 2, new ByteArrayInputStream("{}".getBytes(UTF_8)));
  }

  /** Waits for the status and the headers. */
  static PeerAnswer of(HttpURLConnection connection) throws IOException {
    int status = connection.getResponseCode();
    InputStream body = status == 200 ? connection.getInputStream() : connection.getErrorStream();
    return body == null
        ? empty(status)
        : new PeerAnswer(
            status, PassedHeaders.ofTheAnswer(connection), connection.getContentLengthLong(), body);
  }

  /**
   * Empty if the body does not all come, or has no length, which only a stream of verdicts lacks.
   *
   * @param count is first told the body's length, and may throw
   */
  Optional<byte[]> read(LongConsumer count) {
    if (length < 0 || length > MOST_BYTES) {
      return Optional.empty();
    }
    count.accept(length);
    byte[] bytes = new byte[(int) length];
    try {
      return body.readNBytes(bytes, 0, bytes.length) == length
          ? Optional.of(bytes)
          : Optional.empty();
    } catch (IOException down) {
      // The caller treats it as a process that does not answer.
      return Optional.empty();
    }
  }

  Optional<String> text(LongConsumer count) {
    return read(count).map(bytes -> new String(bytes, UTF_8));
  }

  /** Gives it to the client as it is. */
  void passTo(Request request) throws IOException {
    byte[] bytes =
        read(request::countAnswer)
            .orElseThrow(() -> Problem.unavailable("the answer was cut short; ask again"));
    String type = status == 200 ? "application/json" : "application/problem+json";
    headers.forEach(request::setHeader);
    request.prepare(status, type, bytes).send();
  }

  /** The connection is kept only if little or nothing of the body is left. */
  @Override
  public void close() {
    try {
      body.close();
    } catch (IOException e) {
      LOG.debug("A connection to another process did not close well", e);
    }
  }
}
