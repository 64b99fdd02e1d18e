package obligo.engine.durable.history;

import obligo.engine.durable.rows.GapRanges;
import obligo.engine.durable.rows.Progress;
import obligo.engine.durable.rows.StoredGaps;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.state.Tables;

/** How much of the journal the {@link EventTable} has under one index. */
public final class FiledIndex {
  /** Its number in the store. */
  final int number;

  /** The first epoch that has not been filed. */
  public long next;

  /** The journal's gaps before that, and the epochs whose rows may have been deleted. */
  public final StoredGaps unknown;

  private long written;

  public FiledIndex(Tables tables, int number) {
    this.number = number;
    unknown = new StoredGaps(tables, Progress.UNFILED.beginKey(number).toByteArray());
    Progress.UNFILED.forEachUnder(tables, number, unknown::load);
  }

  public static FiledIndex read(Tables tables, ByteReader in, int number) {
    var index = new FiledIndex(tables, number);
    index.next = in.readVarint();
    index.written = index.next;
    GapRanges.readList(in).forEach(index.unknown::add);
    return index;
  }

  public void write(ByteWriter out) {
    out.writeVarint(next);
    out.writeVarint(0); // Its list of gaps is empty, since those have their own rows.
    written = next;
  }

  long epochsUnwritten() {
    return next - written;
  }
}
