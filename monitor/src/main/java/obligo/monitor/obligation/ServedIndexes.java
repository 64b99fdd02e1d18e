package obligo.monitor.obligation;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import obligo.monitor.plan.Template;

/**
 * The indexes of events for which a hub runs a rendezvous. It can answer about those from a
 * fingerprint. This is only advice: a hub that cannot answer has the obligation repeated.
 *
 * @param partition the hub is fed only the keys of this one of so many {@code partitions}
 * @param eventBits by the {@linkplain Index#signature signature} of each index, how many events it
 *     is fed in an epoch, as a power of two. The map is never changed
 */
public record ServedIndexes(int partition, int partitions, Int2IntMap eventBits) {
  public static final int NOT_SERVED = -1;
  public static final ServedIndexes NONE = new ServedIndexes(0, 1, Int2IntMaps.EMPTY_MAP);

  /** The events an epoch of a template's busiest index, as a power of two, if all are served. */
  public int eventBitsOf(Template template) {
    int most = NOT_SERVED;
    for (int slot = 0; slot < template.selectors(); slot++) {
      int bits = eventBits.getOrDefault(template.selector(slot).index().signature(), NOT_SERVED);
      if (bits == NOT_SERVED) {
        return NOT_SERVED;
      }
      most = Math.max(most, bits);
    }
    return most;
  }

  public boolean hasKey(int keyLow) {
    return Feed.Terms.partitionOf(keyLow, partitions) == partition;
  }
}
