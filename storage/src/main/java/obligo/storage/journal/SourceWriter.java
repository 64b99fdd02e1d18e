package obligo.storage.journal;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import obligo.formats.BatchBytes;
import obligo.model.Batch;
import obligo.model.DelayedEvent;
import obligo.storage.SourceJournal;
import obligo.storage.raft.LeaderTerm;
import obligo.storage.raft.Replica;

/**
 * Submits a source's commands on the replica's writer thread, for one term.
 *
 * @param released the monitor's latest release, which every command repeats
 */
record SourceWriter(
    Replica replica,
    LeaderTerm leaderTerm,
    JournalMachine machine,
    BatchBytes codec,
    LongSupplier released)
    implements SourceJournal {
  @Override
  public boolean isOver() {
    return leaderTerm.isOver();
  }

  @Override
  public void end(String reason) {
    leaderTerm.end(reason);
  }

  @Override
  public boolean hasASilentReplica() {
    return replica.hasASilentFollower();
  }

  @Override
  public Frontier frontier() {
    return machine.frontier();
  }

  @Override
  public Optional<byte[]> position() {
    return machine.sourcePosition();
  }

  @Override
  public long sealedBefore() {
    return machine.sealedBefore();
  }

  @Override
  public boolean marksRepeats() {
    return machine.marksRepeats();
  }

  @Override
  public Optional<String> whyFull() {
    return replica.isMajorityRoomy()
        ? Optional.empty()
        : Optional.of(
            "the disk is nearly full, here or at the replicas that follow: less is free than the limit min_free_disk_mib");
  }

  @Override
  public void readAll(Consumer<byte[]> posts) throws IOException {
    machine.readPosts(_ -> true, posts);
  }

  @Override
  public void read(long fromEpoch, long throughEpoch, Consumer<byte[]> posts) throws IOException {
    machine.readPosts(
        run -> run.fromEpoch() <= throughEpoch && run.throughEpoch() >= fromEpoch, posts);
  }

  @Override
  public CompletableFuture<?> savePost(Extent extent, byte[] post, List<DelayedEvent> late) {
    return submit(() -> JournalCommand.post(released.getAsLong(), extent, post, late));
  }

  @Override
  public CompletableFuture<?> saveSeal(List<Batch> batches, long keepFromStamp, byte[] position) {
    return submit(
        () -> {
          machine.expect(leaderTerm.term(), batches);
          return JournalCommand.seal(released.getAsLong(), keepFromStamp, position, batches, codec);
        });
  }

  private CompletableFuture<?> submit(Supplier<byte[]> command) {
    return CompletableFuture.completedFuture(command)
        .thenComposeAsync(this::submitNow, replica.writer());
  }

  /** If a command were left out, those after it would speak of what is not saved. */
  private CompletableFuture<List<byte[]>> submitNow(Supplier<byte[]> command) {
    try {
      return leaderTerm.submit(command.get());
    } catch (RuntimeException | Error e) {
      leaderTerm.end("a source's command could not be made: " + e);
      throw e;
    }
  }
}
