package obligo.engine.rules;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import obligo.engine.shapes.Shapes;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.planner.Plan;
import obligo.protocol.Vocabulary;

/** Compiles each version of a cluster's rules once, for all the monitors of a process. */
public final class PlanCache {
  private final Map<Long, Plan> byVersionId = new HashMap<>();
  private final IdentityHashMap<Plan, Vocabulary> vocabularies = new IdentityHashMap<>();
  private final IdentityHashMap<Plan, Shapes> shapes = new IdentityHashMap<>();
  private final long digestSecret;
  private final long pastEpochs;

  /**
   * All the processes of a cluster must give the same values, for as long as it lives.
   *
   * @param pastEpochs see {@link obligo.model.EpochOffset#pastEpochs}
   */
  public PlanCache(long digestSecret, long pastEpochs) {
    this.digestSecret = digestSecret;
    this.pastEpochs = pastEpochs;
  }

  /** Plans rules for what this engine can do. */
  public static Plan compile(RuleSet rules) {
    return Plan.of(rules);
  }

  public long digestSecret() {
    return digestSecret;
  }

  public long pastEpochs() {
    return pastEpochs;
  }

  /** Compiles a version before a monitor needs it. */
  public void prepare(Rulebook.Version version) {
    var _ = shapesOf(of(version));
  }

  public synchronized Vocabulary vocabularyOf(Plan plan) {
    return vocabularies.computeIfAbsent(plan, Vocabulary::of);
  }

  public synchronized Shapes shapesOf(Plan plan) {
    return shapes.computeIfAbsent(plan, _ -> new Shapes(plan, vocabularyOf(plan)));
  }

  synchronized Plan of(Rulebook.Version version) {
    return byVersionId.computeIfAbsent(version.id(), _ -> compile(version.ruleSet()));
  }
}
