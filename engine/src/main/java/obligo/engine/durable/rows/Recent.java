package obligo.engine.durable.rows;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Remembers the large values that were used last, since many rows in turn use the same few. */
final class Recent<K, V> {
  private static final long MOST_CHARS = 4 << 20;

  private record Sized<V>(V value, long chars) {}

  private final SequencedMap<K, Sized<V>> entries = new LinkedHashMap<>();
  private long chars;

  @Nullable V get(K key) {
    Sized<V> entry = entries.get(key);
    if (entry == null) {
      return null;
    }
    entries.putLast(key, entry);
    return entry.value();
  }

  /** For a key that it does not have. */
  void put(K key, V value, long size) {
    for (chars += size; chars > MOST_CHARS && !entries.isEmpty(); ) {
      chars -= entries.pollFirstEntry().getValue().chars();
    }
    entries.put(key, new Sized<>(value, size));
  }
}
