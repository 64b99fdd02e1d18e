package obligo.monitor.obligation;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import obligo.monitor.plan.Index;

/**
 * The fingerprints of a node's keys in one index, on their way to a rendezvous. A feed proves
 * nothing. It only tells the rendezvous which nodes it need not ask.
 */
public interface Feed {
  /**
   * What a rendezvous wants to be fed.
   *
   * @param version a version of the rules that has the index
   * @param partition only the keys that belong to this one of so many {@code partitions} are fed
   * @param from the first epoch
   */
  record Terms(int version, Index index, int partition, int partitions, long from) {
    public static int partitionOf(int keyLow, int partitions) {
      return Integer.remainderUnsigned(keyLow, partitions);
    }
  }

  /**
   * The keys up to the watermark that travels with them.
   *
   * @param restartsAt if it is not negative, the feed is complete only from this epoch on. For a
   *     state, the keys then replace all earlier ones
   * @param epochs that of each key, or up to {@link #EPOCH_SLACK} later, which saves sending it. A
   *     state has none, since its keys last
   */
  record Keys(long restartsAt, LongArrayList digests, LongArrayList epochs) {
    public static final long CONTINUES = -1;
    public static final int EPOCH_SLACK = 2;
  }

  /** False while the node is still reading the epochs that it must feed. */
  boolean isReady();

  /** What is new since the last call. */
  Keys take();
}
