package obligo.control;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/** Lists as a count and then their items. */
final class Lists {
  private Lists() {}

  static <T> List<T> read(ByteReader in, Function<ByteReader, T> item) {
    List<T> items = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      items.add(item.apply(in));
    }
    return List.copyOf(items);
  }

  static <T> void write(List<T> items, ByteWriter out, BiConsumer<T, ByteWriter> item) {
    out.writeVarint(items.size());
    items.forEach(each -> item.accept(each, out));
  }
}
