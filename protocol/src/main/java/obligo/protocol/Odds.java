package obligo.protocol;

import obligo.model.Prefetch;
import org.jspecify.annotations.Nullable;

/**
 * How likely each of 16 symbols is, in each of some contexts. Both ends of a session learn it
 * alike. Most sessions are cold in the cache, so a context takes only half a line, and coding a
 * symbol takes no branch.
 *
 * <pre>
 * context = 16 lanes of 16 bits, in 4 words: its uses, and where symbols 1 to 15 start
 * </pre>
 */
final class Odds {
  static final int SYMBOLS = 16;

  /** Fewer rows than this need too few of a codec's odds. */
  static final int ROWS_WORTH_A_PREFETCH = 8;

  private static final int TOTAL_BITS = 14;
  private static final int TOTAL = 1 << TOTAL_BITS;
  private static final int WORDS = 4;
  private static final int LANES = 4;
  private static final long LANE = 0xFFFF;
  private static final long EACH_LANE = 0x0001_0001_0001_0001L;
  private static final long SIGNS = TOTAL * EACH_LANE;

  /** No symbol's share falls below this. */
  private static final int LEAST = 1;

  /** A use moves the odds by about one part in the uses so far, until there have been so many. */
  private static final int MOST_USES = 126;

  /** By rate and symbol, the context that a use moves towards, with what makes a rise round up. */
  private static final long[] GOALS = new long[(rateOf(MOST_USES) + 1) * SYMBOLS * WORDS];

  private static final byte[] RATES = new byte[MOST_USES + 1];
  private static final long[] EVEN = new long[WORDS];

  private static final long[] UNUSED = {};

  static {
    for (int uses = 0; uses <= MOST_USES; uses++) {
      RATES[uses] = (byte) rateOf(uses);
    }
    for (int lane = 1; lane < SYMBOLS; lane++) {
      int shift = lane % LANES * Short.SIZE;
      EVEN[lane / LANES] |= ((long) lane * TOTAL / SYMBOLS) << shift;
      for (int goal = 0; goal < GOALS.length / WORDS; goal++) {
        long rise = TOTAL - SYMBOLS * LEAST + (1L << (goal / SYMBOLS)) - 1;
        GOALS[goal * WORDS + lane / LANES] |=
            ((long) lane * LEAST + (lane > goal % SYMBOLS ? rise : 0)) << shift;
      }
    }
  }

  private final int contexts;
  private long[] words = UNUSED;
  private @Nullable Odds beyond;
  private @Nullable Odds finer;

  Odds() {
    this(1);
  }

  Odds(int contexts) {
    this.contexts = contexts;
  }

  /** The odds of what the last symbol stands for, where there are more than 16 things to say. */
  Odds beyond() {
    if (beyond == null) {
      beyond = new Odds(contexts);
    }
    return beyond;
  }

  /** The odds of what follows a symbol. Its contexts are 16 times one of these, plus the symbol. */
  Odds finer() {
    if (finer == null) {
      finer = new Odds(contexts * SYMBOLS);
    }
    return finer;
  }

  /** See {@link Prefetch}. */
  long prefetch() {
    return Prefetch.lines(words)
        + (finer == null ? 0 : Prefetch.lines(finer.words))
        + (beyond == null ? 0 : Prefetch.lines(beyond.words));
  }

  void write(RangeEncoder out, int context, int symbol) {
    int at = placeOf(context);
    int start = startOf(at, symbol);
    out.share(start, endOf(at, symbol) - start, TOTAL_BITS);
    learn(at, symbol);
  }

  int read(RangeDecoder in, int context) {
    int at = placeOf(context);
    long points = in.peekShare(TOTAL_BITS) * EACH_LANE | SIGNS;
    // Each lane counts those of its four symbols that start at the point or before.
    long passed =
        (((points - (words[at] & ~LANE)) & SIGNS & ~LANE) >>> TOTAL_BITS)
            + (((points - words[at + 1]) & SIGNS) >>> TOTAL_BITS)
            + (((points - words[at + 2]) & SIGNS) >>> TOTAL_BITS)
            + (((points - words[at + 3]) & SIGNS) >>> TOTAL_BITS);
    int symbol = (int) ((passed * EACH_LANE) >>> (Long.SIZE - Short.SIZE));
    int start = startOf(at, symbol);
    in.take(start, endOf(at, symbol) - start);
    learn(at, symbol);
    return symbol;
  }

  private int placeOf(int context) {
    if (words.length == 0) {
      beginEven();
    }
    return context * WORDS;
  }

  private void beginEven() {
    words = new long[contexts * WORDS];
    for (int at = 0; at < words.length; at++) {
      words[at] = EVEN[at % WORDS];
    }
  }

  private int startOf(int at, int symbol) {
    long lane = words[at + (symbol >> 2)] >>> (symbol * Short.SIZE) & LANE;
    return (int) lane & (-symbol >> (Integer.SIZE - 1));
  }

  private int endOf(int at, int symbol) {
    return startOf(at, (symbol + 1) & (SYMBOLS - 1)) + ((symbol + 1) >> 4 << TOTAL_BITS);
  }

  private void learn(int at, int symbol) {
    long[] own = words;
    int uses = (int) (own[at] & LANE);
    int rate = RATES[uses];
    int goal = (rate * SYMBOLS + symbol) * WORDS;
    long kept = (LANE >>> rate) * EACH_LANE;
    own[at] = moved(own[at] & ~LANE, GOALS[goal], rate, kept) | Math.min(uses + 1, MOST_USES);
    own[at + 1] = moved(own[at + 1], GOALS[goal + 1], rate, kept);
    own[at + 2] = moved(own[at + 2], GOALS[goal + 2], rate, kept);
    own[at + 3] = moved(own[at + 3], GOALS[goal + 3], rate, kept);
  }

  private static int rateOf(int uses) {
    return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(uses + 2);
  }

  /** Moves each lane by its distance from its goal, over 2 to the power of the rate. */
  private static long moved(long starts, long goals, int rate, long kept) {
    return starts + ((goals + SIGNS - starts) >>> rate & kept) - (SIGNS >>> rate);
  }
}
