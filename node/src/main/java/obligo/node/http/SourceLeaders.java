package obligo.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import obligo.node.deployment.Directory;
import obligo.node.host.Host;
import obligo.node.host.JournalReplica;
import obligo.node.host.NodeSource;

/** Gets a post, or the news of its refusal, to the process that leads its node. */
final class SourceLeaders {
  /** The parameter by which one process tells another why it has refused a post. */
  static final String REFUSED = "refused";

  private static final int SILENCE_MS = 1000;

  private final Host host;
  private final Directory directory;
  private final Peers peers;
  private final Forwarding forwarding;
  private final Map<Integer, String> lastLeaders = new ConcurrentHashMap<>();
  private final Set<Integer> beingTold = ConcurrentHashMap.newKeySet();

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

  /** The leader must not take a refused writer's silence for absence. This never blocks. */
  void tellOfRefusal(int node, String why, String token) {
    Optional<NodeSource> ledHere =
        host.journal(node).filter(JournalReplica::leading).flatMap(JournalReplica::source);
    if (ledHere.isPresent()) {
      ledHere.get().refused(why);
    } else if (beingTold.add(node)) {
      Thread.startVirtualThread(
          () -> {
            try {
              tellOfRefusal(node, why, new byte[0], token);
            } finally {
              beingTold.remove(node);
            }
          });
    }
  }

  /** The same with the start of the post, which the leader reads and does not save. It blocks. */
  void tellOfRefusal(int node, String why, byte[] start, String token) {
    String target = pathOf(node) + "/events?" + REFUSED + "=" + URLEncoder.encode(why, UTF_8);
    String body = new String(start, UTF_8);
    findLeader(node, token)
        .ifPresent(leader -> peers.call(leader, target, body, token, SILENCE_MS).close());
  }

  private Optional<String> findLeader(int node, String token) {
    for (String seat : host.cluster().seats().of(node)) {
      try (PeerAnswer answer =
          peers.call(seat, pathOf(node) + "/position", null, token, SILENCE_MS)) {
        if (answer.status() == 200) {
          return Optional.of(seat);
        }
      }
    }
    return Optional.empty();
  }

  private String pathOf(int node) {
    return "/v1/nodes/" + host.cluster().nameOf(node);
  }
}
