package obligo.engine.owner;

import obligo.planner.RulePlan;

/** Which instances the durable path has taken for good, so that no other path need hold them. */
public interface Handover {
  /** For an owner that has no store. */
  Handover NONE =
      new Handover() {
        @Override
        public long before() {
          return 0;
        }

        @Override
        public boolean takes(RulePlan rule) {
          return false;
        }
      };

  /** It has the instances of earlier epochs, of the rules that it takes. This never goes back. */
  long before();

  boolean takes(RulePlan rule);

  default boolean has(long epoch, RulePlan rule) {
    return epoch < before() && takes(rule);
  }
}
