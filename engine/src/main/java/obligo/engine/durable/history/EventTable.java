package obligo.engine.durable.history;

import java.util.List;
import obligo.engine.durable.rows.Progress;
import obligo.engine.durable.rows.SharedValues;
import obligo.formats.BatchBytes;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Event;
import obligo.planner.Index;
import obligo.protocol.KeyDigest;
import obligo.protocol.Obligations;
import obligo.state.Keys;
import obligo.state.Row;
import obligo.state.Table;
import obligo.state.Tables;

/**
 * A node's own events, by their keys in the indexes that long look-backs read.
 *
 * <pre>
 * key   = digest (12 bytes) index epoch position
 * value = [event]      none if no rule reads its fields, or if it is among the {@link SharedValues}
 * </pre>
 */
final class EventTable {
  private static final int ROWS_A_READ = 256;
  private static final byte[] NO_EVENT = {};

  /** Takes the events of a key in their order, and returns whether it wants more. */
  interface Visitor {
    boolean accept(Row row, long epoch, int position);
  }

  private final Tables tables;
  private final SharedValues<Event> large;
  private byte[] sweepFrom = Keys.first();

  EventTable(Tables tables) {
    this.tables = tables;
    large = new SharedValues<>(tables, Progress.EVENT);
  }

  /** The digest has been given the event's key. */
  static byte[] keyOf(Index index, int number, KeyDigest digest, long epoch, int position) {
    ByteWriter key = keyOf(maskOf(index) ^ digest.high(), digest.low(), number, epoch);
    Keys.writeNumber(key, position);
    return key.toByteArray();
  }

  /** Adds a row that says only that there was an event. */
  void add(byte[] key) {
    tables.put(Table.EVENTS, key, NO_EVENT);
  }

  void add(byte[] key, Event event, BatchBytes codec) {
    if (SharedValues.areLarge(event.texts())) {
      large.addUser(nameIn(key), out -> codec.writeEvent(event, out), Table.EVENTS, key);
      add(key);
    } else {
      var out = new ByteWriter();
      codec.writeEvent(event, out);
      tables.put(Table.EVENTS, key, out.toByteArray());
    }
  }

  /** For a row that was added with its event. */
  Event eventOf(Row row, BatchBytes codec) {
    return row.value().length == 0
        ? large.get(nameIn(row.key()), codec::readEvent)
        : codec.readEvent(new ByteReader(row.value()));
  }

  private static byte[] nameIn(byte[] key) {
    var in = new ByteReader(key);
    in.skip(Keys.DIGEST_BYTES);
    var _ = Keys.readNumber(in);
    return in.readRaw(in.remaining());
  }

  /** Visits the events of an obligation's key in these epochs. Returns the work done. */
  int find(
      Index index, int number, Obligations rows, int row, long from, long to, Visitor visitor) {
    long high = maskOf(index) ^ rows.keyHigh(row);
    if (!tables.mayHave(Table.EVENTS, high)) {
      return 0;
    }
    byte[] next = keyOf(high, rows.keyLow(row), number, from).toByteArray();
    byte[] end = keyOf(high, rows.keyLow(row), number, to + 1).toByteArray();
    int work = 1;
    for (int limit = rows.needsAny(row) ? 1 : ROWS_A_READ; ; limit = ROWS_A_READ) {
      List<Row> found = tables.scan(Table.EVENTS, next, end, limit);
      work += found.size() + tables.takeRowsWaited();
      for (Row each : found) {
        ByteReader key = afterDigest(each);
        var _ = Keys.readNumber(key);
        if (!visitor.accept(each, Keys.readNumber(key), (int) Keys.readNumber(key))) {
          return work;
        }
      }
      if (found.size() < limit) {
        return work;
      }
      next = Keys.after(found.getLast().key());
    }
  }

  /** Whether the next rows to be swept are the first. */
  boolean beginsASweep() {
    return sweepFrom.length == 0;
  }

  /** Reads the next rows in turn, and deletes those before an epoch. Returns how many it read. */
  int sweep(long before, int limit) {
    List<Row> rows = tables.scanSaved(Table.EVENTS, sweepFrom, Keys.end(), limit);
    boolean mayBeLarge = !large.isEmpty();
    for (Row row : rows) {
      ByteReader key = afterDigest(row);
      var _ = Keys.readNumber(key);
      if (Keys.readNumber(key) < before) {
        tables.delete(Table.EVENTS, row.key());
        if (mayBeLarge && row.value().length == 0) {
          large.removeUser(nameIn(row.key()), Table.EVENTS, row.key());
        }
      }
    }
    sweepFrom = rows.size() < limit ? Keys.first() : Keys.after(rows.getLast().key());
    return rows.size();
  }

  /** Unlike an obligation's, since one filter serves both tables. */
  private static long maskOf(Index index) {
    return ~index.name().high();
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
