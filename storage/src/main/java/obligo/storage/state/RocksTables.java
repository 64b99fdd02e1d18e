package obligo.storage.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.state.Changes;
import obligo.state.Keys;
import obligo.state.Row;
import obligo.state.Table;
import obligo.storage.NativeLibraries;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileReader;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteBufferManager;
import org.rocksdb.WriteOptions;

/**
 * An open RocksDB with a column family for each table. Its native memory is the cache, which holds
 * the files' indexes too, and the write buffers. All stores of a process share one bound for each.
 *
 * <pre>
 * the one row of the default family = header commit
 * </pre>
 */
final class RocksTables implements AutoCloseable {
  private static final long CACHE_BYTES = 128 << 20;
  private static final int CACHE_SHARD_BITS = 2;
  private static final long WRITE_BUFFER_BYTES = 32 << 20;
  private static final double FILTERS_PART_OF_A_BUFFER = 0.03;

  private static final long ALL_WRITE_BUFFERS_BYTES = 192 << 20;
  private static final int MOST_OPEN_FILES = 512;
  private static final byte[] LAST_COMMIT = {};

  /** Made at the first use, and never closed. */
  private static final class Shared {
    /** The write buffers are charged to it. */
    static final Cache CACHE =
        new LRUCache(CACHE_BYTES + ALL_WRITE_BUFFERS_BYTES, CACHE_SHARD_BITS, false, 0.5);

    static final WriteBufferManager BUFFERS =
        new WriteBufferManager(ALL_WRITE_BUFFERS_BYTES, CACHE);
  }

  /** In the order of their making. */
  private final List<AbstractNativeReference> owned = new ArrayList<>();

  private final List<ColumnFamilyHandle> families = new ArrayList<>();
  private final List<TableScanner> scanners = new ArrayList<>();
  private final RocksDB db;
  private final WriteOptions unlogged;

  RocksTables(Path folder) throws RocksDBException, IOException {
    this(folder, RocksDB::open);
  }

  RocksTables(Path folder, Opener opener) throws RocksDBException, IOException {
    String name = NativeLibraries.nameOf(folder);
    RocksLibrary.load(folder.resolveSibling("."));
    Cache cache = Shared.CACHE;
    try {
      List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
      for (Table table : Table.values()) {
        descriptors.add(
            new ColumnFamilyDescriptor(table.name().getBytes(UTF_8), optionsOf(table, cache)));
      }
      descriptors.add(
          new ColumnFamilyDescriptor(
              RocksDB.DEFAULT_COLUMN_FAMILY, optionsOf(Table.PROGRESS, cache)));
      DBOptions options =
          own(new DBOptions())
              .setCreateIfMissing(true)
              .setCreateMissingColumnFamilies(true)
              .setWriteBufferManager(Shared.BUFFERS)
              // With no log, only this keeps the tables at one commit.
              .setAtomicFlush(true)
              .setMaxOpenFiles(MOST_OPEN_FILES)
              .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
              .setKeepLogFileNum(2);
      db = own(opener.open(options, name, descriptors, families));
      owned.addAll(families);
      for (Table table : Table.values()) {
        scanners.add(new TableScanner(db, familyOf(table), table.isByDigest()));
      }
      unlogged = own(new WriteOptions()).setDisableWAL(true);
      unlogged.setMemtableInsertHintPerBatch(true);
    } catch (RocksDBException e) {
      close();
      throw e;
    }
  }

  /**
   * Most rows lie in the last level, and most reads find theirs. So only the smaller levels have
   * filters, which lead a read past them.
   */
  private ColumnFamilyOptions optionsOf(Table table, Cache cache) {
    ColumnFamilyOptions options =
        own(new ColumnFamilyOptions())
            .setWriteBufferSize(WRITE_BUFFER_BYTES)
            .setOptimizeFiltersForHits(true)
            .setMemtablePrefixBloomSizeRatio(FILTERS_PART_OF_A_BUFFER)
            .setMemtableWholeKeyFiltering(!table.isByDigest())
            .setTableFormatConfig(
                new BlockBasedTableConfig()
                    .setBlockCache(cache)
                    .setFilterPolicy(own(new BloomFilter()))
                    .setWholeKeyFiltering(!table.isByDigest())
                    .setCacheIndexAndFilterBlocks(true)
                    .setPinL0FilterAndIndexBlocksInCache(true));
    return table.isByDigest()
        ? options
            .useFixedLengthPrefixExtractor(Long.BYTES)
            .setCompressionType(CompressionType.NO_COMPRESSION)
        : options.setCompressionType(CompressionType.LZ4_COMPRESSION);
  }

