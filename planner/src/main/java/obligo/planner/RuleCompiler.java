package obligo.planner;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import obligo.language.Condition;
import obligo.language.Formula.Atom;
import obligo.language.Formula.EventAtom;
import obligo.language.Formula.Holds;
import obligo.language.Formula.Some;
import obligo.language.Rule;
import obligo.language.Trigger;
import obligo.logic.Formula;
import obligo.logic.Formulas;
import obligo.logic.Glossary;
import obligo.logic.Lowering;
import obligo.logic.Mentions;
import obligo.logic.SlotUse;
import obligo.model.EventType;

/** Compiles one rule. */
final class RuleCompiler implements Lowering.Numbering {
  private static final EventType NO_TRIGGER = EventType.of(-1, "", new LinkedHashMap<>());

  private final Catalogue catalogue;
  private final List<String> nodes;
  private final Rule rule;
  private final EventType trigger;
  private final List<obligo.language.Formula> parts;
  private final List<Condition> conditions = new ArrayList<>();
  private final Reports reports;
  private final List<Request> requests = new ArrayList<>();
  private final Map<QueryName, Integer> slots = new HashMap<>();

  RuleCompiler(Catalogue catalogue, List<String> nodes, Rule rule) {
    this.catalogue = catalogue;
    this.nodes = nodes;
    this.rule = rule;
    trigger = rule.trigger() instanceof Trigger.OnEvent event ? event.type() : NO_TRIGGER;
    parts = Mentions.parts(rule.formula()).toList();
    reports = new Reports(rule.formula());
    for (obligo.language.Formula part : parts) {
      if (part instanceof Holds(var condition)) {
        conditions.add(condition);
      }
    }
  }

  @Override
  public int numberOf(Condition condition) {
    return conditions.indexOf(condition);
  }

  @Override
  public int slotOf(Atom atom) {
    Report report = atom instanceof EventAtom events ? reports.of(events) : null;
    return slotOf(catalogue.request(atom, trigger, report));
  }

  private int slotOf(Request request) {
    int slot = slots.computeIfAbsent(request.name(), _ -> requests.size());
    if (slot == requests.size()) {
      requests.add(request);
    }
    return slot;
  }

  RulePlan compile(int number) {
    Formula formula = new Lowering(this).lower(rule.formula());
    // Simplifying may have dropped atoms, so the slots are numbered anew, with later steps last.
    var uses = SlotUse.of(formula, 0, 0).stream().collect(groupingBy(SlotUse::slot));
    List<Integer> order = new ArrayList<>(new TreeSet<>(uses.keySet()));
    order.sort(Comparator.comparing(slot -> requests.get(slot).isLaterStep()));
    List<Lookup> lookups = new ArrayList<>();
    List<Lookup> templates = new ArrayList<>();
    List<Glossary.Entry> entries = new ArrayList<>();
    for (int slot : order) {
      Request request = requests.get(slot);
      Lookup lookup = request.lookup(entries.size(), uses.getOrDefault(slot, List.of()));
      (request.isLaterStep() ? templates : lookups).add(lookup);
      entries.add(request.entry());
    }
    return new RulePlan(
        number,
        rule,
        Formulas.withSlots(formula, order::indexOf),
        List.copyOf(lookups),
        Glossary.isNeeded(formula, entries)
            ? new Glossary(conditions, entries, nodes.size())
            : null,
        templates.isEmpty() ? Steps.NONE : new Steps(templates, binders(order), nodes));
  }

  private Map<Steps.Reference, Set<Integer>> binders(List<Integer> order) {
    Map<Steps.Reference, Set<Integer>> binders = new HashMap<>();
    for (obligo.language.Formula part : parts) {
      if (part instanceof Some some
          && Mentions.isNamedInBody(some)
          && order.contains(slotOf(some.atom()))) {
        for (Atom inside : some.body().atoms().toList()) {
          var reference =
              new Steps.Reference(order.indexOf(slotOf(inside)), some.variable().depth());
          binders
              .computeIfAbsent(reference, _ -> new TreeSet<>())
              .add(order.indexOf(slotOf(some.atom())));
        }
      }
    }
    return binders;
  }
}
