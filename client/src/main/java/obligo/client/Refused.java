package obligo.client;

import java.nio.charset.StandardCharsets;
import java.util.Optional;
import obligo.formats.Json;
import obligo.model.BadInput;
import obligo.model.Position;
import org.jspecify.annotations.Nullable;

/** The server understood a request and said no. Sending it again would not help. */
public final class Refused extends BadInput {
  private final int status;
  private final transient @Nullable Position position;

  private Refused(int status, String detail, @Nullable Position position) {
    super(detail + " (HTTP " + status + ")");
    this.status = status;
    this.position = position;
  }

  /** Reads a problem document. A proxy on the way may have sent something else. */
  static Refused of(int status, byte[] body) {
    try {
      Json problem = Json.parse(new String(body, StandardCharsets.UTF_8));
      String detail = problem.find("detail").orElseGet(() -> problem.get("title")).text();
      return new Refused(
          status, detail, problem.find("offset").isPresent() ? Ledger.position(problem) : null);
    } catch (BadInput e) {
      return new Refused(status, "the request was refused", null);
    }
  }

  public int status() {
    return status;
  }

  /** Where the node's next batch must begin, if a batch was out of order or contradicting. */
  public Optional<Position> position() {
    return Optional.ofNullable(position);
  }
}
