package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import obligo.backtest.Budget;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualMonitor;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.state.Changes;
import obligo.state.MemoryStateStore;
import obligo.state.Row;
import obligo.state.StateStore;
import obligo.state.Table;
import obligo.storage.state.CommitId;
import obligo.storage.state.StoreFolder;
import obligo.transport.Address;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens holds of 30 days, with random UUIDs, at one owner and one settler, each on RocksDB, and
 * checks every verdict. They and their log share this thread, in virtual time. It runs only when
 * named, with {@code -Dtest=OpenHoldsBenchmark}, and takes {@code -Dholds} and {@code
 * -Dholds.anEpoch}.
 */
class OpenHoldsBenchmark {
  private static final int HOLDS = Integer.getInteger("holds", 2_000_000);
  private static final int AN_EPOCH = Integer.getInteger("holds.anEpoch", 100);
  private static final int PROBE_EPOCHS = 1_000;
  private static final long THIRTY_DAYS = 25_920_000;
  private static final int OWNER = 0;
  private static final int SETTLER = 1;
  private static final String RULES =
      """
      event hold(id: uuid, amount: int)
      event capture(id: uuid, amount: int)
      rule captured on h: hold at issuer expect eventually[0,25920000] capture(id == h.id) at acquirer
      """;

  @TempDir Path folder;
  private final Map<Integer, StoreFolder> stores = new HashMap<>();
  private CompletableFuture<?> writing = CompletableFuture.completedFuture(null);
  private final SplittableRandom random = new SplittableRandom(1);
  private final BitSet captured = new BitSet();
  private final BitSet decided = new BitSet();
  private final VirtualCluster cluster = newCluster();
  private long epoch;
  private long verdicts;
  private long bytesBetweenNodes;
  private long bytesWithTheLog;

  @Test
  void run() throws IOException {
    cluster.start();
    measure("warming up", PROBE_EPOCHS * 1000, this::sendStrangers);
    measure("captures of no hold, none open", PROBE_EPOCHS * 1000, this::sendStrangers);
    measure("opening holds", HOLDS, this::openHolds);
    reportRoom();
    measure("captures of no hold", PROBE_EPOCHS * 1000, this::sendStrangers);
    measure("captures of old holds", PROBE_EPOCHS * 100, () -> capture(PROBE_EPOCHS, 100));
    measure("failover of the settler", 1, () -> failOver(SETTLER));
    measure("failover of the owner", 1, () -> failOver(OWNER));
    measure("deadlines, all at once", HOLDS - verdicts, this::passThirtyDays);
    reportRoom();
    writing.join();
    stores.values().forEach(StoreFolder::close);
  }

  private void openHolds() {
    for (int first = 0; first < HOLDS; first += AN_EPOCH) {
      seal(LongStream.range(first, Math.min(HOLDS, first + AN_EPOCH)), LongStream.empty());
    }
    // The last of them have been handed over once the journal has let their epoch go.
    for (long last = epoch; cluster.journal(OWNER).first() < last; ) {
      seal(LongStream.empty(), LongStream.empty());
    }
  }

  private void sendStrangers() {
    for (int left = PROBE_EPOCHS; left > 0; left--) {
      seal(LongStream.empty(), random.longs(1000, HOLDS, Long.MAX_VALUE));
    }
  }

  private void capture(int epochs, int anEpoch) {
    for (int left = epochs; left > 0; left--) {
      long[] holds = random.longs(anEpoch, 0, HOLDS).toArray();
      LongStream.of(holds).forEach(hold -> captured.set((int) hold));
      seal(LongStream.empty(), LongStream.of(holds));
    }
    awaitVerdicts(captured.cardinality());
  }

  private void failOver(int node) {
    cluster.leader(node).ifPresent(VirtualMonitor::stop);
    cluster.lead(new Address(node, 1), 1);
    capture(1, 100);
  }

  private void passThirtyDays() {
    cluster.save(
        SETTLER, new Batch(epoch, 0, List.of(), Batch.End.SEAL, epoch + THIRTY_DAYS, false, false));
    awaitVerdicts(HOLDS);
  }

  private void awaitVerdicts(long count) {
    for (int idle = 0; verdicts < count; idle++) {
      long before = verdicts;
      cluster.runFor(100);
      idle = verdicts > before ? 0 : idle;
      assertThat(idle).as("epochs with no verdict").isLessThan(1_000);
    }
  }

  private void seal(LongStream holds, LongStream captures) {
    cluster.save(OWNER, Batch.sealed(epoch, holds.mapToObj(id -> event(0, id)).toList()));
    cluster.save(SETTLER, Batch.sealed(epoch++, captures.mapToObj(id -> event(1, id)).toList()));
    cluster.runFor(100);
  }

