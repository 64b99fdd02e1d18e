package obligo.storage.journal;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import obligo.state.Changes;
import obligo.state.Row;
import obligo.state.StateStore;
import obligo.state.StoreClosed;
import obligo.state.Table;
import obligo.storage.state.CommitId;
import obligo.storage.state.StoreReplica;
import org.jspecify.annotations.Nullable;

/**
 * The state store as one monitor sees it. A commit is saved once the journal has it, and this
 * replica has applied it. Anybody else's commit closes it, since a row that a successor has deleted
 * would look like silence.
 */
final class LeadersStore implements StateStore, StoreReplica.Reader {
  /** Puts a commit into the journal, in the monitor's term or not at all. */
  interface Submitter {
    CompletableFuture<?> submit(CommitId id, CommitId previous, Changes changes);
  }

  private record Submitted(CommitId id, Runnable whenSaved) {}

  private final StoreReplica replica;
  private final Submitter journal;
  private final Executor monitorThread;
  private volatile CommitId last;
  private volatile @Nullable Submitted submitted;
  private volatile boolean isClosed;

  LeadersStore(StoreReplica replica, CommitId last, Submitter journal, Executor monitorThread) {
    this.replica = replica;
    this.last = last;
    this.journal = journal;
    this.monitorThread = monitorThread;
  }

  static CommitId idAfter(CommitId id) {
    return new CommitId(id.number() + 1, ThreadLocalRandom.current().nextLong());
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    try {
      byte[] value = isEmpty() ? null : replica.folder().get(table, key);
      requireOpen();
      return value;
    } catch (IOException e) {
      throw failed(e);
    }
  }

  @Override
  public List<Row> scan(Table table, byte[] from, byte[] end, int limit) {
    try {
      List<Row> rows = isEmpty() ? List.of() : replica.folder().scan(table, from, end, limit);
      requireOpen();
      return rows;
    } catch (IOException e) {
      throw failed(e);
    }
  }

  @Override
  public boolean mayHave(long digest) {
    boolean mayHave = !isEmpty() && replica.folder().mayHave(digest);
    requireOpen();
    return mayHave;
  }

  @Override
  public void commit(Changes changes, Runnable whenSaved) {
    requireOpen();
    var next = new Submitted(idAfter(last), whenSaved);
    submitted = next;
    var _ =
        journal
            .submit(next.id(), last, changes)
            .exceptionally(
                _ -> {
                  beforeChange(null);
                  return null;
                });
  }

  @Override
  public void beforeChange(@Nullable CommitId next) {
    Submitted own = submitted;
    if (!isClosed && (own == null || !own.id().equals(next))) {
      isClosed = true;
      monitorThread.execute(this::requireOpen); // It may be waiting for a commit, and read nothing.
    }
  }

  @Override
  public void afterChange() {
    Submitted own = submitted;
    if (!isClosed && own != null) {
      last = own.id();
      submitted = null;
      monitorThread.execute(own.whenSaved());
    }
  }

  private boolean isEmpty() {
    return last.number() == 0;
  }

  /** Comes after each read, since it is closed just before the rows change. */
  private void requireOpen() {
    if (isClosed) {
      throw new StoreClosed();
    }
  }

  private UncheckedIOException failed(IOException cause) {
    requireOpen();
    replica.doubt(cause);
    return new UncheckedIOException(cause.getMessage(), cause);
  }
}
