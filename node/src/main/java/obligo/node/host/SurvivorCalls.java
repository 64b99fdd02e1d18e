package obligo.node.host;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.storage.ControlLog;
import obligo.storage.Transport;

/**
 * How a {@link StandIn} reads from the one copy of a journal that has outlived its site. Nothing is
 * added to that copy any more, so a page is the same each time, and a large one comes in slices.
 *
 * <pre>
 * request = TAG node epoch offset        the page's first epoch, and the slice's first byte
 * reply   = length-of-the-page slice
 * </pre>
 */
final class SurvivorCalls {
  /** A page that has so many bytes ends with its epoch, and more may follow. */
  static final int PAGE_BYTES = 2 << 20;

  private static final int TAG = CallKind.SURVIVOR.tag();

  private static final int SLICE_BYTES = Transport.MAX_MESSAGE_BYTES / 2;
  private static final int PATIENCE_S = 30;

  private SurvivorCalls() {}

  /** Gives stored batches, from that epoch as ledgers count. */
  static CompletableFuture<byte[]> page(Transport transport, String seat, int node, long epoch) {
    return restOf(new ByteWriter(), transport, seat, node, epoch);
  }

  private static CompletableFuture<byte[]> restOf(
      ByteWriter page, Transport transport, String seat, int node, long epoch) {
    var out = new ByteWriter();
    out.writeVarint(TAG);
    out.writeVarint(node);
    out.writeVarint(epoch);
    out.writeVarint(page.size());
    return transport
        .call(seat, ControlLog.GROUP, out.toByteArray())
        .orTimeout(PATIENCE_S, TimeUnit.SECONDS)
        .thenCompose(
            reply -> {
              var in = new ByteReader(reply);
              int length = in.readInt();
              page.writeRaw(reply, in.position(), in.remaining());
              return page.size() < length
                  ? restOf(page, transport, seat, node, epoch)
                  : CompletableFuture.completedFuture(page.toByteArray());
            });
  }

  /** Never blocks. */
  static CompletableFuture<byte[]> serve(
      String caller,
      byte[] request,
      IntFunction<Optional<JournalReplica>> journals,
      LostProcesses lost) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return answer(caller, new ByteReader(request), journals, lost);
          } catch (IOException e) {
            throw new CompletionException(e);
          }
        },
        Thread::startVirtualThread);
  }

  private static byte[] answer(
      String caller,
      ByteReader in,
      IntFunction<Optional<JournalReplica>> journals,
      LostProcesses lost)
      throws IOException {
    var _ = in.readInt();
    int node = in.readInt();
    JournalReplica survivor =
        journals
            .apply(node)
            .filter(it -> it.cluster.seats().ofStandIn(node).contains(caller))
            .filter(it -> lost.haveLostTheirMajority(it.group().seats()))
            .orElseThrow(() -> new IOException("no copy of node " + node + " has survived here"));
    byte[] page = survivor.survivingBatches(in.readVarint(), PAGE_BYTES);
    int offset = in.readBelow(page.length + 1);
    var out = new ByteWriter();
    out.writeVarint(page.length);
    out.writeRaw(page, offset, Math.min(SLICE_BYTES, page.length - offset));
    return out.toByteArray();
  }
}
