package obligo.verdicts.triggers;

import java.util.List;
import obligo.language.Formula;
import obligo.language.Place;
import obligo.language.Window;
import obligo.model.Epochs;

/**
 * When a rule's instances are likely to be decided, guessed from what its formula comes to if no
 * event ever happens. It only chooses the codec's contexts, so a bad guess costs bits and never
 * changes a verdict.
 *
 * @param holds whether the formula is then true. If not, it awaits an event, which may come early
 * @param deadline how many epochs after its own the formula is then decided
 * @param remote whether it reads another node
 * @param depth how deep its windows nest
 */
public record RulePrior(boolean holds, long deadline, boolean remote, int depth) {
  static final int AWAITS = 1;
  public static final int REMOTE = 2;
  public static final int KIND_BITS = 4;
  public static final int KINDS = 1 << KIND_BITS;
  public static final int MAX_DEADLINE = (1 << 24) - 1;

  private static final int NESTED = 4;
  private static final int IMMEDIATE = 8;

  /** The deadline, then {@link #KIND_BITS} bits for the kind of rule. */
  int packed() {
    return (int) Math.min(deadline, MAX_DEADLINE) << KIND_BITS
        | (holds || deadline == 0 ? 0 : AWAITS)
        | (remote ? REMOTE : 0)
        | (depth > 1 ? NESTED : 0)
        | (deadline == 0 ? IMMEDIATE : 0);
  }

  static RulePrior of(Formula formula) {
    return switch (formula) {
      case Formula.Atom atom -> new RulePrior(false, 0, !(atom.place() instanceof Place.Here), 0);
      case Formula.Nodes(_, var comparison, long bound) ->
          new RulePrior(comparison.holds(0, bound), 0, true, 0);
      case Formula.Count(var window, var atom, var comparison, long bound) ->
          new RulePrior(comparison.holds(0, bound), Math.max(0, window.to()), of(atom).remote, 1);
      case Formula.Not(var operand) -> of(operand).not();
      case Formula.Or(var operands) -> any(operands.stream().map(RulePrior::of).toList());
      case Formula.And(var operands) -> any(operands.stream().map(f -> of(f).not()).toList()).not();
      case Formula.Implies(var left, var right) -> any(List.of(of(left).not(), of(right)));
      case Formula.Eventually(var window, var operand) -> of(operand).eventually(window);
      case Formula.Always(var window, var operand) -> of(operand).not().eventually(window).not();
      case Formula.Once(var window, var operand) -> of(operand).after(-window.from());
      case Formula.Historically(var window, var operand) -> of(operand).after(-window.from());
      case Formula.Until(_, var window, var goal) -> of(goal).eventually(window);
      case Formula.Unless(_, var goal) -> of(goal).eventually(Window.UNBOUNDED);
      case Formula.Since(_, var window, var goal) -> of(goal).after(-window.from());
      case Formula.Constant(boolean value) -> new RulePrior(value, 0, false, 0);
      case Formula.Holds holds ->
          new RulePrior(
              true,
              holds.aggregates().mapToLong(each -> each.window().to()).reduce(0, Math::max),
              holds.atoms().anyMatch(atom -> of(atom).remote),
              holds.operands().isEmpty() ? 0 : 1);
      case Formula.Some some -> of(some.atom()).eventually(some.window());
      case Formula.From(_, var operand) -> of(operand);
    };
  }

  private static RulePrior any(List<RulePrior> priors) {
    return priors.stream().reduce(RulePrior::or).orElseThrow();
  }

  private RulePrior or(RulePrior other) {
    long decided = Math.max(deadline, other.deadline);
    decided = holds ? Math.min(decided, deadline) : decided;
    decided = other.holds ? Math.min(decided, other.deadline) : decided;
    return new RulePrior(
        holds || other.holds, decided, remote || other.remote, Math.max(depth, other.depth));
  }

  private RulePrior not() {
    return new RulePrior(!holds, deadline, remote, depth);
  }

  private RulePrior eventually(Window window) {
    return after(holds ? window.from() : window.to());
  }

  private RulePrior after(long epochs) {
    return new RulePrior(holds, Math.max(0, Epochs.plus(deadline, epochs)), remote, depth + 1);
  }
}
