package obligo.client;

import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.Optional;

/**
 * A request, before it is known which process will answer it.
 *
 * @param request all but the URL
 * @param silence how long a process may say nothing before the others are tried
 * @param repeatable whether it may be sent again when its fate is unknown
 * @param probePath a cheap request that only the right process answers with 200. With one, a silent
 *     process is left when another turns out to be right, rather than after a guess at a timeout
 */
record Call(
    String path,
    HttpRequest.Builder request,
    Duration silence,
    boolean repeatable,
    Optional<String> probePath) {

  static Call repeatable(String path, HttpRequest.Builder request, Duration silence) {
    return new Call(path, request, silence, true, Optional.empty());
  }

  static Call once(String path, HttpRequest.Builder request, Duration silence) {
    return new Call(path, request, silence, false, Optional.empty());
  }

  Call probing(String path) {
    return new Call(this.path, request, silence, repeatable, Optional.of(path));
  }
}
