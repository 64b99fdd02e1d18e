package obligo.sources.batches;

import java.util.List;
import java.util.stream.LongStream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.sources.records.SourceRecord;
import org.jspecify.annotations.Nullable;

/**
 * What became of some records.
 *
 * @param late those of the saved events whose own epochs had been sealed
 * @param passedOver those that give no declared event
 * @param bad null if none has left a gap
 */
public record RecordCounts(
    long saved, long late, long repeated, long passedOver, @Nullable Bad bad) {
  /** How many records were bad, and what was wrong with the last. */
  public record Bad(long count, String last) {
    /** That of the source's saved position, where the other counts have a fixed place. */
    public static final int TAG = 14;

    static @Nullable Bad among(List<SourceRecord> records) {
      Bad all = null;
      for (SourceRecord record : records) {
        all = record.flaw() == null ? all : sum(all, new Bad(1, record.flaw()));
      }
      return all;
    }

    private static @Nullable Bad sum(@Nullable Bad earlier, @Nullable Bad later) {
      if (earlier == null || later == null) {
        return later == null ? earlier : later;
      }
      return new Bad(earlier.count + later.count, later.last);
    }

    public void write(ByteWriter out) {
      out.writeVarint(count);
      out.writeText(last);
    }

    public static Bad read(ByteReader in) {
      return new Bad(in.readVarint(), in.readText());
    }
  }

  public static final RecordCounts NONE = new RecordCounts(0, 0, 0, 0);

  public RecordCounts(long saved, long late, long repeated, long passedOver) {
    this(saved, late, repeated, passedOver, null);
  }

  public RecordCounts withBad(@Nullable Bad others) {
    return new RecordCounts(saved, late, repeated, passedOver, others);
  }

  public RecordCounts plus(RecordCounts more) {
    return new RecordCounts(
        saved + more.saved,
        late + more.late,
        repeated + more.repeated,
        passedOver + more.passedOver,
        Bad.sum(bad, more.bad));
  }

  public void write(ByteWriter out) {
    LongStream.of(saved, late, repeated, passedOver).forEach(out::writeVarint);
  }

  public static RecordCounts read(ByteReader in) {
    return new RecordCounts(in.readVarint(), in.readVarint(), in.readVarint(), in.readVarint());
  }
}
