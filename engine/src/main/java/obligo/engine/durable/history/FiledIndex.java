package obligo.engine.durable.history;

import obligo.engine.durable.rows.GapRanges;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/** How much of the journal the {@link EventTable} has under one index. */
public final class FiledIndex {
  /** Its number in the store. */
  final int number;

  /** The first epoch that has not been filed. */
  public long next;

  /** The journal's gaps before that, and the epochs whose rows may have been deleted. */
  public final GapRanges unknown;

  private long written;

  public FiledIndex(int number) {
    this(number, 0, new GapRanges());
  }

  private FiledIndex(int number, long next, GapRanges unknown) {
    this.number = number;
    this.next = next;
    this.unknown = unknown;
    written = next;
  }

  public static FiledIndex read(ByteReader in, int number) {
    return new FiledIndex(number, in.readVarint(), GapRanges.read(in));
  }

  public void write(ByteWriter out) {
    out.writeVarint(next);
    unknown.write(out);
    written = next;
  }

  long epochsUnwritten() {
    return next - written;
  }
}
