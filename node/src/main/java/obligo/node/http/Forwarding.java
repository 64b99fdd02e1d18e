package obligo.node.http;

import java.io.IOException;
import java.net.URI;
import obligo.formats.Json;

/**
 * Follows a redirect on behalf of a client that cannot. The Fetch standard, as in Node's {@code
 * fetch}, follows redirects by itself and drops the token on the way. Such clients are known by the
 * header that the same standard makes them send.
 */
final class Forwarding {
  private static final int SILENCE_MS = 20_000;

  private final Peers peers;

  Forwarding(Peers peers) {
    this.peers = peers;
  }

  /** Gives such a client the answer from where a redirect points. Any other problem is thrown. */
  void forwardOrThrow(Request request, Problem problem) throws IOException {
    if (request.relayed() || request.header("Sec-Fetch-Mode").isEmpty()) {
      throw problem;
    }
    forward(request, problem.location().orElseThrow(() -> problem));
  }

  /** Gives any client the answer from there. */
  void forward(Request request, URI target) throws IOException {
    byte[] body = request.body(Ingest.MAX_BODY_BYTES, Ingest.TOO_LARGE);
    try (PeerAnswer answer = peers.forward(request, target, body, SILENCE_MS)) {
      switch (answer.status()) {
        case 401 -> throw Problem.unauthorized(Request.UNKNOWN_TOKEN);
        case 429 -> throw Problem.busy(detailOf(answer, request, target));
        case 307, 503 -> throw Problem.unavailable(detailOf(answer, request, target));
        default -> answer.passTo(request);
      }
    }
  }

  private static String detailOf(PeerAnswer answer, Request request, URI target) {
    return answer
        .text(request::countAnswer)
        .flatMap(problem -> Json.parse(problem).find("detail"))
        .map(Json::text)
        .orElse(target + " serves this node, but does not answer; try each of the node's seats");
  }
}
