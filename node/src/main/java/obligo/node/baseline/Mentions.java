package obligo.node.baseline;

import java.util.BitSet;
import obligo.language.Formula;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.language.Trigger;

/** Finds the event types that some rule mentions, by name or through a state. */
final class Mentions {
  private Mentions() {}

  static BitSet of(RuleSet rules) {
    BitSet types = new BitSet();
    for (Rule rule : rules.rules()) {
      if (rule.trigger() instanceof Trigger.OnEvent trigger) {
        types.set(trigger.type().id());
      }
      rule.formula().atoms().forEach(atom -> collect(atom, types));
    }
    return types;
  }

  private static void collect(Formula.Atom any, BitSet types) {
    if (any instanceof Formula.EventAtom atom) {
      types.set(atom.type().id());
    } else if (any instanceof Formula.StateAtom atom) {
      types.set(atom.state().from().id());
      types.set(atom.state().to().id());
    }
  }
}
