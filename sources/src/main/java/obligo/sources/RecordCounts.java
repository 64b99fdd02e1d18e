package obligo.sources;

import java.util.stream.LongStream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * What became of some records.
 *
 * @param late those of the saved events whose own epochs had been sealed
 * @param passedOver those whose types are not declared
 */
public record RecordCounts(long saved, long late, long repeated, long passedOver) {
  public static final RecordCounts NONE = new RecordCounts(0, 0, 0, 0);

  public RecordCounts plus(RecordCounts more) {
    return new RecordCounts(
        saved + more.saved,
        late + more.late,
        repeated + more.repeated,
        passedOver + more.passedOver);
  }

  void write(ByteWriter out) {
    LongStream.of(saved, late, repeated, passedOver).forEach(out::writeVarint);
  }

  static RecordCounts read(ByteReader in) {
    return new RecordCounts(in.readVarint(), in.readVarint(), in.readVarint(), in.readVarint());
  }
}
