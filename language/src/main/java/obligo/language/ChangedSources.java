package obligo.language;

import java.util.List;
import java.util.stream.Stream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * What a version changes in the sources. The nodes are logged, so the outcome never depends on a
 * machine's own file, or on how a later release compares two sources.
 *
 * <pre>
 * sources = text count node* count gap*
 * </pre>
 *
 * @param text of {@code sources.json}
 * @param nodes those that take their source from it. Every other keeps the one that it has
 * @param gaps those of them whose open epochs then end as gaps
 */
public record ChangedSources(String text, List<Integer> nodes, List<Integer> gaps) {
  public static final ChangedSources NONE = new ChangedSources("", List.of(), List.of());

  public boolean isEmpty() {
    return nodes.isEmpty();
  }

  void write(ByteWriter out) {
    out.writeText(text);
    for (List<Integer> numbers : List.of(nodes, gaps)) {
      out.writeVarint(numbers.size());
      numbers.forEach(out::writeVarint);
    }
  }

  static ChangedSources read(ByteReader in) {
    return new ChangedSources(in.readText(), readNumbers(in), readNumbers(in));
  }

  private static List<Integer> readNumbers(ByteReader in) {
    return Stream.generate(in::readInt).limit(in.readCount()).toList();
  }
}
