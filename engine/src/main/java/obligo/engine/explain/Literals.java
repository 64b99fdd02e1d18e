package obligo.engine.explain;

import java.math.BigDecimal;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import obligo.language.Literal;
import obligo.model.Field;
import obligo.model.FieldType;
import obligo.model.Topology;

/** Values as people type them, without quotes. */
final class Literals {
  private Literals() {}

  /** A field that serves to write and read a constant of this type. */
  static Field of(FieldType type) {
    return new Field("", type, 0);
  }

  static String write(Literal value, Field field, Topology topology) {
    FieldType type = field.type();
    return switch (value) {
      case Literal.Word(long word) when type == FieldType.BOOL -> String.valueOf(word != 0);
      case Literal.Word(long word) when type == FieldType.NODE -> topology.name((int) word);
      case Literal.Word(long word) -> field.number(word).toPlainString();
      case Literal.Uuid(long high, long low) -> new UUID(high, low).toString();
      case Literal.Text(String text) -> text;
    };
  }

  /** Empty if the text is no value of that type. */
  static Optional<Literal> read(String text, Field field, Topology topology) {
    try {
      return Optional.ofNullable(
          switch (field.type()) {
            case TEXT -> new Literal.Text(text);
            case INT -> {
              OptionalLong word =
                  text.matches("[-+]?[0-9.]{1,40}")
                      ? field.word(new BigDecimal(text))
                      : OptionalLong.empty();
              yield word.isPresent() ? new Literal.Word(word.getAsLong()) : null;
            }
            case BOOL ->
                text.matches("true|false") ? new Literal.Word(text.equals("true") ? 1 : 0) : null;
            case NODE -> {
              int node = topology.number(text).orElse(-1);
              yield node < 0 ? null : new Literal.Word(node);
            }
            case UUID -> {
              UUID id = UUID.fromString(text);
              yield new Literal.Uuid(id.getMostSignificantBits(), id.getLeastSignificantBits());
            }
          });
    } catch (IllegalArgumentException notOfThisType) {
      // The text is tried against every type, and need not fit this one.
      return Optional.empty();
    }
  }
}
