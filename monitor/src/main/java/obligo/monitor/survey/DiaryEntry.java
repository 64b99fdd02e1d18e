package obligo.monitor.survey;

/**
 * One line of a node's diary.
 *
 * @param probe its number in the plan, or {@link #EVERY_STATE}
 * @param amount how many events matched in the epoch, or the state's value from that epoch on
 */
record DiaryEntry(long epoch, int probe, boolean ofState, int amount) {
  /**
   * A gap or a restate sets all keys at once, so it takes one entry however many probes there are.
   */
  static final int EVERY_STATE = -1;

  boolean isReset() {
    return probe == EVERY_STATE;
  }

  DiaryEntry at(long later) {
    return new DiaryEntry(later, probe, ofState, amount);
  }
}
