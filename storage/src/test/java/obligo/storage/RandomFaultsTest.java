package obligo.storage;

import static obligo.storage.Cluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import obligo.storage.raft.RecoveryBarrier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Rounds of faults under load. In each, one replica may lag, any may die, one disk is harmed, and
 * they come back in any order. {@code -Dseed}, {@code -Drounds} and {@code -Dgate=false} vary it,
 * and {@code -Dunreleased=300} makes the journal long enough for its files to be sealed. {@code
 * -Dapart=20} delays each call by so many milliseconds, so that appends are pipelined.
 */
class RandomFaultsTest {
  private static final int ROUNDS = Integer.getInteger("rounds", 5);
  private static final int UNRELEASED = Integer.getInteger("unreleased", 0);
  private static final int APART_MS = Integer.getInteger("apart", 0);
  private static final long CHANCE_TO_ELECT_NANOS = 800_000_000;
  private static final int VERDICTS_IN_A_STEP = 2_000;

  private final long seed = Long.getLong("seed", System.nanoTime());
  private final Random random = new Random(seed);
  private final AtomicLong acknowledged = new AtomicLong();
  private final List<String> story = new ArrayList<>();

  @TempDir Path root;

  @Test
  void noAcknowledgedBatchIsLost() throws Exception {
    try (var cluster = Journals.cluster(root, 3)) {
      run(
          cluster,
          seat -> sendBatch(cluster, seat),
          seat -> await("it serves", () -> cluster.at(seat).status().serving()));
      long end = acknowledged.get() + 1;
      Journals.feed(cluster, end - 1, end);
      cluster
          .seats()
          .forEach(
              seat ->
                  Journals.assertHolds(
                      cluster, seat, Math.max(0, end - Math.max(40, UNRELEASED)), end));
    } catch (AssertionError | ExecutionException e) {
      throw new AssertionError("seed " + seed + ", after " + story + ": " + e.getMessage(), e);
    }
  }

  @Test
  void noLoggedVerdictIsLostOrRenumbered() throws Exception {
    try (var cluster = Partitions.cluster(root)) {
      run(
          cluster,
          seat -> logVerdicts(cluster, seat),
          seat ->
              Partitions.readPast(cluster.at(seat), 0, acknowledged.get() * VERDICTS_IN_A_STEP));
      long end = (acknowledged.get() + 1) * VERDICTS_IN_A_STEP;
      Partitions.logUpTo(cluster, end);
      cluster.seats().forEach(seat -> Partitions.assertHolds(cluster.at(seat), 0, end));
    } catch (AssertionError | ExecutionException e) {
      throw new AssertionError("seed " + seed + ", after " + story + ": " + e.getMessage(), e);
    }
  }

  /** It never resends what was acknowledged, so any loss shows as a refusal. */
  private void sendBatch(Cluster<Journal> cluster, int seat) {
    long epoch = acknowledged.get();
    Journals.view(cluster, seat).releaseBefore(Math.max(0, epoch - UNRELEASED));
    Outcome outcome = cluster.at(seat).append(List.of(Journals.epoch(epoch))).join();
    assertThat(outcome).isNotInstanceOf(Outcome.Refused.class);
    if (outcome instanceof Outcome.Saved) {
      assertThat(outcome).isEqualTo(Journals.savedUpTo(acknowledged.incrementAndGet()));
    }
  }

  private void logVerdicts(Cluster<LogPartition> cluster, int seat) {
    long logged = acknowledged.get() * VERDICTS_IN_A_STEP;
    long term = cluster.termLed(seat);
    CompletableFuture<Long> before = new CompletableFuture<>();
    CompletableFuture<byte[]> after = new CompletableFuture<>();
    var partition = cluster.at(seat).proposer(term);
    partition.propose(Partitions.bytes(0), reply -> before.complete(Partitions.number(reply)));
    partition.propose(Partitions.bytes(logged + VERDICTS_IN_A_STEP), after::complete);
    await("the reply comes", () -> after.isDone() || term == 0 || cluster.termLed(seat) != term);
    if (after.isDone()) {
      assertThat(before.join()).isGreaterThanOrEqualTo(logged);
      acknowledged.incrementAndGet();
    }
  }

