package obligo.planner;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import obligo.language.Formula.Atom;
import obligo.language.Trigger;
import obligo.model.EventType;

/** Says which atom of a rule's text each lookup stands for. */
public final class SlotAtoms {
  private final RulePlan rule;
  private final Catalogue catalogue;
  private final Map<QueryName, Atom> atoms = new HashMap<>();

  /** No part of the rule may travel whole. */
  public SlotAtoms(RulePlan rule) {
    this.rule = rule;
    catalogue = new Catalogue(new KeySets(List.of(rule.source())));
    rule.source().formula().atoms().forEach(atom -> atoms.putIfAbsent(nameOf(atom), atom));
  }

  /** For a slot of the formula. */
  public Atom atom(int slot) {
    return Objects.requireNonNull(atoms.get(rule.slotNames().get(slot)));
  }

  /** The slot of the formula that a lookup answers for, which a further step's is not. */
  public int slotOf(Lookup lookup) {
    return rule.slotNames().indexOf(lookup.name());
  }

  /** -1 if simplifying has dropped it. */
  public int slotOf(Atom atom) {
    return rule.slotNames().indexOf(nameOf(atom));
  }

  private QueryName nameOf(Atom atom) {
    EventType trigger =
        rule.source().trigger() instanceof Trigger.OnEvent on
            ? on.type()
            : EventType.of(-1, "", new LinkedHashMap<>());
    return catalogue.request(atom, trigger, null).name();
  }
}
