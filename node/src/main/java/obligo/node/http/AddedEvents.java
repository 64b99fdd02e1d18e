package obligo.node.http;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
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
import obligo.sources.SourceStatus;
import obligo.sources.batches.KnownTypes;

/**
 * Refuses a rule that would take an event for absent, or lack its instances, in epochs in which a
 * source passed its records over, because it was not declared yet.
 */
record AddedEvents(Cluster cluster, LongSupplier earliestStart, Supplier<ClusterStatus> status) {
  /** Throws a {@link Problem} unless every new or changed rule can trust all that it reads. */
  void requireSavedSinceRead(RuleSet base, Amendment change) {
    List<Rule> rules = change.next().rules();
    requireEveryTrigger(freshRulesOf(change).filter(it -> !triggersOf(it).isEmpty()).toList());
    List<Rule> doubtful = freshRulesOf(change).filter(it -> !readsOf(it).isEmpty()).toList();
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

  /**
   * What must be done just before the change is proposed, if it needs added events of any source.
   * Their status shows only what they have passed over so far. It throws as the checks above do.
   */
  Optional<Runnable> preparationOf(Amendment change, SourcePromises promises, String token) {
    List<Integer> needed = sourcesNeededBy(change);
    if (needed.isEmpty()) {
      return Optional.empty();
    }
    // These may take seconds, and some posts wait while the preparation runs.
    List<ClusterStatus.Node> nodes = status.get().nodes();
    long start = earliestStart.getAsLong();
    List<Integer> open = needed.stream().filter(it -> !statusOf(it, nodes).closed()).toList();
    int types = change.next().schema().types().size();
    return Optional.of(
        () -> {
          Map<Integer, SourcePromises.Promise> given = promises.collect(open, types, token);
          for (Rule rule : freshRulesOf(change).toList()) {
            for (Read trigger : triggersOf(rule)) {
              SourcePromises.Promise promise = given.get(trigger.node);
              if (promise != null) {
                requireNoneMissing(
                    rule, trigger, promise.lastEpochWithout(trigger.type.name()), start);
              }
            }
          }
        });
  }

  private List<Integer> sourcesNeededBy(Amendment change) {
    int firstTypes = cluster.vocabulary().schema().types().size();
    if (change.next().states().stream()
        .filter(it -> change.difference().states().contains(it.name()))
        .anyMatch(it -> Math.max(it.from().id(), it.to().id()) >= firstTypes)) {
      return List.copyOf(cluster.sources().nodes());
    }
    return freshRulesOf(change)
        .flatMap(rule -> Stream.concat(triggersOf(rule).stream(), readsOf(rule).stream()))
        .map(Read::node)
        .distinct()
        .toList();
  }

  private static Stream<Rule> freshRulesOf(Amendment change) {
    Set<String> fresh = new HashSet<>(change.difference().added());
    fresh.addAll(change.difference().changed());
    return change.next().rules().stream().filter(it -> fresh.contains(it.name()));
  }

  /**
   * The same as {@link #requireSavedSinceRead}, for the events of each new state, from the
   * version's start.
   */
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
        requireNoneMissing(rule, trigger, last, start);
      }
    }
  }

  private void requireNoneMissing(Rule rule, Read trigger, long lastPassedOver, long start) {
    if (lastPassedOver >= start) {
      throw Problem.badRequest(
          "nothing was changed: the rule %s would lack instances, since the source of %s has passed over '%s' until %s. Apply the declaration first, and the rule once that time is sealed"
              .formatted(
                  rule.name(),
                  cluster.nameOf(trigger.node),
                  trigger.type.name(),
                  cluster.times().start(lastPassedOver + 1)));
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
