package obligo.engine.rules;

import obligo.planner.Lookup;
import obligo.planner.RulePlan;

/**
 * How many epochs settlers and hubs keep in the heap for a rule, if they have the room. An
 * obligation about older ones costs a scan of the journal.
 */
public final class RecentPast {
  /** At this age an instance usually goes to the store, if its windows are twice as long. */
  public static final int STORED_AGE_EPOCHS = 300;

  /** An owner may have been away for so long. */
  private static final int LATE_EPOCHS = 300;

  /** An instance that moves to another path has asked again within so long. */
  private static final int MOVING_EPOCHS = 80;

  private RecentPast() {}

  public static long epochsFor(RulePlan rule) {
    return epochsFor(rule, LATE_EPOCHS);
  }

  /** Those of them that are asked about while no owner is late. */
  public static long usualEpochsFor(RulePlan rule) {
    return epochsFor(rule, 0);
  }

  private static long epochsFor(RulePlan rule, int lateEpochs) {
    long past = rule.lookups().stream().mapToLong(lookup -> -lookup.first()).reduce(0, Math::max);
    long future = Plans.allLookups(rule).mapToLong(Lookup::last).reduce(0, Math::max);
    long lastMove = future < 2 * STORED_AGE_EPOCHS ? future : STORED_AGE_EPOCHS;
    return past + Math.max(lateEpochs, lastMove + MOVING_EPOCHS);
  }
}
