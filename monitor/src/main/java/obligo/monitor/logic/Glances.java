package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import obligo.model.Prefetch;
import obligo.monitor.logic.Term.Truth;
import org.jspecify.annotations.Nullable;

/**
 * Judges rules by table. If one witness answers all of a rule's term, then its {@link Forecast}
 * depends only on the term's shape and on what was sighted how long after the instance began.
 * Nearly every turn in such an instance's life finds that it is true, or that it can only wait. A
 * glance tells those two from a remembered forecast, and leaves all else to {@link Progression}.
 *
 * <pre>
 * row      = shape:32 sighted:32 | sighted:32 sighted:32 | due:63 holds:1
 * sighted  = sighting sighting                             those of one probe
 * sighting = epoch:12 amount:4
 * </pre>
 */
public final class Glances {
  public static final long TRUE = -1;
  public static final long UNCLEAR = -2;

  private static final int ROW = 3;
  private static final int FIRST_ROW_BITS = 4;
  private static final int MOST_ROW_BITS = 12;
  private static final int EPOCH_BITS = 12;
  private static final int AMOUNT_BITS = 4;
  private static final int TOO_MUCH = -1;

  private final Forms forms;
  private final long stride;
  private final Forecasts forecasts;
  private final int[] sighted;
  private final IntArrayList probesSighted = new IntArrayList();
  private long[] rows = new long[ROW << FIRST_ROW_BITS];
  private int rowBits = FIRST_ROW_BITS;
  private int misses;
  private long anchor;

  /** The witness's progress mark, counted from the anchor. */
  private long through;

  Glances(Forms forms, long stride, Forecasts forecasts) {
    this.forms = forms;
    this.stride = stride;
    this.forecasts = forecasts;
    this.sighted = new int[forms.probes() + 1];
  }

  /** For so many cases. */
  public void prefetch(int cases) {
    forms.prefetch(cases);
    Prefetch.table(rows, cases);
  }

  /** Turns to instances of this epoch, and a witness with no gaps in the epochs that they read. */
  public void turnTo(Witness witness, long newAnchor) {
    anchor = newAnchor;
    long mark = witness.through();
    through = mark == FOREVER ? FOREVER : mark - anchor;
    while (!probesSighted.isEmpty()) {
      sighted[probesSighted.popInt()] = 0;
    }
    Sightings all = witness.sightings();
    for (int i = 0; i < all.size(); i++) {
      int before = sighted[all.probe(i)];
      long epoch = all.epoch(i) - anchor + (1 << (EPOCH_BITS - 1));
      long amount = all.amount(i) + 1L; // So that no sighting looks like none.
      boolean fits =
          (epoch >>> EPOCH_BITS | (amount + 1) >>> AMOUNT_BITS | before >>> Short.SIZE) == 0;
      sighted[all.probe(i)] =
          fits ? before << Short.SIZE | (int) (epoch << AMOUNT_BITS | amount) : TOO_MUCH;
      probesSighted.add(all.probe(i));
    }
  }

  /**
   * {@link #TRUE}, {@link #UNCLEAR}, or else that the form's own term stays as it is, and the first
   * progress mark that could change that.
   *
   * @param witness the one that it has {@linkplain #turnTo turned to}
   */
  public long at(int form, Witness witness) {
    long left = (long) sighted[forms.probe(form, 0)] << Integer.SIZE | forms.shape(form);
    long right =
        (long) sighted[forms.probe(form, 1)] << Integer.SIZE
            | Integer.toUnsignedLong(sighted[forms.probe(form, 2)]);
    int row = rowOf(left, right);
    long firstRead = forms.firstRead(form);
    if (rows[row] != left || rows[row + 1] != right || anchor + firstRead < 0) {
      return workOut(form, witness, left, right);
    }
    return outcome(rows[row + 2], firstRead);
  }

  /** No branches: which way they would go could not be predicted. */
  private long outcome(long forecast, long firstRead) {
    long due = forecast >> 1;
    long waits = (through - due) >> 63;
    long mayStay = (through - firstRead - stride) >> 63;
    long awaited = Math.min(anchor + due, FOREVER);
    return (waits & (UNCLEAR + (mayStay & (awaited - UNCLEAR))))
        | (~waits & (UNCLEAR + (forecast & 1)));
  }

  private int rowOf(long left, long right) {
    return ROW * (int) (HashCommon.mix(HashCommon.mix(left) + right) >>> -rowBits);
  }

  private long workOut(int form, Witness witness, long left, long right) {
    if (left >> Integer.SIZE == TOO_MUCH
        || right >> Integer.SIZE == TOO_MUCH
        || (int) right == TOO_MUCH) {
      return UNCLEAR;
    }
    Forecast forecast = forecast(forms.term(form), _ -> new Witness[] {witness});
    if (forecast == null) {
      return UNCLEAR;
    }
    boolean holds = forecast.truth() == Truth.TRUE && forecast.due() < FOREVER;
    long[] words = {left, right, forecast.due() << 1 | (holds ? 1 : 0)};
    if (rowBits < MOST_ROW_BITS && ++misses >> rowBits > 0) {
      rows = new long[ROW << ++rowBits];
    }
    if (anchor + forms.firstRead(form) >= 0) { // Otherwise epoch 0 cuts its windows short.
      System.arraycopy(words, 0, rows, rowOf(left, right), ROW);
    }
    return outcome(words[2], forms.firstRead(form));
  }

  /** Null for the unusual. An unknown truth is never due. */
  private @Nullable Forecast forecast(Term term, Knowledge knowledge) {
    return switch (term) {
      case Term.Truth _, Term.Nodes _ -> null;
      case Term.Count count -> Forecast.of(count, knowledge.witnesses(count.probe())[0], anchor);
      case Term.Until until -> nested(until, until.operands(), knowledge);
      case Term.Since since -> nested(since, since.operands(), knowledge);
      case Term.Not(var claim) -> {
        Forecast inner = forecast(claim, knowledge);
        yield inner == null ? null : new Forecast((Truth) Terms.not(inner.truth()), inner.due());
      }
      case Term.And(var terms) -> forecast(terms, Truth.TRUE, knowledge);
      case Term.Or(var terms) -> forecast(terms, Truth.FALSE, knowledge);
    };
  }

  private @Nullable Forecast nested(Term.Claim claim, Operands operands, Knowledge knowledge) {
    Forecast forecast = forecasts.of(claim, operands, knowledge, anchor);
    return forecast != null && forecast.truth() == Truth.UNKNOWN && forecast.due() < FOREVER
        ? null
        : forecast;
  }

  /** The first decisive part decides. If there is none, the last of the neutral ones does. */
  private @Nullable Forecast forecast(List<Term> terms, Truth neutral, Knowledge knowledge) {
    long firstDecisive = FOREVER;
    long lastNeutral = -FOREVER;
    for (Term term : terms) {
      Forecast part = forecast(term, knowledge);
      if (part == null) {
        return null;
      }
      boolean isNeutral = part.truth() == neutral;
      firstDecisive = Math.min(firstDecisive, isNeutral ? FOREVER : part.due());
      lastNeutral = Math.max(lastNeutral, isNeutral ? part.due() : FOREVER);
    }
    return firstDecisive < FOREVER
        ? new Forecast((Truth) Terms.not(neutral), firstDecisive)
        : new Forecast(lastNeutral < FOREVER ? neutral : Truth.UNKNOWN, lastNeutral);
  }
}
