package obligo.planner;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.language.Formula.Atom;
import obligo.language.Rule;
import obligo.logic.Formula;
import obligo.logic.Formulas;
import obligo.logic.Lowering;
import obligo.logic.SlotUse;

/** Compiles one rule. */
final class RuleCompiler implements Lowering.Slots {
  private final Catalogue catalogue;
  private final List<Request> requests = new ArrayList<>();
  private final Map<QueryName, Integer> slots = new HashMap<>();

  RuleCompiler(Catalogue catalogue) {
    this.catalogue = catalogue;
  }

  @Override
  public int slotOf(Atom atom) {
    Request request = catalogue.request(atom);
    int slot = slots.computeIfAbsent(request.name(), _ -> requests.size());
    if (slot == requests.size()) {
      requests.add(request);
    }
    return slot;
  }

  /** Simplifying may have dropped atoms, so the slots that are left are numbered anew. */
  RulePlan compile(int number, Rule rule) {
    Formula formula = new Lowering(this).lower(rule.formula());
    int[] renumbered = new int[requests.size()];
    List<Lookup> lookups = new ArrayList<>();
    SlotUse.of(formula, 0, 0).stream()
        .collect(groupingBy(SlotUse::slot, LinkedHashMap::new, toList()))
        .forEach(
            (slot, uses) -> {
              renumbered[slot] = lookups.size();
              lookups.add(requests.get(slot).lookup(lookups.size(), uses));
            });
    return new RulePlan(
        number, rule, Formulas.withSlots(formula, slot -> renumbered[slot]), List.copyOf(lookups));
  }
}
