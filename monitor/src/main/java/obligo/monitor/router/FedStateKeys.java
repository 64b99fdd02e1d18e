package obligo.monitor.router;

import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.IntConsumer;

/**
 * Which members may have set which keys of a state. A key lasts until its node's feed begins anew.
 */
final class FedStateKeys {
  private static final int BITS_MASK = 0xFF;

  /** Each is a fingerprint, with its length in its last bits. */
  private final Int2ObjectSortedMap<LongArrayList> byNode = new Int2ObjectRBTreeMap<>();

  private final IntArrayList found = new IntArrayList();
  private FingerprintTable table = new FingerprintTable(0, 0);
  private int live;

  void add(int node, long digest, int bits) {
    byNode.computeIfAbsent(node, _ -> new LongArrayList()).add(digest | bits);
    table.add(digest, bits, node);
    live++;
  }

  /** The node's old keys stay in the table for a while, which only costs a few needless asks. */
  void restart(int node) {
    LongArrayList old = byNode.remove(node);
    live -= old == null ? 0 : old.size();
    if (table.size() > 2L * live) {
      table = new FingerprintTable(0, live);
      byNode.forEach(
          (each, keys) -> keys.forEach(key -> table.add(key, (int) key & BITS_MASK, each)));
    }
  }

  /** The lists have room for up to half as many keys again. */
  long bytes() {
    return table.bytes() + 3L * Long.BYTES * live / 2;
  }

  /** Gives each node that may have this key, perhaps more than once. */
  void forEachNode(long digest, IntConsumer visitor) {
    table.find(digest, Long.SIZE, found);
    found.forEach(entry -> visitor.accept(table.tag(entry)));
  }
}
