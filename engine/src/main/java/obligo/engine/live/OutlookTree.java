package obligo.engine.live;

import java.util.Arrays;
import obligo.engine.live.LiveLookup.Tabling;
import obligo.engine.owner.AskedBatch;
import obligo.logic.Evaluator;
import obligo.logic.Facts;
import obligo.logic.Forecast;
import obligo.logic.Formula;
import obligo.model.Epochs;
import obligo.protocol.Matches;
import org.jspecify.annotations.Nullable;

/**
 * The outlooks of one formula, each made when an instance first needs it. It knows no operator: all
 * that an outlook says is what the {@link Evaluator} said of a made-up instance with its matches.
 */
final class OutlookTree {
  /** What the trees of one node and version share. */
  static final class Workshop {
    private final Evaluator evaluator = new Evaluator();
    private final Facts facts = new Facts();

    /** An outlook takes about 200 bytes. */
    private int room = 1 << 16;
  }

  /** The made-up instance's epoch. No window that is tabled reaches from here back to 0. */
  private static final long EPOCH = 2 * Epochs.MAX;

  /** A match is a slot, a signed offset and a value, in so many bits each. */
  private static final int BITS = 21;

  private static final long MASK = (1L << BITS) - 1;
  private static final long LIMIT = 1L << (BITS - 1);

  /** Longer series of matches seldom come twice. */
  private static final int MOST_MATCHES = 4;

  private static final int MOST_BRANCHES = 64;

  /** To find what an outlook needs takes an evaluation for each slot. */
  private static final int MOST_SLOTS = 16;

  private static final Tabling[] TABLINGS = Tabling.values();

  /** That of an instance with no matches. */
  final Outlook root;

  private final Workshop workshop;
  private final Formula formula;

  /** For each slot its first epoch, its last and its tabling, side by side for the cache's sake. */
  private final long[] slots;

  OutlookTree(Workshop workshop, Formula formula, LiveLookup[] lookups) {
    this.workshop = workshop;
    this.formula = formula;
    slots = new long[3 * lookups.length];
    for (int slot = 0; slot < lookups.length; slot++) {
      slots[3 * slot] = lookups[slot].first();
      slots[3 * slot + 1] = lookups[slot].last();
      slots[3 * slot + 2] = lookups[slot].tabling().ordinal();
    }
    root = make(new long[0]);
  }

  private int slots() {
    return slots.length / 3;
  }

  private long first(int slot) {
    return slots[3 * slot];
  }

  private long last(int slot) {
    return slots[3 * slot + 1];
  }

  private Tabling tabling(int slot) {
    return TABLINGS[(int) slots[3 * slot + 2]];
  }

  long prefetch() {
    return slots.length;
  }

  /**
   * The outlook after one more row of {@link Matches}, or null if there is none.
   *
   * @param offset the row's epoch less the instance's. It may lie outside the slot's window
   */
  @Nullable Outlook after(Outlook before, int slot, long offset, long value) {
    Tabling tabling = tabling(slot);
    if (tabling == Tabling.NONE) {
      return null;
    } else if (offset > last(slot) || (offset < first(slot) && tabling != Tabling.STATE)) {
      return before;
    }
    long at = tabling == Tabling.TOTAL ? 0 : Math.max(offset, first(slot));
    if (slot >= LIMIT || Math.abs(at) >= LIMIT || value >= LIMIT || value < 0) {
      return null;
    }
    long match = ((((long) slot << BITS) | (at + LIMIT)) << BITS) | value;
    Outlook known = before.after(match);
    return known != null ? known : extend(before, match);
  }

  private @Nullable Outlook extend(Outlook before, long match) {
    if (before.path.length == MOST_MATCHES
        || before.branches() == MOST_BRANCHES
        || workshop.room == 0) {
      return null;
    }
    workshop.room--;
    long[] path = Arrays.copyOf(before.path, before.path.length + 1);
    path[before.path.length] = match;
    Outlook outlook = make(path);
    before.addBranch(match, outlook);
    return outlook;
  }

  private Outlook make(long[] path) {
    Facts facts = workshop.facts;
    facts.reset(slots());
    int[] states = new int[slots()];
    Arrays.fill(states, Matches.OFF);
    for (long match : path) {
      int slot = (int) (match >>> (2 * BITS));
      long offset =
          tabling(slot) == Tabling.TOTAL ? first(slot) : ((match >>> BITS) & MASK) - LIMIT;
      int value = (int) (match & MASK);
      if (tabling(slot) == Tabling.STATE) {
        AskedBatch.copyChange(facts, slot, 0, EPOCH + offset, states[slot], value);
        states[slot] = value;
      } else {
        facts.match(slot, Facts.ANY_NODE, EPOCH + offset, value);
      }
    }
    Forecast forecast = forecast();
    if (forecast.isProved() || forecast.due() == Epochs.FOREVER) {
      return new Outlook(this, path, forecast, forecast.due(), null, false);
    }
    long due = forecast.due() - EPOCH;
    long[] needs = needs(due);
    return new Outlook(this, path, forecast, due, needs, needs != null && areNecessary(needs));
  }

  /** What is enough to prove a verdict that is due then, without the slots that can be spared. */
  private long @Nullable [] needs(long due) {
    long[] needs = new long[slots()];
    Arrays.setAll(needs, slot -> Math.min(due, last(slot)));
    if (needs.length > MOST_SLOTS || !isProvedWith(needs)) {
      return null;
    }
    // A slot whose window ends later goes first, since it may not be told of that epoch at all.
    for (boolean endsLater : new boolean[] {true, false}) {
      for (int slot = 0; slot < needs.length; slot++) {
        long need = needs[slot];
        if (endsLater == (last(slot) > due)) {
          needs[slot] = Outlook.NOTHING;
          needs[slot] = isProvedWith(needs) ? Outlook.NOTHING : need;
        }
      }
    }
    return needs;
  }

  /** Whether the verdict stays open while any one need is not met, whatever the others hear. */
  private boolean areNecessary(long[] needs) {
    for (int slot = 0; slot < needs.length; slot++) {
      // The nodes of such a slot count one by one, so it may matter which of them are late.
      if (tabling(slot) == Tabling.NONE) {
        return false;
      } else if (needs[slot] != Outlook.NOTHING) {
        for (int each = 0; each < needs.length; each++) {
          workshop.facts.heard(each, each == slot ? EPOCH + needs[slot] - 1 : Epochs.FOREVER);
        }
        if (forecast().isProved()) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean isProvedWith(long[] needs) {
    for (int slot = 0; slot < needs.length; slot++) {
      workshop.facts.heard(slot, needs[slot] == Outlook.NOTHING ? -1 : EPOCH + needs[slot]);
    }
    return forecast().isProved();
  }

  private Forecast forecast() {
    return workshop.evaluator.forecast(formula, EPOCH, workshop.facts);
  }
}
