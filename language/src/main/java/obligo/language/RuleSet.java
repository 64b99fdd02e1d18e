package obligo.language;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import obligo.model.Schema;
import obligo.model.Topology;

/**
 * Rules and declarations, checked against a topology. A rule's number is its place in the list.
 *
 * @param sources what they were compiled from. Each is unpacked whenever it is read
 */
public record RuleSet(
    Topology topology,
    Schema schema,
    List<State> states,
    List<Rule> rules,
    List<RuleFile> sources) {
  public RuleSet {
    sources = PackedFiles.of(sources);
  }

  /** It is made anew at each call. */
  public Map<String, Rule> rulesByName() {
    return rules.stream().collect(Collectors.toMap(Rule::name, rule -> rule));
  }
}
