package obligo.monitor.settler;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.Prefetch;
import obligo.model.SavedEpochs;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.Probe;
import org.jspecify.annotations.Nullable;

/**
 * This node's past events, in segments of epochs. Those that a punctual owner can ask about stay in
 * memory; for an owner that is catching up, older ones are read back from the journal. Between
 * epochs, several shards may search it at once.
 */
final class History {
  private static final int SEGMENTS_IN_LOOK_BACK = 4;
  private static final int COLD_SEGMENTS = SEGMENTS_IN_LOOK_BACK + 4;
  private static final long NOT_PROBED = -1;

  private final SavedEpochs journal;
  private final long span;

  /** For each type, how many epochs stay in memory. */
  private final long[] keptEpochs;

  private final List<KeptFields> keptFields;

  /**
   * For each type, a little more than the last whole segment had, so that a column seldom grows.
   */
  private final int[] expectedRows;

  private final List<Long2ObjectLinkedOpenHashMap<Column>> warm = new ArrayList<>();
  private final Long2ObjectLinkedOpenHashMap<@Nullable Column[]> cold =
      new Long2ObjectLinkedOpenHashMap<>();
  private final long firstWarmSegment;
  private long next;
  private long eventsReadBack;

  /**
   * The histories, from {@code next} on, that the probes of these plans need. Types that are asked
   * about far back have long segments, and are kept apart so that the others need not. Those from
   * {@code before} that are just what is needed carry on, with what they have in memory.
   */
  static List<History> allFor(
      SavedEpochs journal, List<Plan> plans, int segmentEpochs, long next, List<History> before) {
    List<KeptFields> keptFields = keptFieldsFor(plans);
    int types = keptFields.size();
    long[] lookBack = new long[types];
    Arrays.fill(lookBack, NOT_PROBED);
    for (Plan plan : plans) {
      for (Probe probe : plan.probes()) {
        if (probe.target() instanceof Probe.Events events) {
          int type = events.index().eventType();
          lookBack[type] = Math.max(lookBack[type], Math.max(0, -probe.need().first()));
        }
      }
    }
    Map<Long, long[]> keptBySpan = new TreeMap<>();
    for (int type = 0; type < types; type++) {
      if (lookBack[type] != NOT_PROBED) {
        long span =
            Math.max(segmentEpochs, Long.highestOneBit(2 * lookBack[type] / SEGMENTS_IN_LOOK_BACK));
        long[] kept =
            keptBySpan.computeIfAbsent(
                span, _ -> LongStream.generate(() -> NOT_PROBED).limit(types).toArray());
        kept[type] = lookBack[type] + segmentEpochs;
      }
    }
    return keptBySpan.entrySet().stream()
        .map(
            kept ->
                before.stream()
                    .filter(old -> old.serves(kept.getKey(), kept.getValue(), keptFields))
                    .findAny()
                    .orElseGet(
                        () ->
                            new History(journal, kept.getKey(), kept.getValue(), keptFields, next)))
        .toList();
  }

  private static List<KeptFields> keptFieldsFor(List<Plan> plans) {
    List<EventType> types =
        plans.stream()
            .map(plan -> plan.version().ruleSet().schema().types())
            .max(Comparator.comparingInt(List::size))
            .orElseThrow();
    List<Set<Field>> tested = types.stream().<Set<Field>>map(_ -> new HashSet<>()).toList();
    for (Plan plan : plans) {
      for (Probe probe : plan.probes()) {
        if (probe.target() instanceof Probe.Events events) {
          Set<Field> fields = tested.get(events.index().eventType());
          fields.addAll(events.index().fields());
          events.otherTests().forEach(test -> fields.add(test.field()));
        }
      }
    }
    return types.stream().map(type -> KeptFields.of(type, tested.get(type.id()))).toList();
  }

  private boolean serves(long wantedSpan, long[] wantedEpochs, List<KeptFields> wanted) {
    return span == wantedSpan
        && keepsJust(wantedEpochs)
        && IntStream.range(0, wanted.size())
            .allMatch(type -> !keeps(type) || keptFields.get(type).covers(wanted.get(type)));
  }

