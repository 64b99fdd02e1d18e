package obligo.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import obligo.state.Changes;
import obligo.state.Keys;
import obligo.state.Row;
import obligo.state.Table;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rocksdb.PerfLevel;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** A row's key is one digest and then a number, as those of a hot key's obligations are. */
class TableScannerTest {
  private static final byte[] DIGEST = Keys.ofDigest(7, 9);
  private static final int MANY = 50_000;

  private final NavigableSet<Integer> living = new TreeSet<>();
  private RocksTables tables;
  private RocksDB db;
  private Table table = Table.OBLIGATIONS;
  private long commits;

  @BeforeEach
  @SuppressWarnings("NullAway") // The opener sets the field.
  void open(@TempDir Path folder) throws RocksDBException, IOException {
    tables =
        new RocksTables(
            folder.resolve("store"),
            (options, name, descriptors, families) ->
                db = RocksDB.open(options, name, descriptors, families));
  }

  @AfterEach
  void close() {
    tables.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"OBLIGATIONS", "INSTANCES"})
  void deletedRowsAreWalkedOnceThoughOthersComeAndGoAroundThem(Table chosen)
      throws RocksDBException {
    table = chosen;
    put(IntStream.range(MANY, 2 * MANY));
    delete(IntStream.range(MANY, 2 * MANY));
    assertThat(scanAll()).isEmpty();

    for (int round = 0; round < 300; round++) {
      int first = 2 * round;
      put(IntStream.of(first, first + 1, 2 * MANY + first, 2 * MANY + first + 1));
      assertThat(deletedRowsWalkedByAScan()).isLessThan(MANY / 50);
      delete(IntStream.of(first, first + 1, 2 * MANY + first, 2 * MANY + first + 1));
      assertThat(deletedRowsWalkedByAScan()).isLessThan(MANY / 50);
    }
  }

  @Test
  void rowsThatEndOneByOneAreNotWalkedAgain() throws RocksDBException {
    put(IntStream.range(0, MANY));
    for (int first = 0; first < MANY; first += 100) {
      delete(IntStream.range(first, first + 100));
      db.setPerfLevel(PerfLevel.ENABLE_COUNT);
      db.getPerfContext().reset();

      assertThat(scan(0, MANY, 1)).isEqualTo(living.stream().limit(1).toList());
      assertThat(db.getPerfContext().getInternalDeleteSkippedCount()).isLessThan(MANY / 50);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"OBLIGATIONS", "DEADLINES"})
  void everyScanGivesExactlyTheLivingRows(Table chosen) throws RocksDBException {
    table = chosen;
    var random = new SplittableRandom(1);
    for (int round = 0; round < 1_500; round++) {
      int from = random.nextInt(3_000);
      int end = from + 1 + random.nextInt(1_500);
      switch (random.nextInt(6)) {
        case 0 -> put(IntStream.range(from, end));
        case 1, 2 -> delete(IntStream.range(from, end));
        case 3 -> put(random.ints(random.nextInt(1, 5), 0, 4_500));
        default -> {
          int limit = random.nextBoolean() ? 1 + random.nextInt(3) : MANY;
          assertThat(scan(from, end, limit))
              .isEqualTo(living.subSet(from, end).stream().limit(limit).toList());
        }
      }
      if (round % 400 == 399) {
        tables.flush();
      }
    }
  }

  @Test
  void aScanDuringAWriteHidesNoRowOnceThatIsDone() throws RocksDBException {
    var isOver = new AtomicBoolean();
    var rival =
        CompletableFuture.runAsync(
            () -> {
              while (!isOver.get()) {
                var _ = scanAll();
              }
            });
    try {
      for (int round = 0; round < 200; round++) {
        put(IntStream.range(0, 1_000));
        delete(IntStream.range(0, 1_000));
        put(IntStream.of(5 * round));
        assertThat(scanAll()).containsExactly(5 * round);
      }
    } finally {
      isOver.set(true);
      rival.join();
    }
  }

  private long deletedRowsWalkedByAScan() {
    db.setPerfLevel(PerfLevel.ENABLE_COUNT);
    db.getPerfContext().reset();
    assertThat(scanAll()).isEqualTo(List.copyOf(living));
    return db.getPerfContext().getInternalDeleteSkippedCount();
  }

  private List<Integer> scanAll() {
    return scan(0, Integer.MAX_VALUE, MANY);
  }

  private List<Integer> scan(int from, int end, int limit) {
    try {
      return tables.scan(table, key(from), key(end), limit).stream()
          .map(Row::key)
          .map(key -> ByteBuffer.wrap(key).getInt(DIGEST.length))
          .toList();
    } catch (RocksDBException e) {
      throw new IllegalStateException(e);
    }
  }

  private void put(IntStream numbers) throws RocksDBException {
    var changes = new Changes();
    numbers.forEach(
        number -> {
          living.add(number);
          changes.set(table, key(number), new byte[] {1});
        });
    write(changes);
  }

  private void delete(IntStream numbers) throws RocksDBException {
    var changes = new Changes();
    numbers.forEach(
        number -> {
          living.remove(number);
          changes.set(table, key(number), null);
        });
    write(changes);
  }

  private void write(Changes changes) throws RocksDBException {
    tables.write(new CommitId(++commits, 0), changes.toBytes(), _ -> {});
  }

  private static byte[] key(int number) {
    return ByteBuffer.allocate(DIGEST.length + Integer.BYTES).put(DIGEST).putInt(number).array();
  }
}
