package obligo.storage.control;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import obligo.control.ControlState;
import obligo.language.Rulebook;
import obligo.storage.ControlLog;
import obligo.storage.ReplicaStatus;
import obligo.storage.disk.Catalog;
import obligo.storage.disk.Pieces;
import obligo.storage.disk.Snapshot;
import obligo.storage.raft.Machine;
import obligo.storage.raft.Replica;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/** The control log, on a replica. {@link ControlState} says what its commands and snapshot hold. */
public final class ReplicatedControlLog implements ControlLog, Machine.Factory {
  private static final int ENTRIES_BETWEEN_SNAPSHOTS = 1_024;

  private final Replica replica;
  private final Rulebook first;
  private volatile ControlState state;

  public ReplicatedControlLog(Replica replica, Rulebook first) {
    this.replica = replica;
    this.first = first;
    state = new ControlState(first);
  }

  @Override
  public Machine restore(Snapshot snapshot, Machine.Commands log) {
    return new ControlMachine(snapshot);
  }

  @Override
  public ControlState state() {
    return state;
  }

  @Override
  public CompletableFuture<ControlState> append(long term, byte[] command) {
    return replica.hold().passage().thenCompose(_ -> submit(term, command));
  }

  private CompletableFuture<ControlState> submit(long term, byte[] command) {
    return replica
        .leaderTerm()
        .filter(leaderTerm -> leaderTerm.term() == term)
        .map(leaderTerm -> leaderTerm.submit(command).thenApply(_ -> state))
        .orElseGet(
            () -> CompletableFuture.failedFuture(new IOException("term " + term + " is over")));
  }

  @Override
  public CompletableFuture<ControlState> committedState() {
    return replica.catchUp().thenApply(_ -> state);
  }

  @Override
  public ReplicaStatus status() {
    return replica.status();
  }

  @Override
  public Optional<String> whyHalted() {
    return replica.whyHalted();
  }

  private final class ControlMachine implements Machine {
    private final AtomicReference<@Nullable Cut> due = new AtomicReference<>();
    private ControlState applied;
    private long snapshotIndex;

    ControlMachine(Snapshot snapshot) {
      snapshotIndex = snapshot.last().getIndex();
      applied =
          snapshot.isNone()
              ? new ControlState(first)
              : ControlState.load(first, snapshot.state().reader());
      state = applied;
    }

    @Override
    public List<byte[]> apply(Pieces.Command command) {
      applied = applied.apply(command.bytes());
      state = applied;
      Pieces.Span span = command.span();
      if (span.last() - snapshotIndex >= ENTRIES_BETWEEN_SNAPSHOTS) {
        TermIndex last = TermIndex.valueOf(span.term(), span.last());
        due.set(new Cut(new Snapshot(last, Catalog.EMPTY, applied.snapshot()), snapshotIndex));
        snapshotIndex = span.last();
      }
      return List.of();
    }

    @Override
    public Optional<Cut> dueCut() {
      return Optional.ofNullable(due.getAndSet(null));
    }
  }
}
