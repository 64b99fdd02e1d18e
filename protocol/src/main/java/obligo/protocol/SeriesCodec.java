package obligo.protocol;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import obligo.model.Prefetch;

/**
 * Codes keys exactly, each as a step from the last one of its {@linkplain KeyDigest series}. A
 * series is worth a number once two of its keys have come close together. Both ends begin afresh
 * when they know too many.
 *
 * <pre>
 * key = step of its series' number; 1 + a step within 16 bits | 0, steps of the upper and lower 16
 * </pre>
 */
final class SeriesCodec {
  static final int UNKNOWN = -1;

  private static final int NO_STEP = Integer.MAX_VALUE;
  private static final int MOST_SERIES = 1 << 11;

  /** Batches fall into so many classes, by how many series there are for each of their keys. */
  private static final int SPARSITIES = 6;

  /** A step of more bits costs more than a prefix does. */
  private static final int NEAR_BITS = 16;

  private final LongArrayList series = new LongArrayList(0);
  private final IntArrayList lastLows = new IntArrayList(0);
  private final Long2IntOpenHashMap numbers = new Long2IntOpenHashMap(0);
  private final Odds whichSeries = new Odds(2 * SPARSITIES);
  private final Odds upperSteps = new Odds(2);

  /** For the first key of a stretch of one series, and for the others, by the step before. */
  private final Odds lowerSteps = new Odds(4);

  /** By hash, keys that were not coded here: half of the series, and the low. */
  private long[] passedOver = {};

  private final int candidates;

  private int current = UNKNOWN;
  private int lastStep;
  private int sparsity;
  private int stayed;

  /** It can spot about so many new series at a time, which is a power of two. */
  SeriesCodec(int candidates) {
    this.candidates = candidates;
  }

  long prefetch() {
    return whichSeries.prefetch()
        + lowerSteps.prefetch()
        + series.size()
        + lastLows.size()
        + numbers.size()
        + Prefetch.lines(passedOver);
  }

  /** Both ends call this before so many keys, which mostly come in the order of their series. */
  void beginBatch(long keys) {
    sparsity =
        Math.clamp(
            Long.numberOfLeadingZeros(keys) - Long.numberOfLeadingZeros(series.size()),
            0,
            SPARSITIES - 1);
    current = series.isEmpty() ? UNKNOWN : 0;
    lastStep = NO_STEP;
  }

  int numberOf(long ofKey) {
    return current != UNKNOWN && series.getLong(current) == ofKey
        ? current
        : numbers.getOrDefault(ofKey, UNKNOWN);
  }

  boolean isNearLast(int number, int low) {
    return isNear(low - lastLows.getInt(number));
  }

  /** Notes a key, and tells whether it is a neighbour of the last of its series that was noted. */
  boolean followsAnother(long ofKey, int low) {
    if (passedOver.length == 0) {
      passedOver = new long[candidates];
    }
    int at = (int) ofKey & (passedOver.length - 1);
    long before = passedOver[at];
    passedOver[at] = (ofKey & -1L << Integer.SIZE) | Integer.toUnsignedLong(low);
    return (before ^ ofKey) >>> Integer.SIZE == 0
        && low != (int) before
        && isNear(low - (int) before);
  }

  private static boolean isNear(int step) {
    return widthOf((short) step) + widthOf(upperOf(step)) <= NEAR_BITS;
  }

  /** Gives the series of a key the next number. Only the writer can find it again. */
  void add(long ofKey, int low, boolean isWriter) {
    if (series.size() == MOST_SERIES) {
      series.clear();
      lastLows.clear();
      numbers.clear();
    }
    current = series.size();
    series.add(ofKey);
    lastLows.add(low);
    if (isWriter) {
      numbers.put(ofKey, current);
    }
  }

  void write(MessageWriter out, int number, int low) {
    out.number(
        whichSeries,
        2 * sparsity + stayed,
        number - current + (number < current ? series.size() : 0L));
    stayed = number == current ? 1 : 0;
    int step = low - lastLows.set(number, low);
    boolean ascends = ascends(number);
    if (upperOf(step) == 0 && (step >= 0 || !ascends)) {
      int code = ascends ? step : (step << 1) ^ (step >> Short.SIZE);
      out.number(lowerSteps, contextOfLower(number), 1L + code);
    } else {
      out.number(lowerSteps, contextOfLower(number), 0);
      out.signed(upperSteps, 0, upperOf(step));
      out.signed(upperSteps, 1, (short) step);
    }
    current = number;
    lastStep = (short) step;
  }

  /** Returns the key's low. Its series is then the {@link #current} one. */
  int read(MessageReader in) {
    int number =
        current
            + (int) in.within(in.number(whichSeries, 2 * sparsity + stayed), 0, series.size() - 1L);
    number -= number < series.size() ? 0 : series.size();
    stayed = number == current ? 1 : 0;
    int code = (int) in.number(lowerSteps, contextOfLower(number)) - 1;
    int step = ascends(number) ? code : (code >>> 1) ^ -(code & 1);
    if (code < 0) {
      step = ((int) in.signed(upperSteps, 0) << Short.SIZE) + (int) in.signed(upperSteps, 1);
    }
    lastStep = (short) step;
    int low = lastLows.getInt(number) + step;
    lastLows.set(number, low);
    current = number;
    return low;
  }

  long current() {
    return series.getLong(current);
  }

  /** Whether a key continues a stretch of its series, where a step needs no sign. */
  private boolean ascends(int number) {
    return number == current && lastStep != NO_STEP;
  }

  private int contextOfLower(int number) {
    return !ascends(number) ? 0 : 1 + Math.min(widthOf(lastStep) / 4, 2);
  }

  private static int upperOf(int step) {
    return (step - (short) step) >> Short.SIZE;
  }

  private static int widthOf(int step) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(Math.abs(step));
  }
}