  byte @Nullable [] get(Table table, byte[] key) throws RocksDBException {
    return db.get(familyOf(table), key);
  }

  List<Row> scan(Table table, byte[] from, byte[] end, int limit) throws RocksDBException {
    return scannerOf(table).scan(from, end, limit);
  }

  /** Gives the digests of so many rows, and returns the next row's key unless there is none. */
  byte @Nullable [] digests(Table table, byte[] from, int limit, LongConsumer digests)
      throws RocksDBException {
    try (var options = new ReadOptions();
        RocksIterator at =
            db.newIterator(familyOf(table), options.setTotalOrderSeek(true).setFillCache(false))) {
      byte[] digest = new byte[Long.BYTES];
      at.seek(from);
      for (int left = limit; left > 0 && at.isValid(); left--) {
        var _ = at.key(digest);
        digests.accept(Keys.digestOf(digest));
        at.next();
      }
      at.status();
      return at.isValid() ? at.key() : null;
    }
  }

  long estimateDigests() throws RocksDBException {
    long rows = 0;
    for (Table table : Table.values()) {
      rows +=
          table.isByDigest() ? db.getLongProperty(familyOf(table), "rocksdb.estimate-num-keys") : 0;
    }
    return rows;
  }

  CommitId lastCommit() throws RocksDBException {
    byte[] row = db.get(LAST_COMMIT);
    return row == null ? CommitId.NONE : CommitId.read(Format.STATE_STORE.open(row));
  }

  /** Tells of each digest that it puts before any reader can find the row. */
  void write(CommitId id, byte[] changes, LongConsumer digests) throws RocksDBException {
    var mark = new ByteWriter();
    Format.STATE_STORE.writeHeader(mark);
    id.write(mark);
    try (var batch = new WriteBatch()) {
      Changes.read(
          changes,
          (table, key, value) -> {
            if (value == null) {
              batch.delete(familyOf(table), key);
              return;
            }
            batch.put(familyOf(table), key, value);
            if (table.isByDigest()) {
              digests.accept(Keys.digestOf(key));
            }
          });
      batch.put(LAST_COMMIT, mark.toByteArray());
      db.write(unlogged, batch);
    }
    if (scanners.stream().anyMatch(TableScanner::knowsRuns)) {
      Changes.read(
          changes,
          (table, key, value) -> {
            if (value != null) {
              scannerOf(table).notePut(key);
            }
          });
    }
  }

  void flush() throws RocksDBException {
    try (var options = new FlushOptions()) {
      db.flush(options.setWaitForFlush(true).setAllowWriteStall(true), families);
    }
  }

  void pin(Path copy) throws RocksDBException {
    try (Checkpoint checkpoint = Checkpoint.create(db)) {
      checkpoint.createCheckpoint(NativeLibraries.nameOf(copy));
    }
  }

  void verify() throws RocksDBException {
    db.verifyChecksum();
  }

  /** Checks the file whose turn it is, if there is any, and returns its size. */
  long verifyFile(int turn) throws RocksDBException {
    List<Path> files = liveFiles();
    if (files.isEmpty()) {
      return 0;
    }
    Path file = files.get(Math.floorMod(turn, files.size()));
    try {
      verifyFile(file);
    } catch (RocksDBException e) {
      // A compaction may have just deleted it.
      if (liveFiles().contains(file)) {
        throw e;
      }
    }
    return file.toFile().length();
  }

  static void verifyFile(Path file) throws RocksDBException {
    try (var options = new Options();
        var table = new SstFileReader(options)) {
      table.open(NativeLibraries.nameOf(file));
      table.verifyChecksum();
    }
  }

  private List<Path> liveFiles() {
    return db.getLiveFilesMetaData().stream()
        .map(file -> Path.of(file.path(), file.fileName()))
        .sorted()
        .toList();
  }

  int files() {
    return db.getLiveFilesMetaData().size();
  }

  @FunctionalInterface
  interface Opener {
    RocksDB open(
        DBOptions options,
        String folder,
        List<ColumnFamilyDescriptor> descriptors,
        List<ColumnFamilyHandle> families)
        throws RocksDBException;
  }

  @Override
  public void close() {
    owned.reversed().forEach(AbstractNativeReference::close);
  }

  private TableScanner scannerOf(Table table) {
    return scanners.get(table.ordinal());
  }

  private ColumnFamilyHandle familyOf(Table table) {
    return families.get(table.ordinal());
  }

  private <T extends AbstractNativeReference> T own(T reference) {
    owned.add(reference);
    return reference;
  }
}
