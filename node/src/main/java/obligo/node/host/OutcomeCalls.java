package obligo.node.host;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.Rulebook;
import obligo.model.BadInput;
import obligo.storage.ControlLog;
import obligo.storage.Transport;

/**
 * Asks the control log which version of the rules last changed a node's source. The answer comes
 * only once every change that has been prepared is decided. A seat that follows passes the call on,
 * so a node that cannot reach the leader itself is still answered.
 *
 * <pre>
 * request = TAG node is-passed-on
 * reply   = version
 * </pre>
 */
record OutcomeCalls(int node, List<String> controlSeats, Transport transport) {
  private static final int TAG = CallKind.OUTCOME.tag();
  private static final int PATIENCE_MS = 10_000;

  /** {@code onAnswer} is called once for each seat that answers, which may be none. */
  void ask(IntConsumer onAnswer) {
    for (String seat : controlSeats) {
      var _ = call(seat, false).thenAccept(it -> onAnswer.accept(new ByteReader(it).readInt()));
    }
  }

  private CompletableFuture<byte[]> call(String seat, boolean isPassedOn) {
    var out = new ByteWriter();
    out.writeVarint(TAG);
    out.writeVarint(node);
    out.writeBool(isPassedOn);
    return transport
        .call(seat, ControlLog.GROUP, out.toByteArray())
        .orTimeout(PATIENCE_MS, TimeUnit.MILLISECONDS);
  }

  /** Never blocks. {@code transport} must reach this process too. */
  static CompletableFuture<byte[]> serve(
      byte[] request,
      List<String> controlSeats,
      Optional<ControlReplica> replica,
      Transport transport) {
    try {
      var in = new ByteReader(request);
      var _ = in.readInt();
      var calls = new OutcomeCalls(in.readInt(), controlSeats, transport);
      ControlReplica own = replica.orElseThrow(() -> new IOException("no control log is here"));
      if (!in.readBool()) {
        int leader = own.leaderSeat().orElseThrow(() -> new IOException("it has no leader"));
        return calls.call(controlSeats.get(leader), true);
      }
      return CompletableFuture.supplyAsync(own::decidedRules, Thread::startVirtualThread)
          .thenCompose(calls::replyFrom);
    } catch (IOException | BadInput e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private CompletableFuture<byte[]> replyFrom(Optional<Rulebook> decided) {
    if (decided.isEmpty()) {
      return CompletableFuture.failedFuture(new IOException("the change is not decided here"));
    }
    var out = new ByteWriter();
    out.writeVarint(
        decided.get().versions().stream()
            .filter(version -> version.details().sources().nodes().contains(node))
            .mapToInt(Rulebook.Version::number)
            .reduce(1, Math::max));
    return CompletableFuture.completedFuture(out.toByteArray());
  }
}
