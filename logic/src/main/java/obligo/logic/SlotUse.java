package obligo.logic;

import static java.util.Objects.requireNonNull;
import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One place where a formula reads a slot.
 *
 * @param reader the part of the formula that does
 * @param first the first epoch that it reads, which may not exist
 * @param last the last one, or {@code FOREVER}
 * @param slide how far its window moves, from the first epoch at which it is judged to the last
 */
public record SlotUse(Formula reader, int slot, long first, long last, long slide) {
  /** Whether the reader is judged at more than one epoch. */
  public boolean repeated() {
    return slide > 0;
  }

  /** All that a formula reads for the instances of the epochs from first to last. */
  public static List<SlotUse> of(Formula formula, long first, long last) {
    Survey survey = new Survey();
    survey.boundEpochs.put(0, new long[] {first, last});
    survey.visit(formula, first, last);
    return survey.uses;
  }

  private static final class Survey {
    private final List<SlotUse> uses = new ArrayList<>();

    /** By depth, the first and the last epoch that the bound event can have. */
    private final Map<Integer, long[]> boundEpochs = new HashMap<>();

    private void visit(Formula formula, long first, long last) {
      switch (formula) {
        case Formula.Count count -> add(formula, count.slot(), count, first, last);
        case Formula.Holds(_, var spans) ->
            spans.forEach(span -> add(formula, span.slot(), span, first, last));
        case Formula.Nodes nodes ->
            uses.add(new SlotUse(formula, nodes.slot(), first, last, plus(last, -first)));

        case Formula.Constant _, Formula.Not _, Formula.And _, Formula.Or _ ->
            formula.operands().forEach(operand -> visit(operand, first, last));
        case Formula.Sometime(long from, long to, var operand) ->
            visit(operand, first + from, plus(last, to));
        case Formula.Until(var hold, long from, long to, var goal) -> {
          visit(hold, first, plus(plus(last, to), -1));
          visit(goal, first + from, plus(last, to));
        }
        case Formula.Unless _ -> formula.operands().forEach(each -> visit(each, first, FOREVER));
        case Formula.Since(var hold, long from, long to, var goal) -> {
          visit(hold, first - to + 1, last);
          visit(goal, first - to, plus(last, -from));
        }
        case Formula.Some some -> {
          add(formula, some.slot(), some, first, last);
          long[] epochs = {uses.getLast().first(), uses.getLast().last()};
          boundEpochs.put(some.depth(), epochs);
          visit(some.body(), epochs[0], epochs[1]);
        }
        case Formula.From(int depth, var operand) -> {
          long[] epochs = requireNonNull(boundEpochs.get(depth));
          visit(operand, epochs[0], epochs[1]);
        }
        case Formula.At(long epoch, var operand) -> visit(operand, epoch, epoch);
      }
    }

    private void add(Formula reader, int slot, Formula.Windowed window, long first, long last) {
      uses.add(
          new SlotUse(
              reader, slot, first + window.from(), plus(last, window.to()), plus(last, -first)));
    }
  }
}
