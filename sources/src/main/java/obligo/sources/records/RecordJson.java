package obligo.sources.records;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import obligo.formats.ByteOrderMark;
import obligo.formats.DecodedSize;
import obligo.formats.JsonLines;
import obligo.model.BadInput;
import obligo.model.Event;
import obligo.sources.settings.Source;
import obligo.sources.settings.SourceSettings;
import obligo.sources.topics.TopicPost;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * A source's records as JSON objects: one to a line, or in a list. An instance may be shared by
 * threads.
 */
public final class RecordJson {
  /** A record, its id and its places in lists, without its event's fields. */
  private static final long RECORD_BYTES = 192;

  /** After so many, the rest of a refused body counts as unread. */
  private static final int MOST_BAD_LINES = 8;

  private static final int STRIDE_BYTES = 1024;

  private final RecordMaker maker;
  private final TypedDecoder.Plan typed;

  /** Null unless the source has "events". */
  private final MappedDecoder.@Nullable Plan mapped;

  /** Null unless it reads a topic whose source has been changed. */
  private final @Nullable FormerReading former;

  public RecordJson(RecordMaker maker) {
    this(maker, null);
  }

  /** Reads by these settings, but a topic's older messages by those of their own time. */
  public static RecordJson of(SourceSettings settings, Function<Source, RecordMaker> makers) {
    FormerReading former = null;
    for (SourceSettings.Former it : settings.former()) {
      if (it.leftAGap()) {
        RecordMaker maker = makers.apply(it.source());
        former = new FormerReading(new RecordJson(maker, former), maker, it.untilMs());
      }
    }
    return new RecordJson(makers.apply(settings.source()), former);
  }

  private RecordJson(RecordMaker maker, @Nullable FormerReading former) {
    this.maker = maker;
    this.former = former;
    typed = new TypedDecoder.Plan(maker);
    mapped = maker.shape().isMapped() ? new MappedDecoder.Plan(maker) : null;
  }

