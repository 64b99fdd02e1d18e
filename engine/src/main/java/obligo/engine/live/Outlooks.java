package obligo.engine.live;

import java.util.Arrays;
import obligo.engine.live.LiveLookup.Tabling;
import obligo.engine.owner.AskedBatch;
import obligo.logic.Evaluator;
import obligo.logic.Facts;
import obligo.logic.Forecast;
import obligo.model.Epochs;
import obligo.protocol.Matches;
import org.jspecify.annotations.Nullable;

/**
 * Makes the outlooks of one version's shapes. It knows no operator: all that an outlook says is
 * what the {@link Evaluator} said of a made-up instance with the same matches.
 */
final class Outlooks {
  /** The made-up instance's epoch. No window that is tabled reaches from here back to 0. */
  private static final long EPOCH = 2 * Epochs.MAX;

  /** A match is a slot, a signed offset and a value, in so many bits each. */
  private static final int BITS = 21;

  private static final long MASK = (1L << BITS) - 1;
  private static final long LIMIT = 1L << (BITS - 1);

  /** Longer series of matches seldom come twice. */
  private static final int MOST_MATCHES = 4;

  /** Making one takes a few evaluations, so a shape gets one for so many of its instances. */
  private static final int PRICE = 8;

  /** An outlook takes about 200 bytes. */
  private static final int MOST_OUTLOOKS = 1 << 16;

  /** To find what an outlook needs takes an evaluation for each slot. */
  private static final int MOST_SLOTS = 16;

  private final Evaluator evaluator;
  private final Facts facts = new Facts();
  private int made;

  Outlooks(Evaluator evaluator) {
    this.evaluator = evaluator;
  }

  /** That of a new instance, which has asked all its lookups; or null if it must be evaluated. */
  @Nullable Outlook start(Shape shape, long epoch) {
    if (epoch < shape.firstTabledEpoch) {
      return null;
    }
    shape.credit = Math.min(shape.credit + 1, MOST_OUTLOOKS);
    if (shape.start == null) {
      shape.start = make(shape, new long[0]);
    }
    return shape.start;
  }

  /**
   * The outlook after one more row of {@link Matches}, or null if there is none.
   *
   * @param offset the row's epoch less the instance's. It may lie outside the lookup's window
   */
  @Nullable Outlook after(Shape shape, Outlook before, int slot, long offset, long value) {
    LiveLookup lookup = shape.lookups[slot];
    boolean isState = lookup.tabling() == Tabling.STATE;
    if (lookup.tabling() == Tabling.NONE) {
      return null;
    } else if (offset > lookup.last() || (offset < lookup.first() && !isState)) {
      return before;
    }
    long at = lookup.tabling() == Tabling.TOTAL ? 0 : Math.max(offset, lookup.first());
    if (slot >= LIMIT || Math.abs(at) >= LIMIT || value >= LIMIT || value < 0) {
      return null;
    }
    long match = ((long) slot << BITS | (at + LIMIT)) << BITS | value;
    Outlook known = before.after(match);
    return known != null ? known : extend(shape, before, match);
  }

  private @Nullable Outlook extend(Shape shape, Outlook before, long match) {
    if (shape.credit < PRICE || before.matches.length == MOST_MATCHES || made >= MOST_OUTLOOKS) {
      return null;
    }
    shape.credit -= PRICE;
    made++;
    long[] matches = Arrays.copyOf(before.matches, before.matches.length + 1);
    matches[before.matches.length] = match;
    Outlook outlook = make(shape, matches);
    before.link(match, outlook);
    return outlook;
  }

  private Outlook make(Shape shape, long[] matches) {
    facts.reset(shape.lookups.length);
    int[] states = new int[shape.lookups.length];
    Arrays.fill(states, Matches.OFF);
    for (long match : matches) {
      int slot = (int) (match >>> 2 * BITS);
      long epoch = EPOCH + (match >>> BITS & MASK) - LIMIT;
      int value = (int) (match & MASK);
      LiveLookup lookup = shape.lookups[slot];
      if (lookup.tabling() == Tabling.STATE) {
        AskedBatch.copyChange(facts, slot, 0, epoch, states[slot], value);
        states[slot] = value;
      } else {
        boolean isTotal = lookup.tabling() == Tabling.TOTAL;
        facts.match(slot, Facts.ANY_NODE, isTotal ? EPOCH + lookup.first() : epoch, value);
      }
    }
    Forecast forecast = evaluator.forecast(shape.plan.formula(), EPOCH, facts);
    if (forecast.isProved() || forecast.due() == Epochs.FOREVER) {
      return new Outlook(matches, forecast, forecast.due(), null);
    }
    long due = forecast.due() - EPOCH;
    return new Outlook(matches, forecast, due, needs(shape, due));
  }

  /** Guesses what each slot must hear, and has the evaluator confirm it. */
  private long @Nullable [] needs(Shape shape, long due) {
    LiveLookup[] lookups = shape.lookups;
    if (lookups.length > MOST_SLOTS
        || Arrays.stream(lookups).anyMatch(each -> each.tabling() == Tabling.NONE)) {
      return null;
    }
    long[] needs = new long[lookups.length];
    for (int slot = 0; slot < needs.length; slot++) {
      long need = Math.min(due, lookups[slot].last());
      for (int other = 0; other < needs.length; other++) {
        facts.heard(other, other == slot ? EPOCH + need - 1 : Epochs.FOREVER);
      }
      // If all the rest could not make up for this epoch, the slot's silence in it is necessary.
      needs[slot] = isProved(shape) ? Outlook.NOTHING : need;
    }
    for (int slot = 0; slot < needs.length; slot++) {
      facts.heard(slot, needs[slot] == Outlook.NOTHING ? -1 : EPOCH + needs[slot]);
    }
    return isProved(shape) ? needs : null;
  }

  private boolean isProved(Shape shape) {
    return evaluator.forecast(shape.plan.formula(), EPOCH, facts).isProved();
  }
}
