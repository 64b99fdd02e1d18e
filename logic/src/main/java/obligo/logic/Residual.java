package obligo.logic;

import java.util.Arrays;
import java.util.List;
import obligo.model.Epochs;

/**
 * What is left of an instance's formula once it has been progressed over the epochs that its nodes
 * have answered for. It gives the same forecasts from fewer facts, so an instance with no deadline
 * need not keep all its matches. Folding is never needed for a right verdict, and costs more than a
 * forecast: do it when an instance's facts have doubled.
 *
 * @param epoch the instance's
 */
public record Residual(Formula formula, long epoch) {
  /** Folds a rule's formula, or the formula of an earlier residual. */
  public static Residual of(Formula formula, long epoch, Facts facts) {
    return new Residual(Folding.fold(formula, epoch, facts), epoch);
  }

  /**
   * For each slot of these facts, the first epoch that is still read; {@code FOREVER} if none is.
   * Earlier matches and gaps can go. Of a state's earlier changes, the sum at each node must stay.
   */
  public long[] keepFrom(Facts facts) {
    long[] first = new long[facts.slotCount()];
    Arrays.fill(first, Epochs.FOREVER);
    for (SlotUse use : SlotUse.of(formula, epoch, epoch)) {
      facts.answering(use.slot()).forEach(slot -> first[slot] = Math.min(first[slot], use.first()));
    }
    return first;
  }

  /**
   * The matches of a slot that can no longer matter, though an earlier one still does: their only
   * reader is an outermost {@code some} or {@code every}, and is done with them.
   */
  public List<Occurrence> spent(int slot, Facts facts) {
    List<SlotUse> uses =
        SlotUse.of(formula, epoch, epoch).stream().filter(use -> use.slot() == slot).toList();
    if (uses.size() != 1
        || !(uses.getFirst().reader() instanceof Formula.Some some)
        || some.depth() != 1) {
      return List.of();
    }
    var valuation = new Valuation(facts);
    return facts
        .events(uses.getFirst(), _ -> true)
        .filter(
            match ->
                valuation.with(1, match).at(some.body(), match.epoch(), Assumptions.NONE)
                    == Certainty.FALSE)
        .toList();
  }

  /** Drops the facts that this no longer reads. */
  public void trim(Facts facts) {
    long[] first = keepFrom(facts);
    for (int slot = 0; slot < first.length; slot++) {
      facts.dropBefore(slot, first[slot]);
    }
  }
}
