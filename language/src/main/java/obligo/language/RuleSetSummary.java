package obligo.language;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import obligo.model.Schema;
import obligo.model.Topology;
import org.jspecify.annotations.Nullable;

/**
 * What is kept of a version for good, so that going through all versions compiles none again.
 *
 * @param rules the names of its rules, by number
 * @param globalRules the names of those that no event triggers
 * @param longestHorizon the most {@link Decidability#horizon} of any
 */
public record RuleSetSummary(
    Topology topology,
    Schema schema,
    List<String> states,
    List<String> rules,
    List<String> globalRules,
    long longestHorizon) {

  /** Shares what is the same with the summary of the version before. */
  RuleSetSummary(RuleSet of, @Nullable RuleSetSummary before) {
    this(
        of.topology(),
        before != null && isSame(before.schema, of.schema()) ? before.schema : of.schema(),
        of.states().stream().map(State::name).toList(),
        shared(namesOf(of.rules().stream()), before == null ? null : before.rules),
        shared(
            namesOf(of.rules().stream().filter(it -> !(it.trigger() instanceof Trigger.OnEvent))),
            before == null ? null : before.globalRules),
        of.rules().stream()
            .mapToLong(rule -> Decidability.horizon(rule.formula()))
            .reduce(0, Math::max));
  }

  Stream<String> rulesOfEvents() {
    var global = Set.copyOf(globalRules);
    return rules.stream().filter(name -> !global.contains(name));
  }

  /** Equal schemas can still differ in their added fields. */
  private static boolean isSame(Schema one, Schema other) {
    return one.equals(other)
        && one.types().stream().allMatch(it -> it.fields().equals(other.type(it.id()).fields()));
  }

  private static List<String> namesOf(Stream<Rule> rules) {
    return rules.map(rule -> rule.name().intern()).toList();
  }

  private static <T> T shared(T value, @Nullable T earlier) {
    return earlier != null && earlier.equals(value) ? earlier : value;
  }
}
