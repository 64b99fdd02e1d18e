package obligo.state;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one commit puts and deletes. Applying them twice does no harm.
 *
 * <pre>
 * changes = (table's-name count change...)...
 * change  = bytes-shared-with-the-last-key rest-of-key is-put [value]
 * </pre>
 */
public final class Changes {
  /** What a change takes of the heap besides its bytes. */
  private static final int BYTES_A_CHANGE = 120;

  /** Takes changes in the order of their keys. A null value is a deletion. */
  public interface Visitor<E extends Exception> {
    void accept(Table table, byte[] key, byte @Nullable [] value) throws E;
  }

  private static final NavigableMap<byte[], byte @Nullable []> NO_ROWS =
      Collections.unmodifiableNavigableMap(new TreeMap<>(Keys.ORDER));

  /**
   * A table by digest has a small map for each digest, and is sorted only when it is committed. Its
   * keys come at random, so one large tree would miss the cache at every level. Any other table has
   * one map.
   */
  private final List<Long2ObjectMap<NavigableMap<byte[], byte @Nullable []>>> tables =
      new ArrayList<>();

  private long bytes;

  public Changes() {
    for (Table _ : Table.values()) {
      tables.add(new Long2ObjectOpenHashMap<>(0));
    }
  }

  /** Puts a row, or deletes it if the value is null. */
  public void set(Table table, byte[] key, byte @Nullable [] value) {
    var rows = mapsOf(table).computeIfAbsent(placeOf(table, key), _ -> new TreeMap<>(Keys.ORDER));
    int had = rows.size();
    byte[] old = rows.put(key, value);
    bytes +=
        (long) (rows.size() - had) * (BYTES_A_CHANGE + key.length) + length(value) - length(old);
  }

  /** Takes out the change of a row, which it must have, and returns its value. */
  byte @Nullable [] remove(Table table, byte[] key) {
    byte[] value = near(table, key).remove(key);
    bytes -= BYTES_A_CHANGE + key.length + length(value);
    return value;
  }

  public boolean isEmpty() {
    return bytes == 0;
  }

  /** What they take of the heap. */
  public long bytes() {
    return bytes;
  }

  /** The form in which they travel to another copy of the store. */
  public byte[] toBytes() {
    var out = new ByteWriter();
    for (Table table : Table.values()) {
      var maps = mapsOf(table);
      if (!maps.isEmpty()) {
        out.writeText(table.name());
        out.writeVarint(maps.values().stream().mapToLong(Map::size).sum());
        // Flipping the sign makes them sort as unsigned.
        long[] places = maps.keySet().longStream().map(each -> each ^ Long.MIN_VALUE).toArray();
        Arrays.sort(places);
        byte[] last = Keys.first();
        for (long place : places) {
          for (var change : maps.get(place ^ Long.MIN_VALUE).entrySet()) {
            write(last, change.getKey(), change.getValue(), out);
            last = change.getKey();
          }
        }
      }
    }
    return out.toByteArray();
  }

  private static void write(byte[] last, byte[] key, byte @Nullable [] value, ByteWriter out) {
    int shared = Math.max(0, Arrays.mismatch(last, key));
    out.writeVarint(shared);
    out.writeVarint(key.length - shared);
    out.writeRaw(key, shared, key.length - shared);
    out.writeBool(value != null);
    if (value != null) {
      out.writeBytes(value);
    }
  }

  /** Reads that form. Throws {@link obligo.model.BadInput} if it is malformed. */
  public static <E extends Exception> void read(byte[] bytes, Visitor<E> visitor) throws E {
    for (var in = new ByteReader(bytes); in.hasMore(); ) {
      String name = in.readText();
      Table table =
          Arrays.stream(Table.values())
              .filter(each -> each.name().equals(name))
              .findAny()
              .orElseThrow(() -> in.bad("a change is of an unknown table"));
      byte[] key = Keys.first();
      for (int left = in.readCount(); left > 0; left--) {
        int shared = in.readBelow(key.length + 1);
        byte[] rest = in.readBytes();
        key = Arrays.copyOf(key, shared + rest.length);
        System.arraycopy(rest, 0, key, shared, rest.length);
        visitor.accept(table, key, in.readBool() ? in.readBytes() : null);
      }
    }
  }

  /** The changes of a table, or in one by digest those with this key's. */
  NavigableMap<byte[], byte @Nullable []> near(Table table, byte[] key) {
    return mapsOf(table).getOrDefault(placeOf(table, key), NO_ROWS);
  }

  boolean touches(Table table, long digest) {
    return mapsOf(table).containsKey(digest);
  }

  private Long2ObjectMap<NavigableMap<byte[], byte @Nullable []>> mapsOf(Table table) {
    return tables.get(table.ordinal());
  }

  private static long placeOf(Table table, byte[] key) {
    return table.isByDigest() ? Keys.digestOf(key) : 0;
  }

  private static int length(byte @Nullable [] value) {
    return value == null ? 0 : value.length;
  }
}
