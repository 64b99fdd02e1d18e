package obligo.planner;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntImmutableList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import obligo.language.Conditions;
import obligo.language.Literal;
import obligo.language.Place;
import obligo.language.Value;
import obligo.language.Variable;
import obligo.logic.Bindings;
import obligo.logic.Facts;
import obligo.logic.Formula;
import obligo.logic.Glossary;
import obligo.logic.Occurrence;
import obligo.logic.SlotUse;
import obligo.model.Topology;

/**
 * The atoms of a rule that cannot be asked until the event of a {@code some} or an {@code every}
 * gives their key or place.
 *
 * @param templates their lookups, with those parts still open
 * @param binders the slots whose matches each inner variable of a template is bound to
 * @param binderSlots all those slots, each once
 * @param nodes the names of all nodes
 * @param causes for each lookup that one instance has added, an event that called for it
 */
public record Steps(
    List<Lookup> templates,
    Map<Reference, Set<Integer>> binders,
    IntList binderSlots,
    List<String> nodes,
    List<Occurrence> causes) {
  static final Steps NONE = new Steps(List.of(), Map.of(), List.of());

  /** Those of a rule, before any instance has added a step. */
  Steps(List<Lookup> templates, Map<Reference, Set<Integer>> binders, List<String> nodes) {
    this(
        templates,
        binders,
        new IntImmutableList(binders.values().stream().flatMap(Set::stream).distinct().toList()),
        nodes,
        List.of());
  }

  Steps causedBy(List<Occurrence> events) {
    return new Steps(templates, binders, binderSlots, nodes, List.copyOf(events));
  }

  /** A variable as one template sees it. Binders side by side may give theirs the same name. */
  public record Reference(int template, int depth) {}

  public boolean isEmpty() {
    return templates.isEmpty();
  }

  /** An event may name a node that was added after this version of the rule. */
  public Place placeOf(int node) {
    return new Place.Named(Topology.nameAmong(nodes, node), List.of(node));
  }

  /** It is an error if none has this name. */
  public Lookup templateOf(QueryName name) {
    for (Lookup template : templates) {
      if (template.name().equals(name)) {
        return template;
      }
    }
    throw new IllegalArgumentException("no step is called " + name);
  }

  RulePlan extend(RulePlan rule, Facts facts) {
    Glossary old = requireNonNull(rule.glossary());
    Map<Glossary.Step, Integer> slots = old.steps();
    List<Lookup> lookups = new ArrayList<>(rule.lookups());
    List<Occurrence> allCauses = new ArrayList<>(causes);
    for (Lookup template : templates) {
      for (Bindings bindings : choices(template.slot(), old, facts, Facts::events)) {
        Glossary.Step step = old.step(template.slot(), bindings);
        if (!step.values().contains(Conditions.Missing.ABSENT) && !slots.containsKey(step)) {
          slots = lookups.size() == rule.lookups().size() ? new HashMap<>(slots) : slots;
          slots.put(step, lookups.size());
          lookups.add(filledIn(template, lookups.size(), bindings));
          allCauses.add(bindings.event());
        }
      }
    }
    if (lookups.size() == rule.lookups().size()) {
      return rule;
    }
    Glossary glossary = old.with(slots);
    facts.extend(glossary, lookups.size());
    return new RulePlan(
        rule.number(),
        rule.source(),
        rule.formula(),
        List.copyOf(lookups),
        glossary,
        causedBy(allCauses));
  }

  /**
   * By slot, for each step that one instance calls for, the first event that does. The instances of
   * {@code on epoch} share their facts, and so have each other's steps.
   */
  Map<Integer, Occurrence> causesFor(RulePlan rule, Formula formula, long epoch, Facts facts) {
    if (causes.isEmpty()) {
      return Map.of();
    }
    Glossary glossary = requireNonNull(rule.glossary());
    List<SlotUse> uses = SlotUse.of(formula, epoch, epoch);
    Map<Integer, Occurrence> own = new HashMap<>();
    EventsOfSlots read =
        (_, slot) ->
            uses.stream()
                .filter(use -> use.slot() == slot)
                .flatMap(use -> facts.events(use, own::containsKey))
                .toList();
    for (int known = -1; known < own.size(); ) {
      known = own.size();
      for (Lookup template : templates) {
        for (Bindings bindings : choices(template.slot(), glossary, facts, read)) {
          Integer slot = glossary.steps().get(glossary.step(template.slot(), bindings));
          if (slot != null) {
            own.putIfAbsent(slot, bindings.event());
          }
        }
      }
    }
    return own;
  }

  @FunctionalInterface
  private interface EventsOfSlots {
    List<Occurrence> of(Facts facts, int slot);
  }

  /** Every way to bind the inner variables that a template follows to the events of their slots. */
  private List<Bindings> choices(
      int template, Glossary glossary, Facts facts, EventsOfSlots events) {
    List<Bindings> choices = List.of(facts.bindings());
    for (Variable variable : glossary.atoms().get(template).leaders()) {
      List<Bindings> longer = new ArrayList<>();
      Set<Integer> slots =
          binders.getOrDefault(new Reference(template, variable.depth()), Set.of());
      for (Bindings outer : choices) {
        for (int slot : slots) {
          for (Occurrence event : events.of(facts, slot)) {
            longer.add(outer.with(variable.depth(), event));
          }
        }
      }
      choices = longer;
    }
    return choices;
  }

  private Lookup filledIn(Lookup template, int slot, Bindings bindings) {
    List<KeyPart> key =
        template.keyParts().stream()
            .map(
                part -> part instanceof KeyPart.Computed computed ? computed.given(bindings) : part)
            .toList();
    Place place = template.place();
    if (place instanceof Place.OfBound(var event, var field)
        && bindings.read(new Value.BoundField(event, field))
            instanceof Conditions.Exact(Literal.Word(long node))) {
      place = placeOf((int) node);
    }
    return new Lookup(
        slot,
        template.name(),
        template.query(),
        key,
        template.parameters(),
        place,
        template.first(),
        template.last(),
        template.need(),
        template.isDueAtEnd());
  }
}
