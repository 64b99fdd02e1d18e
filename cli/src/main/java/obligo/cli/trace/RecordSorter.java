package obligo.cli.trace;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import obligo.formats.BatchBytes;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.EpochTimes;
import obligo.model.Event;
import obligo.model.Schema;
import obligo.sources.records.EarlierIds;
import obligo.sources.records.SourceRecord;

/**
 * Puts records that have ids in the order of their times and writers. A file that is newest first
 * waits here whole, so they are kept encoded.
 */
final class RecordSorter {
  /**
   * A record of a file.
   *
   * @param delayMs how far it is behind the latest one before it there
   */
  record Line(SourceRecord record, int node, int writer, long delayMs) {}

  private final EpochTimes times;
  private final BatchBytes codec;
  private final NavigableMap<Long, ByteWriter> byEpoch = new TreeMap<>();

  RecordSorter(EpochTimes times, Schema schema) {
    this.times = times;
    codec = BatchBytes.stored(schema);
  }

  void add(Line line) {
    SourceRecord record = line.record;
    SourceRecord.Id id = Objects.requireNonNull(record.id());
    ByteWriter out =
        byEpoch.computeIfAbsent(times.epochAt(record.timeMs()), _ -> new ByteWriter(64));
    out.writeVarint(record.timeNs());
    codec.writeEvent(Objects.requireNonNullElse(record.event(), Event.UNDECLARED), out);
    out.writeLong(id.high());
    out.writeZigzag(id.low());
    out.writeBool(record.changesState());
    out.writeBool(record.restates());
    out.writeVarint(line.node);
    out.writeVarint(line.writer);
    out.writeVarint(line.delayMs);
  }

  boolean hasAnyBefore(long epoch) {
    return byEpoch.lowerKey(epoch) != null;
  }

  /** Takes out those of the earliest epoch. Ties stay in the order in which they were added. */
  List<Line> takeAnEpoch() {
    var in = new ByteReader(byEpoch.pollFirstEntry().getValue().toByteArray());
    List<Line> lines = new ArrayList<>();
    while (in.hasMore()) {
      lines.add(new Line(readRecord(in), in.readInt(), in.readInt(), in.readVarint()));
    }
    lines.sort(
        Comparator.comparingLong((Line it) -> it.record.timeNs()).thenComparingInt(Line::writer));
    return lines;
  }

  private SourceRecord readRecord(ByteReader in) {
    long timeNs = in.readVarint();
    Event event = codec.readEvent(in);
    return new SourceRecord(
        timeNs,
        "",
        event.type() < 0 ? null : event,
        new SourceRecord.Id(in.readLong(), (int) in.readZigzag()),
        EarlierIds.NONE,
        in.readBool(),
        in.readBool(),
        SourceRecord.NO_NODE);
  }
}
