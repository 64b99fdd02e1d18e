package obligo.formats;

import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.Event;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.exc.JacksonIOException;

/** Batches as JSON, one to a line. An instance may be shared by threads. */
public final class BatchJson {
  /** How the complaint about an object that may be no batch at all begins. */
  public static final String UNKNOWN_FIELD = "a batch has no field ";

  private final Vocabulary vocabulary;
  private final EventJson events;

  public BatchJson(Vocabulary vocabulary) {
    this(vocabulary, () -> {});
  }

  private BatchJson(Vocabulary vocabulary, Runnable onPayload) {
    this.vocabulary = vocabulary;
    this.events = new EventJson(vocabulary, onPayload);
  }

  /** Reads a body to see whether a declared event has a member that is not one of its fields. */
  public boolean hasPayload(byte[] body, LongConsumer memory) {
    var found = new AtomicBoolean();
    new BatchJson(vocabulary, () -> found.set(true)).read(body, memory);
    return found.get();
  }

  /** Every batch of a request's body, of which there is at least one. */
  public List<NodeBatch> read(byte[] body) {
    return read(body, unused -> {});
  }

  /** The same, telling {@code memory} of the heap that it takes. See {@link DecodedSize}. */
  public List<NodeBatch> read(byte[] body, LongConsumer memory) {
    memory.accept(JsonLines.bufferBytes(body.length));
    List<NodeBatch> batches = new ArrayList<>();
    try (Reader reader = new Reader(JsonLines.parser(body), memory)) {
      for (var next = reader.next(); next.isPresent(); next = reader.next()) {
        batches.add(next.get());
      }
    }
    if (batches.isEmpty()) {
      throw new BadInput("line 1: expected a batch, but found nothing");
    }
    return batches;
  }

  /** The node of a body's first batch. Whatever comes before its name is skipped, not decoded. */
  public int nodeOf(byte[] body) {
    try (Reader reader = new Reader(JsonLines.parser(body), unused -> {})) {
      return reader.locating(reader::skipToNode);
    }
  }

  /** The same, if the first bytes of a body are enough to tell. */
  public OptionalInt nodeInPrefix(byte[] prefix) {
    try {
      return OptionalInt.of(nodeOf(prefix));
    } catch (BadInput e) {
      // The prefix may merely end too soon. If the body is malformed, nodeOf will say so.
      return OptionalInt.empty();
    }
  }

  /** Reads a trace file a batch at a time. Closing the reader closes the stream. */
  public Reader open(InputStream lines) {
    return new Reader(JsonLines.parser(lines), unused -> {});
  }

  /** Writes one line, without the fields that have their default. The stream is not flushed. */
  public void write(int node, Batch batch, OutputStream stream) {
    try (JsonGenerator out = Json.FACTORY.createGenerator(ObjectWriteContext.empty(), stream)) {
      out.configure(StreamWriteFeature.AUTO_CLOSE_TARGET, false);
      out.configure(StreamWriteFeature.FLUSH_PASSED_TO_STREAM, false);
      out.writeStartObject().writeStringProperty("node", vocabulary.nodeName(node));
      out.writeNumberProperty("epoch", batch.epoch());
      if (batch.offset() != 0) {
        out.writeNumberProperty("offset", batch.offset());
      }
      if (batch.end() != Batch.End.SEAL) {
        out.writeStringProperty("end", batch.end().name().toLowerCase(Locale.ROOT));
      }
      if (batch.through() != batch.epoch()) {
        out.writeNumberProperty("through", batch.through());
      }
      if (batch.restate()) {
        out.writeBooleanProperty("restate", true);
      }
      if (batch.marks().knownTypes() > 0) {
        String newest = vocabulary.schema().type(batch.marks().knownTypes() - 1).name();
        out.writeArrayPropertyStart("knows").writeString(newest).writeEndArray();
      }
      if (batch.close()) {
        out.writeBooleanProperty("close", true);
      }
      out.writeArrayPropertyStart("events");
      batch.events().forEach(event -> events.write(event, out));
      out.writeEndArray().writeEndObject().writeRaw('\n');
    }
  }

  /** Batches in the order written. Complaints begin "line 3: ", or "line 3: events[17]: ". */
  public final class Reader implements AutoCloseable {
    private final JsonParser in;
    private final LongConsumer memory;
    private int line;
    private int eventInProgress = -1;

    private Reader(JsonParser in, LongConsumer memory) {
      this.in = in;
      this.memory = memory;
    }

    /** The next batch, or nothing at the end. */
    public Optional<NodeBatch> next() {
      return locating(() -> beginBatch() ? Optional.of(readBatch()) : Optional.empty());
    }

    /** Runs a step of reading, and makes any complaint of it say where it arose. */
    private <T> T locating(Supplier<T> step) {
      line = 0;
      try {
        return step.get();
      } catch (JacksonIOException e) {
        throw new BadInput(where() + "cannot be read: " + e.getOriginalMessage(), e);
      } catch (JacksonException e) {
        throw new BadInput(where() + Json.describe(e), e);
      } catch (NotDeclared e) {
        throw new NotDeclared(where() + e.getMessage());
      } catch (BadInput e) {
        throw new BadInput(where() + e.getMessage(), e);
      }
    }

    /** The line on which the last batch began, from 1. */
    public int line() {
      return line > 0 ? line : in.currentLocation().getLineNr();
    }

