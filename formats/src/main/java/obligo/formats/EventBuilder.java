package obligo.formats;

import java.util.HexFormat;
import java.util.UUID;
import obligo.model.BadInput;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.Topology;

/** Makes one event from its fields' values, and checks each against the declaration. */
public final class EventBuilder {
  private static final int UUID_CHARS = 36;

  private final EventType type;
  private final Topology topology;
  private final Event event;
  private final boolean[] given;

  public EventBuilder(EventType type, Topology topology) {
    this.type = type;
    this.topology = topology;
    this.event = type.blank();
    this.given = new boolean[type.fields().size()];
  }

  /**
   * Gives a field its value: a {@code Long} or {@code Integer} for an int, a {@code Boolean} for a
   * bool, a {@code String} for a text or a node, and a {@code UUID} or {@code String} for a uuid.
   */
  public EventBuilder set(String field, Object value) {
    int place = placeOf(field);
    if (place < 0) {
      throw new BadInput(type.name() + " has no field \"" + field + "\"");
    }
    set(place, value);
    return this;
  }

  /** The event, once every field has been set. */
  public Event build() {
    for (int place = 0; place < given.length; place++) {
      if (!given[place]) {
        throw bad(type.fields().get(place), "is missing");
      }
    }
    return event;
  }

  /** The place of a field in the declaration, or -1. */
  int placeOf(String field) {
    for (int place = 0; place < given.length; place++) {
      if (type.fields().get(place).name().equals(field)) {
        return place;
      }
    }
    return -1;
  }

  void set(int place, Object value) {
    Field field = type.fields().get(place);
    if (given[place]) {
      throw bad(field, "is given twice");
    }
    switch (field.type()) {
      case INT -> event.words()[field.slot()] = integer(field, value);
      case BOOL -> event.words()[field.slot()] = bool(field, value) ? 1 : 0;
      case TEXT -> event.texts()[field.slot()] = BatchLimits.checkText(text(field, value));
      case NODE -> event.words()[field.slot()] = node(field, value);
      case UUID -> {
        UUID uuid = value instanceof UUID ready ? ready : uuid(field, text(field, value));
        event.words()[field.slot()] = uuid.getMostSignificantBits();
        event.words()[field.slot() + 1] = uuid.getLeastSignificantBits();
      }
    }
    given[place] = true;
  }

  private long integer(Field field, Object value) {
    if (value instanceof Long || value instanceof Integer) {
      return ((Number) value).longValue();
    }
    throw bad(field, "must be a whole number of 64 bits");
  }

  private boolean bool(Field field, Object value) {
    if (value instanceof Boolean bool) {
      return bool;
    }
    throw bad(field, "must be true or false");
  }

  private String text(Field field, Object value) {
    if (value instanceof String text) {
      return text;
    }
    throw bad(field, "must be a string");
  }

  private int node(Field field, Object value) {
    String name = text(field, value);
    return topology
        .number(name)
        .orElseThrow(() -> bad(field, "must name a node, but is " + Json.quote(name)));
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
    return new BadInput("field \"" + field.name() + "\" of " + type.name() + " " + problem);
  }
}
