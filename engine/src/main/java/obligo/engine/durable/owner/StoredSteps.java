package obligo.engine.durable.owner;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.rules.StepReach;
import obligo.language.Place;
import obligo.model.Epochs;
import obligo.planner.Lookup;
import obligo.planner.QueryName;
import obligo.planner.RulePlan;
import obligo.protocol.InstanceId;
import obligo.protocol.KeyDigest;
import org.jspecify.annotations.Nullable;

/** Finds and makes the rows of stored instances' steps. */
final class StoredSteps {
  /** What a step asks. The node is -1 unless a match gives the place. */
  record Subject(QueryName template, StoredInstance.Key key, int node) {}

  /** Gives the row of a step, which a match of some epoch calls for. */
  @FunctionalInterface
  interface Finder {
    @Nullable StoredInstance find(Subject subject, long causeEpoch);
  }

  private final InstanceTable instances;
  private final AskedSources sources;
  private final StepOrder order;
  private final Forerunners forerunners;
  private final KeyDigest digest;
  private final IdentityHashMap<RulePlan, StepReach> reaches = new IdentityHashMap<>();

  StoredSteps(
      DurableContext context, InstanceTable instances, AskedSources sources, StepOrder order) {
    this.instances = instances;
    this.sources = sources;
    this.order = order;
    forerunners = new Forerunners(context);
    digest = context.newDigest();
  }

  Forerunners forerunners() {
    return forerunners;
  }

  Map<Subject, StoredInstance> of(StoredInstance instance) {
    Map<Subject, StoredInstance> steps = new LinkedHashMap<>();
    for (InstanceId id : instance.steps) {
      StoredInstance row = requireNonNull(instances.get(id));
      StoredInstance.Step step = requireNonNull(row.step);
      steps.put(
          new Subject(step.lookup().name(), step.key(), nodeOf(instance.rule, step.lookup())), row);
    }
    return steps;
  }

  /** The same, with a new step in place of each that a source would never be asked about. */
  Map<Subject, StoredInstance> askedOf(StoredInstance instance) {
    Map<Subject, StoredInstance> steps = of(instance);
    steps.replaceAll(
        (subject, row) -> {
          StoredInstance.Step step = requireNonNull(row.step);
          if (sources.of(row, step.lookup()).stream()
              .noneMatch(source -> source.heard().isNeverAsked(row.id))) {
            return row;
          }
          end(row);
          return add(instance, subject, order.keptFrom(step.floor()));
        });
    return steps;
  }

  /** For a lookup that {@link RulePlan#following} has added. */
  Subject subjectOf(StoredInstance instance, Lookup lookup) {
    return new Subject(
        lookup.name(), instance.keyOf(lookup, digest), nodeOf(instance.rule, lookup));
  }

  static int nodeOf(RulePlan rule, Lookup filledIn) {
    return rule.steps().templateOf(filledIn.name()).place() instanceof Place.OfBound
            && filledIn.place() instanceof Place.Named named
        ? named.members().getFirst()
        : -1;
  }

  static Lookup lookupOf(RulePlan rule, QueryName name, int node) {
    Lookup template = rule.steps().templateOf(name);
    return new Lookup(
        template.slot(),
        name,
        template.query(),
        List.of(),
        template.parameters(),
        node < 0 ? template.place() : rule.steps().placeOf(node),
        template.first(),
        template.last(),
        template.need(),
        template.isDueAtEnd());
  }

  /**
   * Finds an instance's steps among these, and adds those that are new. The caller puts their rows.
   */
  Finder finder(StoredInstance instance, Map<Subject, StoredInstance> steps) {
    if (instance.rule.steps().isEmpty()) {
      return (_, _) -> null;
    }
    StepReach reach = reaches.computeIfAbsent(instance.rule, StepReach::new);
    Map<Integer, Long> floors = new HashMap<>(2);
    Consumer<StoredInstance> noteFloor =
        row -> {
          StoredInstance.Step step = requireNonNull(row.step);
          if (order.isUnanswered(step.floor())) {
            floors.merge(step.lookup().slot(), step.floor(), Math::min);
          }
        };
    steps.values().forEach(noteFloor);
    return (subject, causeEpoch) ->
        steps.computeIfAbsent(
            subject,
            _ -> {
              int slot = instance.rule.steps().templateOf(subject.template()).slot();
              LongStream ofBinders =
                  reach.bindersOf(slot).stream()
                      .mapToLong(binder -> floors.getOrDefault(binder, Epochs.FOREVER));
              // A late trigger, or a rule that started at once, may read what no journal must keep.
              long floor =
                  Math.min(
                      order.floorOf(reach.epochs(), ofBinders) - instance.delay,
                      causeEpoch - reach.epochs());
              StoredInstance row = add(instance, subject, Math.max(0, floor));
              noteFloor.accept(row);
              return row;
            });
  }

  private StoredInstance add(StoredInstance instance, Subject subject, long floor) {
    Lookup lookup = lookupOf(instance.rule, subject.template(), subject.node());
    var step = new StoredInstance.Step(instance.id, lookup, subject.key(), floor, order.nonce());
    var row =
        new StoredInstance(
            order.add(floor),
            step,
            instance.version,
            instance.rule,
            instance.isLarge,
            instance::trigger,
            instance.index);
    row.delay = instance.delay;
    row.isChanged = true;
    sources.introduce(row);
    forerunners.add(row, step);
    return row;
  }

  /** Deletes the row of an instance or a step, and ends what it has asked. */
  void end(StoredInstance row) {
    forerunners.remove(row.id);
    sources.ended(row);
    instances.delete(row);
  }
}
