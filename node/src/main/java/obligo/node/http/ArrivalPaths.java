package obligo.node.http;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import obligo.node.deployment.Directory;
import obligo.node.host.Host;
import obligo.node.host.JournalReplica;
import obligo.sources.Source;

/**
 * A source by arrival takes any time without a post for empty. This tells it where its writers'
 * posts can be stopped on their way: at the processes that pass them on.
 */
record ArrivalPaths(Host host, Directory directory) {
  private static final Pattern PATH = Pattern.compile(EventPosts.PATH);

  /** Hears of every request that is let in. */
  void note(Request request) {
    Matcher path = PATH.matcher(request.path());
    if (path.matches()) {
      host.cluster().vocabulary().topology().number(path.group(1)).stream()
          .filter(node -> host.cluster().sources().at(node).filter(Source::isByArrival).isPresent())
          .forEach(node -> note(request, node));
    }
  }

  private void note(Request request, int node) {
    if (request.authenticated() && request.grant().mayWriteAs(host.cluster().nameOf(node))) {
      request.header(Peers.RELAY).ifPresent(process -> noteRelay(process, node));
    }
  }

  /** A source watches its replicas anyway. */
  private void noteRelay(String process, int node) {
    if (!host.cluster().seats().of(node).contains(process)
        && directory.deployment().processes().stream().anyMatch(it -> it.name().equals(process))) {
      host.journal(node).flatMap(JournalReplica::source).ifPresent(it -> it.passedOnBy(process));
    }
  }
}
