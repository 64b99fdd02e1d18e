package obligo.sources.records;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Supplier;
import obligo.formats.EventJson;
import obligo.model.BadInput;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.sources.settings.Source;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonPointer;
import tools.jackson.core.JsonToken;

/**
 * Decodes JSON objects that name their own types.
 *
 * <p>One parser finds the type, the time and the id, and reads the fields on its way if it can. But
 * those may come before the type, and no tree is built. So a second parser catches up to read them
 * then. It also does so if a field is bad, and it is the one that says why.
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
    private final Set<Step> toFields = Collections.newSetFromMap(new IdentityHashMap<>());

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
      for (JsonPointer rest = shape.fields(); !rest.matches(); rest = rest.head()) {
        toFields.add(stepAt(rest));
      }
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
  private final Supplier<JsonParser> text;
  private final long nowMs;
  private final @Nullable String[] found;

  /** The paths of the parts that are given twice. The rest of their record is still read. */
  private final @Nullable String[] twice;

  /** Null unless fields tell records apart. No field is added during a file. */
  private final @Nullable MemberDigester members;

  private @Nullable JsonParser behind;

  /** That of the last record that the second parser began, and may have left unfinished. */
  private int depthBehind = 1;

  /** How many records it has yet to begin, with the present one. */
  private long recordsBehind;

  /** The present record's fields so far. Null if the first parser has met none, or has given up. */
  private EventJson.@Nullable Draft draft;

  private boolean hasGivenUp;

  /** Null until the present record has been read to its end, and has each of them at most once. */
  private RecordMaker.@Nullable Parts parts;

  /** With more than the pointer to the fields has, a member on the way is given twice. */
  private int stepsToFields;

  TypedDecoder(
      Plan plan,
      JsonParser ahead,
      Supplier<JsonParser> text,
      @Nullable MemberDigester members,
      long nowMs) {
    this.plan = plan;
    this.maker = plan.maker;
    this.members = members;
    this.ahead = ahead;
    this.text = text;
    this.nowMs = nowMs;
    found = new String[ID + maker.shape().idPointers().size()];
    twice = new String[found.length];
  }

  @Override
  public List<SourceRecord> decode() {
    Arrays.fill(found, null);
    Arrays.fill(twice, null);
    recordsBehind++;
    parts = null;
    draft = null;
    hasGivenUp = false;
    stepsToFields = 0;
    if (members != null) {
      members.beginRecord();
    }
    findParts(plan.root, OptionalInt.empty());
    requirePartsOnce();
    parts =
        new RecordMaker.Parts(
            found[TYPE], found[TIME], Arrays.asList(found).subList(ID, found.length), found[NODE]);
    return List.of(maker.make(parts, this::event, members, nowMs));
  }

  @Override
  public SourceRecord.@Nullable Id id() {
    Source.Identity identity = maker.shape().id();
    if (parts == null || identity == null || identity.andFields()) {
      return null;
    }
    try {
      return maker.make(parts, EventType::blank, null, nowMs).id();
    } catch (BadInput _) {
      // More than its fields is bad, which is the answer.
      return null;
    }
  }

  /** A record that is passed over needs no id. */
  private void requirePartsOnce() {
    for (int part = 0; part < twice.length; part++) {
      String path = twice[part];
      if (path != null && (part < ID || maker.mayNeedAnId(found[TYPE]))) {
        throw JsonRecords.givenTwice(path);
      }
    }
  }

  private Event event(EventType type) {
    return draft != null ? draft.build() : readFields(caughtUp(), type, maker.shape().fields());
  }

  /** The second parser, at the start of the present record. */
  private JsonParser caughtUp() {
    JsonParser in = behind != null ? behind : text.get();
    behind = in;
    for (; recordsBehind > 0; recordsBehind--) {
      JsonRecords.leave(depthBehind, in);
      while (in.nextToken() != JsonToken.START_OBJECT) {
        // The first parser has been here, and has dealt with whatever is no object.
      }
      depthBehind = in.streamReadContext().getNestingDepth();
    }
    return in;
  }

  /** Is shown each member of the object of the fields, before the first parser goes past it. */
  private void readIfAField(String name) {
    if (draft == null && !hasGivenUp && maker.events().mayHoldFields(name)) {
      draft =
          Optional.ofNullable(found[TYPE])
              .flatMap(maker::typeCalled)
              .map(maker.events()::draft)
              .orElse(null);
      hasGivenUp = draft == null;
    }
    if (draft == null || !draft.needs(name)) {
      return;
    } else if (ahead.currentToken().isStructStart()) {
      giveUp();
      return;
    }
    try {
      draft.read(name, ahead);
    } catch (BadInput _) {
      // The record's time must still be found. The second parser will meet this flaw again.
      giveUp();
    }
  }

  private void giveUp() {
    draft = null;
    hasGivenUp = true;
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
        if (next != NOWHERE
            && plan.toFields.contains(next)
            && ++stepsToFields > plan.toFields.size()) {
          giveUp();
        } else if (step == plan.fields && token == JsonToken.START_OBJECT) {
          readIfAField(key);
        }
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
          twice[part] = JsonRecords.pathOf(ahead);
        }
        found[part] = twice[part] == null ? ahead.getString() : null;
      }
    }
  }

  /** Goes through the value that the second parser has just begun. */
  private Event readFields(JsonParser behind, EventType type, JsonPointer rest) {
    Event event = null;
    if (rest.matches() && behind.currentToken() == JsonToken.START_OBJECT) {
      event = maker.events().readFields(type, behind);
    } else if (!rest.matches() && behind.currentToken().isStructStart()) {
      for (String key = nextKey(behind); key != null; key = nextKey(behind)) {
        if (!key.equals(rest.getMatchingProperty())) {
          behind.skipChildren();
        } else if (event == null) {
          event = readFields(behind, type, rest.tail());
        } else {
          throw JsonRecords.givenTwice(JsonRecords.pathOf(behind));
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
    if (behind != null) {
      behind.close();
    }
  }
}
