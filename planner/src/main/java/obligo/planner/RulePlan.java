package obligo.planner;

import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import obligo.language.Formula.Atom;
import obligo.language.Rule;
import obligo.logic.Facts;
import obligo.logic.Formula;
import obligo.logic.Glossary;
import obligo.logic.Occurrence;
import obligo.logic.SlotUse;
import obligo.model.Event;
import org.jspecify.annotations.Nullable;

/**
 * One rule, compiled.
 *
 * @param number its place in the rule set
 * @param lookups each at the place of its slot. There are none if the formula reads nothing
 */
public record RulePlan(
    int number,
    Rule source,
    Formula formula,
    List<Lookup> lookups,
    @Nullable Glossary glossary,
    Steps steps) {
  /** Whether {@link #begin} needs the triggering event. */
  public boolean readsTrigger() {
    return glossary != null;
  }

  /** Resets the facts for an instance, and puts in what its trigger alone says. */
  public void begin(Facts facts, @Nullable Event trigger, int node, long epoch, int position) {
    facts.reset(lookups.size());
    if (glossary != null) {
      facts.define(glossary, new Occurrence(trigger, node, epoch, position));
    }
  }

  /**
   * This plan for one instance, with a lookup appended for each new key or place that the events in
   * its facts give; or this very plan if there is none. The facts gain the new slots. It is an
   * error to judge an instance that has had new events without calling this first.
   */
  public RulePlan following(Facts facts) {
    return steps.isEmpty() ? this : steps.extend(this, facts);
  }

  /** How many lookups it has before any step is added. */
  public int firstStep() {
    return lookups.size() - steps.causes().size();
  }

  /** This plan as it was before any step was added. */
  public RulePlan withoutSteps() {
    return glossary == null || steps.causes().isEmpty()
        ? this
        : new RulePlan(
            number,
            source,
            formula,
            List.copyOf(lookups.subList(0, firstStep())),
            glossary.with(Map.of()),
            steps.causedBy(List.of()));
  }

  /** The slot of the formula that a lookup answers for. That of a step is its template's. */
  public int formulaSlotOf(Lookup lookup) {
    return lookup.slot() < firstStep() ? lookup.slot() : steps.templateOf(lookup.name()).slot();
  }

  /** The slot of one of the rule's atoms, or -1 if its formula turned out not to need it. */
  public int slotOf(Atom atom) {
    return slotNames().indexOf(Catalogue.nameOf(atom));
  }

  /**
   * A plan for another formula over the same slots, which asks only for what that one reads. It is
   * an error if this plan has later steps, or if the formula names a fixed epoch.
   */
  public RulePlan proving(Formula other) {
    var uses = SlotUse.of(other, 0, 0).stream().collect(groupingBy(SlotUse::slot));
    List<Lookup> narrowed =
        lookups.stream()
            .map(
                each ->
                    Request.of(each).lookup(each.slot(), uses.getOrDefault(each.slot(), List.of())))
            .toList();
    return new RulePlan(number, source, other, narrowed, glossary, steps);
  }

  /** This plan, but each of its answers tells at least how many events match in each epoch. */
  public RulePlan counting() {
    List<Lookup> all = lookups.stream().map(each -> each.telling(Need.COUNTS)).toList();
    return new RulePlan(number, source, formula, all, glossary, steps);
  }

  RulePlan of(int otherNumber, Rule other) {
    return new RulePlan(otherNumber, other, formula, lookups, glossary, steps);
  }

  /** The names of the formula's slots. */
  List<QueryName> slotNames() {
    Stream<Lookup> first = lookups.stream().limit(firstStep());
    return Stream.concat(first, steps.templates().stream()).map(Lookup::name).toList();
  }
}
