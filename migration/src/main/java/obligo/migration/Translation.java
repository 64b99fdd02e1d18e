package obligo.migration;

import static obligo.logic.Formulas.sometime;
import static obligo.model.Epochs.FOREVER;

import java.util.List;
import java.util.function.IntFunction;
import obligo.language.Formula.Atom;
import obligo.language.Formula.StateAtom;
import obligo.language.Place;
import obligo.logic.Formula;
import obligo.logic.Formula.Constant;
import obligo.logic.Formulas;
import obligo.migration.OldFormula.Count;
import obligo.migration.OldFormula.Junction;
import obligo.migration.OldFormula.Nodes;
import obligo.migration.OldFormula.Not;
import obligo.migration.OldFormula.Since;
import obligo.migration.OldFormula.Truth;
import obligo.migration.OldFormula.Unless;
import obligo.migration.OldFormula.Until;
import obligo.planner.RulePlan;

/** Says an old residual over the slots of its rule, to be judged at its instance's epoch. */
record Translation(OldNumbering numbering, RulePlan rule) {
  Formula of(OldFormula old) {
    return switch (old) {
      case Truth truth -> Constant.valueOf(truth.name());
      case Not(var literal) -> Formulas.not(of(literal));
      case Junction(var neutral, var parts) -> {
        List<Formula> operands = parts.stream().map(this::of).toList();
        yield neutral == Truth.TRUE ? Formulas.and(operands) : Formulas.or(operands);
      }
      case Count(int atom, long from, long to, long least) ->
          reading(atom, slot -> Formulas.count(slot, from, to, least));
      case Nodes(int atom, long at, long least) -> sometime(at, at, nodes(atom, least));
      case Until(var sides, long at, long from, long to) ->
          sometime(
              at,
              at,
              Formulas.until(
                  of(sides.hold()),
                  Math.max(0, from - at),
                  to == FOREVER ? to : to - at,
                  of(sides.goal())));
      case Unless(var sides, long at) ->
          sometime(at, at, Formulas.unless(of(sides.hold()), of(sides.goal())));
      case Since(var sides, long at, long from, long to) ->
          sometime(at, at, Formulas.since(of(sides.hold()), from, to, of(sides.goal())));
    };
  }

  private Formula nodes(int number, long least) {
    Atom atom = numbering.atom(number);
    int among = atom.place() instanceof Place.Named group ? group.members().size() : 1;
    return least > among
        ? Constant.FALSE
        : reading(number, slot -> Formulas.nodes(slot, atom instanceof StateAtom, among, least));
  }

  /** The planner drops an atom only if the rule's truth is the same whatever the atom's is. */
  private Formula reading(int atom, IntFunction<Formula> reader) {
    int slot = rule.slotOf(numbering.atom(atom));
    return slot < 0 ? Constant.UNKNOWN : reader.apply(slot);
  }
}
