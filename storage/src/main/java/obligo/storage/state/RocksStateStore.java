package obligo.storage.state;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import obligo.engine.store.Changes;
import obligo.engine.store.Keys;
import obligo.engine.store.Row;
import obligo.engine.store.StateStore;
import obligo.engine.store.StoreClosed;
import obligo.engine.store.Table;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * A state store in a folder. A thread of its own writes commits, and keeps a {@link DigestFilter}
 * up to date. Before the first commit there is no folder, thread or native library.
 *
 * <p>After a failure to read or write, every call throws {@link UncheckedIOException}.
 */
public final class RocksStateStore implements StateStore, AutoCloseable {
  /** A commit waits for at most so many rows to be read into a new filter. */
  private static final int ROWS_A_TURN = 4096;

  private interface Task {
    void run() throws RocksDBException;
  }

  private final Path folder;
  private final Executor monitorThread;
  private final ExecutorService writer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("state-store").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private volatile @Nullable RocksTables tables;
  private volatile @Nullable UncheckedIOException failure;

  /** Null until the rows that the store was opened with have been read. */
  private volatile @Nullable DigestFilter filter;

  /** The filter that is being filled. Only the store's thread uses it. */
  private @Nullable DigestFilter nextFilter;

  private boolean isClosed;

  /** The folder's parent must exist. */
  public RocksStateStore(Path folder, Executor monitorThread) {
    this.folder = folder;
    this.monitorThread = monitorThread;
    if (!Files.notExists(folder)) {
      try {
        RocksTables opened = opened();
        inTurn(() -> refill(opened, 0));
      } catch (RocksDBException e) {
        throw fail(e);
      }
    }
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    try {
      RocksTables open = ifOpened();
      return open == null ? null : open.get(table, key);
    } catch (RocksDBException e) {
      throw fail(e);
    }
  }

  @Override
  public List<Row> scan(Table table, byte[] from, byte[] end, int limit) {
    try {
      RocksTables open = ifOpened();
      return open == null ? List.of() : open.scan(table, from, end, limit);
    } catch (RocksDBException e) {
      throw fail(e);
    }
  }

  @Override
  public boolean mayHave(long digest) {
    DigestFilter known = filter;
    return ifOpened() != null && (known == null || known.mayHave(digest));
  }

  @Override
  public void commit(Changes changes, Runnable whenSaved) {
    if (ifOpened() == null) {
      filter = new DigestFilter(0);
    }
    inTurn(
        () -> {
          RocksTables opened = opened();
          opened.write(changes);
          add(changes, filter);
          add(changes, nextFilter);
          monitorThread.execute(whenSaved);
          DigestFilter known = filter;
          if (nextFilter == null && known != null && known.isFull()) {
            refill(opened, 0);
          }
        });
  }

  /** For the monitor's thread. It waits for a commit that has begun. */
  @Override
  public void close() {
    isClosed = true;
    writer.close();
    RocksTables open = tables;
    if (open != null) {
      open.close();
    }
  }

  private @Nullable RocksTables ifOpened() {
    UncheckedIOException failed = failure;
    if (failed != null) {
      throw failed;
    } else if (isClosed) {
      throw new StoreClosed();
    }
    return tables;
  }

  private RocksTables opened() throws RocksDBException {
    RocksTables open = tables;
    if (open == null) {
      open = new RocksTables(folder);
      tables = open;
    }
    return open;
  }

  private static void add(Changes changes, @Nullable DigestFilter to) {
    changes.forEach(
        (table, key, value) -> {
          if (to != null && value != null && table.isByDigest()) {
            to.add(Keys.digestOf(key));
          }
        });
  }

  private void refill(RocksTables open, long leastRows) throws RocksDBException {
    nextFilter = new DigestFilter(Math.max(leastRows, open.estimateRows(Table.OBLIGATIONS)));
    fill(open, nextFilter, Keys.first());
  }

  private void fill(RocksTables open, DigestFilter next, byte[] from) throws RocksDBException {
    List<Row> rows = open.scan(Table.OBLIGATIONS, from, Keys.end(), ROWS_A_TURN);
    rows.forEach(row -> next.add(Keys.digestOf(row.key())));
    if (rows.size() == ROWS_A_TURN) {
      inTurn(() -> fill(open, next, Keys.after(rows.getLast().key())));
    } else if (next.isFull()) {
      refill(open, next.added()); // After many deletions the estimate is far too low.
    } else {
      filter = next;
      nextFilter = null;
    }
  }

  private void inTurn(Task task) {
    writer.execute(
        () -> {
          try {
            task.run();
          } catch (RocksDBException | RuntimeException | LinkageError e) {
            UncheckedIOException failed = fail(e);
            monitorThread.execute(
                () -> {
                  throw failed;
                });
          }
        });
  }

  private UncheckedIOException fail(Throwable cause) {
    String message = "The state store in " + folder + " has failed: " + cause.getMessage();
    var failed = new UncheckedIOException(message, new IOException(cause));
    failure = failed;
    return failed;
  }
}
