package obligo.storage.state;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Stream;
import obligo.formats.DurableFiles;
import obligo.state.Changes;
import obligo.state.Keys;
import obligo.state.Row;
import obligo.state.Table;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * One copy of a state store, with a {@link DigestFilter} in front. Before the first commit there is
 * no folder or native library. One thread changes it, and any may read or pin it.
 *
 * <p>It keeps no log of its own, so a crash takes it back to the last {@link #flush}, or to a later
 * commit. A call that fails throws, and never answers as if a row were absent.
 */
public final class StoreFolder implements AutoCloseable {
  /** A commit waits for at most so many rows to be read into a new filter. */
  private static final int ROWS_A_TURN = 16_384;

  private static final List<Table> BY_DIGEST =
      Stream.of(Table.values()).filter(Table::isByDigest).toList();

  /** A file fails its checksum, or does not fit the others. Opening it again would not help. */
  static final class Damaged extends IOException {
    Damaged(String message) {
      super(message);
    }
  }

  private interface Call<T> {
    T on(RocksTables tables) throws RocksDBException;
  }

  private final Path folder;

  /** Closing a RocksDB under a reader would end the process. */
  private final ReadWriteLock closing = new ReentrantReadWriteLock();

  private @Nullable RocksTables tables;
  private volatile boolean isOpen;
  private volatile CommitId last = CommitId.NONE;

  /** Null until the rows that the store was opened with have been read. */
  private volatile @Nullable DigestFilter filter;

  private @Nullable DigestFilter nextFilter;
  private int fillTable;
  private byte[] fillFrom = Keys.first();

  public StoreFolder(Path folder) {
    this.folder = folder;
  }

  public Path path() {
    return folder;
  }

  boolean isOpen() {
    return isOpen;
  }

  /** The last commit that it has, while it is open. */
  public CommitId last() {
    return last;
  }

  public void open() throws IOException {
    close();
    last = CommitId.NONE;
    filter = null;
    nextFilter = null;
    if (DurableFiles.exists(folder)) {
      openTables();
    }
    isOpen = true;
    if (tables != null) {
      beginFilter(0);
    }
  }

  public byte @Nullable [] get(Table table, byte[] key) throws IOException {
    return with(open -> Optional.ofNullable(open.get(table, key)), Optional.<byte[]>empty())
        .orElse(null);
  }

  public List<Row> scan(Table table, byte[] from, byte[] end, int limit) throws IOException {
    return with(open -> open.scan(table, from, end, limit), List.of());
  }

  /** One that is not open rules nothing out. */
  public boolean mayHave(long digest) {
    DigestFilter known = filter;
    return known == null ? last.number() > 0 || !isOpen : known.mayHave(digest);
  }

  /** Takes all of a commit, in the form of {@link Changes#toBytes}, or none. */
  public void apply(CommitId id, byte[] changes) throws IOException {
    if (tables == null) {
      openTables();
      filter = new DigestFilter(0);
    }
    with(
        open -> {
          open.write(id, changes, this::addToFilters);
          return true;
        },
        true);
    last = id;
    DigestFilter known = filter;
    if (nextFilter == null && known != null && known.isFull()) {
      beginFilter(0);
    }
  }

  /** Returns once the disk has every commit so far. */
  public void flush() throws IOException {
    with(
        open -> {
          open.flush();
          return true;
        },
        true);
  }

  /** Reads some more rows into a new filter, if one is being made. True if any are left. */
  public boolean fillFilter() throws IOException {
    DigestFilter next = nextFilter;
    if (next == null) {
      return false;
    }
    Table table = BY_DIGEST.get(fillTable);
    Optional<byte[]> rest =
        with(
            open -> Optional.ofNullable(open.digests(table, fillFrom, ROWS_A_TURN, next::add)),
            Optional.empty());
    if (rest.isPresent()) {
      fillFrom = rest.get();
    } else if (++fillTable < BY_DIGEST.size()) {
      fillFrom = Keys.first();
    } else if (next.isFull()) {
      // After many deletions the estimate is far too low.
      beginFilter(next.added());
    } else {
      filter = next;
      nextFilter = null;
    }
    return nextFilter != null;
  }

  /**
   * Makes a folder on the same disk with links to its files, as they are after some commit no
   * earlier than the last. False, with no folder, if it has had no commit.
   */
  public boolean pin(Path copy) throws IOException {
    return with(
        open -> {
          open.pin(copy);
          return true;
        },
        false);
  }

  /** Reads all of a copy, and returns its last commit if it is intact. */
  static CommitId verify(Path copy) throws IOException {
    try (var tables = new RocksTables(copy)) {
      tables.verify();
      return tables.lastCommit();
    } catch (RocksDBException e) {
      throw failure(copy, e);
    }
  }

  /** See {@link RocksTables#verifyFile(int)}. It does nothing while the store is closed. */
  long verifyFile(int turn) throws IOException {
    Lock lock = closing.readLock();
    lock.lock();
    try {
      return isOpen ? with(open -> open.verifyFile(turn), 0L) : 0;
    } finally {
      lock.unlock();
    }
  }

  /** Deletes all rows. A crash on the way leaves it as it was, or with no folder. */
  void empty() throws IOException {
    setAside();
    FileUtils.deleteFully(aside());
    open();
  }

  /** The same, but then it has those of a copy, whose files are durable. */
  void replaceWith(Path copy) throws IOException {
    setAside();
    Files.move(copy, folder, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.sync(folder.resolve(".."));
    FileUtils.deleteFully(aside());
    open();
  }

  @Override
  public void close() {
    Lock lock = closing.writeLock();
    lock.lock();
    try {
      isOpen = false;
      filter = null;
      if (tables != null) {
        tables.close();
        tables = null;
      }
    } finally {
      lock.unlock();
    }
  }

  Path aside() {
    return folder.resolveSibling(folder.getFileName() + "-replaced");
  }

  private void setAside() throws IOException {
    close();
    FileUtils.deleteFully(aside());
    if (DurableFiles.exists(folder)) {
      Files.move(folder, aside(), StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private void openTables() throws IOException {
    Lock lock = closing.writeLock();
    lock.lock();
    try {
      tables = new RocksTables(folder);
      last = tables.lastCommit();
    } catch (RocksDBException e) {
      throw failure(folder, e);
    } finally {
      lock.unlock();
    }
    DurableFiles.sync(folder.resolve(".."));
  }

  private void addToFilters(long digest) {
    DigestFilter known = filter;
    if (known != null) {
      known.add(digest);
    }
    if (nextFilter != null) {
      nextFilter.add(digest);
    }
  }

  private void beginFilter(long leastRows) throws IOException {
    nextFilter = new DigestFilter(Math.max(leastRows, with(RocksTables::estimateDigests, 0L)));
    fillTable = 0;
    fillFrom = Keys.first();
  }

  private <T> T with(Call<T> call, T ifEmpty) throws IOException {
    Lock lock = closing.readLock();
    lock.lock();
    try {
      if (!isOpen) {
        throw new IOException("the state store in " + folder + " is not open");
      }
      return tables == null ? ifEmpty : call.on(tables);
    } catch (RocksDBException e) {
      throw failure(folder, e);
    } finally {
      lock.unlock();
    }
  }

  private static IOException failure(Path folder, RocksDBException cause) {
    String what = "the state store in " + folder;
    return cause.getStatus() != null && cause.getStatus().getCode() == Status.Code.Corruption
        ? new Damaged(what + " is damaged: " + cause.getMessage())
        : new IOException(what + " has failed: " + cause.getMessage(), cause);
  }
}
