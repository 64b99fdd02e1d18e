package obligo.kafka;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import obligo.client.Endpoints;
import obligo.client.Operator;
import obligo.client.Unavailable;

/**
 * Posts to whichever of this machine's processes leads a group. Where none does, another machine's
 * connector has the work.
 */
final class LocalLeader {
  private static final Duration SILENCE = Duration.ofSeconds(5);

  private final Operator seats;
  private final int count;
  private final String path;
  private String trouble = "";

  LocalLeader(Endpoints any, List<?> seats, String path) {
    this.seats = new Operator(any.at(seats).withPatience(Duration.ZERO));
    this.count = seats.size();
    this.path = path;
  }

  /** Empty if no seat took it. Throws {@link obligo.client.Refused} if one never will. */
  Optional<String> post(String contentType, byte[] body) {
    for (int tried = 0; tried < count; tried++) {
      try {
        return Optional.of(seats.postRepeatable(path, contentType, body, SILENCE));
      } catch (Unavailable e) {
        trouble = String.valueOf(e.getMessage());
      }
    }
    return Optional.empty();
  }

  /** For questions that any process answers. */
  Operator seats() {
    return seats;
  }

  /** Why the last seat did not take a post. */
  String trouble() {
    return trouble;
  }
}
