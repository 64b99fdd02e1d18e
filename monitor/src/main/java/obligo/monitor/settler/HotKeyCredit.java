package obligo.monitor.settler;

/**
 * The work that one shard may still spend on hot keys in this step. Matching costs the watches of a
 * key times its events, so one key could otherwise take minutes. Other keys are never charged.
 */
final class HotKeyCredit {
  /** For comparing one watch with one event, and for telling a match. */
  static final int COMPARISON = 2;

  static final int SIGHTING = 6;

  /** A key is hot if one lookup of it compares more than this part of a step's work: about 30. */
  private static final int HOT_PART = 1 << 15;

  private long hotAbove = Long.MAX_VALUE;
  private long left = Long.MAX_VALUE;
  private long spent;

  void renew(long work) {
    hotAbove = work / HOT_PART;
    left = work;
  }

  boolean isHot(long found) {
    return found > hotAbove;
  }

  /** The most that a lookup may find without being hot, once there is no credit; else no limit. */
  long mostAffordable() {
    return isUsedUp() ? hotAbove : Long.MAX_VALUE;
  }

  boolean isUsedUp() {
    return left <= 0;
  }

  void charge(long work) {
    left -= work;
    spent += work;
  }

  /** Sets credit aside for work that is sure to follow, and that will be {@link #count}ed then. */
  void reserve(long work) {
    left -= work;
  }

  void count(long work) {
    spent += work;
  }

  long spent() {
    return spent;
  }
}
