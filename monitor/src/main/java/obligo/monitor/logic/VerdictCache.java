package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.HashCommon;
import obligo.monitor.logic.CoreFormula.Truth;
import org.jspecify.annotations.Nullable;

/**
 * Caches the verdicts of literals. One depends only on the shape of the literal and on what was
 * matched how long after the instance began, so a few thousand serve millions of instances, of any
 * number of rules.
 *
 * <pre>
 * row      = at from to match*6 verdict            seven words
 * match    = epoch:22 query:4 amount:6                 the query by its place in the operands
 * </pre>
 */
final class VerdictCache {
  private static final int ROW = 7;
  private static final int EPOCH_BITS = 22;
  private static final int QUERY_BITS = 4;
  private static final int AMOUNT_BITS = 6;
  private static final int FIRST_ROWS = 1 << 4;
  private static final int MOST_ROWS = 1 << 14;
  private static final Truth[] TRUTHS = Truth.values();

  private long[] rows = new long[FIRST_ROWS * ROW];
  private @Nullable String[] shapes = new String[FIRST_ROWS];
  private int size;

  // What is being looked up. Fields and no array, since the loops would cost more than the work.
  private long at;
  private long from;
  private long to;
  private long lastTwo;
  private long middleTwo;
  private long firstTwo;

  /** Null for the unusual: groups, gaps, many matches, and windows that epoch 0 cuts short. */
  @Nullable CachedVerdict of(
      CoreFormula.TemporalLiteral literal, Operands operands, Knowledge knowledge, long anchor) {
    long firstRead = anchor + Reach.first(literal);
    describe(literal);
    for (int place = 0; place < operands.queries.length; place++) {
      NodeAnswer[] nodeAnswers = knowledge.nodeAnswers(operands.queries[place]);
      if (nodeAnswers.length > 1
          || nodeAnswers[0].gaps().meets(firstRead, FOREVER)
          || !describe(nodeAnswers[0].series(), operands.queries[place], place, anchor)) {
        return null;
      }
    }
    if (firstRead < 0) {
      return null;
    }
    int row = find(operands.shape());
    return shapes[row] != null
        ? cachedVerdictIn(row)
        : put(operands.shape(), CachedVerdict.ignoringMarks(literal, operands, knowledge, anchor));
  }

  /** All that a literal's rewriting depends on, if its node answers have come equally far. */
  record Situation(
      CoreFormula literal, long through, long firstTwo, long middleTwo, long lastTwo) {}

  /** That of the literal whose cached verdict was given last. */
  Situation situation(CoreFormula.TemporalLiteral literal, long through) {
    return new Situation(literal, through, firstTwo, middleTwo, lastTwo);
  }

  private void describe(CoreFormula.TemporalLiteral literal) {
    if (literal instanceof CoreFormula.Future future) {
      at = 3 * future.at() + (future instanceof CoreFormula.Unless ? 2 : 0);
      from = future.from();
      to = future.to();
    } else {
      CoreFormula.Since since = (CoreFormula.Since) literal;
      at = 3 * since.at() + 1;
      from = since.from();
      to = since.to();
    }
    lastTwo = 0;
    middleTwo = 0;
    firstTwo = 0;
  }

  /** Adds the query's matches to the key. False if they do not fit. */
  private boolean describe(MatchSeries all, int query, int place, long anchor) {
    for (int i = 0; i < all.size(); i++) {
      if (all.query(i) == query) {
        long epoch = all.epoch(i) - anchor + (1 << (EPOCH_BITS - 1));
        long amount = all.amount(i) + 1L; // So that no match looks like none.
        if (firstTwo >>> Integer.SIZE != 0
            || (epoch >>> EPOCH_BITS | place >>> QUERY_BITS | amount >>> AMOUNT_BITS) != 0) {
          return false;
        }
        firstTwo = firstTwo << Integer.SIZE | middleTwo >>> Integer.SIZE;
        middleTwo = middleTwo << Integer.SIZE | lastTwo >>> Integer.SIZE;
        lastTwo = lastTwo << Integer.SIZE | (epoch << QUERY_BITS | place) << AMOUNT_BITS | amount;
      }
    }
    return true;
  }

  /** The row that has the key, or else the empty one where it belongs. */
  @SuppressWarnings({"ReferenceEquality", "StringEquality"}) // Shapes are interned.
  private int find(String shape) {
    long hash = HashCommon.mix(shape.hashCode() + (at << 48) + (from << 40) + (to << 32));
    hash = HashCommon.mix(hash + lastTwo) + 31 * middleTwo + firstTwo;
    int row = (int) HashCommon.mix(hash) & (shapes.length - 1);
    while (shapes[row] != null && (shapes[row] != shape || !hasKey(row))) {
      row = (row + 1) & (shapes.length - 1);
    }
    return row;
  }

  private boolean hasKey(int row) {
    int first = row * ROW;
    return rows[first] == at
        && rows[first + 1] == from
        && rows[first + 2] == to
        && rows[first + 3] == firstTwo
        && rows[first + 4] == middleTwo
        && rows[first + 5] == lastTwo;
  }

  private CachedVerdict cachedVerdictIn(int row) {
    long word = rows[row * ROW + ROW - 1];
    return new CachedVerdict(TRUTHS[(int) word & 3], word >> 2);
  }

  /** A table that is half full starts afresh, larger if it may: what matters is soon back. */
  private CachedVerdict put(String shape, CachedVerdict cachedVerdict) {
    if (++size > shapes.length / 2) {
      shapes = new String[Math.min(4 * shapes.length, MOST_ROWS)];
      rows = new long[shapes.length * ROW];
      size = 1;
    }
    int row = find(shape);
    shapes[row] = shape;
    long outcome = cachedVerdict.due() << 2 | cachedVerdict.truth().ordinal();
    long[] words = {at, from, to, firstTwo, middleTwo, lastTwo, outcome};
    System.arraycopy(words, 0, rows, row * ROW, ROW);
    return cachedVerdict;
  }
}
