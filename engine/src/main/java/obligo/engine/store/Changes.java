package obligo.engine.store;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.EnumMap;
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
  private static final int BYTES_A_CHANGE = 80;

  /** Takes changes in the order of their keys. A null value is a deletion. */
  public interface Visitor<E extends Exception> {
    void accept(Table table, byte[] key, byte @Nullable [] value) throws E;
  }

  private final Map<Table, NavigableMap<byte[], byte @Nullable []>> tables =
      new EnumMap<>(Table.class);
  private final LongSet digests = new LongOpenHashSet();
  private long bytes;

  public Changes() {
    for (Table table : Table.values()) {
      tables.put(table, new TreeMap<>(Keys.ORDER));
    }
  }

  /** Puts a row, or deletes it if the value is null. */
  public void set(Table table, byte[] key, byte @Nullable [] value) {
    var rows = of(table);
    int had = rows.size();
    byte[] old = rows.put(key, value);
    bytes +=
        (long) (rows.size() - had) * (BYTES_A_CHANGE + key.length) + length(value) - length(old);
    if (table.isByDigest() && value != null) {
      digests.add(Keys.digestOf(key));
    }
  }

  public boolean isEmpty() {
    return bytes == 0;
  }

  /** What they take of the heap. */
  public long bytes() {
    return bytes;
  }

  public <E extends Exception> void forEach(Visitor<E> visitor) throws E {
    for (Table table : Table.values()) {
      for (var change : of(table).entrySet()) {
        visitor.accept(table, change.getKey(), change.getValue());
      }
    }
  }

  /** The form in which they travel to another copy of the store. */
  public byte[] toBytes() {
    var out = new ByteWriter();
    for (Table table : Table.values()) {
      if (!of(table).isEmpty()) {
        out.writeText(table.name());
        write(of(table), out);
      }
    }
    return out.toByteArray();
  }

  private static void write(NavigableMap<byte[], byte @Nullable []> rows, ByteWriter out) {
    out.writeVarint(rows.size());
    byte[] last = Keys.first();
    for (var change : rows.entrySet()) {
      byte[] key = change.getKey();
      int shared = Math.max(0, Arrays.mismatch(last, key));
      out.writeVarint(shared);
      out.writeVarint(key.length - shared);
      out.writeRaw(key, shared, key.length - shared);
      byte[] value = change.getValue();
      out.writeBool(value != null);
      if (value != null) {
        out.writeBytes(value);
      }
      last = key;
    }
  }

  /** Throws {@link obligo.model.BadInput} if the bytes are malformed. */
  public static Changes fromBytes(byte[] bytes) {
    var changes = new Changes();
    read(bytes, changes::set);
    return changes;
  }

  /** The same, for whoever only passes them on. */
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

  NavigableMap<byte[], byte @Nullable []> of(Table table) {
    return requireNonNull(tables.get(table));
  }

  boolean puts(long digest) {
    return digests.contains(digest);
  }

  private static int length(byte @Nullable [] value) {
    return value == null ? 0 : value.length;
  }
}