    @Override
    public void close() {
      in.close();
    }

    private String where() {
      String event = eventInProgress < 0 ? "" : "events[" + eventInProgress + "]: ";
      return "line " + line() + ": " + event;
    }

    /** Returns false at the end of the input. */
    private boolean beginBatch() {
      if (in.nextToken() == null) {
        return false;
      }
      line = in.currentTokenLocation().getLineNr();
      if (in.currentToken() != JsonToken.START_OBJECT) {
        throw new BadInput("a batch must be an object");
      }
      return true;
    }

    private int skipToNode() {
      if (!beginBatch()) {
        throw new BadInput("expected a batch, but found nothing");
      }
      for (String name = in.nextName(); name != null; name = in.nextName()) {
        in.nextToken();
        if (name.equals("node")) {
          return readNode();
        }
        in.skipChildren();
      }
      throw new BadInput("\"node\" is missing");
    }

    private NodeBatch readBatch() {
      memory.accept(DecodedSize.BATCH);
      Draft draft = new Draft();
      for (String name = in.nextName(); name != null; name = in.nextName()) {
        if (!draft.given.add(name)) {
          throw bad("is given twice");
        }
        in.nextToken();
        switch (name) {
          case "node" -> draft.node = readNode();
          case "epoch" -> draft.epoch = readInteger();
          case "offset" -> draft.offset = readOffset();
          case "events" -> draft.events = readEvents();
          case "end" -> draft.end = readEnd();
          case "through" -> draft.through = readInteger();
          case "restate" -> draft.restate = readBool();
          case "knows" -> draft.knownTypes = readKnownTypes();
          case "close" -> draft.close = readBool();
          // Were it ignored, a misspelt "end" would seal an epoch for good.
          default -> throw new BadInput(UNKNOWN_FIELD + Json.quote(name));
        }
      }
      return draft.finish();
    }

    private List<Event> readEvents() {
      if (in.currentToken() != JsonToken.START_ARRAY) {
        throw bad("must be a list");
      }
      List<Event> read = new ArrayList<>();
      while (in.nextToken() != JsonToken.END_ARRAY) {
        eventInProgress = read.size();
        read.add(events.read(in));
        memory.accept(DecodedSize.EVENT + DecodedSize.ofFields(read.get(read.size() - 1)));
        eventInProgress = -1;
      }
      return read;
    }

    /** Types are declared in order, so whoever could send one could send all before it. */
    private int readKnownTypes() {
      if (in.currentToken() != JsonToken.START_ARRAY) {
        throw bad("must be a list");
      }
      int known = 0;
      while (in.nextToken() != JsonToken.END_ARRAY) {
        if (in.currentToken() != JsonToken.VALUE_STRING) {
          throw new BadInput("\"knows\" must list the names of events");
        }
        String name = in.getString();
        int id =
            vocabulary
                .schema()
                .type(name)
                .orElseThrow(
                    () ->
                        new NotDeclared(
                            "\"knows\" has " + Json.quote(name) + ", which is no declared event"))
                .id();
        known = Math.max(known, id + 1);
      }
      return known;
    }

    private int readNode() {
      String name = readText();
      return vocabulary
          .topology()
          .number(name)
          .orElseThrow(() -> new NotDeclared(bad("must name a node, but is " + Json.quote(name))));
    }

    private int readOffset() {
      long offset = readInteger();
      if (offset < 0 || offset > Integer.MAX_VALUE) {
        throw bad("must be from 0 to " + Integer.MAX_VALUE);
      }
      return (int) offset;
    }

    private Batch.End readEnd() {
      return switch (readText()) {
        case "seal" -> Batch.End.SEAL;
        case "more" -> Batch.End.MORE;
        case "gap" -> Batch.End.GAP;
        default -> throw bad("must be \"seal\", \"more\" or \"gap\"");
      };
    }

    private long readInteger() {
      if (in.currentToken() != JsonToken.VALUE_NUMBER_INT
          || in.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
        throw bad("must be a whole number of 64 bits");
      }
      return in.getLongValue();
    }

    private String readText() {
      if (in.currentToken() != JsonToken.VALUE_STRING) {
        throw bad("must be a string");
      }
      return in.getString();
    }

    private boolean readBool() {
      if (!in.currentToken().isBoolean()) {
        throw bad("must be true or false");
      }
      return in.getBooleanValue();
    }

    private BadInput bad(String problem) {
      return new BadInput(Json.quote(in.currentName()) + " " + problem);
    }
  }

  /** A batch whose fields are still arriving, in any order. */
  private static final class Draft {
    final Set<String> given = new HashSet<>();
    int node;
    long epoch;
    int offset;
    List<Event> events = List.of();
    Batch.End end = Batch.End.SEAL;
    long through;
    boolean restate;
    int knownTypes = Batch.Marks.UNSAID;
    boolean close;

    NodeBatch finish() {
      for (String required : List.of("node", "epoch")) {
        if (!given.contains(required)) {
          throw new BadInput("\"" + required + "\" is missing");
        }
      }
      long last = given.contains("through") ? through : epoch;
      Batch batch = new Batch(epoch, offset, events, end, last, restate, close).knowing(knownTypes);
      return new NodeBatch(node, BatchLimits.check(batch));
    }
  }
}
