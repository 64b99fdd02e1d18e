package obligo.node.http;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.language.Amendment;
import obligo.language.Formula;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.language.Trigger;
import obligo.model.Deferred;
import obligo.model.EventType;
import obligo.node.deployment.Cluster;
import obligo.node.report.ClusterStatus;
import obligo.sources.SourceStatus;
import obligo.sources.settings.SourceHistory;
import obligo.sources.settings.SourceSettings;

/**
 * Refuses a rule that would take an event for absent, or lack its instances, in epochs in which a
 * source had no entry for it yet, and so passed its records over. Only the source can say which
 * those are, since it may hear of the entry long after that version's start.
 *
 * @param earliestStart of the change, as users count
 */
record MappedEvents(
    Cluster cluster,
    SourceHistory base,
    LongSupplier earliestStart,
    Supplier<ClusterStatus> status) {
  /** Throws a {@link Problem} unless every new or changed rule can trust all that it reads. */
  void requireSavedSinceRead(Amendment change) {
    Set<String> fresh = new HashSet<>(change.difference().added());
    fresh.addAll(change.difference().changed());
    if (fresh.isEmpty()) {
      return;
    }
    long anyStart = base.rulebook().versions().getLast().start() + 1;
    SourceHistory next =
        change.details().sources().isEmpty()
            ? base
            : base.under(base.rulebook().extend(anyStart, anyStart, change.bytes()));
    List<Integer> nodes =
        next.sources().nodes().stream().filter(it -> !widenedBy(next, it).isEmpty()).toList();
    var check = new Check(change.next());
    List<Rule> rules = change.next().rules();
    for (int number = 0; number < rules.size(); number++) {
      Rule rule = rules.get(number);
      for (int node : fresh.contains(rule.name()) ? nodes : List.<Integer>of()) {
        for (String type : typesNeededAt(node, rule)) {
          Long versionId = widenedBy(next, node).get(type);
          if (versionId != null) {
            check.requireSaved(number, node, type, versionId);
          }
        }
      }
    }
  }

  /** It asks the cluster nothing until it has to. */
  private final class Check {
    private final RuleSet before = base.rulebook().newest();
    private final RuleSet after;
    private final Deferred<long[]> lookBacksBefore =
        new Deferred<>(() -> cluster.lookBacksOf(before));
    private final Deferred<long[]> lookBacks;
    private final Deferred<Long> start = new Deferred<>(earliestStart::getAsLong);
    private final Deferred<List<ClusterStatus.Node>> nodes =
        new Deferred<>(() -> status.get().nodes());

    Check(RuleSet after) {
      this.after = after;
      lookBacks = new Deferred<>(() -> cluster.lookBacksOf(after));
    }

    void requireSaved(int number, int node, String type, long versionId) {
      Rule rule = after.rules().get(number);
      long lookBack = lookBacks.get()[number];
      String name = cluster.nameOf(node);
      boolean isRead = typesReadAt(node, rule).anyMatch(type::equals);
      if (wasNeededAlready(rule.name(), lookBack, node, type, isRead)
          || statusOf(name).anyMatch(ClusterStatus.Node::closed)) {
        return;
      }
      String refusal =
          "nothing was changed: the rule %s would look for '%s' in epochs in which the source of %s had no entry for it, or another. "
              .formatted(rule.name(), type, name);
      if (!widenedBy(base, node).containsValue(versionId)) {
        throw Problem.badRequest(refusal + "Apply the source first, and then the rule");
      }
      long savedFrom =
          statusOf(name)
              .map(ClusterStatus.Node::source)
              .filter(Objects::nonNull)
              .map(SourceStatus::widenedFrom)
              .map(epochs -> epochs.get(versionId))
              .filter(Objects::nonNull)
              .findAny()
              .orElseThrow(
                  () -> Problem.unavailable(refusal + "It has not said that it has gone over"));
      long firstRead = start.get() - (isRead ? lookBack : 0);
      if (firstRead < savedFrom) {
        throw Problem.badRequest(
            refusal + "Apply it %d epochs from now".formatted(savedFrom - firstRead));
      }
    }

    /** Its old form goes by the same seals, so it may change, as when its group gains a node. */
    private boolean wasNeededAlready(
        String rule, long lookBack, int node, String type, boolean isRead) {
      return IntStream.range(0, before.rules().size())
          .anyMatch(
              number ->
                  before.rules().get(number).name().equals(rule)
                      && (isRead
                          ? typesReadAt(node, before.rules().get(number)).anyMatch(type::equals)
                              && lookBack <= lookBacksBefore.get()[number]
                          : typesNeededAt(node, before.rules().get(number)).contains(type)));
    }

    private Stream<ClusterStatus.Node> statusOf(String node) {
      return nodes.get().stream().filter(it -> it.name().equals(node));
    }
  }

  private static Map<String, Long> widenedBy(SourceHistory history, int node) {
    return history.at(node).map(SourceSettings::widenedBy).orElse(Map.of());
  }

  private static Set<String> typesNeededAt(int node, Rule rule) {
    Stream<String> trigger =
        rule.trigger() instanceof Trigger.OnEvent on && on.place().members().contains(node)
            ? Stream.of(on.type().name())
            : Stream.of();
    return Stream.concat(trigger, typesReadAt(node, rule)).collect(Collectors.toSet());
  }

  private static Stream<String> typesReadAt(int node, Rule rule) {
    return rule.formula()
        .atoms()
        .filter(atom -> rule.mayMean(atom.place(), node))
        .flatMap(
            atom ->
                switch (atom) {
                  case Formula.EventAtom it -> Stream.of(it.type());
                  case Formula.StateAtom it -> Stream.of(it.state().from(), it.state().to());
                })
        .map(EventType::name);
  }
}
