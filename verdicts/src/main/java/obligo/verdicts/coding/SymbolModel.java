package obligo.verdicts.coding;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Prefetch;

/**
 * The frequencies of some symbols, so that one is coded in a single step, where a {@link BitModel}
 * would take a step for each of its bits. Each symbol has a share of {@link #WHOLE}. The shares are
 * recomputed from the counts at growing intervals. It uses only integers, so that all replicas
 * learn the same.
 */
public final class SymbolModel {
  static final int WHOLE_BITS = 24;
  static final int WHOLE = 1 << WHOLE_BITS;
  public static final int MOST_SYMBOLS = 1 << 16;

  /** A count is in quarters, and gives up three of them, once, to what has not been seen. */
  private static final int QUARTERS = 4;

  private static final int DISCOUNT = 3;
  private static final int LEAST_MEMORY = 1 << 12;

  private final int[] counts;

  /** Where each symbol's share begins, and then where the last ends. */
  private final int[] starts;

  private int untilReview;

  public SymbolModel(int symbols) {
    this(new int[symbols]);
  }

  /** Starts as if each symbol had come so often, and keeps the array. */
  public SymbolModel(int[] counts) {
    this.counts = counts;
    starts = new int[counts.length + 1];
    review();
  }

  /** How often a symbol has come. Old occurrences count for less. */
  public int count(int symbol) {
    return counts[symbol];
  }

  public int symbols() {
    return counts.length;
  }

  /** Loads it into the processor's cache, if so many symbols make that worthwhile. */
  public void prefetch(int coming) {
    Prefetch.table(counts, coming);
    Prefetch.table(starts, coming);
  }

  int start(int symbol) {
    return starts[symbol];
  }

  /** The symbol whose share has this point, found with few branches to mispredict. */
  int symbolAt(int point) {
    int low = 0;
    int left = counts.length;
    // Three comparisons at once take hardly longer than one.
    for (; left >= 4; left -= 3 * (left >> 2)) {
      int step = left >> 2;
      int above = (point - starts[low + step]) >> 31;
      above += ((point - starts[low + 2 * step]) >> 31) + ((point - starts[low + 3 * step]) >> 31);
      low += (3 + above) * step;
    }
    for (; left > 1; left -= left >> 1) {
      low += (left >> 1) & ~((point - starts[low + (left >> 1)]) >> 31);
    }
    return low;
  }

  public void learn(int symbol) {
    counts[symbol]++;
    if (--untilReview <= 0) {
      review();
    }
  }

  public void save(ByteWriter out) {
    out.writeVarint(untilReview);
    for (int symbol = 0; symbol < counts.length; symbol++) {
      out.writeVarint(counts[symbol]);
      out.writeVarint(starts[symbol + 1] - starts[symbol] - 1);
    }
  }

  public void load(ByteReader in) {
    untilReview = in.readInt();
    for (int symbol = 0; symbol < counts.length; symbol++) {
      counts[symbol] = in.readBelow(WHOLE);
      starts[symbol + 1] = starts[symbol] + 1 + in.readBelow(WHOLE - starts[symbol]);
    }
  }

  private void review() {
    int symbols = counts.length;
    long total = 0;
    long seen = 0;
    for (int count : counts) {
      total += count;
      seen += Math.min(count, 1);
    }
    long weight = QUARTERS * total + 1;
    long perQuarter = ((long) (WHOLE - symbols) << Integer.SIZE) / weight;
    long even = 1 + (((DISCOUNT * seen + 1) * perQuarter) >>> Integer.SIZE) / symbols;
    boolean forget = total > LEAST_MEMORY + 32L * symbols;
    for (int symbol = 0; symbol < symbols; symbol++) {
      long own = Math.max(0, (long) QUARTERS * counts[symbol] - DISCOUNT);
      starts[symbol + 1] = starts[symbol] + (int) (even + ((own * perQuarter) >>> Integer.SIZE));
      counts[symbol] -= forget ? (counts[symbol] + 1) / 2 : 0;
    }
    untilReview = (int) Math.min(1 + total / 16, 64 + symbols);
  }
}
