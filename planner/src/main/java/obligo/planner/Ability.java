package obligo.planner;

/** What monitors can do, besides counting matches and following states. A plan asks no more. */
public enum Ability {
  /** They settle a {@link Query.Part}. Without this, the part's atoms are asked one by one. */
  PARTS,

  /** They answer {@link Need#EVENTS}. */
  EVENTS,

  /** They make the further lookups of {@link RulePlan#following}. */
  STEPS
}
