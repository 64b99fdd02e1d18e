package obligo.storage.partition;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import obligo.formats.CursorRefused;
import obligo.formats.LogPosition;
import obligo.language.Rulebook;
import obligo.storage.LogPartition;
import obligo.storage.LogRange;
import obligo.storage.OpenRules;
import obligo.storage.ReplicaStatus;
import obligo.storage.Settings;
import obligo.storage.StoredBlock;
import obligo.storage.VerdictProbe;
import obligo.storage.disk.Archive;
import obligo.storage.disk.Snapshot;
import obligo.storage.raft.LeaderTerm;
import obligo.storage.raft.Machine;
import obligo.storage.raft.Replica;
import obligo.verdicts.Partition;
import org.jspecify.annotations.Nullable;

/** A partition of the verdict log, on a replica. */
public final class ReplicatedPartition implements LogPartition, Machine.Factory {
  private static final Duration CONFIRMED_WITHIN = Duration.ofSeconds(3);

  private final Settings settings;
  private final Replica replica;
  private final Supplier<Clerk> clerks;
  private final Supplier<Rulebook> rulebook;
  private volatile @Nullable PartitionMachine machine;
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
    var restored =
        new PartitionMachine(
            settings,
            snapshot,
            clerks.get(),
            replica.disk(),
            replica.supervisor(),
            this::wakeReaders);
    machine = restored;
    return restored;
  }

  /** Empty until the replica has started. Each start makes a new one. */
  private Optional<Archive> archive() {
    return Optional.ofNullable(machine).map(PartitionMachine::archive);
  }

  /** The last leader may have left verdicts unconfirmed, and nothing need be proposed again. */
  @Override
  public void beginLeading(long term) {
    var _ = proposer(term);
  }

  @Override
  public synchronized Partition proposer(long term) {
    if (proposer == null || proposer.term() != term) {
      Optional<LeaderTerm> leaderTerm = replica.leaderTerm().filter(held -> held.term() == term);
      if (leaderTerm.isEmpty()) {
        return (_, _) -> {};
      }
      proposer =
          new Proposer(
              leaderTerm.get(),
              replica.writer(),
              Objects.requireNonNull(machine),
              replica.supervisor()::freeBytes);
      proposer.confirmSoon();
    }
    return proposer;
  }

  @Override
  public boolean isShortOfDisk() {
    return !replica.areAnyTwoRoomy();
  }

  @Override
  public boolean isOutOfDisk() {
    return !replica.isMajorityRoomy() && replica.isNearlyFull();
  }

  @Override
  public boolean wasProposedHere(long verdict) {
    PartitionMachine running = machine;
    return running != null && running.wasProposedHere(verdict);
  }

  @Override
  public Rulebook rulebook() {
    return rulebook.get();
  }

  @Override
  public OptionalLong nextEpochOf(int owner) {
    PartitionMachine running = machine;
    return running == null ? OptionalLong.empty() : OptionalLong.of(running.nextEpochOf(owner));
  }

  @Override
  public OpenRules openRules(int node, long epoch, int index) {
    try {
      PartitionMachine current = serving();
      OpenRules open = current.openRules(node, epoch, index);
      long deadlineNanos = CONFIRMED_WITHIN.toNanos() + System.nanoTime();
      whenConfirmed(current.archive().end(), deadlineNanos).join();
      return current.equals(machine) ? open : OpenRules.UNKNOWN;
    } catch (IOException | UncheckedIOException | CompletionException unableToServe) {
      // The search of the log then says what it can, or meets the same trouble and reports it.
      return OpenRules.UNKNOWN;
    }
  }

  @Override
  public boolean keepsAllOf(int owner, long epoch) {
    PartitionMachine running = machine;
    return running != null && lossCut() == 0 && running.keepsAllOf(owner, epoch);
  }

  @Override
  public long lossCut() {
    long cut = Optional.ofNullable(machine).map(PartitionMachine::lossCut).orElse(0L);
    return Math.max(cut, replica.supervisor().lostBefore());
  }

  @Override
  public Optional<String> whyTorn() {
    return replica.supervisor().whyTorn();
  }

  @Override
  public void acceptLoss(long beforeEpoch) {
    replica.supervisor().acceptLoss(beforeEpoch);
  }

  @Override
  public long first() {
    return archive().map(Archive::first).orElse(0L);
  }

  @Override
  public long end() {
    return archive().map(Archive::end).orElse(0L);
  }

  @Override
  public CompletableFuture<Long> committedEnd() {
    return caughtUp()
        .thenApply(Archive::end)
        .thenCompose(end -> whenConfirmed(end, CONFIRMED_WITHIN.toNanos() + System.nanoTime()));
  }

  private CompletableFuture<Long> whenConfirmed(long end, long deadlineNanos) {
    if (end <= confirmedEnd()) {
      return CompletableFuture.completedFuture(end);
    } else if (System.nanoTime() - deadlineNanos > 0) {
      return CompletableFuture.failedFuture(new IOException("no leader confirms the verdicts"));
    }
    return await(end - 1).thenCompose(_ -> whenConfirmed(end, deadlineNanos));
  }

  private long confirmedEnd() {
    return Optional.ofNullable(machine).map(PartitionMachine::confirmedEnd).orElse(0L);
  }

  @Override
  public CompletableFuture<Boolean> contains(LogPosition position) {
    return archive()
        .map(held -> lookUp(held, position))
        .orElseGet(() -> CompletableFuture.completedFuture(false))
        .thenCompose(
            found ->
                found
                    ? CompletableFuture.completedFuture(true)
                    : caughtUp().thenCompose(held -> lookUp(held, position)));
  }

  private static CompletableFuture<Boolean> lookUp(Archive archive, LogPosition position) {
    try {
      return CompletableFuture.completedFuture(archive.contains(position));
    } catch (IOException | CursorRefused e) {
      // A reader that tries again finds the chunk mended, or hears that it has been dropped.
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public LogPosition beforeEnd(long verdicts) {
    return archive().map(held -> held.beforeEnd(verdicts)).orElse(LogPosition.START);
  }

  private CompletableFuture<Archive> caughtUp() {
    Optional<Archive> before = archive();
    return replica
        .catchUp()
        .thenCompose(
            _ ->
                before.isPresent() && before.equals(archive())
                    ? CompletableFuture.completedFuture(before.get())
                    : CompletableFuture.failedFuture(new IOException("the replica has restarted")));
  }

  @Override
  public List<StoredBlock> read(long from, int maxBytes) throws IOException {
    return serving().read(from, maxBytes);
  }

  @Override
  public List<StoredBlock> peek(long from, int maxBytes) throws IOException {
    return serving().archive().read(from, maxBytes);
  }

  @Override
  public LogRange nextRange(VerdictProbe probe, long from, long limit) throws IOException {
    PartitionMachine current = serving();
    return current.archive().nextRange(probe, from, Math.min(limit, current.confirmedEnd()));
  }

  @Override
  public Optional<LogRange> previousRange(VerdictProbe probe, long before) throws IOException {
    return serving().archive().previousRange(probe, before);
  }

  private PartitionMachine serving() throws IOException {
    PartitionMachine current = machine;
    if (current == null || !status().serving()) {
      throw new IOException(replica.peers() + " has not caught up");
    }
    return current;
  }

  @Override
  public synchronized CompletableFuture<Void> await(long number) {
    if (number < confirmedEnd()) {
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

  @Override
  public Optional<String> whyHalted() {
    return replica.whyHalted();
  }
}
