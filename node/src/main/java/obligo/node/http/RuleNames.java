package obligo.node.http;

import java.util.Set;
import java.util.TreeSet;
import obligo.formats.Json;
import obligo.node.host.Host;

/** Refuses a rule that the cluster has never had, which would look like one that never breaks. */
final class RuleNames {
  private final Host host;
  private final Overviews overviews;

  RuleNames(Host host, Overviews overviews) {
    this.host = host;
    this.overviews = overviews;
  }

  /** Only the log can say that there is no such rule, so it is asked about those not known here. */
  void requireKnown(Set<String> names, Request request) {
    TreeSet<String> unknown = new TreeSet<>(names);
    if (!unknown.isEmpty()) {
      host.newestRules().rules().forEach(rule -> unknown.remove(rule.name()));
    }
    if (!unknown.isEmpty()) {
      overviews.ruleNames(request).forEach(unknown::remove);
    }
    if (!unknown.isEmpty()) {
      throw Problem.badRequest(
          "no version of the rules has a rule "
              + Json.quote(unknown.first())
              + ". If it is yet to be added, subscribe afterwards: the log keeps its verdicts");
    }
  }
}
