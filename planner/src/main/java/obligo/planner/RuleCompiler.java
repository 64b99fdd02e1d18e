package obligo.planner;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import obligo.language.Condition;
import obligo.language.Formula.Atom;
import obligo.language.Formula.EventAtom;
import obligo.language.Formula.Holds;
import obligo.language.Formula.Some;
import obligo.language.Place;
import obligo.language.Rule;
import obligo.language.Trigger;
import obligo.language.Value;
import obligo.language.Variable;
import obligo.logic.Formula;
import obligo.logic.Formulas;
import obligo.logic.Glossary;
import obligo.logic.Lowering;
import obligo.logic.Mentions;
import obligo.logic.SlotUse;
import obligo.model.EventType;
import obligo.model.Field;
import org.jspecify.annotations.Nullable;

/** Compiles one rule, or one part of it that travels whole. */
final class RuleCompiler implements Lowering.Numbering {
  private static final EventType NO_TRIGGER = EventType.of(-1, "", new LinkedHashMap<>());

  private final Catalogue catalogue;
  private final List<String> nodes;
  private final Rule rule;
  private final EventType trigger;
  private final List<obligo.language.Formula> parts;
  private final List<Condition> conditions = new ArrayList<>();
  private final Map<Atom, List<Field>> reportedFields = new HashMap<>();
  private final List<Request> requests = new ArrayList<>();
  private final Map<QueryName, Integer> slots = new HashMap<>();

  RuleCompiler(Catalogue catalogue, List<String> nodes, Rule rule) {
    this.catalogue = catalogue;
    this.nodes = nodes;
    this.rule = rule;
    trigger = rule.trigger() instanceof Trigger.OnEvent event ? event.type() : NO_TRIGGER;
    parts = Mentions.parts(rule.formula()).toList();
    parts.forEach(this::survey);
  }

  private void survey(obligo.language.Formula part) {
    if (part instanceof Holds holds) {
      conditions.add(holds.condition());
      for (Value.Aggregate aggregate : holds.aggregates().toList()) {
        if (aggregate instanceof Value.FieldSummary summary) {
          reportedFields
              .computeIfAbsent(summary.atom(), _ -> new ArrayList<>())
              .add(summary.field());
        }
      }
    } else if (part instanceof Some some && Mentions.isNamedInBody(some)) {
      List<Field> fields = reportedFields.computeIfAbsent(some.atom(), _ -> new ArrayList<>());
      Mentions.fields(some.body())
          .filter(named -> named.event().equals(some.variable()))
          .forEach(named -> fields.add(named.field()));
    }
  }

  @Override
  public int numberOf(Condition condition) {
    return conditions.indexOf(condition);
  }

  @Override
  public int slotOf(Atom atom) {
    return slotOf(catalogue.request(atom, trigger, reported(atom)));
  }

  private int slotOf(Request request) {
    int slot = slots.computeIfAbsent(request.name(), _ -> requests.size());
    if (slot == requests.size()) {
      requests.add(request);
    }
    return slot;
  }

  /** The fields that the owner reads of each match, or null if it only counts them. */
  private @Nullable Projection reported(Atom atom) {
    if (!(atom instanceof EventAtom events)) {
      return null;
    }
    List<Condition> tests =
        Mentions.conditions(atom).findAny().isEmpty()
            ? List.of()
            : new AtomTests(atom, key -> key).entry().ownersTests();
    if (tests.isEmpty() && !reportedFields.containsKey(atom)) {
      return null;
    }
    List<Field> fields = new ArrayList<>(reportedFields.getOrDefault(atom, List.of()));
    for (Value leaf : new Condition.All(tests).leaves().toList()) {
      if (leaf instanceof Value.OwnField(var field)) {
        fields.add(field);
      }
    }
    return Projection.of(events.type(), fields.stream());
  }

  RulePlan compile(int number, boolean withParts) {
    Lowering lowering = new Lowering(this);
    Formula formula =
        withParts
            ? new PartChooser(lowering, part -> asPart(number, part)).lower(rule.formula())
            : lowering.lower(rule.formula());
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
            ? new Glossary(conditions, entries, nodes.size(), Map.of())
            : null,
        templates.isEmpty() ? Steps.NONE : new Steps(templates, binders(order), nodes, List.of()));
  }

  private Map<Variable, Set<Integer>> binders(List<Integer> order) {
    Map<Variable, Set<Integer>> binders = new HashMap<>();
    for (obligo.language.Formula part : parts) {
      if (part instanceof Some some
          && Mentions.isNamedInBody(some)
          && order.contains(slotOf(some.atom()))) {
        binders
            .computeIfAbsent(some.variable(), _ -> new TreeSet<>())
            .add(order.indexOf(slotOf(some.atom())));
      }
    }
    return binders;
  }

  private Optional<Formula> asPart(int number, obligo.language.Formula source) {
    Rule alone = new Rule(rule.name(), "", Map.of(), rule.trigger(), source);
    RuleCompiler compiler = new RuleCompiler(catalogue, nodes, alone);
    RulePlan part = compiler.compile(number, false);
    if (!PartChooser.isWorthSending(part)) {
      return Optional.empty();
    }
    Parameters parameters = Parameters.of(trigger, source);
    Naming naming =
        new Naming("part").with(part.formula()).conditions(compiler.conditions).with(parameters);
    part.slotNames().forEach(naming::with);
    QueryName name = naming.name();
    Query query = catalogue.query(name, id -> new Query.Part(id, name, part, parameters));
    Place place = PartChooser.soleNode(source).orElseThrow();
    var entry = new Glossary.Entry(List.of(), List.of(), place, List.of(), List.of());
    return Optional.of(
        new Formula.Given(slotOf(new Request(name, query, List.of(), parameters, entry))));
  }
}
