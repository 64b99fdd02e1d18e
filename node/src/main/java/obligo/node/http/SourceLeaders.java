package obligo.node.http;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import obligo.node.deployment.Directory;
import obligo.node.host.Host;

/** Gets a post to the process that leads its node. */
final class SourceLeaders {
  private static final int SILENCE_MS = 1000;

  private final Host host;
  private final Directory directory;
  private final Peers peers;
  private final Forwarding forwarding;
  private final Map<Integer, String> lastLeaders = new ConcurrentHashMap<>();

  SourceLeaders(Host host, Directory directory, Peers peers, Forwarding forwarding) {
    this.host = host;
    this.directory = directory;
    this.peers = peers;
    this.forwarding = forwarding;
  }

  /** Gives the writer the leader's answer. Few log shippers follow a redirect with their token. */
  void forward(Request request, int node, URI redirect) throws IOException {
    if (host.journal(node).isPresent()) {
      forwarding.forward(request, redirect);
      return;
    }
    // With no replica here, the redirect only names the first seat. To try the post itself at one
    // seat after another could save it twice.
    String leader =
        Optional.ofNullable(lastLeaders.get(node))
            .or(() -> findLeader(node, request.token()))
            .orElseThrow(
                () ->
                    Problem.unavailable(
                        "no leader of " + host.cluster().nameOf(node) + " answers"));
    lastLeaders.put(node, leader);
    try {
      forwarding.forward(request, directory.url(leader).resolve(request.target()));
    } catch (Problem problem) {
      lastLeaders.remove(node);
      throw problem;
    }
  }

  /**
   * A writer takes 401 as final, and one seat's file of tokens may be old, so all must say that.
   */
  private Optional<String> findLeader(int node, String token) {
    String path = "/v1/nodes/" + host.cluster().nameOf(node) + "/position";
    List<String> seats = host.cluster().seats().of(node);
    boolean isDeniedByAll = !seats.isEmpty();
    for (String seat : seats) {
      try (PeerAnswer answer = peers.call(seat, path, null, token, SILENCE_MS)) {
        if (answer.status() == 200) {
          return Optional.of(seat);
        }
        isDeniedByAll &= answer.status() == 401;
      }
    }
    if (isDeniedByAll) {
      throw Problem.unauthorized(Request.UNKNOWN_TOKEN);
    }
    return Optional.empty();
  }
}
