package obligo.engine.durable;

import java.nio.ByteBuffer;
import java.util.List;
import obligo.engine.store.Keys;
import obligo.engine.store.Row;
import obligo.engine.store.Table;
import obligo.engine.store.Tables;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.planner.Index;
import obligo.protocol.KeyDigest;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;

/**
 * A node's own events, by their keys in the indexes that long look-backs read.
 *
 * <pre>
 * key   = digest (12 bytes) index epoch position
 * value = event
 * </pre>
 */
final class EventTable {
  private static final int ROWS_A_READ = 256;

  /** Takes the events of a key in their order, and returns whether it wants more. */
  interface Visitor {
    /** See {@link Matches#witness}. */
    boolean accept(byte[] event, long epoch, int position, long witness);
  }

  private final Tables tables;
  private byte[] sweepFrom = Keys.first();

  EventTable(Tables tables) {
    this.tables = tables;
  }

  /** The digest has been given the event's key. */
  void add(Index index, int number, KeyDigest digest, long epoch, int position, byte[] event) {
    ByteWriter key = keyOf(maskOf(index) ^ digest.high(), digest.low(), number, epoch);
    Keys.writeNumber(key, position);
    tables.put(Table.EVENTS, key.toByteArray(), event);
  }

  /**
   * Visits the events of an obligation's key, or prefix, in these epochs. Returns the work done.
   */
  int find(
      Index index, int number, Obligations rows, int row, long from, long to, Visitor visitor) {
    long high = maskOf(index) ^ rows.keyHigh(row);
    boolean isWhole = rows.prefixBits(row) == 0;
    if (isWhole && !tables.mayHave(high)) {
      return 0;
    }
    long rest = -1L >>> rows.prefixBits(row);
    byte[] next =
        isWhole
            ? keyOf(high, rows.keyLow(row), number, from).toByteArray()
            : Keys.ofDigest(high & ~rest, 0);
    byte[] end =
        isWhole
            ? keyOf(high, rows.keyLow(row), number, to + 1).toByteArray()
            : Keys.endOf(Keys.ofDigest(high | rest, -1));
    int work = 1;
    for (int limit = rows.needsAny(row) ? 1 : ROWS_A_READ; ; limit = ROWS_A_READ) {
      List<Row> found = tables.scan(Table.EVENTS, next, end, limit);
      work += found.size();
      for (Row each : found) {
        ByteReader key = afterDigest(each);
        boolean isOfTheIndex = Keys.readNumber(key) == number;
        long epoch = Keys.readNumber(key);
        long witness = isWhole ? Matches.NO_WITNESS : witnessOf(each, index);
        if (isOfTheIndex
            && from <= epoch
            && epoch <= to
            && !visitor.accept(each.value(), epoch, (int) Keys.readNumber(key), witness)) {
          return work;
        }
      }
      if (found.size() < limit) {
        return work;
      }
      next = Keys.after(found.getLast().key());
    }
  }

  /** Reads the next rows in turn, and deletes those before an epoch. Returns how many it read. */
  int sweep(long before, int limit) {
    List<Row> rows = tables.scan(Table.EVENTS, sweepFrom, Keys.end(), limit);
    for (Row row : rows) {
      ByteReader key = afterDigest(row);
      var _ = Keys.readNumber(key);
      if (Keys.readNumber(key) < before) {
        tables.delete(Table.EVENTS, row.key());
      }
    }
    sweepFrom = rows.size() < limit ? Keys.first() : Keys.after(rows.getLast().key());
    return rows.size();
  }

  /** Unlike an obligation's, since one filter serves both tables. */
  private static long maskOf(Index index) {
    return ~index.name().high();
  }

  private static long witnessOf(Row row, Index index) {
    ByteBuffer digest = ByteBuffer.wrap(row.key());
    return Matches.witnessOf(digest.getLong() ^ maskOf(index), digest.getInt());
  }

  private static ByteWriter keyOf(long high, long low, int number, long epoch) {
    var key = new ByteWriter(3 * Keys.DIGEST_BYTES);
    key.writeRaw(Keys.ofDigest(high, (int) low), 0, Keys.DIGEST_BYTES);
    Keys.writeNumber(key, number);
    Keys.writeNumber(key, epoch);
    return key;
  }

  private static ByteReader afterDigest(Row row) {
    var key = new ByteReader(row.key());
    key.skip(Keys.DIGEST_BYTES);
    return key;
  }
}
