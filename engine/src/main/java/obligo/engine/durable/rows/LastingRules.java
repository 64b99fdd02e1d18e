package obligo.engine.durable.rows;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.Set;
import obligo.engine.rules.Plans;
import obligo.planner.RulePlan;

/** Says which rules are lasting: those that can stay open for twice the age of copying. */
public final class LastingRules {

  private final Plans plans;
  private final long ageEpochs;
  private final Int2ObjectMap<BitSet> byVersion = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<Set<Integer>> typesByVersion = new Int2ObjectOpenHashMap<>(1);

  public LastingRules(Plans plans, long ageEpochs) {
    this.plans = plans;
    this.ageEpochs = ageEpochs;
  }

  boolean isLasting(RulePlan rule) {
    return isLasting(rule, ageEpochs);
  }

  public static boolean isLasting(RulePlan rule, long ageEpochs) {
    return Plans.allLookups(rule).anyMatch(lookup -> lookup.last() >= 2 * ageEpochs);
  }

  /** The same for a rule's number in the version that is in force at an epoch. */
  public boolean isLasting(long epoch, int rule) {
    return at(epoch).get(rule);
  }

  public boolean isAnyLastingAt(long epoch) {
    return !at(epoch).isEmpty();
  }

  /** The event types that trigger them. */
  public Set<Integer> typesAt(long epoch) {
    return typesByVersion.computeIfAbsent(
        plans.rulebook().inForceAt(epoch).number(),
        _ -> Plans.typesOf(plans.inForceAt(epoch), at(epoch)));
  }

  private BitSet at(long epoch) {
    int version = plans.rulebook().inForceAt(epoch).number();
    return byVersion.computeIfAbsent(
        version,
        _ ->
            plans.version(version).rules().stream()
                .filter(this::isLasting)
                .mapToInt(RulePlan::number)
                .collect(BitSet::new, BitSet::set, BitSet::or));
  }
}
