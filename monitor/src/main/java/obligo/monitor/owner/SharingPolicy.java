package obligo.monitor.owner;

import java.util.Arrays;
import obligo.monitor.plan.Join;

/**
 * Says which requests should look for an open obligation with their key, and be offered for sharing
 * themselves. The keys of most joins never repeat, as with the id of an order, and then that is a
 * look at memory for nothing. Such a join is only sampled, until a sample finds a key again. A key
 * that comes often enough to matter is soon sampled twice.
 */
final class SharingPolicy {
  private static final int MISSES_TO_GIVE_UP = 512;
  private static final int SAMPLE_EVERY = 16;

  /** By a join's id, how many requests it has had since one found its key. */
  private int[] missesByJoin = new int[0];

  boolean isWorthTrying(Join join) {
    int id = join.id();
    missesByJoin =
        id < missesByJoin.length ? missesByJoin : Arrays.copyOf(missesByJoin, 2 * id + 1);
    int misses = missesByJoin[id]++;
    if (misses < MISSES_TO_GIVE_UP + SAMPLE_EVERY) {
      return misses < MISSES_TO_GIVE_UP;
    }
    missesByJoin[id] = MISSES_TO_GIVE_UP + 1;
    return true;
  }

  void found(Join join) {
    if (join.id() < missesByJoin.length) {
      missesByJoin[join.id()] = 0;
    }
  }
}
