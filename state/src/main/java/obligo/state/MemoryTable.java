package obligo.state;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The sorted rows of one table, in the heap. Digests come at random, and one large tree would miss
 * the cache at every level, so a table by digest has a small tree for each beginning of a key.
 */
final class MemoryTable {
  private static final int PLACE_BITS = 18;

  private final int placeBits;
  private final Int2ObjectMap<NavigableMap<byte[], byte[]>> trees = new Int2ObjectOpenHashMap<>();
  private final BitSet places = new BitSet();

  MemoryTable(Table table) {
    placeBits = table.isByDigest() ? PLACE_BITS : 0;
  }

  int size() {
    return trees.values().stream().mapToInt(NavigableMap::size).sum();
  }

  byte @Nullable [] get(byte[] key) {
    var tree = trees.get(placeOf(key));
    return tree == null ? null : tree.get(key);
  }

  /** Puts a row, or deletes it if the value is null. Returns the value that it had. */
  byte @Nullable [] set(byte[] key, byte @Nullable [] value) {
    int place = placeOf(key);
    var tree = trees.computeIfAbsent(place, _ -> new TreeMap<>(Keys.ORDER));
    byte[] old = value == null ? tree.remove(key) : tree.put(key, value);
    places.set(place, !tree.isEmpty());
    if (tree.isEmpty()) {
      trees.remove(place);
    }
    return old;
  }

  /** See {@link StateStore#scan}. */
  List<Row> scan(byte[] from, byte[] end, int limit) {
    List<Row> rows = new ArrayList<>();
    int last = placeOf(end);
    for (int place = places.nextSetBit(placeOf(from));
        place >= 0 && place <= last && rows.size() < limit;
        place = places.nextSetBit(place + 1)) {
      var range = trees.get(place).subMap(from, end).entrySet().iterator();
      while (rows.size() < limit && range.hasNext()) {
        var row = range.next();
        rows.add(new Row(row.getKey(), row.getValue()));
      }
    }
    return rows;
  }

  private int placeOf(byte[] key) {
    long beginning = 0;
    for (int at = 0; at < Integer.BYTES; at++) {
      beginning = beginning << Byte.SIZE | (at < key.length ? Byte.toUnsignedInt(key[at]) : 0);
    }
    return (int) (beginning >>> (Integer.SIZE - placeBits));
  }
}
