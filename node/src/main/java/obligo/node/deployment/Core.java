package obligo.node.deployment;

import com.fasterxml.jackson.annotation.JsonProperty;
import obligo.control.Proposal;
import obligo.engine.rules.PlanCache;
import obligo.language.Amendment;
import obligo.language.BasicForms;
import obligo.language.RuleSet;
import obligo.language.Rulebook;

/** Which monitors a cluster runs. Neither kind reads the other's packets or checkpoints. */
public enum Core {
  /** Those of {@link obligo.monitor}. */
  @JsonProperty("old")
  OLD,

  /** Those of {@link obligo.engine}. */
  @JsonProperty("new")
  NEW;

  /** Throws {@link obligo.model.BadInput} unless it can monitor these rules. */
  public void requireFitFor(RuleSet rules) {
    if (this == OLD) {
      BasicForms.require(rules);
    } else {
      var _ = PlanCache.compile(rules);
    }
  }

  /** How many epochs before their own the instances of each rule can read. */
  public long[] lookBacksOf(RuleSet rules) {
    return switch (this) {
      case OLD -> obligo.monitor.plan.Plans.lookBacksOf(rules);
      case NEW -> obligo.engine.rules.Plans.lookBacksOf(PlanCache.compile(rules));
    };
  }

  /** A change, with how far back this core's plans read on either side of it. */
  public Proposal propose(Rulebook.Version base, Amendment change) {
    return switch (this) {
      case OLD -> obligo.monitor.plan.Plans.propose(base, change);
      case NEW -> obligo.engine.rules.Plans.propose(base, change);
    };
  }
}
