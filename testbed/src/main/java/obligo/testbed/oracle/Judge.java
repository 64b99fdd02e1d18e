package obligo.testbed.oracle;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.LongUnaryOperator;
import obligo.language.Formula;
import obligo.language.Window;
import obligo.model.Epochs;

/** The table of meanings: the {@link Certainty} of a formula at an epoch, for one binding. */
final class Judge {
  private final Observations observer;
  private final long horizon;
  private final IdentityHashMap<Formula, Long2LongMap> remembered = new IdentityHashMap<>();

  /** From the horizon on, each part of the formula is the same in every epoch. */
  Judge(Observations observer, long horizon) {
    this.observer = observer;
    this.horizon = horizon;
  }

  long at(Formula formula, long epoch) {
    if (epoch > horizon) {
      return at(formula, horizon);
    }
    Long2LongMap values = remembered.computeIfAbsent(formula, _ -> new Long2LongOpenHashMap(4));
    if (!values.containsKey(epoch)) {
      values.put(epoch, meaning(formula, epoch));
    }
    return values.get(epoch);
  }

  private long meaning(Formula formula, long t) {
    return switch (formula) {
      case Formula.Atom atom -> observer.atom(atom, t);
      case Formula.Nodes nodes -> observer.nodes(nodes, t);
      case Formula.Count count -> observer.count(count, t);
      case Formula.Not(var f) -> -at(f, t);
      case Formula.And(var parts) -> -someOf(parts, t, -1);
      case Formula.Or(var parts) -> someOf(parts, t, 1);
      case Formula.Implies(var f, var g) -> Math.max(-at(f, t), at(g, t));
      case Formula.Eventually(var window, var f) -> until(_ -> Certainty.TRUE, window, is(f), t);
      case Formula.Always(var window, var f) -> -until(_ -> Certainty.TRUE, window, isNot(f), t);
      case Formula.Until(var f, var window, var g) -> until(is(f), window, is(g), t);
      case Formula.Unless(var f, var g) ->
          Math.max(
              until(is(f), Window.UNBOUNDED, is(g), t),
              -until(_ -> Certainty.TRUE, Window.UNBOUNDED, isNot(f), t));
      case Formula.Once(var window, var f) -> since(_ -> Certainty.TRUE, window, is(f), t);
      case Formula.Historically(var window, var f) ->
          -since(_ -> Certainty.TRUE, window, isNot(f), t);
      case Formula.Since(var f, var window, var g) -> since(is(f), window, is(g), t);
      default -> observer.otherForm(formula, t, this);
    };
  }

  private LongUnaryOperator is(Formula formula) {
    return epoch -> at(formula, epoch);
  }

  private LongUnaryOperator isNot(Formula formula) {
    return epoch -> -at(formula, epoch);
  }

  private long someOf(List<Formula> parts, long t, int sign) {
    return parts.stream().mapToLong(part -> sign * at(part, t)).max().orElseThrow();
  }

  private long until(LongUnaryOperator hold, Window window, LongUnaryOperator goal, long t) {
    long some = Certainty.FALSE;
    long held = Certainty.TRUE;
    for (long j = t; j <= Epochs.plus(t, window.to()); j++) {
      if (j >= horizon) {
        // The goals that are left are all alike, and the first in the window has the best path.
        long path = j < t + window.from() ? Math.min(held, hold.applyAsLong(j)) : held;
        return Math.max(some, Math.min(path, goal.applyAsLong(j)));
      }
      if (j >= t + window.from()) {
        some = Math.max(some, Math.min(held, goal.applyAsLong(j)));
      }
      held = Math.min(held, hold.applyAsLong(j));
    }
    return some;
  }

  private static long since(LongUnaryOperator hold, Window window, LongUnaryOperator goal, long t) {
    long some = Certainty.FALSE;
    long held = Certainty.TRUE;
    for (long j = t; j >= Math.max(0, t - window.to()); j--) {
      if (j <= t - window.from()) {
        some = Math.max(some, Math.min(held, goal.applyAsLong(j)));
      }
      held = Math.min(held, hold.applyAsLong(j));
    }
    return some;
  }
}
