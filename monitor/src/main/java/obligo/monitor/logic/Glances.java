package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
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
 * row     = shape:16 sighted:16 sighted:16 sighted:16 | first-epoch-read:32 due:31 holds:1
 * sighted = 0 epoch:11 amount:4 | 1 pair:15               what was sighted for one probe
 * </pre>
 */
public final class Glances {
  private static final int FIRST_ROW_BITS = 4;
  private static final int MOST_ROW_BITS = 12;
  private static final int EPOCH_BITS = 11;
  private static final int AMOUNT_BITS = 4;
  private static final int FIRST_PAIR = 1 << (EPOCH_BITS + AMOUNT_BITS);
  private static final int MOST_PAIRS = 1 << 12;
  private static final char TOO_MUCH = Character.MAX_VALUE;

  /** A row that must make room moves to its neighbour, and stays until that must too. */
  private static final int NEIGHBOUR = 2;

  /** In a row, this stands for {@code FOREVER}: no form that takes a glance reaches so far. */
  private static final int NEVER = 8 * Forms.LONGEST_SPAN;

  /** Over at once, and not true. */
  private static final long UNCLEAR = Integer.toUnsignedLong(-2 * NEVER);

  private final Forms forms;
  private final long stride;
  private final Forecasts forecasts;
  private final char[] sighted;
  private final Int2IntOpenHashMap pairs = new Int2IntOpenHashMap(0);
  private long[] rows = new long[2 << FIRST_ROW_BITS];
  private int rowBits = FIRST_ROW_BITS;
  private int misses;
  private long anchor;
  private long met;
  private long waiting;
  private long awaited;

  Glances(Forms forms, long stride, Forecasts forecasts) {
    this.forms = forms;
    this.stride = stride;
    this.forecasts = forecasts;
    this.sighted = new char[forms.probes() + 1];
  }

  /** For so many cases. */
  public void prefetch(int cases) {
    forms.prefetch(cases);
    Prefetch.table(rows, cases);
  }

  /**
   * Glances at the own terms of some rules, for as long as they read the strand that the first
   * does.
   *
   * @param places a bit for each of the rules from {@code from} on that is to be judged
   * @param witness the strand's only one, with no gaps in the epochs that they read
   * @return the places that it has not come to
   */
  public long take(int[] rules, int from, long places, Witness witness, long newAnchor) {
    anchor = newAnchor;
    long through = Math.max(-NEVER, witness.through() - anchor);
    int strand = forms.strand(forms.of(rules[from + Long.numberOfTrailingZeros(places)]));
    note(witness.sightings());
    long areTrue = 0;
    long stay = 0;
    long firstDue = NEVER;
    for (; places != 0; places &= places - 1) {
      int form = forms.of(rules[from + Long.numberOfTrailingZeros(places)]);
      if (forms.strand(form) != strand) {
        break;
      }
      long forecast = forecast(form, witness);
      // No branches: which way they would go could not be predicted.
      long due = (int) forecast >> 1;
      long isOpen = (through - due) >> 63;
      long waits = isOpen & (through - stride - (forecast >> Integer.SIZE)) >> 63;
      areTrue |= Long.lowestOneBit(places) & ~isOpen & -(forecast & 1);
      stay |= Long.lowestOneBit(places) & waits;
      firstDue = Math.min(firstDue, NEVER + (waits & (due - NEVER)));
    }
    forget(witness.sightings());
    met = areTrue;
    waiting = stay;
    awaited = firstDue == NEVER ? FOREVER : anchor + firstDue;
    return places;
  }

  /** The places that the last glance found true. */
  public long met() {
    return met;
  }

  /** Those whose terms stay as they are. Of any that are neither, it can tell nothing. */
  public long waiting() {
    return waiting;
  }

  /** The first progress mark that could change one of those that wait. */
  public long awaited() {
    return awaited;
  }

  private void note(Sightings all) {
    for (int i = 0; i < all.size(); i++) {
      long epoch = all.epoch(i) - anchor + (1 << (EPOCH_BITS - 1));
      long amount = all.amount(i) + 1L; // So that no sighting looks like none.
      int before = sighted[all.probe(i)];
      int code = (int) (epoch << AMOUNT_BITS | amount);
      if ((epoch >>> EPOCH_BITS | amount >>> AMOUNT_BITS) != 0 || before >= FIRST_PAIR) {
        code = TOO_MUCH;
      } else if (before != 0) {
        code = pair(before << Character.SIZE | code);
      }
      sighted[all.probe(i)] = (char) code;
    }
  }

  private int pair(int both) {
    if (pairs.size() < MOST_PAIRS) {
      pairs.putIfAbsent(both, FIRST_PAIR + pairs.size());
    }
    return pairs.getOrDefault(both, TOO_MUCH);
  }

  private void forget(Sightings all) {
    for (int i = 0; i < all.size(); i++) {
      sighted[all.probe(i)] = 0;
    }
  }

  /** The second word of its row. */
  private long forecast(int form, Witness witness) {
    long key = forms.shape(form);
    for (int place = 0; place < Forms.NEAR_PROBES; place++) {
      key = key << Character.SIZE | sighted[forms.probe(form, place)];
    }
    int row = rowOf(key);
    row ^= rows[row] == key ? 0 : NEIGHBOUR;
    long found = rows[row + 1];
    return rows[row] == key && anchor + (found >> Integer.SIZE) >= 0
        ? found
        : workOut(form, witness, key);
  }

  private int rowOf(long key) {
    return 2 * (int) ((key * 0x9e37_79b9_7f4a_7c15L) >>> -rowBits);
  }

  private long workOut(int form, Witness witness, long key) {
    long firstRead = forms.firstRead(form);
    boolean isUsual = anchor + firstRead >= 0; // Otherwise epoch 0 cuts its windows short.
    for (int place = 0; place < Forms.NEAR_PROBES; place++) {
      isUsual &= sighted[forms.probe(form, place)] != TOO_MUCH;
    }
    Forecast forecast = isUsual ? forecast(forms.term(form), _ -> new Witness[] {witness}) : null;
    if (forecast == null) {
      return UNCLEAR;
    }
    int holds = forecast.truth() == Truth.TRUE && forecast.due() < FOREVER ? 1 : 0;
    int due = Math.clamp(forecast.due(), -NEVER, NEVER);
    long word = firstRead << Integer.SIZE | Integer.toUnsignedLong(due << 1 | holds);
    if (rowBits < MOST_ROW_BITS && ++misses >> rowBits > 0) {
      rows = new long[2 << ++rowBits];
    }
    int row = rowOf(key);
    System.arraycopy(rows, row, rows, row ^ NEIGHBOUR, 2);
    rows[row] = key;
    rows[row + 1] = word;
    return word;
  }

  /** Null for the unusual. An unknown truth is never due. */
  private @Nullable Forecast forecast(Term term, Knowledge knowledge) {
    return switch (term) {
      case Term.Truth _, Term.Nodes _ -> null;
      case Term.Count count -> Forecast.of(count, knowledge.witnesses(count.probe())[0], anchor);
      case Term.Future future -> nested(future, future.operands(), knowledge);
      case Term.Since since -> nested(since, since.operands(), knowledge);
      case Term.Not(var claim) -> {
        Forecast inner = forecast(claim, knowledge);
        yield inner == null ? null : new Forecast(inner.truth().opposite(), inner.due());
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
        ? new Forecast(neutral.opposite(), firstDecisive)
        : new Forecast(lastNeutral < FOREVER ? neutral : Truth.UNKNOWN, lastNeutral);
  }
}
