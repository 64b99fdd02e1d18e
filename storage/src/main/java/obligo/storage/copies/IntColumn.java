package obligo.storage.copies;

/** Codes the ints of one column. A large one may be a short step from the last of its series. */
final class IntColumn {
  private static final int SMALL_BITS = 9;
  private static final int SERIES = 1 << 10;
  private static final int SERIES_WIDTH_BITS = 16;
  private static final int LONGEST_STEP = 2048;

  private final Coder.Numbers smalls = new Coder.Numbers(8);
  private final Coder.Numbers larges = new Coder.Numbers(2);
  private final Coder.Numbers steps = new Coder.Numbers(2);
  private final Coder.Numbers ranks = new Coder.Numbers(9);
  private long[] lasts = {};
  private short[] seriesByHash = {};
  private int begun;

  /** It takes three of the odds, from {@code place} on. */
  long code(Coder coder, short[] odds, int place, long zigzag) {
    long value = zigzag >>> 1;
    if (!coder.flag(odds, place, (zigzag & 1) == 1 || value >>> SMALL_BITS != 0)) {
      return coder.number(smalls, value) << 1;
    }
    boolean isNegative = coder.flag(odds, place + 1, (zigzag & 1) == 1);
    return magnitude(coder, odds, place + 2, value) << 1 | (isNegative ? 1 : 0);
  }

  private long magnitude(Coder coder, short[] odds, int place, long given) {
    boolean isOfSeries = !coder.reads && given >>> SERIES_WIDTH_BITS != 0 && begun != 0;
    int series = isOfSeries ? seriesByHash[slotOf(given)] : 0;
    long step = isOfSeries ? given - lasts[series] : 0;
    long value;
    if (coder.flag(odds, place, isOfSeries && Math.abs(step) < LONGEST_STEP)) {
      series = coder.below(ranks, lasts.length, series);
      value = lasts[series] + coder.signed(steps, step);
    } else {
      value = coder.large(larges, given);
      if (value >>> SERIES_WIDTH_BITS == 0) {
        return value;
      } else if (lasts.length == 0) {
        lasts = new long[SERIES];
        seriesByHash = new short[coder.reads ? 0 : 4 * SERIES];
      }
      series = begun++ & (SERIES - 1);
    }
    lasts[series] = value;
    if (!coder.reads) {
      seriesByHash[slotOf(value)] = (short) series;
    }
    return value;
  }

  private static int slotOf(long value) {
    return (int) EntryBytes.mix(value >> SERIES_WIDTH_BITS) & (4 * SERIES - 1);
  }
}
