package obligo.monitor.owner;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import obligo.model.Event;
import obligo.monitor.plan.Join;
import obligo.monitor.plan.StructuredKey;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys that are cheaper to send as they are than as digests: those whose shape has come
 * before. A join whose keys keep having new shapes, as random tokens do, is soon rarely tried.
 */
final class KeyShapes {
  private static final int REMEMBERED = 512;
  private static final int MISSES_TO_GIVE_UP = 24;
  private static final int RETRY_EVERY = 64;

  private final @Nullable String[] recent = new String[REMEMBERED];
  private final int[] recentNumbers = new int[REMEMBERED];
  private int[] missesByJoin = new int[0];

  @Nullable StructuredKey of(Event trigger, Join join) {
    if (join.boundFields().isEmpty() || join.hasConstants()) {
      return null;
    }
    missesByJoin =
        join.id() < missesByJoin.length
            ? missesByJoin
            : Arrays.copyOf(missesByJoin, 2 * join.id() + 1);
    int misses = missesByJoin[join.id()]++;
    boolean isWorthTrying = misses < MISSES_TO_GIVE_UP || misses % RETRY_EVERY == 0;
    StructuredKey key = isWorthTrying ? StructuredKey.of(trigger, join.boundFields()) : null;
    if (key == null) {
      return null;
    }
    int place = HashCommon.mix(key.shape().hashCode()) & (REMEMBERED - 1);
    int numbers = Arrays.hashCode(key.numbers());
    // A random token that is asked about twice has a shape that has come before, but only with
    // itself.
    boolean isFamiliar =
        key.shape().equals(recent[place]) && (numbers != recentNumbers[place] || misses == 0);
    recent[place] = key.shape();
    recentNumbers[place] = numbers;
    if (!isFamiliar) {
      return null;
    }
    missesByJoin[join.id()] = 0;
    return key;
  }
}
