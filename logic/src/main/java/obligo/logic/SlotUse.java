package obligo.logic;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.ArrayList;
import java.util.List;

/**
 * One place where a formula reads a slot.
 *
 * @param leaf the part of the formula that does
 * @param first the first epoch that it reads, which may not exist
 * @param last the last one, or {@code FOREVER}
 * @param repeated whether the leaf is judged at more than one epoch
 */
public record SlotUse(Formula leaf, int slot, long first, long last, boolean repeated) {
  /** All that a formula reads when it is judged at each epoch from first to last. */
  public static List<SlotUse> of(Formula formula, long first, long last) {
    List<SlotUse> uses = new ArrayList<>();
    collect(formula, first, last, uses);
    return uses;
  }

  private static void collect(Formula formula, long first, long last, List<SlotUse> into) {
    switch (formula) {
      case Formula.Count(int slot, long from, long to, _) ->
          into.add(new SlotUse(formula, slot, first + from, plus(last, to), first < last));
      case Formula.Nodes nodes ->
          into.add(new SlotUse(formula, nodes.slot(), first, last, first < last));
      case Formula.Given(int slot) ->
          into.add(new SlotUse(formula, slot, first, last, first < last));
      case Formula.Constant _, Formula.Not _, Formula.And _, Formula.Or _ ->
          formula.operands().forEach(operand -> collect(operand, first, last, into));
      case Formula.Sometime(long from, long to, var operand) ->
          collect(operand, first + from, plus(last, to), into);
      case Formula.Until(var hold, long from, long to, var goal) -> {
        collect(hold, first, plus(plus(last, to), -1), into);
        collect(goal, first + from, plus(last, to), into);
      }
      case Formula.Unless _ ->
          formula.operands().forEach(operand -> collect(operand, first, FOREVER, into));
      case Formula.Since(var hold, long from, long to, var goal) -> {
        collect(hold, first - to + 1, last, into);
        collect(goal, first - to, plus(last, -from), into);
      }
      case Formula.At(long epoch, var operand) -> collect(operand, epoch, epoch, into);
    }
  }
}
