package obligo.cli.trace;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.Stream;
import obligo.cli.trace.RecordSorter.Line;
import obligo.model.Batch;
import obligo.model.EpochTimes;
import obligo.model.Schema;
import obligo.sources.SourceContext;
import obligo.sources.batches.Batcher;
import obligo.sources.batches.EpochLimits;
import obligo.sources.batches.SavedPosts;
import obligo.sources.records.RecordReader;
import obligo.sources.records.SourceRecord;
import obligo.sources.settings.Source;
import org.jspecify.annotations.Nullable;

/**
 * The batches of one source's nodes, as its files would give them if they were sorted. The files
 * are read side by side, and an epoch is sealed once none can hold more of it, so memory follows
 * their disorder and not their size.
 */
final class SourceTrace implements AutoCloseable {
  private static final int RECORDS_AT_A_TIME = 4096;
  private static final long MS_AT_A_TIME = 1000;

  private final Source source;
  private final EpochTimes times;
  private final long firstEpoch;
  private final long firstWhole;
  private final long statesUnknownBefore;
  private final Map<Integer, Long> gapsFromByNode = new HashMap<>();
  private final long endEpoch;

  /** For the first epoch of each, the first after it. They do not overlap. */
  private final NavigableMap<Long, Long> innerGaps = new TreeMap<>();

  private final List<Cursor> cursors = new ArrayList<>();
  private final Queue<Cursor> unfinished =
      new PriorityQueue<>(Comparator.comparingLong(Cursor::frontierMs));
  private final Map<Integer, Batcher> batchers = new HashMap<>();
  private final RecordSorter sorter;
  private final LatenessReport report;

  SourceTrace(Source source, Schema schema, List<RecordFile> files, CoveredEpochs covered) {
    this.source = source;
    this.times = source.times();
    this.firstWhole = covered.firstWhole();
    this.statesUnknownBefore = covered.statesUnknownBefore();
    this.firstEpoch = covered.offset().firstEpoch();
    for (int node : source.nodes()) {
      gapsFromByNode.put(node, covered.endOf(node));
    }
    this.endEpoch =
        files.stream()
            .mapToLong(file -> source.times().epochAt(file.latestMs()) + 1)
            .reduce(Collections.max(gapsFromByNode.values()), Math::max);
    for (int node : source.nodes()) {
      var context =
          new SourceContext(
              source,
              covered.firstBegun(),
              /* expectsHistory= */ true,
              schema,
              () -> schema,
              EpochLimits.NONE,
              SavedPosts.NONE,
              () -> Long.MAX_VALUE);
      batchers.put(node, new Batcher(context, firstEpoch));
    }
    // As in a cluster, the list of writers orders records of the same time. A writer's rotated
    // files follow each other.
    List<String> writers = source.timing().writers();
    files.stream()
        .sorted(
            Comparator.comparingInt(
                    (RecordFile file) ->
                        file.writerAmong(writers).map(writers::indexOf).orElse(writers.size()))
                .thenComparing(file -> file.seriesAmong(writers))
                .thenComparingLong(RecordFile::earliestMs)
                .thenComparingLong(RecordFile::latestMs))
        .forEachOrdered(file -> cursors.add(new Cursor(file, cursors.size())));
    unfinished.addAll(cursors);
    sorter = new RecordSorter(times, schema);
    List<MissingFile> missing = MissingFile.among(covered);
    report = new LatenessReport(covered, source, missing, Collections.min(gapsFromByNode.values()));
    Stream.concat(
            missing.stream().map(MissingFile::span),
            files.stream()
                .filter(file -> file.bad().count() > 0)
                .flatMap(file -> spansOfBadLines(file, files)))
        .sorted(Comparator.comparingLong(BadLines.Span::fromMs))
        .forEachOrdered(
            span -> addGap(times.epochAt(span.fromMs()), times.epochAt(span.untilMs()) + 1));
  }

  /** Beyond a file's edge, the neighbour of a bad line is in the same writer's rotated file. */
  private Stream<BadLines.Span> spansOfBadLines(RecordFile file, List<RecordFile> files) {
    List<String> writers = source.timing().writers();
    String series = file.seriesAmong(writers);
    List<RecordFile> others =
        files.stream()
            .filter(it -> !it.path().equals(file.path()) && it.seriesAmong(writers).equals(series))
            .toList();
    long marginMs = Math.max(file.disorderMs(), source.timing().latenessMs());
    return file.bad()
        .spans(
            others.stream()
                .filter(it -> it.earliestMs() < file.earliestMs())
                .mapToLong(RecordFile::latestMs)
                .filter(ms -> ms <= file.earliestMs() + marginMs)
                .max(),
            others.stream()
                .filter(it -> it.latestMs() > file.latestMs())
                .mapToLong(RecordFile::earliestMs)
                .filter(ms -> ms >= file.latestMs() - marginMs)
                .min(),
            marginMs);
  }

  /** None may begin before the last one. */
  private void addGap(long from, long before) {
    Map.Entry<Long, Long> last = innerGaps.lastEntry();
    innerGaps.merge(
        last != null && from <= last.getValue() ? last.getKey() : from, before, Math::max);
  }

