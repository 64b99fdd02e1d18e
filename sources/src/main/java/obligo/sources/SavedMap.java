package obligo.sources;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A map in a source's position. A seal has all of it. A source may seal nothing for long, so each
 * entry has what has changed.
 *
 * <pre>
 * item = tag key hasValue value?
 * </pre>
 */
public final class SavedMap<V> {
  private final int tag;
  private final BiConsumer<V, ByteWriter> writer;
  private final Function<ByteReader, V> reader;
  private final SortedMap<String, V> values = new TreeMap<>();
  private final Set<String> changed = new TreeSet<>();

  /** While a leader begins: the number of the position from which each key's value comes. */
  private final Map<String, Long> numbers = new HashMap<>();

  public SavedMap(int tag, BiConsumer<V, ByteWriter> writer, Function<ByteReader, V> reader) {
    this.tag = tag;
    this.writer = writer;
    this.reader = reader;
  }

  public SortedMap<String, V> view() {
    return Collections.unmodifiableSortedMap(values);
  }

  public void put(String key, V value) {
    if (!value.equals(values.put(key, value))) {
      changed.add(key);
    }
  }

  public void remove(String key) {
    if (values.remove(key) != null) {
      changed.add(key);
    }
  }

  public void removeIf(Predicate<V> isDone) {
    values.keySet().stream()
        .filter(it -> isDone.test(values.get(it)))
        .toList()
        .forEach(this::remove);
  }

  boolean hasTag(long found) {
    return found == tag;
  }

  public boolean hasChanges() {
    return !changed.isEmpty();
  }

  void writeChanges(ByteWriter out) {
    changed.forEach(key -> write(key, values.get(key), out));
    changed.clear();
  }

  void writeAll(ByteWriter out) {
    values.forEach((key, value) -> write(key, value, out));
    changed.clear();
  }

  private void write(String key, @Nullable V value, ByteWriter out) {
    out.writeVarint(tag);
    out.writeText(key);
    out.writeBool(value != null);
    if (value != null) {
      writer.accept(value, out);
    }
  }

  void readAfterTag(ByteReader in, long position) {
    String key = in.readText();
    V value = in.readBool() ? reader.apply(in) : null;
    if (position >= numbers.getOrDefault(key, 0L)) {
      numbers.put(key, position);
      values.compute(key, (_, _) -> value);
    }
  }

  /** Everything has been read. What the last seal lacks was gone by then. */
  void endReading(long positionOfSeal) {
    values.keySet().removeIf(key -> numbers.getOrDefault(key, 0L) < positionOfSeal);
    numbers.clear();
  }
}
