package obligo.node.http;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import obligo.language.Amendment;
import obligo.language.Formula;
import obligo.language.Rule;
import obligo.model.Deferred;
import obligo.node.deployment.Cluster;
import obligo.sources.SourceHistory;

/**
 * Refuses a rule that would take an event for absent in epochs in which a source had no entry for
 * it yet, and so passed its records over.
 *
 * @param earliestStart of the change, as users count
 */
record MappedEvents(Cluster cluster, SourceHistory base, LongSupplier earliestStart) {
  /** Throws a {@link Problem} unless every new or changed rule can trust all that it reads. */
  void requireSavedSinceRead(Amendment change) {
    Set<String> fresh = new HashSet<>(change.difference().added());
    fresh.addAll(change.difference().changed());
    if (fresh.isEmpty() || (change.details().sources().isEmpty() && gainingNodes(base).isEmpty())) {
      return;
    }
    long start =
        Math.max(
            cluster.offset().internal(earliestStart.getAsLong()),
            base.rulebook().versions().getLast().start() + 1);
    SourceHistory next = base.under(base.rulebook().extend(start, start, change.bytes()));
    List<Integer> nodes = gainingNodes(next);
    var lookBacks = new Deferred<>(() -> cluster.lookBacksOf(change.next()));
    List<Rule> rules = change.next().rules();
    for (int number = 0; number < rules.size(); number++) {
      Rule rule = rules.get(number);
      for (int node : fresh.contains(rule.name()) ? nodes : List.<Integer>of()) {
        for (String type : typesReadAt(node, rule)) {
          Long savedFrom = next.at(node).orElseThrow().mappedFrom().get(type);
          long lacking = savedFrom == null ? 0 : savedFrom + lookBacks.get()[number] - start;
          if (lacking > 0) {
            throw Problem.badRequest(
                "nothing was changed: the rule %s would look for '%s' in epochs in which the source of %s had no entry for it. Apply the source first, and the rule %d epochs from now"
                    .formatted(rule.name(), type, cluster.nameOf(node), lacking));
          }
        }
      }
    }
  }

  private static List<Integer> gainingNodes(SourceHistory history) {
    return history.sources().nodes().stream()
        .filter(node -> !history.at(node).orElseThrow().mappedFrom().isEmpty())
        .toList();
  }

  private static List<String> typesReadAt(int node, Rule rule) {
    return rule.formula()
        .atoms()
        .filter(Formula.EventAtom.class::isInstance)
        .map(Formula.EventAtom.class::cast)
        .filter(atom -> rule.mayMean(atom.place(), node))
        .map(atom -> atom.type().name())
        .toList();
  }
}
