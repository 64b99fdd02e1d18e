package obligo.storage.partition;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import obligo.language.Rulebook;
import obligo.storage.LogPartition;
import obligo.storage.ReplicaStatus;
import obligo.storage.Settings;
import obligo.storage.StoredBlock;
import obligo.storage.disk.Archive;
import obligo.storage.disk.Snapshot;
import obligo.storage.raft.Machine;
import obligo.storage.raft.Replica;
import obligo.storage.raft.Tenure;
import obligo.verdicts.Partition;
import org.jspecify.annotations.Nullable;

/** A partition of the verdict log, on a replica. */
public final class ReplicatedPartition implements LogPartition, Machine.Factory {
  private final Settings settings;
  private final Replica replica;
  private final Supplier<Clerk> clerks;
  private final Supplier<Rulebook> rulebook;
  private volatile @Nullable Archive archive;
  private @Nullable Proposer proposer;
  private @Nullable CompletableFuture<Void> growth;

  public ReplicatedPartition(
      Settings settings, Replica replica, Supplier<Clerk> clerks, Supplier<Rulebook> rulebook) {
    this.settings = settings;
    this.replica = replica;
    this.clerks = clerks;
    this.rulebook = rulebook;
  }

  @Override
  public Machine restore(Snapshot snapshot, Machine.Commands log) throws IOException {
    Clerk clerk = clerks.get();
    if (!snapshot.isNone()) {
      clerk.load(snapshot.state());
    }
    Archive restored = new Archive(replica.disk(), snapshot.chunks(), replica.keeper());
    archive = restored;
    return new PartitionMachine(settings, snapshot, clerk, restored, this::wakeReaders);
  }

  @Override
  public synchronized Partition proposer(long term) {
    if (proposer == null || proposer.term() != term) {
      Optional<Tenure> tenure = replica.tenure().filter(held -> held.term() == term);
      if (tenure.isEmpty()) {
        return (_, _) -> {};
      }
      proposer = new Proposer(tenure.get(), replica.writer());
    }
    return proposer;
  }

  @Override
  public Rulebook rulebook() {
    return rulebook.get();
  }

  @Override
  public long first() {
    Archive current = archive;
    return current == null ? 0 : current.first();
  }

  @Override
  public long end() {
    Archive current = archive;
    return current == null ? 0 : current.end();
  }

  @Override
  public CompletableFuture<Long> committedEnd() {
    Archive before = archive;
    return replica
        .catchUp()
        .thenCompose(
            _ ->
                before != null && before == archive
                    ? CompletableFuture.completedFuture(before.end())
                    : CompletableFuture.failedFuture(new IOException("the replica has restarted")));
  }

  @Override
  public List<StoredBlock> read(long from, int maxBytes) throws IOException {
    Archive current = archive;
    if (current == null || !status().serving()) {
      throw new IOException(replica.peers() + " has not caught up");
    }
    return current.read(from, maxBytes);
  }

  @Override
  public synchronized CompletableFuture<Void> await(long number) {
    if (number < end()) {
      return CompletableFuture.completedFuture(null);
    }
    if (growth == null || growth.isDone()) {
      // The timeout lets go of readers who have left, and lets the others notice a restart.
      growth = new CompletableFuture<Void>().completeOnTimeout(null, 1, TimeUnit.SECONDS);
    }
    return growth.copy();
  }

  private void wakeReaders() {
    CompletableFuture<Void> waiting;
    synchronized (this) {
      waiting = growth;
      growth = null;
    }
    if (waiting != null) {
      waiting.complete(null);
    }
  }

  @Override
  public ReplicaStatus status() {
    return replica.status();
  }
}