  Iterator<Batch> batchesOf(int node) {
    Batcher batcher = Objects.requireNonNull(batchers.get(node));
    long gapsFrom = Objects.requireNonNull(gapsFromByNode.get(node));
    return Stream.generate(() -> nextBatches(batcher, gapsFrom))
        .takeWhile(batches -> !batches.isEmpty())
        .flatMap(List::stream)
        .iterator();
  }

  /** Of all that has been read. */
  String report() {
    return report.text();
  }

  private List<Batch> nextBatches(Batcher batcher, long gapsFrom) {
    while (!unfinished.isEmpty() && completeBefore() <= batcher.nextEpoch()) {
      Cursor slowest = unfinished.remove();
      if (slowest.readMore()) {
        unfinished.add(slowest);
      }
      while (sorter.hasAnyBefore(completeBefore())) {
        placeInOrder(sorter.takeAnEpoch());
      }
    }
    long next = batcher.nextEpoch();
    Map.Entry<Long, Long> gap = innerGaps.floorEntry(next);
    long gapsBefore =
        next >= gapsFrom
            ? endEpoch
            : Math.max(statesUnknownBefore, gap == null ? 0 : gap.getValue());
    long alikeBefore =
        next < gapsBefore
            ? gapsBefore
            : Math.min(gapsFrom, Objects.requireNonNullElse(innerGaps.higherKey(next), gapsFrom));
    List<Batch> batches =
        batcher.batchesBefore(Math.min(completeBefore(), alikeBefore), firstWhole, gapsBefore);
    if (!batches.isEmpty()) {
      batcher.sealed(batches);
    }
    return batches;
  }

  /** The earliest of equal records is kept, and its id expires by the records' own times. */
  private void placeInOrder(List<Line> lines) {
    for (List<Line> ofANode : lines.stream().collect(groupingBy(Line::node)).values()) {
      int from = 0;
      for (int end = 1; end <= ofANode.size(); end++) {
        Line first = ofANode.get(from);
        if (end == ofANode.size()
            || ofANode.get(end).writer() != first.writer()
            || stampMs(ofANode.get(end)) != stampMs(first)) {
          place(ofANode.subList(from, end), stampMs(first));
          from = end;
        }
      }
    }
  }

  private long stampMs(Line line) {
    return (line.record().timeMs() - times.startMs(firstEpoch)) / MS_AT_A_TIME * MS_AT_A_TIME;
  }

  /** They are all of one node and one writer. */
  private void place(List<Line> lines, long stampMs) {
    IdentityHashMap<SourceRecord, Long> delaysMs = new IdentityHashMap<>();
    lines.stream()
        .filter(line -> line.delayMs() > 0)
        .forEach(line -> delaysMs.put(line.record(), line.delayMs()));
    report.add(
        Objects.requireNonNull(batchers.get(lines.getFirst().node()))
            .place(
                lines.stream().map(Line::record).toList(),
                lines.getFirst().writer(),
                stampMs,
                fresh -> report.delayed(delaysMs.getOrDefault(fresh, 0L)))
            .counts());
  }

  /** A bad record that names none may be any node's. */
  private List<Integer> nodesOf(SourceRecord record) {
    if (batchers.containsKey(record.node())) {
      return List.of(record.node());
    }
    return record.flaw() == null ? source.nodes().subList(0, 1) : source.nodes();
  }

  private long completeBefore() {
    return unfinished.isEmpty() ? endEpoch : times.epochAt(unfinished.element().frontierMs());
  }

  @Override
  public void close() {
    cursors.forEach(Cursor::close);
  }

  /** A place in one file, which is open only while it is being read. */
  private final class Cursor {
    private final RecordFile file;
    private final int writer;
    private @Nullable RecordReader records;
    private long greatestMs;

    Cursor(RecordFile file, int writer) {
      this.file = file;
      this.writer = writer;
    }

    /** No record that is still to come is earlier. */
    long frontierMs() {
      return Math.max(file.earliestMs(), greatestMs - file.disorderMs());
    }

    /** Returns false at the end. */
    boolean readMore() {
      if (records == null) {
        records = RecordFile.open(file.path(), file.maker());
      }
      long beganMs = frontierMs();
      List<Line> withoutIds = new ArrayList<>();
      SourceRecord record;
      int count = 0;
      do {
        record = RecordFile.next(records, file.path());
        if (record == null) {
          close();
        } else if (record.timeNs() != SourceRecord.NO_TIME
            && times.epochAt(record.timeMs()) < firstEpoch) {
          report.leftOut();
        } else {
          report.read(record);
          greatestMs = Math.max(greatestMs, record.timeMs());
          for (int node : nodesOf(record)) {
            var line = new Line(record, node, writer, greatestMs - record.timeMs());
            if (record.id() == null || record.flaw() != null) {
              withoutIds.add(line);
            } else {
              sorter.add(line);
            }
          }
        }
      } while (record != null
          && ++count < RECORDS_AT_A_TIME
          && frontierMs() - beganMs < MS_AT_A_TIME);
      withoutIds.stream().collect(groupingBy(Line::node)).values().forEach(its -> place(its, 0));
      return record != null;
    }

    void close() {
      if (records != null) {
        records.close();
      }
    }
  }
}
