package obligo.sources.records;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalInt;
import obligo.formats.Json;
import obligo.formats.NotDeclared;
import obligo.model.BadInput;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Goes through the objects of one JSON text, which may be in lists. */
final class JsonRecords implements RecordReader {
  /** Makes records of objects. It has its own use for the parser, and may have another. */
  interface Decoder extends AutoCloseable {
    /** Reads the object that the parser has just begun. It gives one record at least. */
    List<SourceRecord> decode();

    /** What the last object has shown of its time, even if it was bad. */
    @Nullable String time();

    /** The same for its node. */
    @Nullable String node();

    /** The id of the last object, if only its fields are bad and they are no part of that. */
    default SourceRecord.@Nullable Id id() {
      return null;
    }

    @Override
    default void close() {}
  }

  private final RecordMaker maker;
  private final JsonParser in;
  private final Decoder decoder;
  private final long nowMs;
  private final long linesBefore;
  private Iterator<SourceRecord> rest = Collections.emptyIterator();

  /** That of the object that is being read, or 0 between objects. */
  private int line;

  JsonRecords(RecordMaker maker, JsonParser in, Decoder decoder, long linesBefore, long nowMs) {
    this.maker = maker;
    this.in = in;
    this.decoder = decoder;
    this.linesBefore = linesBefore;
    this.nowMs = nowMs;
  }

  static String pathOf(JsonParser in) {
    return in.streamReadContext().pathAsPointer().toString();
  }

  static BadInput givenTwice(String path) {
    return new BadInput(path.replace("\n", "\\n") + " is given twice");
  }

  /** A flaw in the syntax is always thrown, since nothing after it can be trusted. */
  @Override
  public @Nullable SourceRecord next() {
    try {
      if (!rest.hasNext()) {
        rest = nextObject().iterator();
      }
      return rest.hasNext() ? rest.next() : null;
    } catch (JacksonException e) {
      throw new BadInput(where() + Json.describe(e), e);
    } catch (BadInput e) {
      throw NotDeclared.orBadInput(where(), e);
    }
  }

  /** Empty at the end of the input. */
  private List<SourceRecord> nextObject() {
    line = 0;
    JsonToken token = in.nextToken();
    while (token == JsonToken.START_ARRAY || token == JsonToken.END_ARRAY) {
      token = in.nextToken();
    }
    if (token == null) {
      return List.of();
    } else if (token == JsonToken.VALUE_NULL) {
      // A dump of a topic has this for a message with no value.
      return List.of(SourceRecord.nothingAt(SourceRecord.NO_TIME));
    } else if (token != JsonToken.START_OBJECT) {
      return bad(new BadInput("a record must be a JSON object"), null, null);
    }
    line = in.currentTokenLocation().getLineNr();
    int depth = in.streamReadContext().getNestingDepth();
    try {
      return decoder.decode();
    } catch (BadInput flaw) {
      List<SourceRecord> bad = bad(flaw, decoder.time(), decoder.node());
      leave(depth, in);
      return bad;
    }
  }

  /** Goes on to the end of the object at that depth, unless the parser is there. */
  static void leave(int depth, JsonParser in) {
    while (in.streamReadContext().getNestingDepth() >= depth) {
      in.nextToken();
    }
  }

  private List<SourceRecord> bad(BadInput flaw, @Nullable String time, @Nullable String node) {
    return List.of(maker.badOrThrow(flaw, where(), time, node, nowMs));
  }

  @Override
  public long line() {
    return linesBefore + (line > 0 ? line : in.currentLocation().getLineNr());
  }

  /** Reads up to the first line that is refused, if any, and gives an offset in its last line. */
  OptionalInt salvage(RefusedPost post) {
    try {
      for (SourceRecord record = next(); record != null; record = next()) {
        post.add(record);
      }
      return OptionalInt.empty();
    } catch (BadInput _) {
      // Its writer has been told what is wrong.
      if (line > 0) {
        post.addBadLine(maker.timeOrNone(decoder.time(), nowMs), decoder.id());
      } else {
        post.addUnreadPart();
      }
      return OptionalInt.of((int) Math.max(0, in.currentLocation().getByteOffset() - 1));
    }
  }

  @Override
  public void close() {
    in.close();
    decoder.close();
  }
}
