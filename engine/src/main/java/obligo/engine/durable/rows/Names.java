package obligo.engine.durable.rows;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.state.Tables;

/**
 * Gives each name a small number, for good. Rows hold these numbers, so they are short and yet do
 * not depend on how a plan numbers things.
 */
public final class Names<T> {
  private final Tables tables;
  private final Progress kind;
  private final BiConsumer<T, ByteWriter> writer;
  private final List<T> names = new ArrayList<>();
  private final Map<T, Integer> numbers = new HashMap<>();

  public Names(
      Tables tables,
      Progress kind,
      BiConsumer<T, ByteWriter> writer,
      Function<ByteReader, T> reader) {
    this.tables = tables;
    this.kind = kind;
    this.writer = writer;
    kind.forEach(tables, (in, _) -> add(reader.apply(in)));
  }

  public int numberOf(T name) {
    Integer known = numbers.get(name);
    if (known != null) {
      return known;
    }
    kind.put(tables, names.size(), out -> writer.accept(name, out));
    add(name);
    return names.size() - 1;
  }

  public T get(int number) {
    return names.get(number);
  }

  public int size() {
    return names.size();
  }

  private void add(T name) {
    numbers.put(name, names.size());
    names.add(name);
  }
}
