package obligo.formats;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import obligo.formats.MemberTree.Member;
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

  /** The values that no field can take. */
  private enum Other {
    NULL,
    OBJECT,
    LIST
  }

  private final Vocabulary vocabulary;
  private final Map<String, EventType> types = new HashMap<>();
  private final List<MemberTree> trees;
  private final MemberTree ofAnyType;
  private final Runnable onPayload;

  public EventJson(Vocabulary vocabulary) {
    this(vocabulary, () -> {});
  }

  /** The same, with something to run for each member that it skips as payload. */
  EventJson(Vocabulary vocabulary, Runnable onPayload) {
    this.onPayload = onPayload;
    this.vocabulary = vocabulary;
    List<EventType> declared = vocabulary.schema().types();
    declared.forEach(type -> types.put(type.name(), type));
    trees = declared.stream().map(type -> new MemberTree(type.fields())).toList();
    ofAnyType = new MemberTree(declared.stream().flatMap(type -> type.fields().stream()).toList());
  }

  /**
   * The event's type, and its fields by their declared names, in the forms that {@link
   * EventBuilder} takes. A decimal is a string, and an absent field is left out.
   */
  public Map<String, Object> members(Event event) {
    if (event.type() < 0) {
      return Map.of(TYPE, UNDECLARED_TYPE);
    }
    EventType type = vocabulary.schema().type(event.type());
    Map<String, Object> members = new LinkedHashMap<>();
    members.put(TYPE, type.name());
    for (Field field : type.fields()) {
      if (!field.isAbsentIn(event)) {
        members.put(field.name(), value(event, field));
      }
    }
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
      event.set(field.name(), members.get(field.name()));
    }
    return event.build();
  }

  /**
   * An event of a given type, from each field's value as text, or null if it has none. An optional
   * field whose text is empty is absent.
   */
  public Event ofTexts(EventType type, Function<String, @Nullable String> textOfField) {
    EventBuilder event = new EventBuilder(type, vocabulary.topology());
    for (Field field : type.fields()) {
      Object value = valueOfText(field, textOfField.apply(field.name()));
      if (value != null) {
        event.set(field.name(), value);
      }
    }
    return event.build();
  }

  public void write(Event event, JsonGenerator out) {
    writeMembers(event, out.writeStartObject());
    out.writeEndObject();
  }

  /** Writes into an open object, to which the caller may add payload. */
  public void writeMembers(Event event, JsonGenerator out) {
    if (event.type() < 0) {
      out.writeStringProperty(TYPE, UNDECLARED_TYPE);
      return;
    }
    EventType type = vocabulary.schema().type(event.type());
    out.writeStringProperty(TYPE, type.name());
    writeInside(trees.get(type.id()).root(), event, type, out);
  }

  /** An event of a given type, from the object that the parser has just begun. */
  public Event readFields(EventType type, JsonParser in) {
    var draft = new Draft(type);
    readInside(draft.tree.root(), in, draft::accept);
    return draft.event.build();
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
    var draft = new Draft(type);
    for (var early : beforeType) {
      Member member = draft.tree.at(early.getKey());
      if (member != null) {
        draft.accept(member, early.getValue());
      } else {
        onPayload.run();
      }
    }
    for (String name = nextMember(in); name != null; name = nextMember(in)) {
      draft.read(name, in);
    }
    return draft.event.build();
  }

  /** For a caller that goes through the object of the fields itself. */
  public Draft draft(EventType type) {
    return new Draft(type);
  }

  /** Whether a member of that name holds a field of any type, or leads to one. */
  public boolean mayHoldFields(String name) {
    return ofAnyType.root().inner().containsKey(name);
  }

  /** An event whose members are still arriving. */
  public final class Draft {
    private final EventBuilder event;
    private final MemberTree tree;
    private final boolean[] seen;

    private Draft(EventType type) {
      event = new EventBuilder(type, vocabulary.topology());
      tree = trees.get(type.id());
      seen = new boolean[tree.size()];
    }

    public boolean needs(String name) {
      return tree.root().inner().containsKey(name);
    }

    /** Reads the value of that member, which the parser has just begun. */
    public void read(String name, JsonParser in) {
      readMember(tree.root(), name, in, this::accept);
    }

    public Event build() {
      return event.build();
    }

    private void accept(Member member, Object value) {
      if (seen[member.number()]) {
        throw event.bad(member.path(), "is given twice");
      }
      seen[member.number()] = true;
      if (member.field() >= 0) {
        event.set(member.field(), value == Other.NULL ? null : value);
      } else if (value != Other.OBJECT && value != Other.NULL) {
        throw event.bad(member.path(), "must be an object");
      }
    }
  }

  private void writeInside(Member object, Event event, EventType type, JsonGenerator out) {
    object
        .inner()
        .forEach(
            (name, member) -> {
              if (member.field() < 0) {
                writeInside(member, event, type, out.writeObjectPropertyStart(name));
                out.writeEndObject();
              } else {
                writeField(event, type.fields().get(member.field()), out.writeName(name));
              }
            });
  }

  private void writeField(Event event, Field field, JsonGenerator out) {
    if (field.isAbsentIn(event)) {
      out.writeNull();
      return;
    }
    Object value = value(event, field);
    if (value instanceof Long number) {
      out.writeNumber(number.longValue());
    } else if (value instanceof Boolean bool) {
      out.writeBoolean(bool);
    } else if (value instanceof String digits && field.declared().decimal()) {
      out.writeNumber(digits);
    } else {
      out.writeString(value.toString());
    }
  }

  private Object value(Event event, Field field) {
    int slot = field.slot();
    if (field.declared().decimal()) {
      return field.number(event.words()[slot]).toPlainString();
    }
    return switch (field.type()) {
      case INT -> event.words()[slot];
      case BOOL -> event.words()[slot] != 0;
      case TEXT -> event.texts()[slot];
      case NODE -> vocabulary.nodeName((int) event.words()[slot]);
      case UUID -> new UUID(event.words()[slot], event.words()[slot + 1]);
    };
  }

  /** A table's cell, as {@link EventBuilder} takes it for that field. Null if it is absent. */
  public static @Nullable Object valueOfText(Field field, @Nullable String text) {
    if (text == null || (text.isEmpty() && field.isOptional())) {
      return null;
    } else if (field.type() == FieldType.BOOL) {
      return boolOrText(text);
    }
    return field.type() == FieldType.INT ? EventBuilder.Digits.ifPlain(text) : text;
  }

  /**
   * The {@code Boolean} that a text spells, as PostgreSQL does with one letter, or else the text.
   */
  public static Object boolOrText(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "t" -> true;
      case "false", "f" -> false;
      default -> text;
    };
  }

  /**
   * The members before the type that may turn out to be its fields, by path. Each is kept at most
   * twice, which is enough to refuse it, so the list is no longer than the schema allows.
   */
  private List<Map.Entry<String, Object>> readUpToType(JsonParser in) {
    String first = in.nextName();
    if (TYPE.equals(first)) {
      return List.of();
    }
    List<Map.Entry<String, Object>> members = new ArrayList<>();
    Map<String, Integer> times = new HashMap<>();
    BiConsumer<Member, Object> keep =
        (member, value) -> {
          if (times.merge(member.path(), 1, Integer::sum) <= 2) {
            members.add(Map.entry(member.path(), value));
          }
        };
    for (String name = first; !TYPE.equals(name); name = in.nextName()) {
      if (name == null) {
        throw new BadInput("field \"type\" is missing");
      }
      in.nextToken();
      readMember(ofAnyType.root(), name, in, keep);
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

  private void readInside(Member object, JsonParser in, BiConsumer<Member, Object> each) {
    for (String name = in.nextName(); name != null; name = in.nextName()) {
      in.nextToken();
      readMember(object, name, in, each);
    }
  }

  /** Hands over the value that has just begun, and those inside it. Payload is skipped. */
  private void readMember(
      Member object, String name, JsonParser in, BiConsumer<Member, Object> each) {
    Member member = object.inner().get(name);
    if (member == null) {
      onPayload.run();
      in.skipChildren();
    } else if (in.currentToken() == JsonToken.START_OBJECT) {
      each.accept(member, Other.OBJECT);
      readInside(member, in, each);
    } else {
      each.accept(member, readValue(in));
    }
  }

  /** The scalar that the parser has just begun, as {@link EventBuilder} takes it. */
  public static Object readValue(JsonParser in) {
    return switch (in.currentToken()) {
      case VALUE_STRING -> in.getString();
      case VALUE_NUMBER_INT -> in.getNumberValue();
      case VALUE_NUMBER_FLOAT -> new EventBuilder.Digits(in.getString());
      case VALUE_TRUE, VALUE_FALSE -> in.getBooleanValue();
      case VALUE_NULL -> Other.NULL;
      default -> {
        in.skipChildren();
        yield Other.LIST;
      }
    };
  }
}
