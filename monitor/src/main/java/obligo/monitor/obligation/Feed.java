package obligo.monitor.obligation;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import obligo.model.Epochs;
import obligo.monitor.plan.Index;

/**
 * The fingerprints of a node's keys in one index, on their way to a rendezvous. A feed proves no
 * match. It tells the rendezvous which events to {@link Fetch}, and that the others do not matter.
 */
public interface Feed {
  int LONGEST_FINGERPRINT = 40;

  /**
   * What a rendezvous wants to be fed.
   *
   * @param version a version of the rules that has the index
   * @param partition only the keys that belong to this one of so many {@code partitions} are fed
   * @param from the first epoch
   * @param until the epoch after the last, or {@code FOREVER} for a live feed
   */
  record Terms(int version, Index index, int partition, int partitions, long from, long until) {
    /** Those of a live feed. */
    public Terms(int version, Index index, int partition, int partitions, long from) {
      this(version, index, partition, partitions, from, Epochs.FOREVER);
    }

    public static int partitionOf(int keyLow, int partitions) {
      return Integer.remainderUnsigned(keyLow, partitions);
    }

    public Terms startingAt(long epoch) {
      return between(epoch, until);
    }

    public Terms between(long first, long end) {
      return new Terms(version, index, partition, partitions, first, end);
    }

    public boolean isLive() {
      return until == Epochs.FOREVER;
    }

    /** Whether its keys may be read from the journal, and so be behind their watermark. */
    public boolean comesInSlices() {
      return !isLive();
    }
  }

  /**
   * The keys up to the watermark that travels with them.
   *
   * @param restartsAt if it is not negative, the feed is complete only from this epoch on. For a
   *     state, the keys then replace all earlier ones
   * @param digests in ascending order
   * @param epochs that of each key. A state has none, since its keys last
   * @param through they end with this epoch, if that is before the watermark
   */
  record Keys(long restartsAt, LongArrayList digests, LongArrayList epochs, long through) {
    public static final long CONTINUES = -1;

    public Keys(long restartsAt, LongArrayList digests, LongArrayList epochs) {
      this(restartsAt, digests, epochs, Epochs.FOREVER);
    }
  }

  /** False while the node is still reading the epochs that it must feed. */
  boolean isReady();

  /** What is new since the last call. */
  Keys take();

  /** Writes the reply into a fetch. */
  void complete(Fetch fetch);
}
