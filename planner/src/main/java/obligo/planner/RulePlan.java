package obligo.planner;

import java.util.List;
import obligo.language.Rule;
import obligo.logic.Facts;
import obligo.logic.Formula;
import obligo.model.Event;
import org.jspecify.annotations.Nullable;

/**
 * One rule, compiled.
 *
 * @param number its place in the rule set
 * @param lookups each at the place of its slot. There are none if the formula reads nothing
 */
public record RulePlan(int number, Rule source, Formula formula, List<Lookup> lookups) {
  /** Whether {@link #begin} needs the triggering event. */
  public boolean readsTrigger() {
    return false;
  }

  /** Resets the facts for an instance, and puts in what its trigger alone says. */
  public void begin(Facts facts, @Nullable Event trigger, int node, long epoch, int position) {
    facts.reset(lookups.size());
  }

  List<QueryName> slotNames() {
    return lookups.stream().map(Lookup::name).toList();
  }
}
