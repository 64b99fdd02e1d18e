package obligo.monitor.router;

import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import obligo.monitor.plan.Index;

/** What the members have fed a rendezvous for one index: who may have which key, and when. */
sealed interface FedKeys {
  void add(int node, long digest, int bits, long epoch);

  /** A node's feed begins anew. */
  void restart(int node);

  /** Gives each node that may have this key in these epochs, perhaps more than once. */
  void forEachNode(long digest, long from, long to, IntConsumer visitor);

  /** Forgets what is older than this epoch, or does not fit. Returns the first epoch still held. */
  long forgetBefore(long epoch);

  static FedKeys of(Index index) {
    return index.ofState() ? new OfState() : new OfEvents(index.lookBack());
  }

  /** Events are kept in blocks of epochs, so that old ones can be dropped whole. */
  final class OfEvents implements FedKeys {
    private static final int NODE_BITS = 16;
    private static final int LEAST_BLOCK_EPOCHS = 8;
    private static final int MOST_KEYS = 1 << 22;

    private final long blockEpochs;
    private final NavigableMap<Long, FingerprintTable> blocks = new TreeMap<>();
    private long first;
    private long size;

    private OfEvents(long lookBack) {
      blockEpochs = Math.max(LEAST_BLOCK_EPOCHS, lookBack / 4);
    }

    @Override
    public void add(int node, long digest, int bits, long epoch) {
      if (epoch >= first) {
        blocks
            .computeIfAbsent(epoch / blockEpochs, _ -> new FingerprintTable())
            .add(digest, bits, epoch << NODE_BITS | node);
        size++;
      }
    }

    @Override
    public void restart(int node) {}

    @Override
    public void forEachNode(long digest, long from, long to, IntConsumer visitor) {
      LongConsumer inWindow =
          payload -> {
            if (payload >>> NODE_BITS >= from && payload >>> NODE_BITS <= to) {
              visitor.accept((int) payload & (1 << NODE_BITS) - 1);
            }
          };
      if (from <= to) {
        for (FingerprintTable block :
            blocks.subMap(from / blockEpochs, true, to / blockEpochs, true).values()) {
          block.forEachMatch(digest, Integer.SIZE, inWindow);
        }
      }
    }

    @Override
    public long forgetBefore(long epoch) {
      while (!blocks.isEmpty()
          && ((blocks.firstKey() + 1) * blockEpochs <= epoch || size > MOST_KEYS)) {
        first = (blocks.firstKey() + 1) * blockEpochs;
        size -= blocks.pollFirstEntry().getValue().size();
      }
      return first;
    }
  }

  /** A state's keys last until their node's feed begins anew. */
  final class OfState implements FedKeys {
    private final Int2ObjectSortedMap<LongArrayList> byNode = new Int2ObjectRBTreeMap<>();
    private FingerprintTable table = new FingerprintTable();
    private int live;

    private OfState() {}

    @Override
    public void add(int node, long digest, int bits, long epoch) {
      byNode.computeIfAbsent(node, _ -> new LongArrayList()).add(digest | bits);
      table.add(digest, bits, node);
      live++;
    }

    /** The node's old keys stay in the table for a while, which only costs a few needless asks. */
    @Override
    public void restart(int node) {
      LongArrayList old = byNode.remove(node);
      live -= old == null ? 0 : old.size();
    }

    @Override
    public void forEachNode(long digest, long from, long to, IntConsumer visitor) {
      table.forEachMatch(digest, Integer.SIZE, node -> visitor.accept((int) node));
    }

    @Override
    public long forgetBefore(long epoch) {
      if (table.size() > 2L * live) {
        table = new FingerprintTable();
        byNode.forEach((node, keys) -> keys.forEach(key -> table.add(key, (int) key & 0xFF, node)));
      }
      return 0;
    }
  }
}
