package obligo.storage.journal;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import obligo.model.BadInput;
import obligo.state.Changes;
import obligo.state.StateStore;
import obligo.state.StoreClosed;
import obligo.storage.JournalStore;
import obligo.storage.disk.Pieces;
import obligo.storage.raft.LeaderTerm;
import obligo.storage.raft.Replica;
import obligo.storage.state.CommitId;
import obligo.storage.state.CommitLog;
import obligo.storage.state.CommitPart;
import obligo.storage.state.StoreReplica;
import obligo.storage.state.StoreReplica.Problem;

/** Gives a journal's leader its state store, and puts that one's commits into the journal. */
final class ReplicatedStore implements JournalStore {
  private static final int PART_BYTES = Pieces.PIECE_BYTES - 128;
  private static final Duration PATIENCE_WITH_A_FAULT = Duration.ofSeconds(3);
  private static final Duration PATIENCE_WITH_A_COMMIT = Duration.ofMinutes(1);
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(5);
  private static final String LOST =
      ", and no other replica has sent a sound one. Bring back one that has it, restore a backup,"
          + " or run './obligo accept-loss' to give up the instances that it held";

  private final Replica replica;
  private final StoreReplica rows;
  private final Supplier<CommitLog> commits;
  private final ToLongFunction<LeaderTerm> released;
  private volatile CompletableFuture<?> lastCommit = CompletableFuture.completedFuture(null);
  private volatile boolean isLossAccepted;

  ReplicatedStore(
      Replica replica,
      StoreReplica rows,
      Supplier<CommitLog> commits,
      ToLongFunction<LeaderTerm> released) {
    this.replica = replica;
    this.rows = rows;
    this.commits = commits;
    this.released = released;
  }

  @Override
  public StateStore open(Executor monitorThread) {
    LeaderTerm leaderTerm = replica.leaderTerm().orElseThrow(StoreClosed::new);
    CommitId applied = rows.folder().last();
    long appliedAtNanos = System.nanoTime();
    while (true) {
      // An earlier monitor of this term may have left a commit on its way.
      boolean isSettled = lastCommit.isDone();
      CommitId latest = commits.get().latest();
      var view =
          new LeadersStore(
              rows,
              latest,
              (id, previous, changes) -> submit(leaderTerm, id, previous, changes),
              monitorThread);
      if (leaderTerm.isOver()) {
        throw new StoreClosed();
      } else if (isSettled && rows.admit(view, latest)) {
        isLossAccepted = false;
        return view;
      } else if (isSettled && mayBeginAfresh(latest)) {
        var _ = submit(leaderTerm, LeadersStore.idAfter(latest), CommitId.NONE, new Changes());
      }
      LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
      if (rows.folder().last().number() > applied.number()) {
        applied = rows.folder().last();
        appliedAtNanos = System.nanoTime();
      }
      requireNotStuck(Duration.ofNanos(System.nanoTime() - appliedAtNanos));
    }
  }

  /** After a crash a sound store applies hundreds of commits again, which is no failure. */
  private void requireNotStuck(Duration sinceACommit) {
    Optional<String> fault = whyLacking();
    Duration patience = fault.isPresent() ? PATIENCE_WITH_A_FAULT : PATIENCE_WITH_A_COMMIT;
    if (sinceACommit.compareTo(patience) > 0) {
      throw new BadInput(
          fault.orElse("its state store has applied no commit for " + patience.toSeconds() + " s"));
    }
  }

  @Override
  public Optional<String> whyLacking() {
    return rows.problem().map(it -> it.why() + (it.isLost() && !isLocal() ? LOST : ""));
  }

  @Override
  public boolean pin(Path copy) throws IOException {
    return rows.pin(copy);
  }

  @Override
  public void acceptLoss() {
    isLossAccepted = rows.problem().filter(Problem::isLost).isPresent();
  }

  /** While a store has one copy, all journals keep what it takes to make it again. */
  private boolean mayBeginAfresh(CommitId latest) {
    return (isLocal() || isLossAccepted)
        && latest.number() > 0
        && rows.problem().filter(it -> it.isLost() && it.latest().equals(latest)).isPresent();
  }

  private boolean isLocal() {
    return replica.peers().group().seats().size() == 1;
  }

  /** If this fails, the term is over, and the monitor will be replaced. */
  private CompletableFuture<?> submit(
      LeaderTerm leaderTerm, CommitId id, CommitId previous, Changes changes) {
    lastCommit =
        CompletableFuture.supplyAsync(changes::toBytes, rows::execute)
            .thenCompose(bytes -> submitParts(leaderTerm, id, previous, bytes))
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    leaderTerm.end("a commit of its state store has failed: " + failure);
                  }
                });
    return lastCommit;
  }

  /** Each part waits for the one before, so that batches can pass between them. */
  private CompletableFuture<?> submitParts(
      LeaderTerm leaderTerm, CommitId id, CommitId previous, byte[] bytes) {
    CompletableFuture<?> sent = replica.hold().passage();
    for (int at = 0; at == 0 || at < bytes.length; at += PART_BYTES) {
      var part =
          new CommitPart(id, previous, bytes.length, at, Math.min(PART_BYTES, bytes.length - at));
      sent =
          sent.thenComposeAsync(
              _ ->
                  leaderTerm.submit(
                      JournalCommand.changes(released.applyAsLong(leaderTerm), part, bytes)),
              replica.writer());
    }
    return sent;
  }
}
