package obligo.planner;

import java.util.List;
import java.util.Map;
import obligo.language.Rules;
import obligo.logic.Facts;
import obligo.model.Event;
import obligo.model.Topology;

/** Plans rules about a few declared events. */
final class Plans {
  private static final Topology TOPOLOGY =
      new Topology(List.of("a", "b", "c"), Map.of("pair", List.of("a", "b")));

  private static final String DECLARATIONS =
      """
      event hold(id: int, amount: int, settle: node, currency: text)
      event capture(id: int, amount: int >= 0, payee: node)
      event release(id: int)
      state held(id) from hold to release
      """;

  private Plans() {}

  static Plan of(String rules) {
    return Plan.of(Rules.compile(DECLARATIONS + rules, TOPOLOGY));
  }

  static Plan expecting(String formula) {
    return of("rule r on h: hold at all expect " + formula);
  }

  /** The facts of an instance that a hold at the first node has just started. */
  static Facts begun(RulePlan rule, long epoch) {
    Facts facts = new Facts();
    rule.begin(facts, new Event(0, new long[] {1, 100, 0}, new String[] {"EUR"}), 0, epoch, 0);
    return facts;
  }
}
