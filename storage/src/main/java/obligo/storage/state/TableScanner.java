package obligo.storage.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import obligo.state.Keys;
import obligo.state.Row;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;

/**
 * Reads ranges of one table, at a cost that follows the rows that it returns. RocksDB steps over
 * each deleted row until a compaction drops it, which may never come. So a long run of those is
 * walked once, and is then remembered as a range with no row.
 *
 * <p>Any thread may scan. The writer must tell it of each key that it has put, after the write and
 * before it says that the write is done. Until then a scan may miss that row.
 */
final class TableScanner {
  /** To step over so many deleted rows costs about as much as to seek past them. */
  private static final int SHORT_RUN = 128;

  private static final int WITHOUT_LIMIT = 0;

  /** With more it forgets them all, which costs one more walk of each. */
  private static final int MOST_RUNS = 8192;

  private final RocksDB db;
  private final ColumnFamilyHandle family;
  private final boolean isByDigest;

  /** Disjoint ranges that have no row, as their first keys and their ends. */
  private final NavigableMap<byte[], byte[]> runs = new TreeMap<>(Keys.ORDER);

  TableScanner(RocksDB db, ColumnFamilyHandle family, boolean isByDigest) {
    this.db = db;
    this.family = family;
    this.isByDigest = isByDigest;
  }

  List<Row> scan(byte[] from, byte[] end, int limit) throws RocksDBException {
    List<Row> rows = new ArrayList<>();
    for (byte[] next = from; !read(next, end, limit, SHORT_RUN, rows); ) {
      next = passRun(rows.isEmpty() ? next : later(next, Keys.after(rows.getLast().key())), end);
    }
    return rows;
  }

  /** Adds rows until there are so many. False if it gave up at more deleted ones than these. */
  private boolean read(byte[] from, byte[] end, int limit, int mostDeleted, List<Row> rows)
      throws RocksDBException {
    if (Keys.ORDER.compare(from, end) >= 0) {
      return true;
    }
    boolean isOfOneDigest = isByDigest && Arrays.mismatch(from, end) >= Long.BYTES;
    try (var bound = new Slice(end);
        var options = new ReadOptions();
        RocksIterator at =
            db.newIterator(
                family,
                options
                    .setIterateUpperBound(bound)
                    .setTotalOrderSeek(!isOfOneDigest)
                    .setMaxSkippableInternalKeys(mostDeleted))) {
      for (at.seek(from); at.isValid(); at.next()) {
        rows.add(new Row(at.key(), at.value()));
        if (rows.size() == limit) {
          break; // The next row may lie beyond many that are deleted.
        }
      }
      at.status();
      return true;
    } catch (RocksDBException e) {
      if (mostDeleted == WITHOUT_LIMIT || !isIncomplete(e.getStatus())) {
        throw e;
      }
      return false;
    }
  }

  private static boolean isIncomplete(@Nullable Status status) {
    return status != null && status.getCode() == Status.Code.Incomplete;
  }

  /** Returns the key of the first row from here on, or else the end. It remembers the way there. */
  private synchronized byte[] passRun(byte[] from, byte[] end) throws RocksDBException {
    Map.Entry<byte[], byte[]> around = runAround(from);
    byte[] first = around == null ? from : around.getKey();
    byte[] next = from;
    List<Row> found = new ArrayList<>(1);
    while (found.isEmpty() && Keys.ORDER.compare(next, end) < 0) {
      Map.Entry<byte[], byte[]> known = runAround(next);
      if (known == null) {
        byte[] nextRun = runs.higherKey(next);
        byte[] stop = nextRun == null || Keys.ORDER.compare(end, nextRun) < 0 ? end : nextRun;
        var _ = read(next, stop, 1, WITHOUT_LIMIT, found);
        next = found.isEmpty() ? stop : found.getFirst().key();
      } else {
        next = known.getValue();
        runs.remove(known.getKey());
      }
    }
    remember(first, next);
    return next;
  }

  synchronized boolean knowsRuns() {
    return !runs.isEmpty();
  }

  /** Divides the run that a new row lies in, and keeps the parts that are still long. */
  synchronized void notePut(byte[] key) throws RocksDBException {
    Map.Entry<byte[], byte[]> run = runAround(key);
    if (run != null) {
      runs.remove(run.getKey());
      rememberIfLong(run.getKey(), key);
      rememberIfLong(Keys.after(key), run.getValue());
    }
  }

  /** A row that it meets is another of the same write, which will divide it in turn. */
  private void rememberIfLong(byte[] from, byte[] end) throws RocksDBException {
    List<Row> met = new ArrayList<>(1);
    if (!read(from, end, 1, SHORT_RUN, met) || !met.isEmpty()) {
      remember(from, end);
    }
  }

  private void remember(byte[] from, byte[] end) {
    if (runs.size() >= MOST_RUNS) {
      runs.clear();
    }
    if (Keys.ORDER.compare(from, end) < 0) {
      runs.put(from.clone(), end.clone());
    }
  }

  private Map.@Nullable Entry<byte[], byte[]> runAround(byte[] key) {
    Map.Entry<byte[], byte[]> run = runs.floorEntry(key);
    return run != null && Keys.ORDER.compare(key, run.getValue()) < 0 ? run : null;
  }

  private static byte[] later(byte[] one, byte[] other) {
    return Keys.ORDER.compare(one, other) < 0 ? other : one;
  }
}
