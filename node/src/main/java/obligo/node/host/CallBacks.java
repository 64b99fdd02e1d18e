package obligo.node.host;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import obligo.formats.ByteWriter;
import obligo.node.link.Links;
import obligo.storage.ControlLog;
import obligo.storage.Transport;

/**
 * How a process that cannot reach another's monitoring port asks it, on the copy port, to dial. A
 * partition's leader has a working copy link to a follower, so that follower can always relay.
 *
 * <pre>
 * request = TAG
 * reply   = nothing
 * </pre>
 */
final class CallBacks {
  private static final int TAG = CallKind.CALL_BACK.tag();

  private static final int PATIENCE_MS = 2_000;

  private CallBacks() {}

  static void ask(Transport transport, String peer) {
    var out = new ByteWriter();
    out.writeVarint(TAG);
    var _ =
        transport
            .call(peer, ControlLog.GROUP, out.toByteArray())
            .orTimeout(PATIENCE_MS, TimeUnit.MILLISECONDS);
  }

  static CompletableFuture<byte[]> serve(String caller, Links monitoring) {
    monitoring.dialAnew(caller);
    return CompletableFuture.completedFuture(new byte[0]);
  }
}
