package obligo.planner;

import static java.util.Objects.requireNonNull;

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
import obligo.logic.Glossary;
import obligo.logic.Occurrence;
import obligo.model.Topology;

/**
 * The atoms of a rule that cannot be asked until the event of a {@code some} or an {@code every}
 * gives their key or place.
 *
 * @param templates their lookups, with those parts still open
 * @param binders the slots whose matches each inner variable of a template is bound to
 * @param nodes the names of all nodes
 * @param causes for each lookup that one instance has added, an event that called for it
 */
public record Steps(
    List<Lookup> templates,
    Map<Reference, Set<Integer>> binders,
    List<String> nodes,
    List<Occurrence> causes) {
  static final Steps NONE = new Steps(List.of(), Map.of(), List.of(), List.of());

  /** A variable as one template sees it. Binders side by side may give theirs the same name. */
  public record Reference(int template, int depth) {}

  public boolean isEmpty() {
    return templates.isEmpty();
  }

  /** An event may name a node that was added after this version of the rule. */
  public Place placeOf(int node) {
    return new Place.Named(Topology.nameAmong(nodes, node), List.of(node));
  }

  RulePlan extend(RulePlan rule, Facts facts) {
    Glossary old = requireNonNull(rule.glossary());
    Map<Glossary.Step, Integer> slots = new HashMap<>(old.steps());
    List<Lookup> lookups = new ArrayList<>(rule.lookups());
    List<Occurrence> allCauses = new ArrayList<>(causes);
    for (Lookup template : templates) {
      for (Bindings bindings :
          choices(template.slot(), old.atoms().get(template.slot()).leaders(), facts)) {
        Glossary.Step step = old.step(template.slot(), bindings);
        if (!step.values().contains(Conditions.Missing.ABSENT) && !slots.containsKey(step)) {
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
    var steps = new Steps(templates, binders, nodes, List.copyOf(allCauses));
    return new RulePlan(
        rule.number(), rule.source(), rule.formula(), List.copyOf(lookups), glossary, steps);
  }

  /** Every way to bind these inner variables to events that have been reported. */
  private List<Bindings> choices(int template, List<Variable> variables, Facts facts) {
    List<Bindings> choices = List.of(facts.bindings());
    for (Variable variable : variables) {
      List<Bindings> longer = new ArrayList<>();
      for (Bindings outer : choices) {
        for (int slot : binders.getOrDefault(new Reference(template, variable.depth()), Set.of())) {
          facts.events(slot).forEach(each -> longer.add(outer.with(variable.depth(), each)));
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
