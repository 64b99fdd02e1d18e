package obligo.cli.trace;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;
import obligo.model.Batch;
import obligo.model.EpochTimes;
import obligo.model.Schema;
import obligo.sources.Batcher;
import obligo.sources.EpochLimits;
import obligo.sources.RecordReader;
import obligo.sources.SavedPosts;
import obligo.sources.Source;
import obligo.sources.SourceContext;
import obligo.sources.SourceRecord;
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
  private final Map<Integer, Long> gapsFromByNode = new HashMap<>();
  private final long endEpoch;
  private final List<Cursor> cursors = new ArrayList<>();
  private final Queue<Cursor> unfinished =
      new PriorityQueue<>(Comparator.comparingLong(Cursor::frontierMs));
  private final Map<Integer, Batcher> batchers = new HashMap<>();
  private final LatenessReport report;

  SourceTrace(Source source, Schema schema, List<RecordFile> files, CoveredEpochs covered) {
    this.source = source;
    this.times = source.times();
    this.firstWhole = covered.firstWhole();
    this.firstEpoch = covered.offset().firstEpoch();
    for (int node : source.nodes()) {
      gapsFromByNode.put(node, covered.endOf(node, source.timing().writers(), files));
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
              schema,
              () -> schema,
              EpochLimits.NONE,
              SavedPosts.NONE,
              () -> Long.MAX_VALUE);
      batchers.put(node, new Batcher(context, firstEpoch));
    }
    // As in a cluster, the list of writers orders records of the same time.
    List<String> writers = source.timing().writers();
    for (RecordFile file : files) {
      int listed = writers.indexOf(file.writer());
      cursors.add(new Cursor(file, listed >= 0 ? listed : writers.size() + cursors.size()));
    }
    unfinished.addAll(cursors);
    report = new LatenessReport(source, files);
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
    }
    List<Batch> batches =
        batcher.nextEpoch() < gapsFrom
            ? batcher.batchesBefore(Math.min(completeBefore(), gapsFrom), firstWhole, 0)
            : batcher.batchesBefore(completeBefore(), firstWhole, endEpoch);
    if (!batches.isEmpty()) {
      batcher.sealed(batches);
    }
    return batches;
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

    /**
     * The record that ended the last reading by its time. It waits until the other files have come
     * as far, so that its id is kept from its own time on.
     */
    private @Nullable SourceRecord readAhead;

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
      Map<Integer, List<SourceRecord>> byNode = new HashMap<>();
      IdentityHashMap<SourceRecord, Long> delaysMs = new IdentityHashMap<>();
      SourceRecord record;
      int count = 0;
      do {
        record = readAhead != null ? readAhead : RecordFile.next(records, file.path());
        readAhead = null;
        if (record == null) {
          close();
        } else if (record.timeNs() != SourceRecord.NO_TIME
            && times.epochAt(record.timeMs()) < firstEpoch) {
          report.leftOut();
        } else if (record.timeMs() - file.disorderMs() - beganMs >= MS_AT_A_TIME) {
          greatestMs = record.timeMs();
          readAhead = record;
        } else {
          report.read(record);
          if (record.timeMs() < greatestMs) {
            delaysMs.put(record, greatestMs - record.timeMs());
          }
          greatestMs = Math.max(greatestMs, record.timeMs());
          int node =
              batchers.containsKey(record.node()) ? record.node() : source.nodes().getFirst();
          byNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(record);
        }
      } while (record != null && ++count < RECORDS_AT_A_TIME && readAhead == null);

      long stampMs = Math.max(0, beganMs - times.startMs(firstEpoch));
      byNode.forEach(
          (node, its) ->
              report.add(
                  Objects.requireNonNull(batchers.get(node))
                      .place(
                          its,
                          writer,
                          stampMs,
                          fresh -> report.delayed(delaysMs.getOrDefault(fresh, 0L)))
                      .counts()));
      return record != null;
    }

    void close() {
      if (records != null) {
        records.close();
      }
    }
  }
}
