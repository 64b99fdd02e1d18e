package obligo.engine.durable;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import obligo.engine.rules.Plans;
import obligo.language.Place;
import obligo.planner.Lookup;
import obligo.planner.RulePlan;

/**
 * Says which rules' instances go to the store: those that can stay open for twice the age at which
 * they are copied, and that read events and states at places of few nodes that the trigger names.
 */
final class LastingRules {
  /** Each member of a place keeps a row for each obligation. */
  private static final int MOST_NODES_OF_A_PLACE = 8;

  private final Plans plans;
  private final long ageEpochs;
  private final Int2ObjectMap<BitSet> byVersion = new Int2ObjectOpenHashMap<>();

  LastingRules(Plans plans, long ageEpochs) {
    this.plans = plans;
    this.ageEpochs = ageEpochs;
  }

  boolean isLasting(RulePlan rule) {
    return isLasting(rule, ageEpochs);
  }

  static boolean isLasting(RulePlan rule, long ageEpochs) {
    boolean isLong = false;
    for (Lookup lookup : rule.lookups()) {
      if ((lookup.place() instanceof Place.Named named
          && named.members().size() > MOST_NODES_OF_A_PLACE)) {
        return false;
      }
      isLong |= lookup.last() >= 2 * ageEpochs;
    }
    return isLong && rule.steps().isEmpty();
  }

  /** The same for a rule's number in the version that is in force at an epoch. */
  boolean isLasting(long epoch, int rule) {
    return at(epoch).get(rule);
  }

  boolean isAnyLastingAt(long epoch) {
    return !at(epoch).isEmpty();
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
