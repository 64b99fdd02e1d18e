package obligo.kafka;

import java.net.URI;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import obligo.client.Endpoints;
import obligo.client.Operator;
import obligo.client.Unavailable;

/**
 * Posts to whichever of this machine's processes leads a group. Where none does, another machine's
 * connector has the work.
 */
final class LocalLeader {
  private static final Duration SILENCE = Duration.ofSeconds(5);

  private final Endpoints any;
  private final Supplier<List<URI>> presentUrls;
  private final String path;

  /** All that the seats have had, since a process moves only when it restarts. */
  private final Set<URI> urls;

  private Operator seats;
  private String trouble = "";

  LocalLeader(Endpoints any, Supplier<List<URI>> presentUrls, String path) {
    this.any = any.withPatience(Duration.ZERO);
    this.presentUrls = presentUrls;
    this.path = path;
    urls = new LinkedHashSet<>(presentUrls.get());
    seats = new Operator(this.any.at(List.copyOf(urls)));
  }

  /** Empty if no seat took it. Throws {@link obligo.client.Refused} if one never will. */
  Optional<String> post(String contentType, byte[] body) {
    for (int tried = 0; tried < urls.size(); tried++) {
      try {
        return Optional.of(seats.postRepeatable(path, contentType, body, SILENCE));
      } catch (Unavailable e) {
        trouble = String.valueOf(e.getMessage());
      }
    }
    if (urls.addAll(presentUrls.get())) {
      seats = new Operator(any.at(List.copyOf(urls)));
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
