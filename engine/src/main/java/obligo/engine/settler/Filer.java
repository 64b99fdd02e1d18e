package obligo.engine.settler;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Field;
import obligo.model.FieldType;
import obligo.model.Prefetch;
import obligo.planner.Index;
import obligo.planner.Query;
import obligo.planner.QueryName;
import obligo.protocol.Gap;
import obligo.protocol.KeyDigest;

/** Numbers the indexes of all versions of the rules, and files epochs under them. */
final class Filer {
  /** One event in so many is weighed, since that reads all its texts. */
  private static final int WEIGHED_PART = 16;

  private static final Filing[] NO_FILINGS = {};

  /**
   * @param keepsEvents whether some query reads more of an event than its key
   * @param textSlot that of a text in the key, or -1
   */
  private record Filing(int number, Index index, boolean keepsEvents, int textSlot) {}

  private final int node;
  private final KeyDigest digest;
  private final Map<QueryName, Filing> filings = new HashMap<>();
  private Filing[][] filingsByType = {};

  /** By an index's id, the last object that was asked about, and its number. */
  private Index[] asked = {};

  private int[] askedNumbers = {};
  private int busiest;

  Filer(int node, KeyDigest digest) {
    this.node = node;
    this.digest = digest;
  }

  /** Whether a query reads more of an event than its key. */
  static boolean needsEvents(Query.Events query) {
    return query.reportsEvents() || !query.filter().isEmpty();
  }

  /** Files for this query too from now on. True if what it has filed so far cannot answer it. */
  boolean serve(Query.Events query) {
    Index index = query.index();
    Filing known = filings.get(index.name());
    if (known != null && (known.keepsEvents || !needsEvents(query))) {
      return false;
    }
    int textSlot =
        index.key().stream()
            .filter(field -> field.type() == FieldType.TEXT)
            .mapToInt(Field::slot)
            .max()
            .orElse(-1);
    int number = known == null ? filings.size() : known.number;
    var filing = new Filing(number, index, needsEvents(query), textSlot);
    filings.put(index.name(), filing);
    int type = index.type().id();
    int types = filingsByType.length;
    if (type >= types) {
      filingsByType = Arrays.copyOf(filingsByType, type + 1);
      Arrays.fill(filingsByType, types, type + 1, NO_FILINGS);
    }
    Stream<Filing> others = Stream.of(filingsByType[type]).filter(each -> each.number != number);
    filingsByType[type] = Stream.concat(others, Stream.of(filing)).toArray(Filing[]::new);
    return true;
  }

  /** It is an error to ask about an index that it does not serve. */
  int numberOf(Index index) {
    int id = index.id();
    return id < asked.length && isSame(asked[id], index) ? askedNumbers[id] : numberByName(index);
  }

  @SuppressWarnings("ReferenceEquality") // It only saves a look at the name.
  private static boolean isSame(Index one, Index other) {
    return one == other;
  }

  private int numberByName(Index index) {
    int id = index.id();
    if (id >= asked.length) {
      asked = Arrays.copyOf(asked, 2 * id + 1);
      askedNumbers = Arrays.copyOf(askedNumbers, 2 * id + 1);
    }
    askedNumbers[id] = requireNonNull(filings.get(index.name())).number;
    asked[id] = index;
    return askedNumbers[id];
  }

  /** Adds the next epochs to the segment that is given for so many rows, and returns that. */
  Segment file(Batch epochs, IntFunction<Segment> withRoomFor) {
    List<Event> events = epochs.events();
    Segment segment = withRoomFor.apply(count(events));
    long eventBytes = 0;
    for (int position = 0; position < events.size(); position++) {
      if (position % Prefetch.BUNCH == 0) {
        prefetch(events, position);
      }
      eventBytes += file(events.get(position), epochs.epoch(), position, segment);
    }
    Gap gap =
        epochs.end() == Batch.End.SEAL ? null : new Gap(node, epochs.epoch(), epochs.through());
    segment.end(epochs.epoch(), epochs.through(), gap, eventBytes);
    return segment;
  }

  /** How many events the busiest index had in the last epoch that it filed. */
  int busiest() {
    return busiest;
  }

  /** The most rows that some events can take. */
  private int count(List<Event> events) {
    int[] counts = new int[events.isEmpty() ? 0 : filingsByType.length];
    for (int i = 0; i < events.size(); i++) {
      int type = events.get(i).type();
      if (type >= 0 && type < counts.length) {
        counts[type]++;
      }
    }
    int rows = 0;
    busiest = 0;
    for (int type = 0; type < counts.length; type++) {
      if (counts[type] > 0 && filingsByType[type].length > 0) {
        rows += counts[type] * filingsByType[type].length;
        busiest = Math.max(busiest, counts[type]);
      }
    }
    return rows;
  }

  private Filing[] filingsOf(Event event) {
    int type = event.type();
    return type >= 0 && type < filingsByType.length ? filingsByType[type] : NO_FILINGS;
  }

  private void prefetch(List<Event> events, int from) {
    Prefetch.events(events, from);
    long sum = 0;
    for (int i = from; i < Math.min(from + Prefetch.BUNCH, events.size()); i++) {
      Event event = events.get(i);
      for (Filing filing : filingsOf(event)) {
        String text = filing.textSlot < 0 ? null : event.texts()[filing.textSlot];
        sum += text == null ? 0 : text.length();
      }
    }
    Prefetch.keep(sum);
  }

  /** Returns an estimate of the heap that keeping the event takes. */
  private long file(Event event, long epoch, int position, Segment segment) {
    boolean isKept = false;
    for (Filing filing : filingsOf(event)) {
      if (filing.index.key(event, digest)) {
        digest.finish();
        Event kept = filing.keepsEvents ? event : null;
        segment.add(digest.high(), (int) digest.low(), filing.number, position, kept);
        isKept |= filing.keepsEvents;
      }
    }
    // No ledger knows a digest, so none can tell which events are weighed.
    boolean isWeighed =
        isKept && HashCommon.mix(digest.high() + epoch + position) % WEIGHED_PART == 0;
    return isWeighed ? WEIGHED_PART * bytesOf(event) : 0;
  }

  private static long bytesOf(Event event) {
    long bytes = 56 + (long) Long.BYTES * event.words().length;
    for (String text : event.texts()) {
      bytes += text == null ? 4 : 48 + 2L * text.length();
    }
    return bytes;
  }
}
