package obligo.testbed.oracle;

import java.util.List;
import java.util.Locale;
import java.util.UUID;
import obligo.formats.Json;
import obligo.language.Literal;
import obligo.model.Field;
import obligo.model.FieldType;

/** Values for fields, from pools that are small enough for rules and events to meet. */
final class RandomValues {
  private static final List<Long> ODD_INTS =
      List.of(Long.MIN_VALUE, Long.MAX_VALUE, -1L, 1L << 32, Long.MIN_VALUE + 1);
  private static final List<String> ODD_TEXTS =
      List.of("a", "", "A", "ab", "é✓", "long".repeat(70));

  private final Dice dice;
  private final List<String> nodes;
  private final Extremes extremes;
  private final int keys;
  private final boolean serialIds;

  RandomValues(Dice dice, List<String> nodes, Extremes extremes) {
    this.extremes = extremes;
    this.dice = dice;
    this.nodes = nodes;
    this.keys = dice.oneOf(2, 4, 6, 12, 40, 100_000);
    this.serialIds = dice.chance(0.3);
  }

  /** A value for an event. */
  Literal draw(Field field) {
    return extremes.valueFor(field, dice).orElseGet(() -> draw(field, keys));
  }

  /** A constant for a rule, which events have a fair chance to hold. */
  String spell(Field field) {
    Literal value =
        extremes.constantFor(field, dice).orElseGet(() -> draw(field, Math.min(keys, 4)));
    return switch (value) {
      case Literal.Text(String text) -> Json.write(out -> out.writeString(text));
      case Literal.Uuid(long high, long low) -> {
        String text = '"' + new UUID(high, low).toString() + '"';
        yield dice.chance(0.5) ? text : text.toUpperCase(Locale.ROOT);
      }
      case Literal.Word(long word) when field.type() == FieldType.NODE ->
          '"' + nodes.get((int) word) + '"';
      case Literal.Word(long word) when field.type() == FieldType.BOOL -> String.valueOf(word == 1);
      case Literal.Word(long word) -> field.number(word).toPlainString();
    };
  }

  private Literal draw(Field field, int pool) {
    int key = dice.below(dice.chance(0.1) ? Math.min(pool, 4) : pool);
    return switch (field.type()) {
      case BOOL -> new Literal.Word(dice.below(2));
      case NODE -> new Literal.Word(dice.below(nodes.size()));
      case TEXT -> new Literal.Text(key < ODD_TEXTS.size() ? ODD_TEXTS.get(key) : "t" + key);
      case UUID ->
          serialIds
              ? new Literal.Uuid(key % 2, key / 2)
              : new Literal.Uuid(new Dice(key).nextLong(), new Dice(-key - 1).nextLong());
      case INT -> new Literal.Word(drawInt(field, key));
    };
  }

  private long drawInt(Field field, int key) {
    if (dice.chance(0.03)) {
      return dice.pick(ODD_INTS) & (field.declared().nonNegative() ? Long.MAX_VALUE : -1);
    }
    return switch (field.name()) {
      case "size", "price" -> dice.below(10);
      case "unit" -> dice.below(3);
      default -> key;
    };
  }
}
