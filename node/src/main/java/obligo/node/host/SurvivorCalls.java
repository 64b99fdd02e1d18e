package obligo.node.host;

import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.node.deployment.Seats;
import obligo.storage.ControlLog;
import obligo.storage.Transport;

/**
 * Carries a {@link StandIn}'s questions to the one copy of a journal that has outlived its site.
 * The control log asks too, when a loss is accepted. A large answer comes in slices.
 *
 * <pre>
 * request = TAG node offset question        the slice's first byte
 * reply   = length-of-the-answer slice
 * </pre>
 */
final class SurvivorCalls {
  private static final int TAG = CallKind.SURVIVOR.tag();

  private static final int SLICE_BYTES = Transport.MAX_MESSAGE_BYTES * 3 / 4;
  private static final int PATIENCE_S = 30;

  @SuppressWarnings("ArrayRecordComponent")
  private record Unfinished(byte[] question, byte[] answer) {}

  private final IntFunction<Optional<JournalReplica>> journals;
  private final LostProcesses lost;

  /** By node, the answer whose later slices have yet to be fetched. */
  private final Map<Integer, Unfinished> unfinished = new ConcurrentHashMap<>();

  SurvivorCalls(IntFunction<Optional<JournalReplica>> journals, LostProcesses lost) {
    this.journals = journals;
    this.lost = lost;
  }

  static CompletableFuture<byte[]> ask(
      Transport transport, String seat, int node, byte[] question) {
    return restOf(new ByteWriter(), transport, seat, node, question);
  }

  private static CompletableFuture<byte[]> restOf(
      ByteWriter answer, Transport transport, String seat, int node, byte[] question) {
    var out = new ByteWriter();
    out.writeVarint(TAG);
    out.writeVarint(node);
    out.writeVarint(answer.size());
    out.writeBytes(question);
    return transport
        .call(seat, ControlLog.GROUP, out.toByteArray())
        .orTimeout(PATIENCE_S, TimeUnit.SECONDS)
        .thenCompose(
            reply -> {
              var in = new ByteReader(reply);
              int length = in.readInt();
              answer.writeRaw(reply, in.position(), in.remaining());
              return answer.size() < length
                  ? restOf(answer, transport, seat, node, question)
                  : CompletableFuture.completedFuture(answer.toByteArray());
            });
  }

  /** Never blocks. */
  CompletableFuture<byte[]> serve(String caller, byte[] request) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return slice(caller, new ByteReader(request));
          } catch (IOException e) {
            throw new CompletionException(e);
          }
        },
        Thread::startVirtualThread);
  }

  private byte[] slice(String caller, ByteReader in) throws IOException {
    var _ = in.readInt();
    int node = in.readInt();
    int offset = in.readInt();
    byte[] question = in.readBytes();
    JournalReplica survivor =
        journals
            .apply(node)
            .filter(
                it ->
                    it.cluster.seats().ofStandIn(node).contains(caller)
                        || Seats.controlSeats(it.cluster.seats().deployment()).contains(caller))
            .filter(it -> lost.haveLostTheirMajority(it.group().seats()))
            .orElseThrow(() -> new IOException("no copy of node " + node + " has survived here"));
    byte[] answer =
        offset == 0
            ? survivor.answerAsSurvivor(question)
            : Optional.ofNullable(unfinished.remove(node))
                .filter(it -> Arrays.equals(it.question, question) && offset < it.answer.length)
                .orElseThrow(() -> new IOException("the rest of that answer is forgotten"))
                .answer;
    int length = Math.min(SLICE_BYTES, answer.length - offset);
    if (offset + length < answer.length) {
      unfinished.put(node, new Unfinished(question, answer));
    }
    var out = new ByteWriter();
    out.writeVarint(answer.length);
    out.writeRaw(answer, offset, length);
    return out.toByteArray();
  }
}
