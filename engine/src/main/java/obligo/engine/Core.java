package obligo.engine;

import java.util.Locale;
import obligo.engine.rules.PlanCache;
import obligo.language.BasicForms;
import obligo.language.RuleSet;

/** Which monitors a cluster runs. Neither kind reads the other's packets. */
public enum Core {
  /** Those of the module {@code monitor}. */
  OLD,
  /** Those of this module, which know the whole language. */
  NEW;

  /** What runs where nobody has chosen. */
  public static final Core DEFAULT = OLD;

  /** The core that the property {@code obligo.core} chooses, by which tests run on the new one. */
  public static Core chosenBy(String property) {
    return property.equals(NEW.toString()) ? NEW : DEFAULT;
  }

  /** Throws {@link obligo.model.BadInput} unless it can monitor these rules. */
  public void requireFitFor(RuleSet rules) {
    if (this == OLD) {
      BasicForms.require(rules);
    } else {
      var _ = PlanCache.compile(rules);
    }
  }

  /** As options and deployment files spell it. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
