package obligo.monitor.obligation;

/** What an answer says about its obligation, besides any matches. */
public enum Status {
  /** It stays as it was. */
  UNCHANGED,
  /** It has had all the matches that it wanted. */
  FINISHED,
  /** Its past must first be read from disk. Until it is {@link #READY}, no watermark counts. */
  DEFERRED,
  READY,
  /**
   * There is no room for the fields of its matches, or no time to test them as they come, or its
   * asker has stopped reading while others need the room. So it has ended, and proves nothing. Its
   * owner must ask about each atom by itself, for the settler to test.
   */
  TOO_LARGE,
  /**
   * A router cannot go on with it. Its asker must ask again, with the whole key, about the rest.
   */
  REPEAT,
  /** The truth of a subformula. Each of these finishes its obligation. */
  TRUE,
  FALSE,
  UNKNOWN,
  /** Unknown, because an operator has abandoned its rules. */
  ABANDONED,
  /** Unknown, because it reads epochs that the journals have dropped. */
  PAST_GONE;

  public boolean isFinal() {
    return this == FINISHED || this == REPEAT || this == TOO_LARGE || isTruth();
  }

  public boolean isTruth() {
    return compareTo(TRUE) >= 0;
  }
}
