package obligo.formats;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import obligo.model.BadInput;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.Topology;
import org.jspecify.annotations.Nullable;

/** Makes one event from its fields' values, and checks each against the declaration. */
public final class EventBuilder {
  private static final int UUID_CHARS = 36;
  private static final int MOST_SHOWN_CHARS = 40;

  /** Up to here a double holds every whole number. */
  private static final long EXACT_DOUBLES = 1L << 53;

  /** A number as JSON writes it, which no float has rounded. */
  public record Digits(String text) {
    private static final int LONGEST = 1000;

    private static final Pattern PLAIN = Pattern.compile("-?[0-9]+(\\.[0-9]+)?(E[-+][0-9])?");

    /**
     * The digits of an int or a decimal; any other text as it is. An exponent may have one digit,
     * as in the exact 7E+2. A spreadsheet writes two, and has then rounded the number.
     */
    public static Object ifPlain(String text) {
      return PLAIN.matcher(text).matches() ? new Digits(text) : text;
    }
  }

  private final Supplier<EventType> newest;
  private EventType type;
  private final Function<String, OptionalInt> nodes;
  private Event event;
  private boolean[] given;

  public EventBuilder(EventType type, Topology topology) {
    this(type, topology::number, () -> type);
  }

  /**
   * {@code nodes} gives the number of each node by its name. {@code newest} is asked for a field
   * that the type lacks.
   */
  public EventBuilder(
      EventType type, Function<String, OptionalInt> nodes, Supplier<EventType> newest) {
    this.newest = newest;
    this.type = type;
    this.nodes = nodes;
    this.event = type.blank();
    this.given = new boolean[type.fields().size()];
  }

  /**
   * Gives a field its value: a {@code Long} or {@code Integer} for an int, a {@code Boolean} for a
   * bool, a {@code String} for a text or a node, and a {@code UUID} or {@code String} for a uuid. A
   * decimal takes a {@code BigDecimal}, or its digits in a {@code String}. Null leaves an optional
   * field out.
   */
  public EventBuilder set(String field, @Nullable Object value) {
    int place = placeOf(field);
    if (place < 0) {
      widenTo(newest.get());
      place = placeOf(field);
    }
    if (place < 0) {
      throw new BadInput(type.name() + " has no field \"" + field + "\"");
    }
    set(place, value);
    return this;
  }

  /** The event, once every required field has been set. */
  public Event build() {
    for (int place = 0; place < given.length; place++) {
      if (!given[place]) {
        Field field = type.fields().get(place);
        if (!field.isOptional()) {
          throw bad(field, "is missing");
        }
        field.leaveOutOf(event);
        given[place] = true;
      }
    }
    return event;
  }

  private void widenTo(EventType later) {
    type = later;
    event =
        new Event(
            type.id(),
            Arrays.copyOf(event.words(), type.wordCount()),
            Arrays.copyOf(event.texts(), type.textCount()));
    given = Arrays.copyOf(given, type.fields().size());
  }

  /** The place of a field in the declaration, or -1. */
  private int placeOf(String field) {
    for (int place = 0; place < given.length; place++) {
      if (type.fields().get(place).name().equals(field)) {
        return place;
      }
    }
    return -1;
  }

  /** The same for the field at that place in the declaration. */
  public void set(int place, @Nullable Object value) {
    Field field = type.fields().get(place);
    if (given[place]) {
      throw bad(field, "is given twice");
    }
    if (value == null && field.isOptional()) {
      field.leaveOutOf(event);
    } else {
      put(field, value);
    }
    given[place] = true;
  }

  private void put(Field field, @Nullable Object value) {
    switch (field.type()) {
      case INT -> event.words()[field.slot()] = number(field, value);
      case BOOL -> event.words()[field.slot()] = bool(field, value) ? 1 : 0;
      case TEXT -> event.texts()[field.slot()] = BatchLimits.checkText(text(field, value));
      case NODE -> event.words()[field.slot()] = node(field, value);
      case UUID -> {
        UUID uuid = value instanceof UUID ready ? ready : uuid(field, text(field, value));
        event.words()[field.slot()] = uuid.getMostSignificantBits();
        event.words()[field.slot() + 1] = uuid.getLeastSignificantBits();
      }
    }
  }

