package obligo.node.http;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import obligo.node.deployment.Directory;
import obligo.node.host.Host;
import obligo.node.host.JournalReplica;
import obligo.node.security.Grant;
import obligo.sources.Source;

/**
 * A source by arrival takes any time without a post for empty. This tells it where its writers'
 * posts can be stopped on their way: at the processes that pass them on, and for a revoked token.
 */
record ArrivalPaths(Host host, Directory directory, SourceLeaders leaders) {
  private static final Pattern PATH = Pattern.compile(EventPosts.PATH);
  private static final String REVOKED = "its token has been revoked";

  /** Hears of every request, before its token is checked. */
  void note(Request request) {
    Matcher path = PATH.matcher(request.path());
    if (path.matches()) {
      host.cluster().vocabulary().topology().number(path.group(1)).stream()
          .filter(node -> host.cluster().sources().at(node).filter(Source::isByArrival).isPresent())
          .forEach(node -> note(request, node));
    }
  }

  private void note(Request request, int node) {
    if (request.authenticated() && mayPost(request.grant(), node)) {
      request.header(Peers.RELAY).ifPresent(process -> noteRelay(process, node));
    } else if (request.grantWithdrawnLately().filter(it -> mayPost(it, node)).isPresent()
        && !leaders.tellIfLedHere(node, REVOKED)
        && !request.relayed()) {
      leaders.tellEverySeat(node, REVOKED, request.token());
    }
  }

  private boolean mayPost(Grant grant, int node) {
    return grant.mayWriteAs(host.cluster().nameOf(node));
  }

  /** A source watches its replicas anyway. */
  private void noteRelay(String process, int node) {
    if (!host.cluster().seats().of(node).contains(process)
        && directory.deployment().processes().stream().anyMatch(it -> it.name().equals(process))) {
      host.journal(node).flatMap(JournalReplica::source).ifPresent(it -> it.passedOnBy(process));
    }
  }
}
