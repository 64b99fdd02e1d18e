package obligo.sources;

import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.LongConsumer;
import obligo.formats.ByteOrderMark;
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
  private static final int PARTS = 4;
  private static final int TYPE = 0;
  private static final int ID = 2;
  private static final Step NOWHERE = new Step();

  /** A record, its id and its places in lists, without its event's fields. */
  private static final long RECORD_BYTES = 192;

  /** No more of a record's are digested, which bounds the heap that they take. */
  private static final int MOST_MEMBERS = 1 << 16;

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
    add(1, shape.time());
    add(ID, shape.id());
    add(3, shape.node());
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
    memory.accept(2 * JsonLines.bufferBytes(body.length));
    List<SourceRecord> records = new ArrayList<>();
    try (var reader = readerOf(body, nowMs)) {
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

  static long heapOf(SourceRecord record) {
    Event event = record.event();
    return RECORD_BYTES
        + (record.id() == null ? 0 : record.earlierIds().members().heapBytes())
        + (event == null ? DecodedSize.of(record.type()) : DecodedSize.ofFields(event));
  }

  /** The one record of a message. A message without a value is passed over. */
  SourceRecord read(TopicPost.Message message, long nowMs) {
    byte[] value = message.value();
    if (value == null) {
      return maker.stamped(
          SourceRecord.nothingAt(SourceRecord.NO_TIME), message.timestampMs(), nowMs);
    }
    try (var reader = readerOf(value, nowMs)) {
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

  private Reader readerOf(byte[] text, long nowMs) {
    boolean hasIds = maker.shape().id() != null;
    return new Reader(JsonLines.parser(text), JsonLines.parser(text), hasIds ? text : null, nowMs);
  }

  private final class Reader implements RecordReader {
    private final JsonParser ahead;
    private final JsonParser behind;
    private final long nowMs;
    private final @Nullable String[] found = new String[PARTS];
    private int line;

    /** What is being read, if it needs {@link MemberDigests}. No field is added during a file. */
    private final byte @Nullable [] text;

    private long[] members = new long[16];
    private int memberCount;

    Reader(JsonParser ahead, JsonParser behind, byte @Nullable [] text, long nowMs) {
      this.text = text;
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
      memberCount = 0;
      findParts(root, OptionalInt.empty());
      SourceRecord record =
          maker.make(
              new RecordMaker.Parts(found[TYPE], found[1], found[ID], found[3]),
              type -> readFields(type, maker.shape().fields()),
              Arrays.copyOf(members, memberCount),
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
        addMember(member(path.getAsInt(), Objects.requireNonNull(text)));
      }
      if (token.isStructStart()) {
        OptionalInt outer =
            step == fields && text != null ? OptionalInt.of(MemberDigests.ROOT) : path;
        for (String key = nextKey(ahead); key != null; key = nextKey(ahead)) {
          Step next = step.next.getOrDefault(key, NOWHERE);
          if (outer.isPresent() && token == JsonToken.START_OBJECT) {
            findParts(next, OptionalInt.of(MemberDigests.path(outer.getAsInt(), key)));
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

    private void addMember(long member) {
      if (memberCount < MOST_MEMBERS) {
        members = memberCount < members.length ? members : Arrays.copyOf(members, 2 * memberCount);
        members[memberCount++] = member;
      }
    }

    /** A string is not decoded, since payload may be longer than the parser allows. */
    private long member(int path, byte[] whole) {
      int from = ByteOrderMark.lengthIn(whole) + (int) ahead.currentTokenLocation().getByteOffset();
      if (ahead.currentToken() != JsonToken.VALUE_STRING) {
        return MemberDigests.member(path, whole, from, from + ahead.getStringLength());
      }
      int end = from + 1;
      while (end < whole.length && whole[end] != '"') {
        end += whole[end] == '\\' ? 2 : 1;
      }
      return MemberDigests.member(path, whole, from + 1, Math.min(end, whole.length));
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
