package obligo.formats;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import obligo.model.BadInput;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.FieldType;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** One event as a JSON object. An instance may be shared by threads. */
public final class EventJson {
  private static final String TYPE = "type";

  /** No declared event can have this name. */
  private static final String UNDECLARED_TYPE = "(undeclared)";

  /** Stands for a value that no field can take: a null, a fraction, a list or an object. */
  private static final Object UNUSABLE = new Object();

  private final Vocabulary vocabulary;
  private final Map<String, EventType> types = new HashMap<>();
  private final Set<String> fieldNames = new HashSet<>();

  public EventJson(Vocabulary vocabulary) {
    this.vocabulary = vocabulary;
    vocabulary.schema().types().forEach(type -> types.put(type.name(), type));
    types.values().forEach(type -> type.fields().forEach(field -> fieldNames.add(field.name())));
  }

  /** The event's type and fields by name, in the forms that {@link EventBuilder} takes. */
  public Map<String, Object> members(Event event) {
    if (event.type() < 0) {
      return Map.of(TYPE, UNDECLARED_TYPE);
    }
    EventType type = vocabulary.schema().type(event.type());
    Map<String, Object> members = new LinkedHashMap<>();
    members.put(TYPE, type.name());
    type.fields().forEach(field -> members.put(field.name(), value(event, field)));
    return members;
  }

  /** The declared event that has these {@link #members}. */
  public Event of(Map<String, Object> members) {
    String name = String.valueOf(members.get(TYPE));
    EventType type = types.get(name);
    if (type == null) {
      throw new BadInput("the type " + Json.quote(name) + " is not declared");
    }
    EventBuilder event = new EventBuilder(type, vocabulary.topology());
    for (Field field : type.fields()) {
      event.set(field.name(), members.getOrDefault(field.name(), UNUSABLE));
    }
    return event.build();
  }

  public void write(Event event, JsonGenerator out) {
    writeMembers(event, out.writeStartObject());
    out.writeEndObject();
  }

  /** Writes into an open object, to which the caller may add payload. */
  public void writeMembers(Event event, JsonGenerator out) {
    members(event)
        .forEach(
            (name, value) -> {
              switch (value) {
                case Long number -> out.writeNumberProperty(name, number.longValue());
                case Boolean bool -> out.writeBooleanProperty(name, bool);
                default -> out.writeStringProperty(name, value.toString());
              }
            });
  }

  private Object value(Event event, Field field) {
    int slot = field.slot();
    return switch (field.type()) {
      case INT -> event.words()[slot];
      case BOOL -> event.words()[slot] != 0;
      case TEXT -> event.texts()[slot];
      case NODE -> vocabulary.nodeName((int) event.words()[slot]);
      case UUID -> new UUID(event.words()[slot], event.words()[slot + 1]);
    };
  }

  /** An event of a given type, from the object that the parser has just begun. */
  public Event readFields(EventType type, JsonParser in) {
    EventBuilder event = new EventBuilder(type, vocabulary.topology());
    for (String name = in.nextName(); name != null; name = in.nextName()) {
      in.nextToken();
      readMember(event, name, in);
    }
    return event.build();
  }

  /** An event of a given type, from each field's value as text, or null if it has none. */
  public Event ofTexts(EventType type, Function<String, @Nullable String> textOfField) {
    EventBuilder event = new EventBuilder(type, vocabulary.topology());
    for (Field field : type.fields()) {
      String text = textOfField.apply(field.name());
      if (text != null) {
        event.set(field.name(), valueOfText(field, text));
      }
    }
    return event.build();
  }

  private static Object valueOfText(Field field, String text) {
    if (field.type() == FieldType.BOOL && text.matches("(?i)true|false")) {
      return Boolean.valueOf(text);
    }
    try {
      return field.type() == FieldType.INT ? Long.valueOf(text) : text;
    } catch (NumberFormatException _) {
      return UNUSABLE;
    }
  }

  private static void readMember(EventBuilder event, String name, JsonParser in) {
    int place = event.placeOf(name);
    if (place >= 0) {
      event.set(place, readValue(in));
    } else {
      in.skipChildren();
    }
  }

  /** Reads the value that the parser has just begun. */
  Event read(JsonParser in) {
    if (in.currentToken() != JsonToken.START_OBJECT) {
      throw new BadInput("an event must be an object");
    }
    List<Map.Entry<String, Object>> beforeType = readUpToType(in);
    EventType type = readType(in);
    if (type == null) {
      while (nextMember(in) != null) {
        in.skipChildren();
      }
      return Event.UNDECLARED;
    }
    EventBuilder event = new EventBuilder(type, vocabulary.topology());
    for (var member : beforeType) {
      int place = event.placeOf(member.getKey());
      if (place >= 0) {
        event.set(place, member.getValue());
      }
    }
    for (String name = nextMember(in); name != null; name = nextMember(in)) {
      readMember(event, name, in);
    }
    return event.build();
  }

  /**
   * The members before the type that may turn out to be its fields. Each name is kept at most
   * twice, which is enough to refuse it, so the list is no longer than the schema allows.
   */
  private List<Map.Entry<String, Object>> readUpToType(JsonParser in) {
    List<Map.Entry<String, Object>> members = new ArrayList<>();
    Map<String, Integer> times = new HashMap<>();
    for (String name = in.nextName(); !TYPE.equals(name); name = in.nextName()) {
      if (name == null) {
        throw new BadInput("field \"type\" is missing");
      }
      in.nextToken();
      if (fieldNames.contains(name) && times.merge(name, 1, Integer::sum) <= 2) {
        members.add(Map.entry(name, readValue(in)));
      } else {
        in.skipChildren();
      }
    }
    return members;
  }

  /** Null for an undeclared type that is allowed. */
  private @Nullable EventType readType(JsonParser in) {
    if (in.nextToken() != JsonToken.VALUE_STRING) {
      throw new BadInput("field \"type\" must be a string");
    }
    EventType type = types.get(in.getString());
    if (type == null && !vocabulary.allowsUndeclared()) {
      throw new NotDeclared("the type " + Json.quote(in.getString()) + " is not declared");
    }
    return type;
  }

  /** Moves to the value of the next member after the type, and returns its name. */
  private static @Nullable String nextMember(JsonParser in) {
    String name = in.nextName();
    if (TYPE.equals(name)) {
      throw new BadInput("field \"type\" is given twice");
    }
    if (name != null) {
      in.nextToken();
    }
    return name;
  }

  private static Object readValue(JsonParser in) {
    return switch (in.currentToken()) {
      case VALUE_STRING -> in.getString();
      case VALUE_NUMBER_INT -> in.getNumberValue();
      case VALUE_TRUE, VALUE_FALSE -> in.getBooleanValue();
      default -> {
        in.skipChildren();
        yield UNUSABLE;
      }
    };
  }
}
