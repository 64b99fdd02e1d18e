package obligo.node.baseline;

import java.util.BitSet;
import java.util.List;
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
      collect(rule.formula(), types);
    }
    return types;
  }

  private static void collect(Formula formula, BitSet types) {
    if (formula instanceof Formula.EventAtom atom) {
      types.set(atom.type().id());
    } else if (formula instanceof Formula.StateAtom atom) {
      types.set(atom.state().from().id());
      types.set(atom.state().to().id());
    }
    parts(formula).forEach(part -> collect(part, types));
  }

  private static List<Formula> parts(Formula formula) {
    return switch (formula) {
      case Formula.Atom _ -> List.of();
      case Formula.Nodes nodes -> List.of(nodes.atom());
      case Formula.Count count -> List.of(count.atom());
      case Formula.Not(var operand) -> List.of(operand);
      case Formula.And(var operands) -> operands;
      case Formula.Or(var operands) -> operands;
      case Formula.Implies(var premise, var conclusion) -> List.of(premise, conclusion);
      case Formula.Eventually(_, var operand) -> List.of(operand);
      case Formula.Always(_, var operand) -> List.of(operand);
      case Formula.Once(_, var operand) -> List.of(operand);
      case Formula.Historically(_, var operand) -> List.of(operand);
      case Formula.Until(var hold, _, var goal) -> List.of(hold, goal);
      case Formula.Unless(var hold, var goal) -> List.of(hold, goal);
      case Formula.Since(var hold, _, var goal) -> List.of(hold, goal);
    };
  }
}
