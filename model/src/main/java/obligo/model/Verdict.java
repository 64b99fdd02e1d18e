package obligo.model;

/** The one final word on an instance. */
public enum Verdict {
  MET,
  BROKEN,
  UNDECIDED
}
