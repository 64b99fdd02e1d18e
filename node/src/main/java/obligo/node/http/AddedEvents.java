package obligo.node.http;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import obligo.language.Amendment;
import obligo.language.Formula;
import obligo.language.Place;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.language.State;
import obligo.language.Trigger;
import obligo.model.Deferred;
import obligo.model.EventType;
import obligo.node.deployment.Cluster;
import obligo.node.report.ClusterStatus;
import obligo.sources.KnownTypes;
import obligo.sources.SourceStatus;

/**
 * Refuses a rule that would take an event for absent, or lack its instances, in epochs in which a
 * source passed its records over, because it was not declared yet.
 */
record AddedEvents(Cluster cluster, LongSupplier earliestStart, Supplier<ClusterStatus> status) {
  /** Throws a {@link Problem} unless every new or changed rule can trust all that it reads. */
  void requireSavedSinceRead(RuleSet base, Amendment change) {
    Set<String> fresh = new HashSet<>(change.difference().added());
    fresh.addAll(change.difference().changed());
    List<Rule> rules = change.next().rules();
    requireEveryTrigger(
        rules.stream()
            .filter(it -> fresh.contains(it.name()) && !triggersOf(it).isEmpty())
            .toList());
    List<Rule> doubtful =
        rules.stream().filter(it -> fresh.contains(it.name()) && !readsOf(it).isEmpty()).toList();
    if (doubtful.isEmpty()) {
      return;
    }
    long[] lookBacks = cluster.lookBacksOf(change.next());
    List<ClusterStatus.Node> nodes = status.get().nodes();
    long start = earliestStart.getAsLong();
    for (Rule rule : doubtful) {
      long firstRead = Math.max(0, start - lookBacks[rules.indexOf(rule)]);
      for (Read read : readsOf(rule)) {
        requireDeclaredIn(base, "the rule " + rule.name(), read);
        requireSavedFrom(
            firstRead, "the rule " + rule.name(), read.type, statusOf(read.node, nodes));
      }
    }
  }

  /** The same for the events of each new state, from the version's start. */
  void requireSavedForStates(RuleSet base, Amendment change) {
    int firstTypes = cluster.vocabulary().schema().types().size();
    var nodes = new Deferred<>(() -> status.get().nodes());
    var start = new Deferred<>(earliestStart::getAsLong);
    for (State state :
        change.next().states().subList(base.states().size(), change.next().states().size())) {
      EventType type = state.from().id() > state.to().id() ? state.from() : state.to();
      for (int node : type.id() < firstTypes ? List.<Integer>of() : cluster.sources().nodes()) {
        requireDeclaredIn(base, "the state " + state.name(), new Read(type, node));
        if (!statusOf(node, nodes.get()).closed()) {
          requireSavedFrom(
              start.get(), "the state " + state.name(), type, statusOf(node, nodes.get()));
        }
      }
    }
  }

  private void requireDeclaredIn(RuleSet base, String reader, Read read) {
    if (read.type.id() >= base.schema().types().size()) {
      throw Problem.badRequest(
          "nothing was changed: %s reads the new event '%s', whose records the source of %s passes over until it is declared. Apply the declaration first, and then %1$s"
              .formatted(reader, read.type.name(), cluster.nameOf(read.node)));
    }
  }

  private ClusterStatus.Node statusOf(int node, List<ClusterStatus.Node> nodes) {
    String name = cluster.nameOf(node);
    return nodes.stream()
        .filter(it -> it.name().equals(name))
        .findAny()
        .orElseThrow(() -> Problem.unavailable("nothing was changed: nothing is known of " + name));
  }

  /** An added event, at a node with a source. */
  private record Read(EventType type, int node) {}

  private List<Read> triggersOf(Rule rule) {
    if (!(rule.trigger() instanceof Trigger.OnEvent on)
        || on.type().id() < cluster.vocabulary().schema().types().size()) {
      return List.of();
    }
    return cluster.sources().nodes().stream()
        .filter(on.place().members()::contains)
        .map(node -> new Read(on.type(), node))
        .toList();
  }

  private void requireEveryTrigger(List<Rule> rules) {
    if (rules.isEmpty()) {
      return;
    }
    List<ClusterStatus.Node> nodes = status.get().nodes();
    long start = earliestStart.getAsLong();
    for (Rule rule : rules) {
      for (Read trigger : triggersOf(rule)) {
        String node = cluster.nameOf(trigger.node);
        SourceStatus source = statusOf(trigger.node, nodes).source();
        if (source == null && !statusOf(trigger.node, nodes).closed()) {
          throw Problem.unavailable(
              "nothing was changed: the source of %s does not say whether it has passed over '%s'"
                  .formatted(node, trigger.type.name()));
        }
        long last = source == null ? -1 : source.lastEpochWithout(trigger.type.name());
        if (last >= start) {
          throw Problem.badRequest(
              "nothing was changed: the rule %s would lack instances, since the source of %s has passed over '%s' until %s. Apply the declaration first, and the rule once that time is sealed"
                  .formatted(
                      rule.name(), node, trigger.type.name(), cluster.times().start(last + 1)));
        }
      }
    }
  }

  private List<Read> readsOf(Rule rule) {
    int firstTypes = cluster.vocabulary().schema().types().size();
    return rule.formula()
        .atoms()
        .filter(Formula.EventAtom.class::isInstance)
        .map(Formula.EventAtom.class::cast)
        .filter(atom -> atom.type().id() >= firstTypes)
        .flatMap(
            atom ->
                cluster.sources().nodes().stream()
                    .filter(node -> mayBeAt(atom, node))
                    .map(node -> new Read(atom.type(), node)))
        .toList();
  }

  private static boolean mayBeAt(Formula.EventAtom atom, int node) {
    return !(atom.place() instanceof Place.Named named) || named.members().contains(node);
  }

  private void requireSavedFrom(
      long firstRead, String reader, EventType type, ClusterStatus.Node at) {
    SourceStatus source = at.source();
    long savedFrom =
        (source == null ? List.<KnownTypes.Step>of() : source.knownTypes())
            .stream()
                .filter(step -> step.types() > type.id())
                .findFirst()
                .orElseThrow(
                    () ->
                        Problem.unavailable(
                            "nothing was changed: the source of %s has not said that it knows the event '%s'"
                                .formatted(at.name(), type.name())))
                .fromEpoch();
    if (firstRead < savedFrom) {
      throw Problem.badRequest(
          "nothing was changed: %s would look for '%s' in epochs before %s, when the source of %s still passed it over. Apply it %d epochs from now"
              .formatted(
                  reader,
                  type.name(),
                  cluster.times().start(savedFrom),
                  at.name(),
                  savedFrom - firstRead));
    }
  }
}
