package obligo.node.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.DurableFiles;
import obligo.formats.Folders;
import obligo.model.BadInput;
import obligo.node.deployment.Seats;
import obligo.storage.ControlLog;
import obligo.storage.Transport;

/**
 * Keeps a local journal's close at the processes of its partition. It must hear from most of those
 * before it acknowledges anything ({@link IngestLease}), so waiting for them costs nothing, where
 * waiting for the control log would stop a sound journal. Each keeps an empty file {@code
 * closed/NODE/EPOCH}.
 *
 * <pre>
 * request = TAG node epoch?      as monitors count
 * reply   = epoch*
 * </pre>
 */
final class CloseWitnesses {
  private static final int TAG = CallKind.CLOSE_WITNESS.tag();

  private static final int PATIENCE_MS = 2_000;
  private static final long NONE = -1;

  private final int node;
  private final List<String> witnesses;
  private final Transport transport;
  private final AtomicLong closedAt = new AtomicLong(NONE);
  private volatile boolean haveAnswered;

  CloseWitnesses(int node, Seats seats, Transport transport) {
    this.node = node;
    this.transport = transport;
    witnesses = seats.ofStandIn(node);
  }

  /** Gives whether most of them have said, since this process began, if the node had closed. */
  CompletableFuture<Boolean> ask() {
    return haveAnswered ? CompletableFuture.completedFuture(true) : call(OptionalLong.empty());
  }

  /** Gives whether most of them have saved it. */
  CompletableFuture<Boolean> tell(long epoch) {
    return call(OptionalLong.of(epoch));
  }

  OptionalLong closedAt() {
    long epoch = closedAt.get();
    return epoch == NONE ? OptionalLong.empty() : OptionalLong.of(epoch);
  }

  private CompletableFuture<Boolean> call(OptionalLong news) {
    var out = new ByteWriter();
    out.writeVarint(TAG);
    out.writeVarint(node);
    news.ifPresent(out::writeVarint);
    var missing = new AtomicInteger(witnesses.size() / 2 + 1);
    var done = new CompletableFuture<Boolean>();
    for (String witness : witnesses) {
      var _ =
          transport
              .call(witness, ControlLog.GROUP, out.toByteArray())
              .orTimeout(PATIENCE_MS, TimeUnit.MILLISECONDS)
              .thenAccept(
                  reply -> {
                    for (var in = new ByteReader(reply); in.hasMore(); ) {
                      closedAt.accumulateAndGet(in.readVarint(), Math::max);
                    }
                    if (missing.decrementAndGet() == 0) {
                      haveAnswered = true;
                      done.complete(true);
                    }
                  });
    }
    return done.completeOnTimeout(false, PATIENCE_MS, TimeUnit.MILLISECONDS);
  }

  /** Never blocks. The folder is this process's data folder. */
  static CompletableFuture<byte[]> serve(String caller, byte[] request, Seats seats, Path folder) {
    var reply = new CompletableFuture<byte[]>();
    Thread.startVirtualThread(
        () -> {
          try {
            reply.complete(answer(caller, new ByteReader(request), seats, folder));
          } catch (IOException | BadInput e) {
            reply.completeExceptionally(e);
          }
        });
    return reply;
  }

  private static byte[] answer(String caller, ByteReader in, Seats seats, Path folder)
      throws IOException {
    var _ = in.readInt();
    int node = in.readInt();
    if (!JournalEnds.speaksFor(node, caller, seats)) {
      throw new IOException(caller + " may not speak for node " + node);
    }
    return marksOf(node, in, folder);
  }

  /** Saves the close that a request has, if any. A draft must not be renamed during a listing. */
  static synchronized byte[] marksOf(int node, ByteReader in, Path folder) throws IOException {
    Path marks = folder.resolve("closed").resolve(Integer.toString(node));
    if (in.hasMore()) {
      Files.createDirectories(marks);
      DurableFiles.sync(folder);
      DurableFiles.sync(marks.resolve(".."));
      DurableFiles.replace(marks.resolve(Long.toString(in.readVarint())), "");
    }
    var out = new ByteWriter();
    Folders.walk(marks).stream()
        .skip(1)
        .map(mark -> mark.getFileName().toString())
        .filter(name -> name.matches("[0-9]{1,18}"))
        .forEach(name -> out.writeVarint(Long.parseLong(name)));
    return out.toByteArray();
  }
}
