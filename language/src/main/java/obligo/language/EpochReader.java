package obligo.language;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import obligo.model.Batch;

/**
 * Reads a trace an epoch at a time, from epoch 0, and gives each node's batches of it. The nodes'
 * files are parsed on all cores, a few epochs ahead of the caller.
 */
public final class EpochReader implements AutoCloseable {
  private static final int EPOCHS_AHEAD = 3;

  /** One node's batches of one epoch, and the first of a later epoch if there is one. */
  private record Slice(List<Batch> batches, Optional<Batch> following) {}

  private final List<? extends Iterator<Batch>> ledgers;
  private final ExecutorService parsers = Executors.newWorkStealingPool();
  private final Queue<List<CompletableFuture<Slice>>> ahead = new ArrayDeque<>();
  private List<CompletableFuture<Slice>> newest;
  private long firstEpoch;
  private long epochsBegun;
  private boolean hasNext = true;

  public EpochReader(List<? extends Iterator<Batch>> ledgers) {
    this.ledgers = ledgers;
    newest =
        ledgers.stream()
            .map(it -> CompletableFuture.supplyAsync(() -> new Slice(List.of(), take(it)), parsers))
            .toList();
  }

  /** Begins at the earliest epoch that any node has a batch of, and not at epoch 0. */
  public static EpochReader fromTheFirstBatch(List<? extends Iterator<Batch>> ledgers) {
    var reader = new EpochReader(ledgers);
    try {
      reader.firstEpoch =
          await(reader.newest).stream()
              .flatMap(slice -> slice.following.stream())
              .mapToLong(Batch::epoch)
              .min()
              .orElse(0);
    } catch (RuntimeException e) {
      reader.close();
      throw e;
    }
    return reader;
  }

  public long firstEpoch() {
    return firstEpoch;
  }

  public boolean hasNext() {
    return hasNext;
  }

  /** Past the end of the trace, every node's list is empty. */
  public List<List<Batch>> next() {
    while (ahead.size() <= EPOCHS_AHEAD) {
      beginEpoch(firstEpoch + epochsBegun++);
    }
    List<Slice> slices = await(ahead.remove());
    hasNext = slices.stream().anyMatch(slice -> slice.following.isPresent());
    return slices.stream().map(Slice::batches).toList();
  }

  private static List<Slice> await(List<CompletableFuture<Slice>> slices) {
    try {
      return slices.stream().map(CompletableFuture::join).toList();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  @Override
  public void close() {
    parsers.close();
  }

  private void beginEpoch(long epoch) {
    List<CompletableFuture<Slice>> slices = new ArrayList<>();
    for (Iterator<Batch> ledger : ledgers) {
      slices.add(newest.get(slices.size()).thenApplyAsync(it -> read(ledger, it, epoch), parsers));
    }
    newest = slices;
    ahead.add(slices);
  }

  private static Slice read(Iterator<Batch> ledger, Slice before, long epoch) {
    List<Batch> batches = new ArrayList<>();
    Optional<Batch> next = before.following;
    for (; next.isPresent() && next.get().epoch() <= epoch; next = take(ledger)) {
      batches.add(next.get());
    }
    return new Slice(batches, next);
  }

  private static Optional<Batch> take(Iterator<Batch> ledger) {
    return ledger.hasNext() ? Optional.of(ledger.next()) : Optional.empty();
  }
}
