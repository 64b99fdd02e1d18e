package obligo.sources;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.LongConsumer;
import obligo.formats.DecodedSize;
import obligo.formats.Json;
import obligo.formats.JsonLines;
import obligo.formats.NotDeclared;
import obligo.model.BadInput;
import obligo.model.Event;
import obligo.model.EventType;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonPointer;
import tools.jackson.core.JsonToken;

/**
 * A source's records as JSON objects: one to a line, or in a list. An instance may be shared by
 * threads.
 *
 * <p>A record's fields may come before its type, and no tree is built. So two parsers go through
 * the same input: the first finds the type, the time and the id, and the second then reads the
 * fields.
 */
public final class RecordJson {
  private static final int TYPE = 0;
  private static final int TIME = 1;
  private static final int NODE = 2;

  /** The id's parts are this one and all after it. */
  private static final int ID = 3;

  private static final Step NOWHERE = new Step();

  /** A record, its id and its places in lists, without its event's fields. */
  private static final long RECORD_BYTES = 192;

  /** After so many, the rest of a refused body counts as unread. */
  private static final int MOST_BAD_LINES = 8;

  /** One step of the source's pointers, with the parts whose pointers end there. */
  private record Step(Map<String, Step> next, List<Integer> parts) {
    Step() {
      this(new HashMap<>(), new ArrayList<>());
    }
  }

  private final RecordMaker maker;
  private final Step root = new Step();
  private final Step fields;

