package obligo.monitor.owner;

import java.util.IdentityHashMap;
import obligo.monitor.Tuning;
import obligo.monitor.plan.Join;
import obligo.monitor.plan.RulePlan;
import obligo.monitor.plan.Subformula;

/**
 * Chooses, for each part of a rule that one place can decide, whether its atoms are asked for or it
 * travels whole. Atoms are shared by all the rules of an event, so they are cheaper unless they
 * match often. How often they do is measured, join by join.
 */
final class SubformulaPolicy {
  /** About as many matches cost what a subformula does, with its values and its answer. */
  private static final double BREAK_EVEN_MATCHES = 8;

  private static final double SMOOTHING = 0.125;

  /** One dense subformula in so many is asked as atoms anyway, to see whether it still is dense. */
  private static final int SAMPLE_EVERY = 64;

  private static final class Measure {
    double matches;
  }

  private final Tuning.Choice choice;
  private final IdentityHashMap<Join, Measure> measures = new IdentityHashMap<>();
  private int denseJoins;
  private int sent;

  SubformulaPolicy(Tuning.Choice choice) {
    this.choice = choice;
  }

  /** An obligation of this join has brought so many matches for each instance that read it. */
  void measured(Join join, double matches) {
    Measure measure = measures.get(join);
    if (measure == null) {
      measure = new Measure();
      measures.put(join, measure);
      set(measure, matches);
    } else {
      set(measure, measure.matches + SMOOTHING * (matches - measure.matches));
    }
  }

  /** False if no part of a rule {@link #travels}, which is usual and quick to tell. */
  boolean mayTravel(RulePlan rule) {
    return choice == Tuning.Choice.ALWAYS || denseJoins > 0 || rule.hasDensePart();
  }

  boolean travels(Subformula part) {
    if (choice != Tuning.Choice.WHEN_CHEAPER) {
      return choice == Tuning.Choice.ALWAYS;
    }
    if (denseJoins == 0 && !part.likelyDense()) {
      return false;
    }
    for (RulePlan.Request request : part.body().requests()) {
      Measure measure = measures.get(request.join());
      if (measure == null ? part.likelyDense() : measure.matches > BREAK_EVEN_MATCHES) {
        return ++sent % SAMPLE_EVERY != 0;
      }
    }
    return false;
  }

  private void set(Measure measure, double matches) {
    denseJoins +=
        (matches > BREAK_EVEN_MATCHES ? 1 : 0) - (measure.matches > BREAK_EVEN_MATCHES ? 1 : 0);
    measure.matches = matches;
  }
}
