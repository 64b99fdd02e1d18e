package obligo.monitor.protocol;

/** How much room a settler or a router has left for one owner's obligations. */
public enum Crowding {
  NONE,
  /** The owner's ingest is to refuse events, so that what is already saved still finds room. */
  TIGHT,
  /** The owner is to start no more epochs. */
  FULL
}
