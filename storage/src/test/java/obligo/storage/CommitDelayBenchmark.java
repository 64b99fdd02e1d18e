package obligo.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Prints the time from a verdict's proposal until it may be served, with calls of 40 ms. */
class CommitDelayBenchmark {
  private static final int VERDICTS = 800;

  @Test
  void acrossSites(@TempDir Path root) throws IOException {
    try (var cluster = Partitions.cluster(root)) {
      cluster.delayMs = () -> 40;
      cluster.startAll();
      Partitions.logUpTo(cluster, 1);
      LogPartition leader = cluster.at(cluster.leader());
      var proposer = leader.proposer(cluster.termLed(cluster.leader()));
      var random = new Random(1);
      List<CompletableFuture<Long>> delaysMs = new ArrayList<>();
      for (long verdict = 1; verdict <= VERDICTS; verdict++) {
        long began = System.nanoTime();
        proposer.propose(Partitions.bytes(verdict + 1), _ -> {});
        delaysMs.add(
            served(leader, verdict).thenApply(_ -> (System.nanoTime() - began) / 1_000_000));
        LockSupport.parkNanos(random.nextLong(12_000_000, 28_000_000));
      }
      List<Long> warm =
          delaysMs.stream().skip(VERDICTS / 2).map(CompletableFuture::join).sorted().toList();
      System.out.printf(
          "median %d ms, 99th percentile %d ms, %d messages%n",
          warm.get(warm.size() / 2), warm.get(warm.size() * 99 / 100), cluster.messages.get());
    }
  }

  private static CompletableFuture<Void> served(LogPartition partition, long verdict) {
    CompletableFuture<Void> growth = partition.await(verdict);
    return growth.isDone() ? growth : growth.thenCompose(_ -> served(partition, verdict));
  }
}
