package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.HashCommon;
import obligo.monitor.logic.Term.Truth;
import org.jspecify.annotations.Nullable;

/**
 * Remembers forecasts. One depends only on the shape of the claim and on what was sighted how long
 * after the instance began, so a few thousand serve millions of instances, of any number of rules.
 *
 * <pre>
 * row      = at from to sighting*6 forecast            seven words
 * sighting = epoch:22 probe:4 amount:6                 the probe by its place in the operands
 * </pre>
 */
final class Forecasts {
  private static final int ROW = 7;
  private static final int EPOCH_BITS = 22;
  private static final int PROBE_BITS = 4;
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

  /** Null for the unusual: groups, gaps, many sightings, and windows that epoch 0 cuts short. */
  @Nullable Forecast of(Term.Claim claim, Operands operands, Knowledge knowledge, long anchor) {
    long firstRead = anchor + Reach.first(claim);
    describe(claim);
    for (int place = 0; place < operands.probes.length; place++) {
      Witness[] witnesses = knowledge.witnesses(operands.probes[place]);
      if (witnesses.length > 1
          || witnesses[0].gaps().meets(firstRead, FOREVER)
          || !describe(witnesses[0].sightings(), operands.probes[place], place, anchor)) {
        return null;
      }
    }
    if (firstRead < 0) {
      return null;
    }
    int row = find(operands.shape());
    return shapes[row] != null
        ? forecastIn(row)
        : put(operands.shape(), Forecast.ignoringMarks(claim, operands, knowledge, anchor));
  }

  /** All that a claim's rewriting depends on, if its witnesses have come equally far. */
  record Situation(Term claim, long through, long firstTwo, long middleTwo, long lastTwo) {}

  /** That of the claim whose forecast was given last. */
  Situation situation(Term.Claim claim, long through) {
    return new Situation(claim, through, firstTwo, middleTwo, lastTwo);
  }

  private void describe(Term.Claim claim) {
    if (claim instanceof Term.Future future) {
      at = 3 * future.at() + (future instanceof Term.Unless ? 2 : 0);
      from = future.from();
      to = future.to();
    } else {
      Term.Since since = (Term.Since) claim;
      at = 3 * since.at() + 1;
      from = since.from();
      to = since.to();
    }
    lastTwo = 0;
    middleTwo = 0;
    firstTwo = 0;
  }

  /** Adds the probe's sightings to the key. False if they do not fit. */
  private boolean describe(Sightings all, int probe, int place, long anchor) {
    for (int i = 0; i < all.size(); i++) {
      if (all.probe(i) == probe) {
        long epoch = all.epoch(i) - anchor + (1 << (EPOCH_BITS - 1));
        long amount = all.amount(i) + 1L; // So that no sighting looks like none.
        if (firstTwo >>> Integer.SIZE != 0
            || (epoch >>> EPOCH_BITS | place >>> PROBE_BITS | amount >>> AMOUNT_BITS) != 0) {
          return false;
        }
        firstTwo = firstTwo << Integer.SIZE | middleTwo >>> Integer.SIZE;
        middleTwo = middleTwo << Integer.SIZE | lastTwo >>> Integer.SIZE;
        lastTwo = lastTwo << Integer.SIZE | (epoch << PROBE_BITS | place) << AMOUNT_BITS | amount;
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

  private Forecast forecastIn(int row) {
    long word = rows[row * ROW + ROW - 1];
    return new Forecast(TRUTHS[(int) word & 3], word >> 2);
  }

  /** A table that is half full starts afresh, larger if it may: what matters is soon back. */
  private Forecast put(String shape, Forecast forecast) {
    if (++size > shapes.length / 2) {
      shapes = new String[Math.min(4 * shapes.length, MOST_ROWS)];
      rows = new long[shapes.length * ROW];
      size = 1;
    }
    int row = find(shape);
    shapes[row] = shape;
    long outcome = forecast.due() << 2 | forecast.truth().ordinal();
    long[] words = {at, from, to, firstTwo, middleTwo, lastTwo, outcome};
    System.arraycopy(words, 0, rows, row * ROW, ROW);
    return forecast;
  }
}
