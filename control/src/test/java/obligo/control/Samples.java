package obligo.control;

import java.util.List;
import java.util.Map;
import obligo.language.Amendment;
import obligo.language.RuleFile;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.Topology;

/** A cluster of one node and two partitions. */
final class Samples {
  static final List<String> LOGS = List.of("log-0", "log-1", "log-2");
  static final Roster ROSTER = new Roster(List.of("a"), List.of(List.of("a"), LOGS, LOGS), LOGS);

  private static final Topology TOPOLOGY = new Topology(List.of("a"), Map.of());
  private static final String RULES = "event ping() rule %s on epoch expect ping at a";

  static final Rulebook FIRST = Rulebook.of(Rules.compile(RULES.formatted("first"), TOPOLOGY));

  private Samples() {}

  /** A change from the first version to one with a rule of that name. */
  static byte[] changeTo(String rule) {
    return amendmentTo(rule).bytes();
  }

  static Amendment amendmentTo(String rule) {
    var files = List.of(new RuleFile("rules.obl", RULES.formatted(rule)));
    return Amendment.of(FIRST.version(1).ruleSet(), files, TOPOLOGY);
  }
}
