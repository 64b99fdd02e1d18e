package obligo.node.http;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import obligo.node.host.Host;
import obligo.node.security.Tokens;
import obligo.sources.settings.Source;
import obligo.sources.writers.RefusedToken;

/** Tells a source by arrival of its posts that get status 401, since a writer may be locked out. */
record RefusedTokens(Host host) {
  private static final Pattern PATH = Pattern.compile(EventPosts.PATH);

  /** A post that was passed on is left to the process that answers its writer. */
  void note(Request request) {
    Matcher path = PATH.matcher(request.path());
    if (request.relayed() || !path.matches() || request.bearer().isEmpty()) {
      return;
    }
    String name = request.parameters().getOrDefault("writer", "");
    var refusal =
        new RefusedToken(
            name.isEmpty() ? request.origin() : Source.writerCalled(name),
            name.isEmpty(),
            Tokens.fingerprint(request.token()));
    host.cluster().seats().names().number(path.group(1)).stream()
        .filter(node -> host.cluster().sources().at(node).filter(Source::isByArrival).isPresent())
        .forEach(node -> host.refusedTokens().tell(node, refusal));
  }
}
