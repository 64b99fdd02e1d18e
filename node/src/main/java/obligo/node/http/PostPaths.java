package obligo.node.http;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import obligo.node.deployment.Directory;
import obligo.node.host.Host;
import obligo.node.host.JournalReplica;
import obligo.node.host.NodeSource;

/**
 * Tells a source that guesses which processes pass its posts on, since further ones may hang there.
 */
record PostPaths(Host host, Directory directory) {
  private static final Pattern PATH = Pattern.compile(EventPosts.PATH);

  /** Hears of every request that is let in. */
  void note(Request request) {
    Matcher path = PATH.matcher(request.path());
    if (path.matches() && request.authenticated() && request.grant().mayWriteAs(path.group(1))) {
      host.cluster().vocabulary().topology().number(path.group(1)).stream()
          .forEach(
              node ->
                  host.journal(node)
                      .flatMap(JournalReplica::source)
                      .filter(it -> it.source().guessesAboutPosts())
                      .ifPresent(source -> noteRelay(request, node, source)));
    }
  }

  /** A source watches its replicas anyway. */
  private void noteRelay(Request request, int node, NodeSource source) {
    request
        .header(Peers.RELAY)
        .filter(process -> !host.cluster().seats().of(node).contains(process))
        .filter(
            process ->
                directory.deployment().processes().stream()
                    .anyMatch(it -> it.name().equals(process)))
        .ifPresent(source::passedOnBy);
  }
}
