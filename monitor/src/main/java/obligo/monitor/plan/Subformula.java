package obligo.monitor.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.monitor.logic.CoreFormula;

/**
 * A part of a rule that one place can settle. It can travel there by its number, with the trigger's
 * values, and be progressed there; what comes back is its truth. If it is a chain, its settler asks
 * the next places.
 */
public final class Subformula implements Query {
  private final int id;
  private final RulePlan body;
  private final EventType trigger;
  private final List<Field> boundFields;
  private final Join join;
  private final Template template;
  private final boolean likelyDense;
  private final boolean settlerAsksOthers;
  private final List<Integer> rules = new ArrayList<>();

  Subformula(
      int id,
      int version,
      RulePlan body,
      EventType trigger,
      List<Field> boundFields,
      Join join,
      boolean likelyDense) {
    this.id = id;
    this.body = body;
    this.trigger = trigger;
    this.boundFields = boundFields;
    this.join = join;
    this.likelyDense = likelyDense;
    this.settlerAsksOthers =
        join.isAtGroup()
            || Arrays.stream(body.requests())
                .anyMatch(each -> !each.join().place().equals(join.place()));
    this.template = new Template(version, this, body.reach());
  }

  @Override
  public int id() {
    return id;
  }

  /** The formula, as the settler progresses it. */
  public RulePlan body() {
    return body;
  }

  public EventType trigger() {
    return trigger;
  }

  /** The fields of the trigger that travel with it. */
  public List<Field> boundFields() {
    return boundFields;
  }

  /** One of its own, whose key only chooses the rendezvous. */
  @Override
  public Join join() {
    return join;
  }

  public Template template() {
    return template;
  }

  /** Whether it is a chain, or is about a group, so that its settler must ask other nodes. */
  public boolean settlerAsksOthers() {
    return settlerAsksOthers;
  }

  /** Whether its settler is a node that must ask other nodes. */
  public boolean isChain() {
    return settlerAsksOthers && !join.isAtGroup();
  }

  /** Whether it counts so high that its atoms must be expected to match often. */
  public boolean likelyDense() {
    return likelyDense;
  }

  /** The numbers of the rules that it is a part of. */
  public List<Integer> rules() {
    return rules;
  }

  /**
   * What stands for it in the owner's formula. The answer "true" is given as one match in the
   * instance's epoch, "false" as none, and "unknown" as a gap. The window begins where the
   * subformula's does, so that journals keep what it reads.
   */
  CoreFormula.Count placeholder() {
    return new CoreFormula.Count(id, template.first(), 0, 1);
  }
}
