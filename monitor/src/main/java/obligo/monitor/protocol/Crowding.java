package obligo.monitor.protocol;

/** How much room a settler or a router has left for one owner's obligations. */
public enum Crowding {
  NONE,
  /** The owner is to ask for atoms, and judge its subformulas itself. */
  NO_SUBFORMULAS,
  /** The owner's ingest is to refuse events, so that what is already saved still finds room. */
  TIGHT,
  /** The owner is to start no more epochs. */
  FULL;

  public boolean isAtLeast(Crowding other) {
    return compareTo(other) >= 0;
  }
}