  /**
   * Every record of a body that was posted to a node.
   *
   * @param memory is told of the heap that they take, and may throw
   */
  public List<SourceRecord> read(byte[] posted, int node, long nowMs, LongConsumer memory) {
    byte[] body = ByteOrderMark.skipInLaterLines(posted);
    memory.accept(body.length < posted.length ? body.length : 0);
    memory.accept(heapOfParsers(body) + (maker.source().badIsGap() ? 3L * body.length : 0));
    List<SourceRecord> records = new ArrayList<>();
    try (RecordReader reader =
        maker.source().badIsGap() && !beginsAList(JsonLines.parser(body))
            ? new LineByLine(
                maker,
                new ByteArrayInputStream(body),
                (piece, lines) -> readerOf(piece, lines, nowMs, memory))
            : readerOf(body, 0, nowMs, memory)) {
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
  public RefusedPost salvage(byte[] posted, long nowMs) {
    byte[] body = ByteOrderMark.skipInLaterLines(posted);
    var post = new RefusedPost();
    int from = 0;
    for (int badLines = 0; badLines < MOST_BAD_LINES && from < body.length; badLines++) {
      int start = from;
      try (var reader = readerOf(() -> parserOf(body, start), null, 0, nowMs)) {
        from += reader.salvage(post).orElse(body.length - from);
      }
      for (; from < body.length && body[from] != '\n'; from++) {
        // In a list, further records follow on the same line.
        if (body[from] == '{') {
          post.addUnreadPart();
        } else if (body[from] == ':') {
          post.addMoreOfTheBadLine();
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
   * A bound on what a parser must buffer: no string or number spans a quote that is not escaped. It
   * looks for only one such quote in each stride, since to find all costs half as much as parsing.
   */
  private static int longestToken(byte[] body) {
    int longest = 0;
    int start = 0;
    int at = STRIDE_BYTES;
    while (at < body.length) {
      if (body[at] == '"' && body[at - 1] != '\\') {
        longest = Math.max(longest, at - start);
        start = at;
        at += STRIDE_BYTES;
      } else {
        at++;
      }
    }
    return Math.max(longest, body.length - start);
  }

  @SuppressWarnings("ReferenceEquality")
  public // Only that one is shared.
  static long heapOf(SourceRecord record) {
    Event event = record.event();
    return RECORD_BYTES
        + (record.earlierIds() == EarlierIds.NONE ? 0 : record.earlierIds().members().heapBytes())
        + (record.flaw() == null ? 0 : DecodedSize.of(record.flaw()))
        + (event == null ? DecodedSize.of(record.type()) : DecodedSize.ofFields(event));
  }

  /** What the one record of a message gives. A message without a value is passed over. */
  public List<SourceRecord> read(TopicPost.Message message, long nowMs) {
    return former == null
        ? byOwnSettings(message, nowMs)
        : former.read(message, maker.shape(), () -> byOwnSettings(message, nowMs), nowMs);
  }

  private List<SourceRecord> byOwnSettings(TopicPost.Message message, long nowMs) {
    List<SourceRecord> records = orBad(() -> unstamped(message, nowMs), nowMs);
    return maker.shape().time() != null
        ? records
        : orBad(
            () ->
                records.stream()
                    .map(it -> maker.stamped(it, message.timestampMs(), nowMs))
                    .toList(),
            nowMs);
  }

  private List<SourceRecord> orBad(Supplier<List<SourceRecord>> reading, long nowMs) {
    try {
      return reading.get();
    } catch (BadInput flaw) {
      return List.of(maker.badOrThrow(flaw, "", null, null, nowMs));
    }
  }

  private List<SourceRecord> unstamped(TopicPost.Message message, long nowMs) {
    List<SourceRecord> records = new ArrayList<>(1);
    byte[] value = message.value();
    if (message.isTooLarge()) {
      throw TopicPost.tooLarge();
    } else if (value == null) {
      return List.of(SourceRecord.nothingAt(SourceRecord.NO_TIME));
    }
    try (var reader = readerOf(Gzip.plainValue(value), 0, nowMs, _ -> {})) {
      SourceRecord record = reader.next();
      for (; record != null && (records.isEmpty() || record.follows()); record = reader.next()) {
        records.add(record);
      }
      if (records.isEmpty() || record != null) {
        throw new BadInput("a message must hold one JSON object");
      }
    }
    return records;
  }

  /** Reads a file of any size, which may be opened several times. */
  public RecordReader open(Supplier<InputStream> file) {
    return maker.source().badIsGap() && !beginsAList(JsonLines.parser(file.get()))
        ? new LineByLine(
            maker,
            file.get(),
            (piece, lines) -> readerOf(() -> JsonLines.parser(piece), null, lines, Long.MAX_VALUE))
        : readerOf(() -> JsonLines.parser(file.get()), null, 0, Long.MAX_VALUE);
  }

  /** Lines mean nothing in a list, so one that is not JSON is refused whole. */
  private static boolean beginsAList(JsonParser text) {
    try (text) {
      return text.nextToken() == JsonToken.START_ARRAY && text.nextToken().isStructStart();
    } catch (JacksonException _) {
      // It is a bad line, such as one that begins with [INFO].
      return false;
    }
  }

  private JsonRecords readerOf(byte[] text, long linesBefore, long nowMs, LongConsumer memory) {
    var members =
        maker.source().tellsRecordsApartByFields() ? new MemberDigester(text, memory) : null;
    return readerOf(() -> JsonLines.parser(text), members, linesBefore, nowMs);
  }

  private JsonRecords readerOf(
      Supplier<JsonParser> text, @Nullable MemberDigester members, long linesBefore, long nowMs) {
    JsonParser in = text.get();
    JsonRecords.Decoder decoder =
        mapped != null
            ? new MappedDecoder(mapped, in, nowMs)
            : new TypedDecoder(typed, in, text, members, nowMs);
    return new JsonRecords(maker, in, decoder, linesBefore, nowMs);
  }
}