  private long number(Field field, @Nullable Object value) {
    long word = field.declared().decimal() ? decimal(field, value) : integer(field, value);
    if (word < 0 && field.declared().nonNegative()) {
      throw bad(field, "must not be negative" + butIs(value));
    }
    return word;
  }

  private long integer(Field field, @Nullable Object value) {
    if (value instanceof Long || value instanceof Integer) {
      return ((Number) value).longValue();
    }
    long word = word(field, value).orElseThrow(() -> notWhole(field, value));
    if ((word >= EXACT_DOUBLES || word <= -EXACT_DOUBLES)
        && value instanceof Digits digits
        && !digits.text().matches("-?[0-9]+")) {
      throw bad(
          field, "is too large for a float, so it may have been rounded; write only its digits");
    }
    return word;
  }

  private BadInput notWhole(Field field, @Nullable Object value) {
    return bad(field, "must be a whole number of 64 bits" + butIs(value));
  }

  /** Gives a writer's owner a value to look for. */
  private static String butIs(@Nullable Object value) {
    if (value instanceof String text) {
      return ", but is the text " + Json.quote(text);
    } else if (value instanceof Digits digits) {
      return ", but is " + Excerpts.of(digits.text(), MOST_SHOWN_CHARS);
    }
    return value instanceof Number || value instanceof Boolean
        ? ", but is " + Excerpts.of(value.toString(), MOST_SHOWN_CHARS)
        : "";
  }

  private long decimal(Field field, @Nullable Object value) {
    return word(field, value instanceof String text ? Digits.ifPlain(text) : value)
        .orElseThrow(
            () ->
                bad(
                    field,
                    "must be a number with at most %d digits after the point, and 64 bits without it%s"
                        .formatted(field.declared().scale(), butIs(value))));
  }

  private static OptionalLong word(Field field, @Nullable Object value) {
    try {
      if (value instanceof BigDecimal number) {
        return field.word(number);
      } else if (value instanceof Long || value instanceof Integer) {
        return field.word(BigDecimal.valueOf(((Number) value).longValue()));
      } else if (value instanceof Digits digits && digits.text().length() <= Digits.LONGEST) {
        return field.word(new BigDecimal(digits.text()));
      }
      return OptionalLong.empty();
    } catch (NumberFormatException e) {
      // Its exponent alone is beyond 32 bits, so no field can hold it.
      return OptionalLong.empty();
    }
  }

  private boolean bool(Field field, @Nullable Object value) {
    if (value instanceof Boolean bool) {
      return bool;
    }
    throw bad(field, "must be true or false" + butIs(value));
  }

  private String text(Field field, @Nullable Object value) {
    if (value instanceof String text) {
      return text;
    }
    throw bad(field, "must be a string" + butIs(value));
  }

  private int node(Field field, @Nullable Object value) {
    String name = text(field, value);
    return nodes
        .apply(name)
        .orElseThrow(
            () -> new NotDeclared(bad(field, "must name a node, but is " + Json.quote(name))));
  }

  /** Only the full form: {@link UUID#fromString} would also take "1-2-3-4-5". */
  private UUID uuid(Field field, String text) {
    boolean wellFormed = text.length() == UUID_CHARS;
    for (int i = 0; wellFormed && i < UUID_CHARS; i++) {
      char c = text.charAt(i);
      wellFormed = (i == 8 || i == 13 || i == 18 || i == 23) ? c == '-' : HexFormat.isHexDigit(c);
    }
    if (!wellFormed) {
      throw bad(field, "must be a uuid of 8-4-4-4-12 hex digits, but is " + Json.quote(text));
    }
    return UUID.fromString(text);
  }

  private BadInput bad(Field field, String problem) {
    return bad(field.name(), problem);
  }

  BadInput bad(String field, String problem) {
    return new BadInput("field \"" + field + "\" of " + type.name() + " " + problem);
  }
}
