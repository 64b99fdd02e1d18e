package obligo.logic;

import obligo.model.Epochs;

/**
 * What is left of an instance's formula once it has been progressed over the epochs that its nodes
 * have answered for. It gives the same forecasts from fewer facts, so an instance with no deadline
 * need not keep all its matches. Folding is never needed for a right verdict, and costs more than a
 * forecast: do it when an instance's facts have doubled.
 */
public record Residual(Formula formula) {
  /** Folds a rule's formula at an instance's epoch, or the formula of an earlier residual. */
  public static Residual of(Formula formula, long epoch, Facts facts) {
    return new Residual(Folding.fold(formula, epoch, facts));
  }

  /**
   * The first epoch of a slot that is still read; {@code FOREVER} if none is. Earlier matches and
   * gaps can go. Of a state's earlier changes, the sum at each node must stay.
   */
  public long keepFrom(int slot) {
    return SlotUse.of(formula, 0, 0).stream()
        .filter(use -> use.slot() == slot)
        .mapToLong(SlotUse::first)
        .min()
        .orElse(Epochs.FOREVER);
  }

  /** Drops the facts that this no longer reads. */
  public void trim(Facts facts) {
    for (int slot = 0; slot < facts.slotCount(); slot++) {
      facts.dropBefore(slot, keepFrom(slot));
    }
  }
}
