package obligo.sources;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import obligo.model.BadInput;
import obligo.model.Event;
import obligo.model.EventType;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonPointer;
import tools.jackson.core.JsonToken;

/**
 * Decodes JSON objects that name their own types.
 *
 * <p>A record's fields may come before its type, and no tree is built. So two parsers go through
 * the same input: the first finds the type, the time and the id, and the second then reads the
 * fields.
 */
final class TypedDecoder implements JsonRecords.Decoder {
  private static final int TYPE = 0;
  private static final int TIME = 1;
  private static final int NODE = 2;

  /** The id's parts are this one and all after it. */
  private static final int ID = 3;

  private static final Step NOWHERE = new Step();

  /** One step of the source's pointers, with the parts whose pointers end there. */
  private record Step(Map<String, Step> next, List<Integer> parts) {
    Step() {
      this(new HashMap<>(), new ArrayList<>());
    }
  }

  /** What all decoders of one source share. */
  static final class Plan {
    private final RecordMaker maker;
    private final Step root = new Step();
    private final Step fields;

    Plan(RecordMaker maker) {
      this.maker = maker;
      Source.Shape shape = maker.shape();
      add(TYPE, shape.type());
      add(TIME, shape.time());
      add(NODE, shape.node());
      for (int at = 0; at < shape.idPointers().size(); at++) {
        add(ID + at, shape.idPointers().get(at));
      }
      fields = stepAt(shape.fields());
    }

    private void add(int part, @Nullable JsonPointer pointer) {
      if (pointer != null) {
        stepAt(pointer).parts.add(part);
      }
    }

    private Step stepAt(JsonPointer pointer) {
      Step step = root;
      for (JsonPointer rest = pointer; !rest.matches(); rest = rest.tail()) {
        step = step.next.computeIfAbsent(rest.getMatchingProperty(), _ -> new Step());
      }
      return step;
    }
  }

  private final Plan plan;
  private final RecordMaker maker;
  private final JsonParser ahead;
  private final JsonParser behind;
  private final long nowMs;
  private final @Nullable String[] found;

  /** Null unless fields tell records apart. No field is added during a file. */
  private final @Nullable MemberDigester members;

  /** That of the last record, of which the second parser may have left the rest unread. */
  private int depthBehind = 1;

  TypedDecoder(
      Plan plan,
      JsonParser ahead,
      JsonParser behind,
      @Nullable MemberDigester members,
      long nowMs) {
    this.plan = plan;
    this.maker = plan.maker;
    this.members = members;
    this.ahead = ahead;
    this.behind = behind;
    this.nowMs = nowMs;
    found = new String[ID + maker.shape().idPointers().size()];
  }

  @Override
  public List<SourceRecord> decode() {
    Arrays.fill(found, null);
    JsonRecords.leave(depthBehind, behind);
    while (behind.nextToken() != JsonToken.START_OBJECT) {
      // The first parser has been here, and has dealt with whatever is no object.
    }
    depthBehind = behind.streamReadContext().getNestingDepth();
    if (members != null) {
      members.beginRecord();
    }
    findParts(plan.root, OptionalInt.empty());
    return List.of(
        maker.make(
            new RecordMaker.Parts(
                found[TYPE],
                found[TIME],
                Arrays.asList(found).subList(ID, found.length),
                found[NODE]),
            type -> readFields(type, maker.shape().fields()),
            members,
            nowMs));
  }

  @Override
  public @Nullable String time() {
    return found[TIME];
  }

  @Override
  public @Nullable String node() {
    return found[NODE];
  }

  /**
   * Goes through the value that the first parser has just begun.
   *
   * @param path present if it is a member that could be a field, and must be digested
   */
  @SuppressWarnings("ReferenceEquality") // A step is known by its place.
  private void findParts(Step step, OptionalInt path) {
    JsonToken token = ahead.currentToken();
    if (path.isPresent()
        && token.isScalarValue()
        && token != JsonToken.VALUE_NULL
        && !step.parts.contains(TYPE)
        && !step.parts.contains(ID)) {
      Objects.requireNonNull(members).add(path.getAsInt(), ahead);
    }
    if (token.isStructStart()) {
      OptionalInt outer =
          step == plan.fields && members != null ? OptionalInt.of(MemberDigester.ROOT) : path;
      for (String key = nextKey(ahead); key != null; key = nextKey(ahead)) {
        Step next = step.next.getOrDefault(key, NOWHERE);
        if (outer.isPresent() && token == JsonToken.START_OBJECT) {
          findParts(next, OptionalInt.of(MemberDigester.path(outer.getAsInt(), key)));
        } else if (next == NOWHERE) {
          ahead.skipChildren();
        } else {
          findParts(next, OptionalInt.empty());
        }
      }
    } else if (token == JsonToken.VALUE_STRING || token.isNumeric()) {
      for (int part : step.parts) {
        if (found[part] != null) {
          found[part] = null;
          throw new BadInput(JsonRecords.pathOf(ahead) + " is given twice");
        }
        found[part] = ahead.getString();
      }
    }
  }

  /** Goes through the value that the second parser has just begun. */
  private Event readFields(EventType type, JsonPointer rest) {
    Event event = null;
    if (rest.matches() && behind.currentToken() == JsonToken.START_OBJECT) {
      event = maker.events().readFields(type, behind);
    } else if (!rest.matches() && behind.currentToken().isStructStart()) {
      for (String key = nextKey(behind); key != null; key = nextKey(behind)) {
        if (!key.equals(rest.getMatchingProperty())) {
          behind.skipChildren();
        } else if (event == null) {
          event = readFields(type, rest.tail());
        } else {
          throw new BadInput(JsonRecords.pathOf(behind) + " is given twice");
        }
      }
    } else if (behind.currentToken() != JsonToken.VALUE_NULL) {
      throw new BadInput(aboutMissingFields());
    }
    return event != null ? event : withoutFields(type);
  }

  private Event withoutFields(EventType type) {
    try {
      return maker.events().ofTexts(type, _ -> null);
    } catch (BadInput e) {
      throw new BadInput(aboutMissingFields(), e);
    }
  }

  private String aboutMissingFields() {
    return "there is no object at %s, where the source's \"fields\" points"
        .formatted(maker.shape().fields());
  }

  /** Moves to the next value of an object or a list, and gives its name or its place. */
  private static @Nullable String nextKey(JsonParser in) {
    JsonToken token = in.nextToken();
    if (token == JsonToken.PROPERTY_NAME) {
      String name = in.currentName();
      in.nextToken();
      return name;
    } else if (token.isStructEnd()) {
      return null;
    }
    var context = in.streamReadContext();
    return Integer.toString(
        (token.isStructStart() ? context.getParent() : context).getCurrentIndex());
  }

  @Override
  public void close() {
    behind.close();
  }
}
