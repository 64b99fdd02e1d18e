package obligo.storage.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import obligo.engine.store.Changes;
import obligo.engine.store.Row;
import obligo.engine.store.Table;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * An open RocksDB with a column family for each table. Its native memory is the cache, which holds
 * the files' indexes too, and two write buffers for each table.
 */
final class RocksTables implements AutoCloseable {
  private static final long CACHE_BYTES = 128 << 20;
  private static final int CACHE_SHARD_BITS = 2;
  private static final long WRITE_BUFFER_BYTES = 32 << 20;
  private static final double FILTERS_PART_OF_A_BUFFER = 0.03;

  /** Bounds what is replayed at a start, though a table that is seldom written pins old logs. */
  private static final long LOG_BYTES = 128 << 20;

  /** In the order of their making. */
  private final List<AbstractNativeReference> owned = new ArrayList<>();

  private final List<ColumnFamilyHandle> families = new ArrayList<>();
  private final RocksDB db;
  private final WriteOptions synced;

  RocksTables(Path folder) throws RocksDBException {
    RocksDB.loadLibrary();
    try {
      Cache cache = own(new LRUCache(CACHE_BYTES, CACHE_SHARD_BITS, false, 0.5));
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
              .setMaxTotalWalSize(LOG_BYTES)
              // The default would drop every commit after a damaged one, and say nothing.
              .setWalRecoveryMode(WALRecoveryMode.TolerateCorruptedTailRecords)
              .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
              .setKeepLogFileNum(2);
      db = own(RocksDB.open(options, folder.toString(), descriptors, families));
      owned.addAll(families);
      synced = own(new WriteOptions()).setSync(true);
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
    List<Row> rows = new ArrayList<>();
    boolean isOfOneDigest = table.isByDigest() && Arrays.mismatch(from, end) >= Long.BYTES;
    try (var bound = new Slice(end);
        var options = new ReadOptions();
        RocksIterator at =
            db.newIterator(
                familyOf(table),
                options.setIterateUpperBound(bound).setTotalOrderSeek(!isOfOneDigest))) {
      for (at.seek(from); at.isValid(); at.next()) {
        rows.add(new Row(at.key(), at.value()));
        if (rows.size() == limit) {
          break; // The next row may lie beyond many that are deleted.
        }
      }
      at.status();
    }
    return rows;
  }

  /** Returns once the changes are on the disk. */
  void write(Changes changes) throws RocksDBException {
    try (var batch = new WriteBatch()) {
      changes.forEach(
          (table, key, value) -> {
            if (value == null) {
              batch.delete(familyOf(table), key);
            } else {
              batch.put(familyOf(table), key, value);
            }
          });
      db.write(synced, batch);
    }
  }

  long estimateRows(Table table) throws RocksDBException {
    return db.getLongProperty(familyOf(table), "rocksdb.estimate-num-keys");
  }

  @Override
  public void close() {
    owned.reversed().forEach(AbstractNativeReference::close);
  }

  private ColumnFamilyHandle familyOf(Table table) {
    return families.get(table.ordinal());
  }

  private <T extends AbstractNativeReference> T own(T reference) {
    owned.add(reference);
    return reference;
  }
}
