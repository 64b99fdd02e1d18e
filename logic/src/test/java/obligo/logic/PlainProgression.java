package obligo.logic;

import static obligo.logic.Formula.Constant.FALSE;
import static obligo.logic.Formula.Constant.TRUE;
import static obligo.logic.Formula.Constant.UNKNOWN;
import static obligo.logic.Formulas.and;
import static obligo.logic.Formulas.not;
import static obligo.logic.Formulas.or;
import static obligo.model.Epochs.plus;

import java.util.HashMap;
import java.util.Map;
import obligo.logic.Formula.And;
import obligo.logic.Formula.At;
import obligo.logic.Formula.Constant;
import obligo.logic.Formula.Count;
import obligo.logic.Formula.Nodes;
import obligo.logic.Formula.Not;
import obligo.logic.Formula.Or;
import obligo.logic.Formula.Since;
import obligo.logic.Formula.Sometime;
import obligo.logic.Formula.Unless;
import obligo.logic.Formula.Until;
import obligo.model.Verdict;

/**
 * Three-valued progression as the textbooks have it: each operator is what it asks of this epoch,
 * and itself at the next. The {@link Evaluator} and {@link Folding} must agree with it.
 */
final class PlainProgression {
  private final World world;
  private final long now;
  private final Map<At, Formula> done = new HashMap<>();

  /** Progresses through the epoch {@code now}. What concerns later ones is left over. */
  private PlainProgression(World world, long now) {
    this.world = world;
    this.now = now;
  }

  /** Undecided also stands for "not yet". The formula may look back so many epochs in all. */
  static Verdict verdict(Formula formula, long epoch, World world, int lookBack) {
    Formula rest = new PlainProgression(world, World.EPOCHS + lookBack).progress(formula, epoch);
    return rest == TRUE ? Verdict.MET : rest == FALSE ? Verdict.BROKEN : Verdict.UNDECIDED;
  }

  private Formula progress(Formula formula, long t) {
    At term = new At(t, formula);
    if (t > now || !world.exists(t)) {
      return t > now ? term : FALSE;
    }
    Formula rest = done.get(term);
    if (rest == null) {
      rest = unfold(formula, t);
      // All that is left over is unknown, so only its size is lost here.
      rest = rest instanceof Constant ? rest : term;
      done.put(term, rest);
    }
    return rest;
  }

  private Formula unfold(Formula formula, long t) {
    return switch (formula) {
      case Constant _ -> formula;
      case Count count -> count(count, t);
      case Nodes nodes -> nodes(nodes, t);
      case Not(var f) -> not(progress(f, t));
      case And(var all) -> and(all.stream().map(f -> progress(f, t)).toList());
      case Or(var any) -> or(any.stream().map(f -> progress(f, t)).toList());
      case At(long epoch, var f) -> progress(f, epoch);
      case Sometime(long a, long b, var f) when a < 0 ->
          or(progress(f, t + a), a == b ? FALSE : progress(new Sometime(a + 1, b, f), t));
      case Sometime(long a, long b, var f) -> progress(new Until(TRUE, a, b, f), t);
      case Until(var f, long a, long b, var g) -> {
        Formula next = new Until(f, Math.max(0, a - 1), plus(b, -1), g);
        yield or(
            a > 0 ? FALSE : progress(g, t),
            b == 0 ? FALSE : and(progress(f, t), progress(next, t + 1)));
      }
      case Unless(var f, var g) ->
          or(progress(g, t), and(progress(f, t), progress(formula, t + 1)));
      case Since(var f, long a, long b, var g) -> {
        Formula previous = new Since(f, Math.max(0, a - 1), b - 1, g);
        yield or(
            a > 0 ? FALSE : progress(g, t),
            b == 0 ? FALSE : and(progress(f, t), progress(previous, t - 1)));
      }
      default -> throw new IllegalArgumentException("no world has " + formula);
    };
  }

  private Formula count(Count count, long t) {
    long seen = 0;
    boolean complete = true;
    long first = t + count.from();
    for (long e = first; e <= Math.min(plus(t, count.to()), Math.max(first, now)); e++) {
      for (int node : World.nodesOf(count.slot())) {
        seen += world.matches(count.slot(), node, e);
        complete &= world.isComplete(node, e) || !world.exists(e);
      }
    }
    return seen >= count.atLeast() ? TRUE : complete ? FALSE : UNKNOWN;
  }

  private Formula nodes(Nodes nodes, long t) {
    int least = 0;
    int most = 0;
    for (int node : World.nodesOf(nodes.slot())) {
      least += world.truth(nodes.slot(), node, t) == TRUE ? 1 : 0;
      most += world.truth(nodes.slot(), node, t) == FALSE ? 0 : 1;
    }
    return least >= nodes.atLeast() ? TRUE : most < nodes.atLeast() ? FALSE : UNKNOWN;
  }
}
