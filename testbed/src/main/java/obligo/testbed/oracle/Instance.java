package obligo.testbed.oracle;

import obligo.language.RuleSet;
import obligo.model.VerdictSink;

/** The identity of a rule instance, numbered as a {@link VerdictSink} numbers it. */
public record Instance(int rule, int node, long epoch, int index) {
  public boolean triggered() {
    return node != VerdictSink.NONE;
  }

  public String describe(RuleSet ruleSet) {
    String name = ruleSet.rules().get(rule).name();
    return triggered()
        ? "%s at %s, epoch %d, index %d"
            .formatted(name, ruleSet.topology().nodes().get(node), epoch, index)
        : "%s, epoch %d".formatted(name, epoch);
  }
}
