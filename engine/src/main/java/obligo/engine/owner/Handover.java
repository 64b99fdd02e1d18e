package obligo.engine.owner;

import obligo.planner.RulePlan;

/** Which instances the durable path has taken for good, so that no other path need hold them. */
public interface Handover {
  /** It has the instances of earlier epochs, of the rules that it takes. This never goes back. */
  long before();

  boolean takes(RulePlan rule);

  /** Adds some of its instances that wait for a node to answer through this epoch. */
  void countWaits(long epoch, Waits waits);

  default boolean has(long epoch, RulePlan rule) {
    return epoch < before() && takes(rule);
  }
}
