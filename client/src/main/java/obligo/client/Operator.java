package obligo.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import obligo.formats.SchemaJson;
import obligo.formats.Vocabulary;

/**
 * Plain requests with text for an answer, to whichever process will take them. Each throws {@link
 * Refused} or {@link Unavailable} unless it succeeds. Threads may share one.
 */
public final class Operator {
  private static final Duration GET_SILENCE = Duration.ofSeconds(3);
  private static final Duration POST_SILENCE = Duration.ofSeconds(60);

  private final Endpoints endpoints;

  /** Where the last request ended. A few silent processes can use up all of one's patience. */
  private volatile URI next;

  public Operator(Endpoints endpoints) {
    this.endpoints = endpoints;
    this.next = endpoints.urls().get(0);
  }

  /** Gets a path, which may have a query, such as {@code /v1/nodes/r000/position}. */
  public String get(String path) {
    return get(path, GET_SILENCE);
  }

  /** Gets a path whose answer may take this long to begin. */
  public String get(String path, Duration silence) {
    return text(Call.repeatable(path, endpoints.request(), silence));
  }

  /**
   * The same for a path that every process serves. After that silence it turns to any that shows a
   * sign of life, however many silent ones lie between.
   */
  public String getFromAnyAlive(String path, Duration silence) {
    return text(Call.repeatable(path, endpoints.request(), silence).probing("/v1/schema"));
  }

  /** Posts JSON. It is sent again only if it is known not to have been taken. */
  public String post(String path, String json) {
    var request =
        endpoints
            .request()
            .header("Content-Type", "application/json")
            .POST(BodyPublishers.ofString(json));
    return text(Call.once(path, request, POST_SILENCE));
  }

  /** Reads the body of an answer. It is called again, from the start, if that is cut short. */
  @FunctionalInterface
  public interface Download<T> {
    T read(InputStream body) throws IOException;
  }

  /** Posts nothing to a path that may be asked again, and whose answer is too long to hold. */
  public <T> T download(String path, Download<T> reader) {
    var call =
        Call.repeatable(path, endpoints.request().POST(BodyPublishers.noBody()), POST_SILENCE);
    return new Seeker(endpoints).call(call, endpoints.patience(), reader::read);
  }

  /** Posts a body that may be taken twice, to a process that may be silent for so long. */
  public String postRepeatable(String path, String contentType, byte[] body, Duration silence) {
    var request =
        endpoints
            .request()
            .header("Content-Type", contentType)
            .POST(BodyPublishers.ofByteArray(body));
    return text(Call.repeatable(path, request, silence));
  }

  public Vocabulary vocabulary() {
    return SchemaJson.fromText(get("/v1/schema"));
  }

  /** The same as the control log has it now, which the process that is asked may not yet. */
  public Vocabulary confirmedVocabulary() {
    return SchemaJson.fromText(get("/v1/schema?confirm=true"));
  }

  private String text(Call call) {
    var seeker = new Seeker(endpoints);
    seeker.goTo(next);
    try {
      return seeker.text(call, endpoints.patience());
    } finally {
      next = seeker.current();
    }
  }
}
