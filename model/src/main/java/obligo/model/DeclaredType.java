package obligo.model;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A field's type as it is declared, such as {@code decimal(2)? >= 0}.
 *
 * @param stored how an event keeps the value. A decimal is an int: its value times 10^scale
 * @param scale a decimal's digits after the point, and 0 for any other type
 */
public record DeclaredType(
    FieldType stored, boolean decimal, int scale, boolean optional, boolean nonNegative) {
  public static final int MAX_SCALE = 18;

  private static final Pattern SPELLING =
      Pattern.compile("(?:(int|text|bool|uuid|node)|decimal\\((\\d|1[0-8])\\))(\\?)?( >= 0)?");

  /** A required field that may hold any value of a type. */
  public static DeclaredType of(FieldType type) {
    return new DeclaredType(type, false, 0, false, false);
  }

  /** The type whose {@link #toString} is that text. */
  public static Optional<DeclaredType> parse(String text) {
    Matcher parts = SPELLING.matcher(text);
    if (!parts.matches()) {
      return Optional.empty();
    }
    boolean decimal = parts.group(1) == null;
    return Optional.of(
        new DeclaredType(
            decimal ? FieldType.INT : FieldType.valueOf(parts.group(1).toUpperCase(Locale.ROOT)),
            decimal,
            decimal ? Integer.parseInt(parts.group(2)) : 0,
            parts.group(3) != null,
            parts.group(4) != null));
  }

  /** Whether {@link #stored} says all there is to say. */
  public boolean isPlain() {
    return !decimal && !optional && !nonNegative;
  }

  /** As a rule file spells it. */
  @Override
  public String toString() {
    return (decimal ? "decimal(" + scale + ")" : stored.name().toLowerCase(Locale.ROOT))
        + (optional ? "?" : "")
        + (nonNegative ? " >= 0" : "");
  }
}
