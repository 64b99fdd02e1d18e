package obligo.sources.settings;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import obligo.formats.EventJson;
import obligo.sources.records.RecordValues;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;

/**
 * One entry of a source's "events": which records give an event of a type, and where its fields
 * are.
 *
 * @param topic null if it fits the records of any
 * @param when all of these must hold
 * @param each null, or the list whose every element gives an event
 * @param fields a declared field that is not here is at its own name in the element
 */
public record EventMapping(
    String type,
    @Nullable String topic,
    List<Condition> when,
    @Nullable JsonPointer each,
    Map<String, Place> fields) {
  /**
   * Where a value is.
   *
   * @param isInElement whether the pointer starts at an element of {@code each}, or else at the
   *     record
   */
  public record Place(boolean isInElement, JsonPointer pointer) {}

  /**
   * What the value at a place must be.
   *
   * @param anyOf each a {@code String}, a {@code BigDecimal} or a {@code Boolean}
   * @param mayBeAbsent whether it also holds if the value is missing or null
   */
  public record Condition(Place place, List<Object> anyOf, boolean mayBeAbsent) {
    private static final Pattern NUMBER =
        Pattern.compile("[-+]?([0-9]{1,40}(\\.[0-9]{0,40})?|\\.[0-9]{1,40})([eE][-+]?[0-9]{1,3})?");

    /** These may mean true or false, or something else. */
    private static final Pattern PERHAPS_TRUE = Pattern.compile("(?i)1|y|yes|on");

    private static final Pattern PERHAPS_FALSE = Pattern.compile("(?i)0|n|no|off");

    /** A table has only texts, so a value counts by how it is written. */
    public boolean holdsFor(@Nullable Object value) {
      if (value == null) {
        return mayBeAbsent;
      }
      String text = textOf(value);
      for (Object wanted : anyOf) {
        if (text != null && isWrittenAs(wanted, text)) {
          return true;
        }
      }
      return false;
    }

    /**
     * Whether it would hold but for the case of letters, spaces at either end, or another way to
     * write true, false or null.
     */
    public boolean nearlyHoldsFor(@Nullable Object value) {
      String padded = textOf(value);
      if (padded == null) {
        return false;
      }
      String text = RecordValues.plain(padded);
      for (Object wanted : anyOf) {
        if (isNearly(wanted, text)) {
          return true;
        }
      }
      return mayBeAbsent && text.equalsIgnoreCase("null");
    }

    public static @Nullable String textOf(@Nullable Object value) {
      return value instanceof Boolean bool ? bool.toString() : RecordValues.textOf(value);
    }

    private static boolean isNearly(Object wanted, String text) {
      return switch (wanted) {
        case String its -> RecordValues.plain(its).equalsIgnoreCase(text);
        case Boolean bool ->
            isWrittenAs(bool, text)
                || (bool ? PERHAPS_TRUE : PERHAPS_FALSE).matcher(text).matches();
        default -> isWrittenAs(wanted, text);
      };
    }

    private static boolean isWrittenAs(Object wanted, String text) {
      return switch (wanted) {
        case BigDecimal number ->
            NUMBER.matcher(text).matches() && number.compareTo(new BigDecimal(text)) == 0;
        case Boolean bool -> bool.equals(EventJson.boolOrText(text));
        default -> text.equals(wanted);
      };
    }
  }

  /** Whether both give events of one type, from the same records and elements. */
  boolean selectsAs(EventMapping other) {
    return type.equals(other.type)
        && Objects.equals(topic, other.topic)
        && Set.copyOf(when).equals(Set.copyOf(other.when))
        && Objects.equals(each, other.each);
  }

  /** Where a field is, given the source's "fields". */
  public Place placeOf(String field, JsonPointer ofTheSource) {
    Place given = fields.get(field);
    return given != null
        ? given
        : relative(JsonPointer.compile("/" + field.replace('.', '/')), each != null, ofTheSource);
  }

  /** Without {@code each}, a relative pointer starts at the source's "fields". */
  static Place relative(JsonPointer rest, boolean hasEach, JsonPointer ofTheSource) {
    return new Place(hasEach, hasEach ? rest : ofTheSource.append(rest));
  }
}
