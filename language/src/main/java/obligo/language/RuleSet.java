package obligo.language;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import obligo.model.Schema;
import obligo.model.Topology;

/**
 * Rules and declarations, checked against a topology. A rule's number is its place in the list.
 *
 * @param epochMillis how long an epoch lasts
 * @param sources what they were compiled from. Each is unpacked whenever it is read
 */
public record RuleSet(
    Topology topology,
    long epochMillis,
    Schema schema,
    List<State> states,
    List<Rule> rules,
    List<RuleFile> sources) {
  public static final long DEFAULT_EPOCH_MILLIS = 100;

  public RuleSet {
    sources = PackedFiles.of(sources);
  }

  /** Other rules under the same declarations, with no sources. */
  public RuleSet withRules(List<Rule> others) {
    return new RuleSet(topology, epochMillis, schema, states, others, List.of());
  }

  /** It is made anew at each call. */
  public Map<String, Rule> rulesByName() {
    return rules.stream().collect(Collectors.toMap(Rule::name, rule -> rule));
  }
}
