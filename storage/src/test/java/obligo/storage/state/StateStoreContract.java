package obligo.storage.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import obligo.state.Changes;
import obligo.state.Keys;
import obligo.state.StateStore;
import obligo.state.StoreClosed;
import obligo.state.Table;
import obligo.state.Tables;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What every state store promises. */
@Timeout(120)
public abstract class StateStoreContract {
  static final byte[] KEY = Keys.ofDigest(1, 2);

  private static final HexFormat HEX = HexFormat.of();

  protected final BlockingQueue<Runnable> monitorThread = new LinkedBlockingQueue<>();

  /** Opens the one store of a test. Whoever had it before has crashed. */
  protected abstract StateStore open();

  void save(StateStore store, Changes changes) throws InterruptedException {
    var isSaved = new AtomicBoolean();
    store.commit(changes, () -> isSaved.set(true));
    await(isSaved);
  }

  private void await(AtomicBoolean condition) throws InterruptedException {
    while (!condition.get()) {
      monitorThread.take().run();
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3})
  void itReadsLikeASortedMapAndKeepsExactlyWhatWasSaved(int seed) throws InterruptedException {
    var random = new Random(seed);
    var tables = new Tables(open());
    NavigableMap<String, String> expected = new TreeMap<>();
    for (int round = 0; round < 30; round++) {
      readAndWrite(tables, expected, random);
      var isSaved = new AtomicBoolean();
      tables.whenSaved(() -> isSaved.set(true));
      tables.cut();
      var atTheCut = new TreeMap<>(expected);
      readAndWrite(tables, expected, random);
      tables.commit();
      readAndWrite(tables, expected, random);
      await(isSaved);
      scanAcrossDigests(tables, atTheCut, new Random(round));
      if (random.nextInt(5) == 0) {
        tables = new Tables(open());
        expected = atTheCut;
      }
    }
  }

  @Test
  void aCrashLeavesAllOfACommitOrNone() {
    var changes = new Changes();
    for (Table table : Table.values()) {
      changes.set(table, KEY, KEY);
    }
    open().commit(changes, () -> {});

    StateStore successor = open();
    monitorThread.forEach(Runnable::run);

    assertThat(
            Arrays.stream(Table.values())
                .map(table -> successor.get(table, KEY) == null)
                .distinct())
        .hasSize(1);
  }

  @Test
  void aMonitorThatWasReplacedCannotRead() {
    StateStore old = open();
    var _ = open();

    assertThatThrownBy(() -> old.mayHave(1)).isInstanceOf(StoreClosed.class);
    assertThatThrownBy(() -> old.get(Table.INSTANCES, KEY)).isInstanceOf(StoreClosed.class);
  }

  @Test
  void theFilterHasEveryDigestAsItGrowsAndFewOthers() throws InterruptedException {
    long[] digests = new Random(1).longs(200_000).toArray();
    StateStore store = open();
    for (int count = 0; count < digests.length; ) {
      store = count == 150_000 ? open() : store;
      var changes = new Changes();
      for (int i = 0; i < 5_000; i++) {
        changes.set(Table.OBLIGATIONS, Keys.ofDigest(digests[count++], 0), KEY);
      }
      save(store, changes);
      assertThat(Arrays.stream(digests, 0, count).allMatch(store::mayHave)).isTrue();
    }

    while (new Random(2).longs(10_000).filter(store::mayHave).count() > 300) {
      save(store, new Changes());
    }
    assertThat(Arrays.stream(digests).allMatch(store::mayHave)).isTrue();
  }

  private static void readAndWrite(
      Tables tables, NavigableMap<String, String> expected, Random random) {
    for (int left = random.nextInt(100); left > 0; left--) {
      Table table = Table.values()[random.nextInt(Table.values().length)];
      byte[] key = key(random);
      if (random.nextBoolean()) {
        byte[] value = Arrays.copyOf(Keys.ofDigest(random.nextLong(), 0), random.nextInt(4));
        tables.put(table, key, value);
        expected.put(name(table, key), HEX.formatHex(value));
      } else {
        tables.delete(table, key);
        expected.remove(name(table, key));
      }
      byte[] from = key(random);
      byte[] value = tables.get(table, from);
      assertThat(value == null ? null : HEX.formatHex(value))
          .isEqualTo(expected.get(name(table, from)));
      assertThat(value == null || !table.isByDigest() || tables.mayHave(table, Keys.digestOf(from)))
          .isTrue();
      int shared = random.nextInt(table.isByDigest() ? Long.BYTES : 0, from.length);
      byte[] end = Keys.endOf(Arrays.copyOf(from, shared));
      int limit = 1 + random.nextInt(8);
      assertThat(
              tables.scan(table, from, end, limit).stream()
                  .map(row -> name(table, row.key()) + "=" + HEX.formatHex(row.value())))
          .isEqualTo(
              expected.subMap(name(table, from), name(table, end)).entrySet().stream()
                  .limit(limit)
                  .map(Object::toString)
                  .toList());
    }
  }

  /** Only saved rows can be read so, as by the sweep, and by a gap that sets every state. */
  private static void scanAcrossDigests(
      Tables tables, NavigableMap<String, String> saved, Random random) {
    for (Table table : Table.values()) {
      byte[] from = random.nextBoolean() ? Keys.first() : key(random);
      int limit = 1 + random.nextInt(40);
      assertThat(
              tables.scanSaved(table, from, Keys.end(), limit).stream()
                  .map(row -> name(table, row.key()) + "=" + HEX.formatHex(row.value())))
          .isEqualTo(
              saved.subMap(name(table, from), name(table, Keys.end())).entrySet().stream()
                  .limit(limit)
                  .map(Object::toString)
                  .toList());
    }
  }

  private static byte[] key(Random random) {
    return Arrays.copyOf(
        Keys.ofDigest(random.nextInt(-3, 3), random.nextInt(-2, 2)), random.nextInt(11, 14));
  }

  private static String name(Table table, byte[] key) {
    return table + " " + HEX.formatHex(key);
  }
}
