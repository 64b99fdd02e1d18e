package obligo.node.host;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.storage.ControlLog;
import obligo.storage.Transport;

/**
 * How a lost node's successor asks a seat of its partition whether that has stopped standing in for
 * it, for good. Each seat goes by its own copy of the deployment file, and any may come to lead.
 *
 * <pre>
 * request = TAG node generations        the sum over the node's seats, in the asker's file
 * reply   = nothing, or a failure
 * </pre>
 */
final class HandoverCalls {
  private static final int TAG = CallKind.HANDOVER.tag();

  private static final int PATIENCE_MS = 2_000;

  private HandoverCalls() {}

  static CompletableFuture<byte[]> ask(
      Transport transport, String seat, int node, int generations) {
    var out = new ByteWriter();
    out.writeVarint(TAG);
    out.writeVarint(node);
    out.writeVarint(generations);
    return transport
        .call(seat, ControlLog.GROUP, out.toByteArray())
        .orTimeout(PATIENCE_MS, TimeUnit.MILLISECONDS);
  }

  static CompletableFuture<byte[]> serve(byte[] request, StandIns standIns) {
    return standIns.onItsThread(
        () -> {
          var in = new ByteReader(request);
          var _ = in.readInt();
          standIns.requireOver(in.readInt(), in.readInt());
          return new byte[0];
        });
  }
}