  private History(
      SavedEpochs journal, long span, long[] keptEpochs, List<KeptFields> keptFields, long next) {
    this.keptFields = keptFields;
    this.journal = journal;
    this.span = span;
    this.keptEpochs = keptEpochs;
    this.next = next;
    expectedRows = new int[keptEpochs.length];
    firstWarmSegment = segmentOf(next);
    for (Column column : readBack(firstWarmSegment)) {
      warm.add(new Long2ObjectLinkedOpenHashMap<>());
      if (column != null) {
        warm.getLast().put(firstWarmSegment, column);
      }
    }
  }

  void append(Batch epoch) {
    long segment = segmentOf(epoch.epoch());
    @Nullable Column[] columns = new Column[keptEpochs.length];
    for (int type = 0; type < columns.length; type++) {
      columns[type] = warm.get(type).get(segment);
    }
    sort(epoch, columns);
    next = epoch.through() + 1;
    for (int type = 0; type < columns.length; type++) {
      var segments = warm.get(type);
      Column column = columns[type];
      if (column != null) {
        segments.put(segment, column);
      }
      if (segment != segmentOf(next)) {
        expectedRows[type] = column == null ? 0 : column.size() + column.size() / 8;
      }
      while (!segments.isEmpty() && !isWarm(type, segments.firstLongKey())) {
        segments.removeFirst();
      }
    }
    if (segment != segmentOf(next) && !cold.isEmpty()) {
      cold.removeFirst(); // So that memory comes back once everybody has caught up.
    }
  }

  /** Tasks that index an epoch's events, which the next search would otherwise stop to do. */
  List<Runnable> indexing(long epoch) {
    return warm.stream()
        .map(segments -> segments.get(segmentOf(epoch)))
        .filter(Objects::nonNull)
        .<Runnable>map(column -> column::index)
        .toList();
  }

  boolean holds(Probe probe) {
    return probe.target() instanceof Probe.Events events && keeps(events.index().eventType());
  }

  /** A journal may hold events of a type that a version still to come declares. */
  private boolean keeps(int type) {
    return type >= 0 && type < keptEpochs.length && keptEpochs[type] != NOT_PROBED;
  }

  private boolean keepsJust(long[] epochs) {
    return IntStream.range(0, epochs.length)
        .allMatch(type -> epochs[type] == (keeps(type) ? keptEpochs[type] : NOT_PROBED));
  }

  long segmentOf(long epoch) {
    return epoch / span;
  }

  boolean overlaps(long segment, long first, long last) {
    return first < (segment + 1) * span && last >= segment * span;
  }

  private boolean isWarm(int type, long segment) {
    return segment >= firstWarmSegment && (segment + 1) * span + keptEpochs[type] > next;
  }

  /** Null if the segment has no event of this type. */
  @Nullable Column column(int type, long segment) {
    return isWarm(type, segment) ? warm.get(type).get(segment) : coldColumn(type, segment);
  }

  private synchronized @Nullable Column coldColumn(int type, long segment) {
    @Nullable Column[] columns = cold.getAndMoveToLast(segment);
    if (columns == null) {
      columns = readBack(segment);
      cold.put(segment, columns);
      if (cold.size() > COLD_SEGMENTS) {
        cold.removeFirst();
      }
    }
    return columns[type];
  }

  /** How many events have been read from the journal since the last call. */
  synchronized long takeEventsReadBack() {
    long events = eventsReadBack;
    eventsReadBack = 0;
    return events;
  }

  private @Nullable Column[] readBack(long segment) {
    @Nullable Column[] columns = new Column[keptEpochs.length];
    long epoch = Math.max(segment * span, journal.first());
    while (epoch < Math.min((segment + 1) * span, next)) {
      Batch batch = journal.read(epoch);
      sort(batch, columns);
      eventsReadBack += batch.events().size();
      epoch = batch.through() + 1;
    }
    return columns;
  }

  private void sort(Batch epoch, @Nullable Column[] columns) {
    List<Event> events = epoch.events();
    for (int i = 0; i < events.size(); i++) {
      if (i % Prefetch.BUNCH == 0) {
        Prefetch.events(events, i);
      }
      Event event = events.get(i);
      int type = event.type();
      if (keeps(type)) {
        Column column = columns[type];
        if (column == null) {
          column = new Column(keptFields.get(type), expectedRows[type]);
          columns[type] = column;
        }
        column.add(event);
      }
    }
    for (Column column : columns) {
      if (column != null) {
        column.end(epoch.epoch());
      }
    }
  }
}
