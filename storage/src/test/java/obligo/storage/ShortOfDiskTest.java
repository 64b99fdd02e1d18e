package obligo.storage;

import static java.util.Objects.requireNonNull;
import static obligo.storage.Cluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import obligo.formats.ByteRope;
import obligo.language.Rulebook;
import obligo.model.VerdictSink;
import obligo.storage.partition.Clerk;
import obligo.storage.raft.Peers.Call;
import obligo.storage.raft.RecoveryBarrier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShortOfDiskTest {
  @TempDir Path root;

  /** Only seat 0 can be elected, and it gets no pulse, without which it hands nothing over. */
  @Test
  void aLeaderThatIsShortHasEventsRefusedOnlyIfTheOtherTwoCannotTakeOver() {
    try (var cluster = Partitions.cluster(root)) {
      cluster.tuning = it -> it.process().equals("p0") ? it.withReserveBytes(Long.MAX_VALUE) : it;
      cluster.beforeCall =
          (from, _, call) ->
              call == (from == 0 ? Call.PULSE : Call.VOTE)
                  ? CompletableFuture.failedFuture(new IOException("it is lost"))
                  : CompletableFuture.completedFuture(null);
      Partitions.logUpTo(cluster.startAll(), 1);

      await("it is not short", () -> cluster.termLed(0) > 0 && !cluster.at(0).isShortOfDisk());
      cluster.kill(2);
      await("it is short", () -> cluster.termLed(0) > 0 && cluster.at(0).isShortOfDisk());
    }
  }

  @Test
  void aNewLeaderSendsNoEntriesToAFollowerThatHasNoRoom() {
    try (var trio = new Trio()) {
      trio.start();
      await(
          "all serve", () -> trio.replicas.values().stream().allMatch(it -> it.status().serving()));
      trio.isFull.set(true);
      await("it has said so", () -> trio.timesTold.get(0) + trio.timesTold.get(1) >= 10);
      byte[] command = new byte[2_000];
      new Random(1).nextBytes(command);
      int leader = trio.commit(command);

      int heir = 1 - leader;
      trio.timesTold.set(heir, 0);
      trio.kill(leader);
      await("it has said so to the next leader", () -> trio.timesTold.get(heir) >= 3);

      assertThat(trio.largestAppend.get())
          .as("largest append that the full follower took")
          .isLessThan(command.length / 2);
    }
  }

  /**
   * Three replicas, of which seat 2 is never elected. A test cannot fill a disk, so that seat's
   * replies are made to say that it has no room.
   */
  private final class Trio implements AutoCloseable {
    private static final Group GROUP = new Group(7, List.of("p0", "p1", "p2"));

    /** A follower's yes is empty while its room is ample, and otherwise that room's number. */
    private static final byte NO_ROOM = 3;

    final Map<Integer, LogPartition> replicas = new ConcurrentHashMap<>();
    final AtomicBoolean isFull = new AtomicBoolean();
    final AtomicIntegerArray timesTold = new AtomicIntegerArray(3);
    final AtomicInteger largestAppend = new AtomicInteger();
    private final Map<Integer, Store> stores = new ConcurrentHashMap<>();
    private final AtomicLongArray termsLed = new AtomicLongArray(3);

    void start() {
      List.of(0, 1, 2).forEach(this::start);
    }

    private void start(int seat) {
      var settings =
          new Settings(
              "p" + seat,
              root.resolve("p" + seat),
              1_000,
              Long.MAX_VALUE,
              () -> Instant.MIN,
              0,
              Duration.ofMillis(150),
              1 << 20);
      var store =
          new Store(
              settings,
              (to, _, request) -> call(seat, GROUP.seats().indexOf(to), request),
              ProcessHealth.UNKNOWN,
              RecoveryBarrier::new,
              _ -> {},
              root.resolve("no-memory"));
      var leadership =
          new Leadership() {
            @Override
            public void gained(long term) {
              termsLed.set(seat, term);
            }

            @Override
            public void lost() {
              termsLed.set(seat, 0);
            }
          };
      replicas.put(
          seat,
          store.openPartition(GROUP, IdleClerk::new, () -> new Rulebook(List.of()), leadership));
      stores.put(seat, store);
    }

    /** Returns the seat that led. */
    int commit(byte[] command) {
      while (true) {
        await("there is a leader", () -> termsLed.get(0) + termsLed.get(1) > 0);
        int seat = termsLed.get(0) > 0 ? 0 : 1;
        long term = termsLed.get(seat);
        var isDone = new AtomicBoolean();
        requireNonNull(replicas.get(seat)).proposer(term).propose(command, _ -> isDone.set(true));
        await("the reply comes", () -> isDone.get() || term == 0 || termsLed.get(seat) != term);
        if (isDone.get()) {
          return seat;
        }
      }
    }

    private CompletableFuture<byte[]> call(int from, int to, byte[] request) {
      Call call = Call.values()[request[1]];
      Store callee = stores.get(to);
      if (callee == null || !stores.containsKey(from) || (from == 2 && call == Call.VOTE)) {
        return CompletableFuture.failedFuture(new IOException("it is lost"));
      }
      return callee
          .serve("p" + from, request)
          .thenApply(
              reply -> {
                if (to != 2 || call != Call.APPEND || reply.length > 0 || !isFull.get()) {
                  return reply;
                }
                largestAppend.accumulateAndGet(request.length, Math::max);
                timesTold.incrementAndGet(from);
                return new byte[] {NO_ROOM};
              });
    }

    void kill(int seat) {
      Store store = stores.remove(seat);
      if (store != null) {
        store.close();
      }
    }

    @Override
    public void close() {
      List.of(0, 1, 2).forEach(this::kill);
    }
  }

  private static final class IdleClerk implements Clerk {
    @Override
    public byte[] apply(byte[] command, VerdictSink sink, Consumer<String> onRejected) {
      return new byte[1];
    }

    @Override
    public ByteRope save() {
      return ByteRope.of(new byte[1]);
    }

    @Override
    public void load(ByteRope state) {}
  }
}
