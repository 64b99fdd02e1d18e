package obligo.engine.shapes;

import java.util.List;
import java.util.stream.IntStream;
import obligo.engine.owner.AskedBatch;
import obligo.logic.Evaluator;
import obligo.logic.Facts;
import obligo.logic.Forecast;
import obligo.logic.Formula;
import obligo.logic.LateNodes;
import obligo.model.Epochs;
import obligo.model.Verdict;

/**
 * Works out one {@link Outlook}. It knows no operator: all that an outlook says is what the {@link
 * Evaluator} said of a made-up instance with its matches.
 */
final class OutlookMaker {
  /** The made-up instance's epoch. No window that is tabled reaches from here back to 0. */
  private static final long EPOCH = 2 * Epochs.MAX;

  private final Evaluator evaluator = new Evaluator();
  private final Facts facts = new Facts();
  private final Formula formula;
  private final List<Outlooks.Slot> slots;

  private OutlookMaker(Outlooks.Form form, long path) {
    formula = form.formula();
    slots = form.slots();
    facts.reset(slots.size());
    int[] states = new int[slots.size()];
    for (int shift = Long.SIZE - Outlooks.MATCH_BITS; shift >= 0; shift -= Outlooks.MATCH_BITS) {
      if (path >>> shift != 0) {
        add((char) (path >>> shift), states);
      }
    }
  }

  static long make(Outlooks.Form form, long path) {
    long outlook = new OutlookMaker(form, path).make();
    for (int slot = 0; path == Outlooks.SILENCE && slot < form.slots().size(); slot++) {
      if (form.slots().get(slot).tabling() == Tabling.TOTAL) {
        Forecast then = new OutlookMaker(form, Outlooks.extend(path, slot, 0, 0)).forecast();
        outlook |=
            then.isProved() && then.verdict() == Verdict.MET
                ? 1L << (Outlook.DECIDING_SHIFT + slot)
                : 0;
      }
    }
    return outlook;
  }

  private long make() {
    Forecast forecast = forecast();
    long outlook = Outlook.MADE | (forecast.verdict() == Verdict.MET ? Outlook.MET : 0);
    if (forecast.isProved()) {
      return outlook | Outlook.PROVED;
    } else if (forecast.due() == Epochs.FOREVER) {
      return outlook | (long) Integer.MAX_VALUE << Integer.SIZE;
    }
    long due = Math.clamp(forecast.due() - EPOCH, Integer.MIN_VALUE, Integer.MAX_VALUE - 1);
    outlook |= due << Integer.SIZE;
    int needs = (1 << slots.size()) - 1;
    if (!isProvedWith(needs, due)) {
      return outlook;
    }
    // A slot whose window ends later is spared first, since it may not be told of that epoch at
    // all.
    for (boolean endsLater : new boolean[] {true, false}) {
      for (int slot = 0; slot < slots.size(); slot++) {
        if (endsLater == (slots.get(slot).last() > due) && isProvedWith(needs ^ 1 << slot, due)) {
          needs ^= 1 << slot;
        }
      }
    }
    return outlook
        | Outlook.HAS_NEEDS
        | (long) needs << Outlook.NEEDED_SHIFT
        | (areNecessary(needs, due) ? Outlook.ONE_PROOF : 0)
        | (needsEachNode(needs) ? Outlook.NEEDS_EACH_NODE : 0);
  }

  private void add(int match, int[] states) {
    int slot = match >>> Outlooks.SLOT_SHIFT;
    long epoch = EPOCH + (byte) (match >>> Outlooks.VALUE_BITS);
    int value = (match & ((1 << Outlooks.VALUE_BITS) - 1)) - 1;
    switch (slots.get(slot).tabling()) {
      case TOTAL ->
          facts.match(
              slot, Facts.ANY_NODE, EPOCH + slots.get(slot).first(), slots.get(slot).wanted());
      case EPOCHS, COUNTS -> facts.match(slot, Facts.ANY_NODE, epoch, value);
      case NODES -> facts.match(slot, 0, epoch, value);
      case STATE, STATE_AT_A_GROUP -> {
        AskedBatch.copyChange(facts, slot, 0, epoch, states[slot], value);
        states[slot] = value;
      }
      case NONE -> throw new IllegalArgumentException("No path has a match of such a slot");
    }
  }

  /** Whether the verdict stays open while any one need is not met, whatever the others hear. */
  private boolean areNecessary(int needs, long due) {
    return IntStream.range(0, slots.size())
        .filter(slot -> (needs & 1 << slot) != 0)
        .noneMatch(slot -> isProvedWithout(slot, 2, neededOf(slot, due) - 1));
  }

  private boolean needsEachNode(int needs) {
    return IntStream.range(0, slots.size())
        .filter(slot -> (needs & 1 << slot) != 0 && slots.get(slot).tabling().countsNodes())
        .noneMatch(slot -> isProvedWithout(slot, 1, EPOCH + slots.get(slot).first() - 1));
  }

  /**
   * With all answers but those of one slot after an epoch. If its nodes count one by one, only so
   * many lack them, and none of those is the node that has the matches.
   */
  private boolean isProvedWithout(int slot, int lateNodes, long through) {
    for (int each = 0; each < slots.size(); each++) {
      facts.heard(each, Epochs.FOREVER);
    }
    if (slots.get(slot).tabling().countsNodes()) {
      var late =
          IntStream.rangeClosed(1, lateNodes).mapToObj(node -> new LateNodes.Late(node, through));
      facts.heard(slot, Epochs.FOREVER, LateNodes.of(late));
    } else {
      facts.heard(slot, through);
    }
    return forecast().isProved();
  }

  private boolean isProvedWith(int needs, long due) {
    for (int slot = 0; slot < slots.size(); slot++) {
      facts.heard(slot, (needs & 1 << slot) == 0 ? -1 : neededOf(slot, due));
    }
    return forecast().isProved();
  }

  private long neededOf(int slot, long due) {
    return EPOCH + Math.min(due, slots.get(slot).last());
  }

  private Forecast forecast() {
    return evaluator.forecast(formula, EPOCH, facts);
  }
}
