package obligo.logic;

import obligo.model.Epochs;
import obligo.model.Verdict;

/**
 * A truth value together with the watermark that proves it, as one long. A positive one is true, a
 * negative one false and zero unknown; the sooner it is proved, the further it is from zero. So
 * Kleene's "or", "and" and "not" are max, min and minus, and they work out the watermark too.
 */
final class Certainty {
  /**
   * An epoch that stands for all of the endless future. No ledger gets near it, even with all the
   * windows of a rule taken off.
   */
  static final long HORIZON = 1L << 52;

  private static final long TRUE_AT_EPOCH_ZERO = 1L << 58;

  static final long TRUE = trueAt(Forecast.PROVED);
  static final long UNKNOWN = 0;
  static final long FALSE = -TRUE;

  private Certainty() {}

  /** True once the watermarks reach the epoch. Its negative is false from then on. */
  static long trueAt(long epoch) {
    return TRUE_AT_EPOCH_ZERO - epoch;
  }

  /** The watermark that proves a value which is not unknown. */
  static long due(long certainty) {
    long epoch = TRUE_AT_EPOCH_ZERO - Math.abs(certainty);
    return epoch > HORIZON / 2 ? Epochs.FOREVER : epoch;
  }

  static Verdict verdict(long certainty) {
    return certainty == UNKNOWN ? Verdict.UNDECIDED : certainty > 0 ? Verdict.MET : Verdict.BROKEN;
  }
}