  public RecordJson(RecordMaker maker) {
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

  /**
   * Every record of a body that was posted to a node.
   *
   * @param memory is told of the heap that they take, and may throw
   */
  public List<SourceRecord> read(byte[] body, int node, long nowMs, LongConsumer memory) {
    memory.accept(heapOfParsers(body));
    List<SourceRecord> records = new ArrayList<>();
    try (var reader = readerOf(body, nowMs, memory)) {
      for (SourceRecord record = reader.next(); record != null; record = reader.next()) {
        if (record.matters() && record.node() != SourceRecord.NO_NODE && record.node() != node) {
          throw new BadInput(reader.where() + "this record is another node's; post it there");
        }
        memory.accept(heapOf(record));
        records.add(record);
      }
    }
    return records;
  }

  /** Reads what it can of a body that has been refused, and keeps no record. */
  public RefusedPost salvage(byte[] body, long nowMs) {
    var post = new RefusedPost();
    int from = 0;
    for (int badLines = 0; badLines < MOST_BAD_LINES && from < body.length; badLines++) {
      try (var reader = new Reader(parserOf(body, from), parserOf(body, from), null, nowMs)) {
        from += reader.salvage(post).orElse(body.length - from);
      }
      for (; from < body.length && body[from] != '\n'; from++) {
        // In a list, further records follow on the same line.
        if (body[from] == '{') {
          post.addUnreadPart();
        }
      }
      from++;
    }
    if (from < body.length) {
      post.addUnreadPart();
    }
    return post;
  }

  private static JsonParser parserOf(byte[] body, int from) {
    return from == 0
        ? JsonLines.parser(body)
        : JsonLines.parser(new ByteArrayInputStream(body, from, body.length - from));
  }

  /** The most heap that it takes to go through a body, apart from its records. */
  public static long heapOfParsers(byte[] body) {
    return 2 * JsonLines.bufferBytes(longestToken(body));
  }

  /**
   * A bound on what a parser must buffer: no string or number spans a quote that is not escaped.
   */
  private static int longestToken(byte[] body) {
    int longest = 0;
    int start = 0;
    for (int at = 0; at < body.length; at += body[at] == '\\' ? 2 : 1) {
      if (body[at] == '"') {
        longest = Math.max(longest, at - start);
        start = at;
      }
    }
    return Math.max(longest, body.length - start);
  }

  @SuppressWarnings("ReferenceEquality") // Only that one is shared.
  static long heapOf(SourceRecord record) {
    Event event = record.event();
    return RECORD_BYTES
        + (record.earlierIds() == EarlierIds.NONE ? 0 : record.earlierIds().members().heapBytes())
        + (event == null ? DecodedSize.of(record.type()) : DecodedSize.ofFields(event));
  }

  /** The one record of a message. A message without a value is passed over. */
  SourceRecord read(TopicPost.Message message, long nowMs) {
    byte[] value = message.value();
    if (value == null) {
      return maker.stamped(
          SourceRecord.nothingAt(SourceRecord.NO_TIME), message.timestampMs(), nowMs);
    }
    try (var reader = readerOf(value, nowMs, _ -> {})) {
      SourceRecord record = reader.next();
      if (record == null || reader.next() != null) {
        throw new BadInput("a message must hold one JSON object");
      }
      return maker.stamped(record, message.timestampMs(), nowMs);
    }
  }

  /** Reads a file of any size, which must be opened twice. Closing the reader closes both. */
  public RecordReader open(InputStream first, InputStream second) {
    return new Reader(JsonLines.parser(first), JsonLines.parser(second), null, Long.MAX_VALUE);
  }

  private Reader readerOf(byte[] text, long nowMs, LongConsumer memory) {
    Source.Identity id = maker.shape().id();
    var members = id != null && id.andFields() ? new MemberDigester(text, memory) : null;
    return new Reader(JsonLines.parser(text), JsonLines.parser(text), members, nowMs);
  }

  private final class Reader implements RecordReader {
    private final JsonParser ahead;
    private final JsonParser behind;
    private final long nowMs;
    private final @Nullable String[] found = new String[ID + maker.shape().idPointers().size()];
    private int line;

    /** Null unless fields tell records apart. No field is added during a file. */
    private final @Nullable MemberDigester members;

    Reader(JsonParser ahead, JsonParser behind, @Nullable MemberDigester members, long nowMs) {
      this.members = members;
      this.ahead = ahead;
      this.behind = behind;
      this.nowMs = nowMs;
    }

    @Override
    public @Nullable SourceRecord next() {
      line = 0;
      try {
        return beginRecord() ? readRecord() : null;
      } catch (JacksonException e) {
        throw new BadInput(where() + Json.describe(e), e);
      } catch (NotDeclared e) {
        throw new NotDeclared(where() + e.getMessage());
      } catch (BadInput e) {
        throw new BadInput(where() + e.getMessage(), e);
      }
    }

    @Override
    public long line() {
      return line > 0 ? line : ahead.currentLocation().getLineNr();
    }

    /** Reads up to the first bad record, if there is one, and gives an offset in its last line. */
    OptionalInt salvage(RefusedPost post) {
      try {
        for (SourceRecord record = next(); record != null; record = next()) {
          post.add(record);
          found[TIME] = null;
        }
        return OptionalInt.empty();
      } catch (BadInput _) {
        // Its writer has been told what is wrong.
        if (line > 0) {
          post.addBadLine(maker.timeOrNone(found[TIME], nowMs));
        } else {
          post.addUnreadPart();
        }
        return OptionalInt.of((int) Math.max(0, ahead.currentLocation().getByteOffset() - 1));
      }
    }

    /** Returns false at the end of the input. */
    private boolean beginRecord() {
      while (ahead.nextToken() != null) {
        JsonToken token = behind.nextToken();
        if (token == JsonToken.START_OBJECT) {
          line = ahead.currentTokenLocation().getLineNr();
          return true;
        } else if (token.isScalarValue()) {
          throw new BadInput("a record must be a JSON object");
        }
      }
      return false;
    }

    private SourceRecord readRecord() {
      Arrays.fill(found, null);
      if (members != null) {
        members.beginRecord();
      }
      findParts(root, OptionalInt.empty());
      SourceRecord record =
          maker.make(
              new RecordMaker.Parts(
                  found[TYPE],
                  found[TIME],
                  Arrays.asList(found).subList(ID, found.length),
                  found[NODE]),
              type -> readFields(type, maker.shape().fields()),
              members,
              nowMs);
      if (record.event() == null) {
        behind.skipChildren();
      }
      return record;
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
            step == fields && members != null ? OptionalInt.of(MemberDigester.ROOT) : path;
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
            throw new BadInput(ahead.streamReadContext().pathAsPointer() + " is given twice");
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
            throw new BadInput(behind.streamReadContext().pathAsPointer() + " is given twice");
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
      ahead.close();
      behind.close();
    }
  }
}
