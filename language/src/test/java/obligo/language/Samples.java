package obligo.language;

import java.util.List;
import java.util.Map;
import obligo.model.Topology;

/** The topology and the declarations that the tests share. */
final class Samples {
  static final Topology TOPOLOGY =
      new Topology(List.of("r0", "r1", "r2", "s0"), Map.of("regions", List.of("r0", "r1", "r2")));

  static final String DECLARATIONS =
      """
      event hold(id: uuid, amount: int, currency: text, settle: node, wire: bool)
      event a() event b() event c()
      event promoted(shard: int, zone: text)
      event demoted(zone: text, term: int, shard: int)
      state primary(shard, zone) from promoted to demoted
      """;

  private Samples() {}

  /** The text is a file of its own, so its lines count from 1. */
  static RuleSet compile(String text) {
    return Rules.compile(
        List.of(new RuleFile("events.obl", DECLARATIONS), new RuleFile("rules.obl", text)),
        TOPOLOGY);
  }

  static Formula formula(String text) {
    return compile("rule r on h: hold at regions expect " + text).rules().getFirst().formula();
  }
}
