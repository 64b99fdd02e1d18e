package obligo.protocol;

import java.util.List;
import obligo.model.Epochs;
import obligo.planner.Need;
import obligo.planner.Query;
import obligo.planner.Values;

/**
 * A hub's request for all that a node has under the hub's keys, of one index or one state. It is
 * asked as a batch of one row, whose key is the partition and the number of partitions, so it is
 * covered and resumed like any other. Each of its {@link Matches} has a key:
 *
 * <ul>
 *   <li>For an index, the value is how many events of its epoch have the key.
 *   <li>For a state, it is the key's new value, or {@link #RESET} plus the new value of all keys.
 *       They come in order of epochs. A reset has the key 0, and comes first in its epoch. Each
 *       session's first answer begins with a reset, and then has the keys that differ.
 *   <li>If the feed {@code namesBusyKeys}, a change of a key that was off may have the value {@link
 *       #BUSY} instead. The node must then be asked about that key from that epoch on, and what the
 *       feed still says of it counts for nothing.
 * </ul>
 *
 * @param queries the state's, or any of the index
 * @param filter the number of a keeper's {@link Lasting.Filter}, or {@link #NO_FILTER}
 */
public record Feed(
    List<Query> queries, int partition, int partitions, boolean namesBusyKeys, int filter) {
  public static final int NO_FILTER = 0;
  public static final int RESET = 3;
  public static final int BUSY = 2 * RESET;

  /** It stands above the partition in the row's key. */
  private static final long NAMES_BUSY_KEYS = 1L << Integer.SIZE;

  private static final int FILTER_SHIFT = Integer.SIZE + 1;

  /** One that tells every change. */
  public Feed(List<Query> queries, int partition, int partitions) {
    this(queries, partition, partitions, false, NO_FILTER);
  }

  public Feed namingBusyKeys() {
    return new Feed(queries, partition, partitions, true, filter);
  }

  public Feed filteredBy(int number) {
    return new Feed(queries, partition, partitions, namesBusyKeys, number);
  }

  /** For any batch. */
  public static int filterOf(Obligations batch) {
    return isFeed(batch) ? (int) (batch.keyHigh(0) >>> FILTER_SHIFT) : NO_FILTER;
  }

  public static boolean isFeed(Obligations batch) {
    return batch.size() == 1 && batch.questions().getFirst().isFeed();
  }

  /** The feed that a batch with these queries asks for. */
  public static Feed of(Obligations batch, List<Query> queries) {
    return new Feed(
        queries,
        (int) batch.keyHigh(0),
        (int) batch.keyLow(0),
        (batch.keyHigh(0) & NAMES_BUSY_KEYS) != 0,
        filterOf(batch));
  }

  /** The batch that asks these nodes for it, from an epoch on. */
  public Obligations toBatch(int[] nodes, long from) {
    return toBatch(nodes, from, Epochs.FOREVER);
  }

  /** The same through an epoch. Its last answer may have rows of some later ones too. */
  public Obligations toBatch(int[] nodes, long from, long to) {
    var batch = new Obligations(nodes);
    for (Query query : queries) {
      var _ = batch.number(new Question(query.name(), Need.NODES, true));
    }
    long key = partition | (namesBusyKeys ? NAMES_BUSY_KEYS : 0) | (long) filter << FILTER_SHIFT;
    var _ = batch.add(0, key, partitions, Values.NONE, from, to);
    return batch;
  }

  public boolean has(long keyHigh) {
    return KeyDigest.partition(keyHigh, partitions) == partition;
  }

  /** False only if it has no key from the one through the other, which are taken as unsigned. */
  public boolean hasAnyOf(long leastHigh, long mostHigh) {
    return KeyDigest.partition(leastHigh, partitions) <= partition
        && partition <= KeyDigest.partition(mostHigh, partitions);
  }
}
