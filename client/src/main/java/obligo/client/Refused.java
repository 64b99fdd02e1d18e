package obligo.client;

import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import obligo.formats.Json;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.Position;
import org.jspecify.annotations.Nullable;

/** The server understood a request and said no. Sending it again would not help. */
public final class Refused extends BadInput {
  private final int status;
  private final String detail;
  private final @Nullable String limit;
  private final transient @Nullable Position position;

  private Refused(int status, String detail, @Nullable Position position, @Nullable String limit) {

    super(detail + " (HTTP " + status + ")");
    this.status = status;
    this.detail = detail;
    this.position = position;
    this.limit = limit;
  }

  /** Reads a problem document. A proxy on the way may have sent something else. */
  static Refused of(int status, byte[] body) {
    try {
      Json problem = Json.parse(new String(body, StandardCharsets.UTF_8));
      String detail = problem.find("detail").orElseGet(() -> problem.get("title")).text();
      return new Refused(
          status,
          detail,
          problem.find("offset").isPresent() ? Ledger.position(problem) : null,
          problem.find("limit").map(Json::text).orElse(null));
    } catch (BadInput e) {
      // The body is no problem document, so only the status is known.
      return new Refused(status, "the request was refused", null, null);
    }
  }

  Refused copy() {
    return new Refused(status, detail, position, limit);
  }

  /** The name of the deployment's limit that a batch was over, such as {@code max_epoch_events}. */
  public Optional<String> limit() {
    return Optional.ofNullable(limit);
  }

  /** Whether an epoch has no room for a batch's events. It can still be ended as a gap. */
  boolean isEpochFull() {
    return limit != null && limit.startsWith("max_epoch_") && position != null;
  }

  /** Whether the same batches may be taken in smaller requests. */
  boolean isRequestTooLarge() {
    return status == HttpURLConnection.HTTP_ENTITY_TOO_LARGE && limit == null;
  }

  /** Whether a batch was too old for its node to compare it with what was saved. */
  public boolean isExpired() {
    return position != null && String.valueOf(getMessage()).contains(Batch.EXPIRED);
  }

  public int status() {
    return status;
  }

  /**
   * Where the node's next batch must begin, if a batch was out of order, contradicting or over a
   * limit.
   */
  public Optional<Position> position() {
    return Optional.ofNullable(position);
  }
}
