package obligo.sources.records;

import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import obligo.formats.AddedTypes;
import obligo.formats.BatchBytes;
import obligo.formats.ByteWriter;
import obligo.formats.EventJson;
import obligo.formats.Excerpts;
import obligo.formats.Json;
import obligo.formats.NotDeclared;
import obligo.formats.Vocabulary;
import obligo.language.State;
import obligo.model.BadInput;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Schema;
import obligo.model.Topology;
import obligo.sources.settings.Durations;
import obligo.sources.settings.Source;
import obligo.sources.settings.Timestamps;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;

/**
 * Makes a source's records from their parts, whichever form they came in. An instance may be shared
 * by threads.
 */
public final class RecordMaker {
  private static final int MOST_CHARS_OF_A_FLAW = 400;

  /** The texts that a source's pointers found in one record. */
  record Parts(
      @Nullable String type,
      @Nullable String time,
      List<@Nullable String> id,
      @Nullable String node) {}

  private record Declared(
      EventType type,
      List<UnaryOperator<Event>> inEachForm,
      MemberDigester.Fields paths,
      boolean changesState) {}

  private final Source source;
  private final Topology topology;
  private final Schema schema;
  private final EventJson events;
  private final Timestamps timestamps;
  private final BatchBytes codec;
  private final Hasher128 hasher;
  private final boolean areFieldsNoted;
  private final Map<String, Declared> declared = new HashMap<>();
  private final Map<String, String> spellings = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  /**
   * For the events of a vocabulary.
   *
   * @param first the schema that the cluster began with
   * @param secret chooses the digest of ids, so that nobody can make two collide
   */
  public RecordMaker(
      Source source, Vocabulary vocabulary, List<State> states, Schema first, long secret) {
    this(source, vocabulary, states, first, secret, /* areFieldsNoted= */ true);
  }

  /** The same, where the journal may not yet bind every later leader to the added fields. */
  public RecordMaker(
      Source source,
      Vocabulary vocabulary,
      List<State> states,
      Schema first,
      long secret,
      boolean areFieldsNoted) {
    this.areFieldsNoted = areFieldsNoted;
    this.source = source;
    this.topology = vocabulary.topology();
    this.schema = vocabulary.schema();
    this.events = new EventJson(vocabulary);
    this.timestamps = new Timestamps(source.shape().unit(), source.shape().zone());
    this.codec = BatchBytes.stored(first);
    this.hasher = Hashing.xxh3_128(secret);
    for (EventType type : vocabulary.schema().types()) {
      declared.put(
          type.name(),
          new Declared(
              type,
              IntStream.rangeClosed(0, type.added().size())
                  .mapToObj(form -> AddedTypes.storing(type.form(form), first))
                  .toList(),
              MemberDigester.Fields.of(type),
              states.stream()
                  .anyMatch(
                      it -> List.of(it.from().name(), it.to().name()).contains(type.name()))));
      spellings.put(type.name(), type.name());
    }
    String restatingType = source.shape().restatingType();
    if (restatingType != null) {
      spellings.put(restatingType, restatingType);
    }
  }

  Source.Shape shape() {
    return source.shape();
  }

  Source source() {
    return source;
  }

  Topology topology() {
    return topology;
  }

  Optional<EventType> typeCalled(String name) {
    return Optional.ofNullable(declared.get(name)).map(Declared::type);
  }

  boolean mayNeedAnId(@Nullable String type) {
    return type == null || spellings.containsKey(type);
  }

  /** The members of a record's event, or none. */
  public Map<String, Object> membersOf(SourceRecord record) {
    Event stored = record.event();
    return stored == null
        ? Map.of()
        : events.members(new AddedTypes(() -> schema).numbered(stored));
  }

  EventJson events() {
    return events;
  }

  /**
   * Throws {@link BadInput} if a part is missing or wrong. Nothing but a type is required of a
   * record that is passed over.
   *
   * @param members has been given the record's members, or is null if no field can be added
   *     meanwhile
   * @param nowMs the node's clock, which the record's time may not be far ahead of
   */
  SourceRecord make(
      Parts parts,
      Function<EventType, Event> fields,
      @Nullable MemberDigester members,
      long nowMs) {
    String type = require("type", shape().type(), parts.type);
    Declared known = declared.get(type);
    boolean restates = type.equals(shape().restatingType());
    if (known == null) {
      return restates
          ? new SourceRecord(
              timeNs(parts.time, nowMs),
              type,
              null,
              id(parts, type, Event.UNDECLARED, 0),
              EarlierIds.NONE,
              false,
              true,
              node(parts))
          : passedOver(type, parts, nowMs);
    }
    Event event = fields.apply(known.type);
    Event stored = known.inEachForm.getLast().apply(event);
    return new SourceRecord(
        timeNs(parts.time, nowMs),
        known.type.name(),
        stored,
        id(parts, type, stored, known.inEachForm.size() - 1),
        members == null ? EarlierIds.NONE : earlierIds(parts, known, event, members),
        known.changesState,
        restates,
        node(parts));
  }

  private EarlierIds earlierIds(Parts parts, Declared known, Event event, MemberDigester members) {
    List<SourceRecord.Id> ids = new ArrayList<>();
    for (int form = 0; form < known.inEachForm.size() - 1; form++) {
      ids.add(
          Objects.requireNonNull(
              id(parts, known.type.name(), known.inEachForm.get(form).apply(event), form)));
    }
    return new EarlierIds(List.copyOf(ids), !areFieldsNoted, members.digests(known.paths));
  }

