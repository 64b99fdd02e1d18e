package obligo.engine.shapes;

import obligo.model.Epochs;

/**
 * An <b>outlook</b> is the forecast of every instance of one formula that has had certain matches,
 * and no gap. It is one word, and its epochs are counted from the instance's.
 *
 * <p>It knows neither the trigger nor which node has answered. So it serves only rules with no
 * glossary, which have no order, condition or bound event.
 *
 * <pre>
 * | due 32 | flag 1 | slots that decide 13 | slots that are needed 13 | flags 5 |
 * </pre>
 */
public final class Outlook {
  static final int MOST_SLOTS = 13;

  /** Every outlook has this, so that 0 can stand for one that is yet to be made. */
  static final long MADE = 1;

  static final long PROVED = 1 << 1;
  static final long MET = 1 << 2;
  static final long HAS_NEEDS = 1 << 3;
  static final long ONE_PROOF = 1 << 4;
  static final long NEEDS_EACH_NODE = 1L << 31;
  static final int NEEDED_SHIFT = 5;
  static final int DECIDING_SHIFT = NEEDED_SHIFT + MOST_SLOTS;

  private Outlook() {}

  public static boolean isProved(long outlook) {
    return (outlook & PROVED) != 0;
  }

  public static boolean isMet(long outlook) {
    return (outlook & MET) != 0;
  }

  /** As {@link obligo.logic.Forecast#due}, or earlier if it has no {@linkplain #needs needs}. */
  public static long due(long outlook) {
    int due = (int) (outlook >> Integer.SIZE);
    return due == Integer.MAX_VALUE ? Epochs.FOREVER : due;
  }

  public static boolean hasNeeds(long outlook) {
    return (outlook & HAS_NEEDS) != 0;
  }

  /**
   * A bit for each of some slots. The verdict is proved once all their nodes have answered through
   * the due epoch, or through the slot's last if that is earlier.
   */
  public static int needs(long outlook) {
    return (int) (outlook >>> NEEDED_SHIFT) & ((1 << MOST_SLOTS) - 1);
  }

  /**
   * Whether no other silence could prove it. If some could, a late node need not be awaited. Where
   * nodes count one by one, this holds only while two that have had no match are late.
   */
  public static boolean hasOneProof(long outlook) {
    return (outlook & ONE_PROOF) != 0;
  }

  /**
   * Whether nothing proves it while any one node, of a needed slot where nodes count one by one,
   * has answered for none of the window.
   */
  public static boolean needsEachNode(long outlook) {
    return (outlook & NEEDS_EACH_NODE) != 0;
  }

  /** For the outlook of no matches: whether this slot's total is enough to prove that it is met. */
  public static boolean isMetBy(long outlook, int slot) {
    return (outlook >>> (DECIDING_SHIFT + slot) & 1) != 0;
  }
}
