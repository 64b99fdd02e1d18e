package obligo.planner;

import java.util.List;
import obligo.logic.Formula;
import obligo.logic.Glossary;
import obligo.logic.SlotUse;
import obligo.model.Epochs;

/** A {@link Lookup} before it is known how the formula uses it. */
record Request(
    QueryName name, Query query, List<KeyPart> key, Parameters parameters, Glossary.Entry entry) {
  /** The request behind a lookup that is no later step. */
  static Request of(Lookup lookup) {
    var entry = new Glossary.Entry(List.of(), List.of(), lookup.place(), List.of(), List.of());
    return new Request(
        lookup.name(), lookup.query(), lookup.keyParts(), lookup.parameters(), entry);
  }

  boolean isLaterStep() {
    return !entry.follows().isEmpty();
  }

  /** Takes the uses of the slot by a formula that is judged at epoch 0. */
  Lookup lookup(int slot, List<SlotUse> uses) {
    long first = Epochs.FOREVER;
    long last = -Epochs.FOREVER;
    // A test such as "before" may rule out the rest of the window, which then need not be awaited.
    boolean mayEndEarly = parameters.positioned() || !entry.ownersTests().isEmpty();
    Need need = uses.size() > 1 || mayEndEarly ? Need.EPOCHS : Need.ANY;
    for (SlotUse use : uses) {
      first = Math.min(first, use.first());
      last = Math.max(last, use.last());
      need = need(use).compareTo(need) > 0 ? need(use) : need;
    }
    boolean countedOnce =
        uses.size() == 1
            && !mayEndEarly
            && !uses.getFirst().repeated()
            && uses.getFirst().reader() instanceof Formula.Count;
    return new Lookup(
        slot, name, query, key, parameters, entry.place(), first, last, need, countedOnce);
  }

  private Need need(SlotUse use) {
    if (query instanceof Query.Events events && events.reportsEvents()) {
      return Need.EVENTS;
    }
    return switch (use.reader()) {
      case Formula.Count count when count.atLeast() > 1 -> Need.COUNTS;
      case Formula.Count _ -> use.repeated() ? Need.EPOCHS : Need.ANY;

      default -> Need.NODES;
    };
  }
}
