package obligo.node.host;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import obligo.formats.BatchBytes;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.node.deployment.Cluster;
import obligo.state.StoreClosed;
import obligo.storage.Transport;
import obligo.storage.journal.SurvivorReader;
import obligo.storage.state.ScratchStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a {@link StandIn} has of the copy of its node's journal that has outlived the site, if there
 * is one: its epochs, which are read as they are needed, and a copy of its state store. While that
 * process is away, whatever needs it waits.
 */
final class Survivor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Survivor.class);
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(200);

  /** What a monitor begins with. The reader is empty if no copy is left. */
  record Remains(Optional<SurvivorReader> journal, ScratchStore store) {}

  private interface Reading<T> {
    T run() throws IOException;
  }

  private final Cluster cluster;
  private final int node;
  private final LostProcesses lost;
  private final Transport transport;
  private final Path scratch;
  private final CompletableFuture<Remains> remains;
  private volatile boolean isClosed;
  private volatile @Nullable CompletableFuture<byte[]> call;
  private volatile @Nullable String problem;

  /** It begins to copy the store, to a folder that nobody else uses. */
  Survivor(Cluster cluster, int node, LostProcesses lost, Transport transport, Path scratch) {
    this.cluster = cluster;
    this.node = node;
    this.lost = lost;
    this.transport = transport;
    this.scratch = scratch;
    remains =
        CompletableFuture.supplyAsync(() -> untilItWorks(this::fetch), Thread::startVirtualThread);
  }

  /**
   * An epoch, as ledgers count, that the copies of a lost node's journal have not ended. Empty if
   * the one that is left does not answer.
   */
  static OptionalLong endOf(int node, Cluster cluster, LostProcesses lost, Transport transport) {
    Optional<String> seat = processOf(node, cluster, lost);
    if (seat.isEmpty()) {
      return OptionalLong.of(cluster.offset().firstEpoch());
    }
    try {
      var copy =
          new SurvivorReader(
              question -> SurvivorCalls.ask(transport, seat.get(), node, question).join(),
              BatchBytes.stored(cluster.vocabulary().schema()));
      return OptionalLong.of(copy.frontier().next().epoch() + 1);
    } catch (IOException | CompletionException e) {
      LOG.warn("The copy of a lost journal at {} does not answer: {}", seat.get(), e.toString());
      return OptionalLong.empty();
    }
  }

  private static Optional<String> processOf(int node, Cluster cluster, LostProcesses lost) {
    return cluster.seats().of(node).stream().filter(seat -> !lost.isLost(seat)).findAny();
  }

  /** Empty until they have come. */
  Optional<Remains> remains() {
    return remains.isDone() && !isClosed ? Optional.of(remains.join()) : Optional.empty();
  }

  /** The process that has the copy. */
  Optional<String> process() {
    return processOf(node, cluster, lost);
  }

  /** Why the last try to read it has failed, if it has. */
  Optional<String> problem() {
    return Optional.ofNullable(problem);
  }

  /** See {@link SurvivorReader#batchesOf}. None if that copy has been lost too. */
  List<Batch> batchesOf(SurvivorReader journal, long epoch) {
    return untilItWorks(() -> process().isEmpty() ? List.of() : journal.batchesOf(epoch));
  }

  /** Ends any wait. The store stays, for the monitor that is about to end. */
  void stopReading() {
    isClosed = true;
    Optional.ofNullable(call)
        .ifPresent(waiting -> waiting.completeExceptionally(new StoreClosed()));
  }

  @Override
  public void close() {
    stopReading();
    var _ = remains.thenAccept(it -> delete(it.store)).handle((_, _) -> true).join();
  }

  private Remains fetch() throws IOException {
    var store = new ScratchStore(scratch);
    try {
      if (process().isEmpty()) {
        return new Remains(Optional.empty(), store);
      }
      var journal = new SurvivorReader(this::ask, BatchBytes.stored(cluster.vocabulary().schema()));
      journal.copyRowsTo(store);
      return new Remains(Optional.of(journal), store);
    } catch (IOException | BadInput e) {
      delete(store);
      throw e;
    }
  }

  private byte[] ask(byte[] question) throws IOException {
    String seat = process().orElseThrow(() -> new IOException("it is lost too"));
    CompletableFuture<byte[]> answer = SurvivorCalls.ask(transport, seat, node, question);
    call = answer;
    if (isClosed) {
      throw new IOException("the stand-in has stopped");
    }
    try {
      return answer.join();
    } catch (CompletionException e) {
      throw new IOException(String.valueOf(e.getCause()), e);
    }
  }

  private <T> T untilItWorks(Reading<T> reading) {
    while (!isClosed) {
      try {
        T result = reading.run();
        problem = null;
        return result;
      } catch (IOException | BadInput e) {
        problem = e.getMessage();
        LockSupport.parkNanos(isClosed ? 0 : BETWEEN_TRIES.toNanos());
      }
    }
    throw new StoreClosed();
  }

  private static void delete(ScratchStore store) {
    try {
      store.close();
    } catch (IOException e) {
      LOG.warn("The state store of a stand-in is left on the disk: {}", e.toString());
    }
  }
}
