package obligo.engine.explain;

import java.util.List;

/**
 * A general test, or a part of one, in the form in which it is put to a node. It names no bound
 * event: their values have been filled in.
 *
 * @param text a field's name, a value, a pattern, or the name of a comparison or an operator
 */
public record Term(Kind kind, String text, List<Term> operands) {
  public enum Kind {
    COMPARE,
    IN,
    NOT_IN,
    LIKE,
    LIKE_ANY_CASE,
    HAS,
    /** This and the next have the trigger's node, epoch and index as their operands. */
    BEFORE,
    AFTER,
    NOT,
    ALL,
    ANY,
    FIELD,
    NUMBER,
    /** Its one operand is the value, as a {@code TEXT}, and its text is the type. */
    CONSTANT,
    TEXT,
    ARITHMETIC
  }

  static Term leaf(Kind kind, String text) {
    return new Term(kind, text, List.of());
  }
}