  private void run(Cluster<?> cluster, IntConsumer step, IntConsumer awaitWhole) throws Exception {
    if (!Boolean.parseBoolean(System.getProperty("gate", "true"))) {
      cluster.barriers = _ -> new RecoveryBarrier(List.of());
    }
    cluster.delayMs = () -> APART_MS;
    cluster.startAll();
    AtomicBoolean done = new AtomicBoolean();
    try (var thread = Executors.newSingleThreadExecutor()) {
      Future<?> load = thread.submit(() -> load(cluster, step, done));
      try {
        for (int round = 0; round <= ROUNDS && !load.isDone(); round++) {
          awaitSteps(10 + UNRELEASED / 3, load);
          // Only one disk may be lost at a time, so each round begins with all three whole.
          cluster.seats().stream().takeWhile(_ -> !load.isDone()).forEach(awaitWhole::accept);
          if (round < ROUNDS) {
            round(cluster, load);
          }
        }
      } finally {
        done.set(true);
        load.get();
      }
    }
  }

  private static void load(Cluster<?> cluster, IntConsumer step, AtomicBoolean done) {
    while (!done.get()) {
      for (int seat : cluster.seats()) {
        try {
          if (cluster.termLed(seat) > 0) {
            step.accept(seat);
          }
        } catch (Cluster.NotRunning e) {
          // It was killed just now.
        }
      }
      LockSupport.parkNanos(1_000_000);
    }
  }

  private void round(Cluster<?> cluster, Future<?> load) throws IOException {
    List<Integer> order = new ArrayList<>(cluster.seats());
    Collections.shuffle(order, random);
    int victim = order.get(0);
    int laggard = order.get(1);
    int third = order.get(2);
    boolean thirdDies = random.nextBoolean();
    story.add("round with " + order + (thirdDies ? ", all killed" : ""));
    cluster.cutOff(laggard);
    awaitSteps(1 + random.nextInt(40), load);
    cluster.cutOff(victim);
    if (thirdDies) {
      cluster.killAll();
    } else {
      cluster.cutOff(third);
      cluster.kill(victim);
    }
    harm(cluster, victim);
    cluster.start(victim);
    cluster.revive(laggard);
    // The two that may lack something get their chance to choose a leader between them.
    LockSupport.parkNanos(random.nextLong(2 * CHANCE_TO_ELECT_NANOS));
    cluster.revive(third);
  }

  private void harm(Cluster<?> cluster, int seat) throws IOException {
    List<Path> files = cluster.files(seat, "log_.*|raft-meta|snapshot|.*chunk|.*list\\d+");
    Path file = files.get(random.nextInt(files.size()));
    long place = random.nextLong(Long.MAX_VALUE);
    Harm harm = Harm.values()[random.nextInt(Harm.values().length)];
    story.add(harm + " " + file.getFileName());
    switch (harm) {
      case NONE -> cluster.backUp(seat);
      case OLD_DISK -> cluster.rollBack(seat);
      case EMPTY_DISK -> {
        cluster.backUp(seat);
        cluster.wipe(seat);
      }
      case FLIPPED_BITS -> Cluster.flipByte(file, place);
      case MISSING_FILE -> Files.delete(file);
      case TORN_FILE -> {
        try (FileChannel torn = FileChannel.open(file, StandardOpenOption.WRITE)) {
          torn.truncate(place % torn.size());
        }
      }
    }
  }

  private enum Harm {
    NONE,
    OLD_DISK,
    EMPTY_DISK,
    FLIPPED_BITS,
    MISSING_FILE,
    TORN_FILE
  }

  private void awaitSteps(int steps, Future<?> load) {
    long goal = acknowledged.get() + steps;
    await("the load goes on", () -> acknowledged.get() >= goal || load.isDone());
  }
}
