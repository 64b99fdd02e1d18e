package obligo.testbed.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import obligo.formats.BatchLimits;
import obligo.language.Literal;
import obligo.model.Epochs;
import obligo.model.Field;

/**
 * Legal inputs at the edges, which a case has on top of its usual ones.
 *
 * @param edgeChance how often a value is one from the edges
 * @param texts few, and easily taken for each other
 * @param bursts the sizes of bursts of events that share a key
 * @param ruleCount how many rules have far look-backs or high counts
 */
record Extremes(double edgeChance, List<String> texts, List<Integer> bursts, int ruleCount) {
  /** Throws no dice, so the seeds of other cases keep their runs. */
  static final Extremes NONE = new Extremes(0, List.of(), List.of(), 0);

  private static final List<List<String>> LOOKALIKES =
      List.of(
          List.of("\ud800", "\ud801", "\udc00", "?", "\ufffd", "\ud800\udc00"),
          List.of("", "\0", "\0\0", " ", "a", "a\0"),
          List.of("\u00e9", "e\u0301", "\u00c9", "i", "\u01e9", "\u00c3\u00a9"),
          List.of("7", "07", "007", "008", "-07", "x07", "x7", "000", "999", "\u0667"),
          List.of("9".repeat(18), "9".repeat(19), "0".repeat(19), "1" + "0".repeat(18), "0"),
          Stream.of(255, 256, 257)
              .flatMap(stem -> Stream.of("p".repeat(stem) + "1", "p".repeat(stem) + "2"))
              .toList(),
          List.of("Aa", "BB", "AaBB", "BBAa", "\u6141"),
          List.of("\"", "\\", "\\\"", "\n", "#", "\u2028", "\u007f", "\u0080", "\uffff"));

  private static final List<Long> WORDS =
      List.of(0L, -1L, Long.MIN_VALUE, Long.MAX_VALUE, 1L << 31, 1L << 32, (1L << 53) + 1);

  private static final int LONGEST_CONSTANT_CHARS = 100;

  /** The arguments are the key, the place, a look-back, a deadline and a count. */
  private static final List<String> PATTERNS =
      List.of(
          "on t: done at all expect once[0,%3$d] open(%1$s) at %2$s",
          "on t: open at all expect historically[1,%3$d] not open(%1$s) at %2$s",
          "on t: open at all expect historically[%4$d,%3$d] not done(%1$s) at %2$s",
          "on t: done at all expect not fail(%1$s) at here since[0,%3$d] open(%1$s) at %2$s",
          "on t: open at all expect eventually[0,%4$d] once[0,%3$d] done(%1$s) at %2$s",
          "on t: open at all expect count[-%3$d,%4$d](done(%1$s) at %2$s) <= %5$d",
          "on t: done at all expect count[-%3$d,0](done(%1$s, size <= t.size) at %2$s) < %5$d",
          "on t: open at all expect count[0,%4$d](done(%1$s) at %2$s) >= %5$d",
          "on t: open at all expect always[0,%4$d] count[-3,0](done(%1$s) at %2$s) != %5$d",
          "on epoch expect count[-%3$d,0](done at back) <= %5$d",
          "on epoch expect count[0,%4$d](open at all) < %5$d",
          "on epoch expect once[%4$d,%3$d] nodes(done at all) >= 2");

  static Extremes some(Dice dice) {
    boolean longTexts = dice.chance(0.1);
    return new Extremes(
        longTexts ? 0.03 : dice.oneOf(0.1, 0.5, 0.95),
        longTexts ? longTexts(dice) : dice.pick(LOOKALIKES),
        Stream.generate(() -> dice.oneOf(8, 70, 140, 300))
            .limit(longTexts ? 0 : dice.below(4))
            .toList(),
        dice.between(1, 6));
  }

  /** Now and then more than a word has bits. */
  static int nodes(Dice dice) {
    return dice.chance(0.06) ? dice.oneOf(17, 33, 66) : dice.between(3, 9);
  }

  private static List<String> longTexts(Dice dice) {
    int chars = dice.oneOf(1 << 15, 1 << 16, BatchLimits.MAX_TEXT_CHARS);
    String stem = dice.oneOf("x", "\u4e00").repeat(chars - 1);
    return List.of(stem, stem + "a", stem + "b");
  }

  Optional<Literal> valueFor(Field field, Dice dice) {
    if (edgeChance == 0 || !dice.chance(edgeChance)) {
      return Optional.empty();
    }
    return switch (field.type()) {
      case TEXT -> Optional.of(new Literal.Text(dice.pick(texts)));
      case INT -> Optional.of(new Literal.Word(dice.pick(WORDS)));
      case UUID -> Optional.of(new Literal.Uuid(dice.pick(WORDS), dice.oneOf(0L, -1L)));
      case BOOL, NODE -> Optional.empty();
    };
  }

  /** A rule cannot hold half of a surrogate pair. */
  Optional<Literal> constantFor(Field field, Dice dice) {
    return valueFor(field, dice)
        .filter(
            value ->
                !(value instanceof Literal.Text(String text))
                    || (text.length() <= LONGEST_CONSTANT_CHARS
                        && UTF_8.newEncoder().canEncode(text)));
  }

  /** Each from "on" to its end. */
  List<String> rules(Dice dice) {
    return Stream.generate(() -> rule(dice)).limit(ruleCount).toList();
  }

  private static String rule(Dice dice) {
    return dice.pick(PATTERNS)
        .formatted(
            dice.oneOf("id == t.id", "tag == t.tag", "tag == t.tag, key == t.key", "tag != t.tag"),
            dice.oneOf("t.peer", "t.peer", "here", "back"),
            dice.oneOf(40L, 300L, 36_000L, 1L << 31, Epochs.MAX),
            dice.between(1, 40),
            dice.oneOf(1L, 7L, 64L, 128L, 256L, 1L << 31, 1L << 40));
  }
}
