package obligo.cli.plan;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import obligo.engine.rules.Plans;
import obligo.language.Place;
import obligo.language.Trigger;
import obligo.language.Value.Summary;
import obligo.logic.Mentions;
import obligo.model.Field;
import obligo.planner.KeyPart;
import obligo.planner.Lookup;
import obligo.planner.Query;
import obligo.planner.Report;
import obligo.planner.RulePlan;

/** The lookups of one rule that are about one key at one place. */
public record RuleJoin(RulePlan rule, Target target, List<Lookup> lookups) {
  /**
   * What the joins of several rules can have in common.
   *
   * @param asker the type of the triggering event, or "a hub"
   * @param key without its constant parts
   */
  public record Target(String asker, Place place, List<KeyPart> key) {}

  public static List<RuleJoin> of(RulePlan rule) {
    String asker =
        rule.source().trigger() instanceof Trigger.OnEvent event ? event.type().name() : "a hub";
    return Plans.allLookups(rule)
        .collect(
            groupingBy(
                each -> new Target(asker, each.place(), variableKey(each)),
                LinkedHashMap::new,
                toList()))
        .entrySet()
        .stream()
        .map(each -> new RuleJoin(rule, each.getKey(), each.getValue()))
        .toList();
  }

  private static List<KeyPart> variableKey(Lookup lookup) {
    return lookup.keyParts().stream().filter(part -> !(part instanceof KeyPart.Fixed)).toList();
  }

  public boolean isLocal() {
    return target.place() instanceof Place.Here;
  }

  /** How many nodes are asked. */
  public int nodes() {
    return target.place() instanceof Place.Named named ? named.members().size() : 1;
  }

  /**
   * Whether it waits for the event of a {@code some} or an {@code every} to give its key or place.
   */
  boolean isLaterStep() {
    return rule.steps().templates().contains(lookups.getFirst());
  }

  /** The fields of bound events that the key is made from. */
  public List<Field> keyFields() {
    return target.key().stream()
        .flatMap(
            part ->
                switch (part) {
                  case KeyPart.OfTrigger(var field) -> Stream.of(field);
                  case KeyPart.Computed(var value, _) ->
                      Mentions.fields(value.leaves()).map(each -> each.field());
                  case KeyPart.Fixed _ -> Stream.<Field>empty();
                })
        .toList();
  }

  public Stream<String> subjects() {
    return lookups.stream().map(each -> each.query().subject()).distinct().sorted();
  }

  boolean readsEvents() {
    return lookups.stream().anyMatch(each -> each.query() instanceof Query.Events);
  }

  /** The fields of the trigger that a settler needs for its tests. */
  List<Field> arguments() {
    return lookups.stream()
        .flatMap(each -> each.parameters().fields().fields().stream())
        .distinct()
        .toList();
  }

  /** What comes back of each match, besides its epoch. */
  Stream<Report> reports() {
    return lookups.stream()
        .map(each -> each.query() instanceof Query.Events events ? events.reported() : null)
        .filter(Objects::nonNull)
        .distinct();
  }

  /** Those that cannot be summed up where they are. */
  List<Field> reportedFields() {
    return reports()
        .filter(each -> each.summary() == null || each.summary() == Summary.DISTINCT)
        .flatMap(each -> each.projection().fields().stream())
        .distinct()
        .toList();
  }
}
