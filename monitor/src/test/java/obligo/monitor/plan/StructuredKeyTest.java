package obligo.monitor.plan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import obligo.model.Event;
import obligo.model.Field;
import obligo.model.FieldType;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StructuredKeyTest {
  private static final Field TEXT = new Field("text", FieldType.TEXT, 0);
  private static final List<Field> KEY =
      List.of(TEXT, new Field("number", FieldType.INT, 0), new Field("other", FieldType.TEXT, 1));

  /** Leading zeros, more digits than a long holds, and the first and last printable characters. */
  private static final List<String> PIECES =
      List.of("", "0", "007", "42", "9".repeat(19), "-", "PA", " ", "~");

  @Test
  void itHasTheWordsOfTheEventThatItWasMadeFrom() {
    var digests = new Digests(1);
    for (int seed = 0; seed < 2_000; seed++) {
      var random = new SplittableRandom(seed);
      var event =
          new Event(0, new long[] {random.nextLong()}, new String[] {text(random), text(random)});
      long[] words = new long[Digests.width(KEY)];
      digests.put(event, KEY, words, 0);

      StructuredKey key = requireNonNull(StructuredKey.of(event, KEY), "seed " + seed);

      assertThat(key.words(digests)).as("seed %d", seed).isEqualTo(words);
      assertThat(key.numbers()).as("seed %d", seed).hasSize(StructuredKey.numbersIn(key.shape()));
    }
  }

  @Test
  void serialNumbersShareAShape() {
    StructuredKey one = requireNonNull(ofText("PA0199-015593393"));
    StructuredKey other = requireNonNull(ofText("PA0200-000000007"));

    assertThat(one.shape()).isEqualTo(other.shape());
    assertThat(one.numbers()).containsExactly(199, 15_593_393);
  }

  @Test
  void aKeyThatAShapeCannotSpellHasNone() {
    var event = new Event(0, new long[2], Event.NO_TEXTS);

    assertThat(StructuredKey.of(event, List.of(new Field("id", FieldType.UUID, 0)))).isNull();
    assertThat(
            List.of(
                "café", "a\tb", "a\177", "a\36", "a\37", "x".repeat(StructuredKey.LONGEST_SHAPE)))
        .allSatisfy(text -> assertThat(ofText(text)).isNull());
  }

  private static @Nullable StructuredKey ofText(String text) {
    return StructuredKey.of(new Event(0, new long[0], new String[] {text}), List.of(TEXT));
  }

  private static String text(SplittableRandom random) {
    return String.join("", random.ints(3, 0, PIECES.size()).mapToObj(PIECES::get).toList());
  }
}
