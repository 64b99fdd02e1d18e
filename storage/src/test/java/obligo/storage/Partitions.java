package obligo.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import obligo.formats.ByteRope;
import obligo.formats.VerdictBlock;
import obligo.language.Rulebook;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import obligo.storage.partition.Clerk;

/** A partition for tests, whose verdict number n is of epoch n. */
final class Partitions {
  private Partitions() {}

  /**
   * Takes a number as its command, gives verdicts up to that number, and replies with its count.
   */
  private static final class Counter implements Clerk {
    private final LongConsumer beforeVerdict;
    private final LongSupplier unreadable;
    private long next;
    private int stateBytes = Long.BYTES;

    Counter(LongConsumer beforeVerdict, LongSupplier unreadable) {
      this.beforeVerdict = beforeVerdict;
      this.unreadable = unreadable;
    }

    @Override
    public byte[] apply(byte[] command, VerdictSink sink, Consumer<String> onRejected) {
      if (number(command) == unreadable.getAsLong()) {
        onRejected.accept("command " + number(command));
        return bytes(next);
      }
      for (long end = number(command); next < end; next++) {
        beforeVerdict.accept(next);
        sink.accept(0, 0, next, 0, Verdict.MET, null);
      }
      return bytes(next);
    }

    @Override
    public ByteRope save() {
      return ByteRope.of(Arrays.copyOf(bytes(next), stateBytes));
    }

    @Override
    public void load(ByteRope state) {
      next = number(state.toByteArray());
    }
  }

  static Cluster<LogPartition> cluster(Path root) {
    return cluster(root, _ -> {});
  }

  /** Tells {@code beforeVerdict} the number of each verdict that a replica is about to log. */
  static Cluster<LogPartition> cluster(Path root, LongConsumer beforeVerdict) {
    return cluster(root, () -> new Counter(beforeVerdict, () -> -1));
  }

  /** Runs {@code atStart} whenever a replica starts, before it answers anybody. */
  static Cluster<LogPartition> startingWith(Path root, Runnable atStart) {
    return cluster(
        root,
        () -> {
          atStart.run();
          return new Counter(_ -> {}, () -> -1);
        });
  }

  static Cluster<LogPartition> withStateOf(Path root, int bytes) {
    return cluster(
        root,
        () -> {
          var counter = new Counter(_ -> {}, () -> -1);
          counter.stateBytes = bytes;
          return counter;
        });
  }

  /** Its replicas reject the one command that the supplier names. */
  static Cluster<LogPartition> rejecting(Path root, LongSupplier unreadable) {
    return cluster(root, () -> new Counter(_ -> {}, unreadable));
  }

  private static Cluster<LogPartition> cluster(Path root, Supplier<Clerk> clerks) {
    return new Cluster<>(
        root,
        3,
        (store, group, host) ->
            store.openPartition(group, clerks, () -> new Rulebook(List.of()), host));
  }

  static byte[] bytes(long number) {
    return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
  }

  static long number(byte[] bytes) {
    return ByteBuffer.wrap(bytes).getLong();
  }

  /** Proposes, at whoever leads, until verdicts up to that number are logged. */
  static void logUpTo(Cluster<LogPartition> cluster, long end) {
    logUpTo(cluster, end, Long.BYTES);
  }

  static void logUpTo(Cluster<LogPartition> cluster, long end, int commandBytes) {
    byte[] command = Arrays.copyOf(bytes(end), commandBytes);
    AtomicLong logged = new AtomicLong(-1);
    while (logged.get() < end) {
      int leader = cluster.leader();
      long term = cluster.termLed(leader);
      cluster.at(leader).proposer(term).propose(command, reply -> logged.set(number(reply)));
      Cluster.await(
          "the reply comes",
          () -> logged.get() >= end || term == 0 || cluster.termLed(leader) != term);
    }
  }

  static void assertHolds(LogPartition replica, long from, long to) {
    assertThat(readPast(replica, from, to)).isEqualTo(to);
  }

  /** Reads and checks verdicts, waiting whenever the replica cannot serve them. Gives its end. */
  static long readPast(LogPartition replica, long from, long to) {
    long[] next = {from};
    Cluster.await(
        "the verdicts can be read",
        () -> {
          try {
            for (StoredBlock block : replica.read(next[0], 40_000)) {
              assertThat(next[0]).isBetween(block.first(), block.end() - 1);
              next[0] = block.first();
              new VerdictBlock(block.bytes())
                  .replay((_, _, epoch, _, _, _) -> requireSame(epoch, next[0]++));
              assertThat(next[0]).isEqualTo(block.end());
            }
          } catch (IOException e) {
            return false;
          }
          return next[0] >= to;
        });
    return next[0];
  }

  private static void requireSame(long epoch, long number) {
    if (epoch != number) {
      throw new AssertionError("verdict " + number + " is of epoch " + epoch);
    }
  }
}