  private static Event event(int type, long hold) {
    long high = HashCommon.murmurHash3(hold + 1);
    long low = HashCommon.murmurHash3(high);
    return new Event(
        type, new long[] {high, low, Math.floorMod(high ^ low, 100_000)}, Event.NO_TEXTS);
  }

  private void check(long holdsEpoch, int index, Verdict verdict) {
    int hold = (int) (holdsEpoch - 2 * PROBE_EPOCHS) * AN_EPOCH + index;
    if (decided.get(hold) || verdict != (captured.get(hold) ? Verdict.MET : Verdict.BROKEN)) {
      throw new AssertionError("hold " + hold + " is " + verdict + ", wrongly or again");
    }
    decided.set(hold);
    verdicts++;
  }

  private void measure(String what, long count, Runnable phase) {
    long startNanos = System.nanoTime();
    long ownNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long allNanos = processNanos();
    bytesBetweenNodes = 0;
    bytesWithTheLog = 0;
    phase.run();
    double thousands = 1e3 * count;
    System.out.printf(
        "%-32s each %.2f us, CPU %.2f in this thread and %.2f in all; bytes %.1f between nodes and %.1f with the log%n",
        what,
        (System.nanoTime() - startNanos) / thousands,
        (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - ownNanos) / thousands,
        (processNanos() - allNanos) / thousands,
        (double) bytesBetweenNodes / count,
        (double) bytesWithTheLog / count);
  }

  private static long processNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private void reportRoom() throws IOException {
    var memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    System.out.printf(
        "disk for a hold: %.1f at the owner, %.1f at the settler; heap %d of %d MiB; %s%n",
        diskOf(OWNER) / HOLDS,
        diskOf(SETTLER) / HOLDS,
        memory.getHeapMemoryUsage().getUsed() >> 20,
        memory.getHeapMemoryUsage().getCommitted() >> 20,
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith("VmHWM"))
            .toList());
  }

  private double diskOf(int node) throws IOException {
    try (var files = Files.list(folder.resolve("node" + node))) {
      return files.mapToDouble(file -> (double) file.toFile().length()).sum();
    }
  }

  private VirtualCluster newCluster() {
    var conditions =
        new Conditions() {
          @Override
          public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
            boolean isWithTheLog = Math.max(from.participant(), to.participant()) > SETTLER;
            bytesWithTheLog += isWithTheLog ? packet.length : 0;
            bytesBetweenNodes += isWithTheLog ? 0 : packet.length;
            arriveAfterMs.accept(1);
          }

          @Override
          public Budget budget() {
            return Budget.forHeap(Math.max(1L << 29, 60L * HOLDS));
          }

          @Override
          public long storeCommitMs() {
            return 500;
          }

          @Override
          public StateStore storeOf(
              int node, MemoryStateStore inTheHeap, Consumer<Runnable> later) {
            return new InVirtualTime(node, later);
          }
        };
    var rules = Rules.compile(RULES, new Topology(List.of("issuer", "acquirer"), Map.of()));
    return new VirtualCluster(
        new VirtualCluster.Plan(rules, new Layout(List.of(0, 0), 1), Tuning.DEFAULT, 1, false),
        new VirtualTime(),
        conditions,
        (_, _, at, index, verdict, _) -> check(at, index, verdict));
  }

  /** A store on RocksDB, for whose commits virtual time waits. */
  private final class InVirtualTime implements StateStore {
    private final StoreFolder store;
    private final Consumer<Runnable> later;

    InVirtualTime(int node, Consumer<Runnable> later) {
      writing.join();
      StoreFolder earlier = stores.remove(node);
      if (earlier != null) {
        earlier.close();
      }
      this.later = later;
      store = new StoreFolder(folder.resolve("node" + node));
      stores.put(node, store);
      inTurn(store::open).join();
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
      try {
        return store.get(table, key);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public List<Row> scan(Table table, byte[] from, byte[] end, int limit) {
      try {
        return store.scan(table, from, end, limit);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public boolean mayHave(long digest) {
      return store.mayHave(digest);
    }

    @Override
    public void commit(Changes changes, Runnable whenSaved) {
      CompletableFuture<?> saved =
          inTurn(
              () -> {
                store.apply(new CommitId(store.last().number() + 1, 1), changes.toBytes());
                var _ = store.fillFilter();
              });
      later.accept(
          () -> {
            saved.join();
            whenSaved.run();
          });
    }
  }

  private interface Write {
    void run() throws IOException;
  }

  private CompletableFuture<?> inTurn(Write write) {
    writing =
        writing.thenRunAsync(
            () -> {
              try {
                write.run();
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
    return writing;
  }
}
