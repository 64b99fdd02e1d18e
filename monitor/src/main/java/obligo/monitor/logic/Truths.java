package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import obligo.monitor.logic.Timeline.Mode;

/**
 * Where a formula holds, as far as that is known.
 *
 * @param firstUnsettled no later answer changes what it says of the epochs before this one
 */
public record Truths(EpochSet surely, EpochSet possibly, long firstUnsettled) {
  static final Truths NONE = new Truths(EpochSet.NONE, EpochSet.NONE, FOREVER);

  EpochSet where(Mode mode) {
    return mode == Mode.SURELY ? surely : possibly;
  }

  /** What it says of one epoch. */
  CoreFormula.Truth at(long epoch) {
    return CoreFormula.Truth.of(surely.contains(epoch), possibly.contains(epoch));
  }

  Truths not() {
    return new Truths(possibly.complement(), surely.complement(), firstUnsettled);
  }

  Truths or(Truths other) {
    return new Truths(
        surely.union(other.surely),
        possibly.union(other.possibly),
        Math.min(firstUnsettled, other.firstUnsettled));
  }

  /** Says of each epoch what this says of the one so much later. */
  Truths later(long epochs) {
    return new Truths(
        surely.seenWithin(epochs, epochs),
        possibly.seenWithin(epochs, epochs),
        plus(firstUnsettled, -epochs));
  }

  Truths within(long first, long end) {
    EpochSet epochs = EpochSet.of(first, end);
    return new Truths(surely.intersection(epochs), possibly.intersection(epochs), firstUnsettled);
  }

  /** Only those that are settled. */
  Truths settled() {
    Truths some = within(0, firstUnsettled);
    return new Truths(some.surely, some.possibly, FOREVER);
  }

  EpochSet unknown() {
    return possibly.without(surely);
  }

  int runs() {
    return Math.max(surely.runs(), possibly.runs());
  }
}
