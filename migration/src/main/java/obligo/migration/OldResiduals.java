package obligo.migration;

import java.util.HashMap;
import java.util.Map;
import obligo.formats.ByteReader;
import obligo.language.Rulebook;
import obligo.logic.Formula;
import obligo.planner.RulePlan;

/** Reads the residuals that the old core stored, of any version of the rules. */
public final class OldResiduals {
  private final Rulebook rulebook;
  private final Map<Integer, OldNumbering> numberings = new HashMap<>();

  public OldResiduals(Rulebook rulebook) {
    this.rulebook = rulebook;
  }

  /** The next one, as a formula over its rule's slots that is judged at its instance's epoch. */
  public Formula read(ByteReader in, int version, RulePlan rule) {
    return translate(numberingOf(version).read(in), version, rule);
  }

  Formula translate(OldFormula residual, int version, RulePlan rule) {
    return new Translation(numberingOf(version), rule).of(residual);
  }

  OldNumbering numberingOf(int version) {
    return numberings.computeIfAbsent(
        version, _ -> new OldNumbering(rulebook.version(version).ruleSet()));
  }
}
