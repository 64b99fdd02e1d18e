package obligo.engine.durable.owner;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * Finds the keys under which the obligations of decided instances pile up. Each later event with
 * such a key would visit them all, so these are worth the bytes of a release.
 */
final class BusyKeys {
  private static final int MOST_LEFT_BEHIND = 8;

  /** So a key leaves at most one row behind for every 2,048 other keys that leave any. */
  private static final int MOST_KEYS = 1 << 14;

  private final Long2IntOpenHashMap leftBehind = new Long2IntOpenHashMap(0);

  /** Counts an obligation that is no longer needed, and returns whether it should be released. */
  boolean isOneTooMany(long keyHigh) {
    if (leftBehind.get(keyHigh) == MOST_LEFT_BEHIND) {
      return true;
    }
    if (leftBehind.size() == MOST_KEYS) {
      leftBehind.clear();
    }
    leftBehind.addTo(keyHigh, 1);
    return false;
  }
}
