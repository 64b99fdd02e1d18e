package obligo.planner;

/** The least that a lookup's answer must tell. Each tells more than the one before. */
public enum Need {
  /** Any one match, if it lies in the lookup's own window. */
  ANY,

  /** Each epoch that has a match. */
  EPOCHS,

  /** How many events match in each epoch. */
  COUNTS,

  /** How many match at each node in each epoch. States always need this. */
  NODES,

  /** Each match by itself, with its index and the fields that the query reports. */
  EVENTS
}
