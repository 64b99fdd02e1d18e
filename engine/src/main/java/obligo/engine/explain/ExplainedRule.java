package obligo.engine.explain;

import obligo.language.Rule;
import obligo.language.Window;
import obligo.model.Topology;

/** One rule, as the core that monitors it has compiled it. */
public interface ExplainedRule {
  Rule rule();

  Topology topology();

  /** The formula as it is monitored, which may be simpler than it was written. */
  String formulaText();

  /** The epochs that an instance can read, counted from its own. */
  Window reach();

  Proof proofOf(ExplainedInstance subject);

  /** What follows {@code on}. */
  default String triggerText() {
    return new Phrases(topology(), rule().trigger()).trigger();
  }
}