  /** If it has a good time, it still shows how far its writer has come. */
  SourceRecord passedOver(String type, Parts parts, long nowMs) {
    String spelling = spellings.get(RecordValues.plain(type));
    if (spelling != null) {
      throw new BadInput(
          "the type %s differs from %s only in case or spaces. Spell them alike; or, if they are two types, declare both"
              .formatted(Json.quote(type), Json.quote(spelling)));
    }
    // No rule reads it, so a bad time is no reason to refuse the records beside it.
    long timeNs = timeOrNone(parts.time, nowMs);
    int node =
        parts.node == null || parts.node.isEmpty()
            ? SourceRecord.NO_NODE
            : memberCalled(parts.node);
    return new SourceRecord(timeNs, type, null, null, EarlierIds.NONE, false, false, node);
  }

  /**
   * Throws the complaint, unless the source takes bad records for gaps.
   *
   * @param where begins what the record says of its flaw
   * @param node unless this names one of the source's, the record may be of any
   */
  SourceRecord badOrThrow(
      BadInput flaw, String where, @Nullable String time, @Nullable String node, long nowMs) {
    long timeNs = timeOrNone(time, nowMs);
    // A line of a shipper's post is no place in the service's log, but its time can be looked for.
    String message =
        flaw.getMessage()
            + (time == null || timeNs == SourceRecord.NO_TIME
                ? ""
                : " (the record's time is " + Json.quote(time) + ")");
    if (!source.badIsGap()) {
      throw flaw instanceof NotDeclared ? flaw : new BadInput(message, flaw);
    }
    String why = where + message;
    // Its time has its gap once. Sent again after that has ended, it would else pass for late.
    SourceRecord.Id id =
        shape().id() == null || timeNs == SourceRecord.NO_TIME
            ? null
            : SourceRecord.Id.of(hasher.hashStream().putLong(timeNs).putLong(-1).get());
    return SourceRecord.bad(
        Excerpts.of(why, MOST_CHARS_OF_A_FLAW),
        timeNs,
        id,
        Math.max(SourceRecord.NO_NODE, node == null ? SourceRecord.NO_NODE : memberCalled(node)));
  }

  long timeOrNone(@Nullable String text, long nowMs) {
    try {
      return text == null ? SourceRecord.NO_TIME : timeNs(text, nowMs);
    } catch (BadInput _) {
      // That it is no time is the answer.
      return SourceRecord.NO_TIME;
    }
  }

  boolean isTime(String text) {
    try {
      return timestamps.parseNs(text) != SourceRecord.NO_TIME;
    } catch (BadInput _) {
      // That it is no time is the answer.
      return false;
    }
  }

  private long timeNs(@Nullable String found, long nowMs) {
    JsonPointer pointer = shape().time();
    if (pointer == null) {
      return SourceRecord.NO_TIME;
    }
    String text = require("time", pointer, found);
    long ns;
    try {
      ns = timestamps.parseNs(text);
    } catch (BadInput e) {
      throw new BadInput("the time at " + pointer + " " + e.getMessage(), e);
    }
    return requireNotFarAhead(source, ns, nowMs);
  }

  /** A record that has no time of its own, with that of its message. */
  SourceRecord stamped(SourceRecord record, long timestampMs, long nowMs) {
    if (timestampMs <= 0 || timestampMs > Long.MAX_VALUE / Timestamps.NANOS_IN_MS) {
      throw new BadInput("its timestamp is " + timestampMs + ", which is no time");
    }
    return record.at(requireNotFarAhead(source, timestampMs * Timestamps.NANOS_IN_MS, nowMs));
  }

  public static long requireNotFarAhead(Source source, long ns, long nowMs) {
    if (Timestamps.toMs(ns) - nowMs > source.timing().maxAheadMs()) {
      throw new BadInput(
          "the time %s is more than %s ahead of the node's clock, which says %s; mend the clock or the zone, or raise the source's \"max_ahead\""
              .formatted(
                  Instant.EPOCH.plusNanos(ns),
                  Durations.text(source.timing().maxAheadMs()),
                  Instant.ofEpochMilli(nowMs)));
    }
    return ns;
  }

  /**
   * Where fields count, the event is part of the digest. So an id that is not unique, such as an
   * order's, never makes a different event pass for a repeat. So is the number of added fields that
   * were looked for, since to lack one is not the same as to have had it dropped.
   */
  private SourceRecord.@Nullable Id id(Parts parts, String type, Event event, int addedFields) {
    Source.Identity identity = shape().id();
    if (identity == null) {
      return null;
    }
    var bytes = new ByteWriter(96);
    for (int at = 0; at < parts.id.size(); at++) {
      bytes.writeText(require("id", identity.pointers().get(at), parts.id.get(at)));
    }
    if (identity.andFields()) {
      codec.writeEvent(event, bytes);
      if (addedFields > 0) {
        bytes.writeVarint(addedFields);
      }
    } else {
      bytes.writeText(type);
    }
    return SourceRecord.Id.of(hasher.hashBytesTo128Bits(bytes.toByteArray()));
  }

  private int node(Parts parts) {
    JsonPointer pointer = shape().node();
    if (pointer == null) {
      return SourceRecord.NO_NODE;
    }
    String name = require("node", pointer, parts.node);
    int node = memberCalled(name);
    if (node == SourceRecord.NO_MEMBER) {
      throw new BadInput(
          "the node at %s is %s, which is not of %s"
              .formatted(pointer, Json.quote(name), source.at()));
    }
    return node;
  }

  private int memberCalled(String name) {
    int node = topology.number(name).orElse(SourceRecord.NO_NODE);
    return Collections.binarySearch(source.nodes(), node) < 0 ? SourceRecord.NO_MEMBER : node;
  }

  private static String require(String part, JsonPointer pointer, @Nullable String found) {
    if (found == null || found.isEmpty()) {
      throw new BadInput(
          "there is no %s at %s, where the source's \"%s\" points".formatted(part, pointer, part));
    }
    return found;
  }
}
