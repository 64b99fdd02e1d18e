package obligo.monitor.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import obligo.language.Literal;
import obligo.model.Event;
import obligo.model.Field;
import obligo.model.FieldType;
import org.junit.jupiter.api.Test;

class DigestsTest {
  private record Digest(long high, int low) {}

  private final Digests digests = new Digests(1);

  @Test
  void equalKeysAgreeInEveryProcessWhereverTheirEventsHoldThem() {
    var one = new Event(0, new long[] {7, 8, 9}, new String[] {"ab"});
    var other = new Event(1, new long[] {0, 8, 9, 7}, new String[] {"x", "ab"});

    assertThat(
            digest(
                digests,
                one,
                field(FieldType.INT, 0),
                field(FieldType.UUID, 1),
                field(FieldType.TEXT, 0)))
        .isEqualTo(
            digest(
                new Digests(1),
                other,
                field(FieldType.INT, 3),
                field(FieldType.UUID, 1),
                field(FieldType.TEXT, 1)));
  }

  @Test
  void aValueInARuleHasTheWordsOfTheSameValueInAnEvent() {
    var event = new Event(0, new long[] {7, 8}, new String[] {"ab"});

    assertThat(words(digests, event, field(FieldType.INT, 0)))
        .isEqualTo(digests.wordsOf(new Literal.Word(7)));
    assertThat(words(digests, event, field(FieldType.UUID, 0)))
        .isEqualTo(digests.wordsOf(new Literal.Uuid(7, 8)));
    assertThat(words(digests, event, field(FieldType.TEXT, 0)))
        .isEqualTo(digests.wordsOf(new Literal.Text("ab")));
  }

  @Test
  void textsThatAreDividedOrOrderedDifferentlyDiffer() {
    List<Digest> all =
        List.of(
            texts("ab", "c"),
            texts("a", "bc"),
            texts("abc", ""),
            texts("", "abc"),
            texts("c", "ab"),
            texts("ab\0", "c"));

    assertThat(all).doesNotHaveDuplicates();
  }

  @Test
  void aNumberDiffersFromTheTextThatSpellsIt() {
    var event = new Event(0, new long[] {5}, new String[] {"5"});

    assertThat(digest(digests, event, field(FieldType.INT, 0)))
        .isNotEqualTo(digest(digests, event, field(FieldType.TEXT, 0)));
  }

  @Test
  void everyBitOfAKeyChangesBothPartsOfItsDigest() {
    for (int width = 1; width <= 6; width++) {
      List<Digest> all = new ArrayList<>(List.of(digest(digests, new long[width])));
      for (int bit = 0; bit < width * Long.SIZE; bit++) {
        long[] key = new long[width];
        key[bit / Long.SIZE] = 1L << bit % Long.SIZE;
        all.add(digest(digests, key));
      }

      assertThat(all).extracting(Digest::high).doesNotHaveDuplicates();
      assertThat(all).extracting(Digest::low).doesNotHaveDuplicates();
      assertThat(all).noneMatch(each -> each.low == (int) each.high);
    }
  }

  @Test
  void wordsBeyondTheWidthOfAKeyAreIgnored() {
    for (int width = 0; width < 5; width++) {
      int used = width;
      long[] padded = IntStream.range(0, 6).mapToLong(i -> i < used ? 0 : -1).toArray();

      assertThat(new Digest(digests.high(padded, width), digests.low(padded, width)))
          .isEqualTo(digest(digests, new long[width]));
    }
  }

  @Test
  void anotherSecretGivesOtherDigests() {
    var other = new Digests(2);
    long[] key = {7};
    var text = new Literal.Text("ab");

    assertThat(other.high(key, 1)).isNotEqualTo(digests.high(key, 1));
    assertThat(other.low(key, 1)).isNotEqualTo(digests.low(key, 1));
    assertThat(other.wordsOf(text)).doesNotContain(digests.wordsOf(text));
  }

  private Digest texts(String first, String second) {
    var event = new Event(0, new long[0], new String[] {first, second});
    return digest(digests, event, field(FieldType.TEXT, 0), field(FieldType.TEXT, 1));
  }

  private static Field field(FieldType type, int slot) {
    return new Field("field", type, slot);
  }

  private static long[] words(Digests digests, Event event, Field... fields) {
    long[] words = new long[Digests.width(List.of(fields))];
    assertThat(digests.put(event, List.of(fields), words, 0)).isEqualTo(words.length);
    return words;
  }

  private static Digest digest(Digests digests, Event event, Field... fields) {
    return digest(digests, words(digests, event, fields));
  }

  private static Digest digest(Digests digests, long[] key) {
    return new Digest(digests.high(key, key.length), digests.low(key, key.length));
  }
}
