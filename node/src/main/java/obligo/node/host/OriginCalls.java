package obligo.node.host;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.node.host.FolderOrigin.Kind;
import obligo.storage.ControlLog;
import obligo.storage.Transport;

/**
 * Asks a source's other replicas where their folders come from. One folder cannot tell a restore:
 * it may be a copy on a new disk, or an empty one that was filled from restored peers.
 */
record OriginCalls(Transport transport, List<String> peers) {
  private static final int TAG = ControlLog.GROUP - 6;
  private static final long PATIENCE_MS = 3000;
  private static final List<Kind> KINDS = List.of(Kind.values());

  static boolean takes(byte[] request) {
    return ControlCalls.beginsWith(TAG, request);
  }

  static CompletableFuture<byte[]> serve(byte[] request, SourceTime time) {
    var in = new ByteReader(request);
    var _ = in.readVarint();
    Kind kind = time.folderSince(in.readVarint());
    return CompletableFuture.completedFuture(new byte[] {(byte) KINDS.indexOf(kind)});
  }

  /** Whether a restore may have lost posts after a time. It blocks if it must ask. */
  boolean mayBeRestored(Kind own, long sinceMs) {
    if (own == Kind.KEPT || (own == Kind.NEW && sinceMs == 0)) {
      return false;
    }
    var calls = peers.stream().map(peer -> ask(peer, sinceMs)).toList();
    return mayBeRestored(own, calls.stream().map(CompletableFuture::join).toList());
  }

  /** Each saved post was on one of the others, so nothing is lost if all those were kept. */
  static boolean mayBeRestored(Kind own, List<Kind> others) {
    int kept = Collections.frequency(others, Kind.KEPT);
    return own == Kind.COPY
        ? kept < Math.max(2, others.size())
        : others.contains(Kind.COPY) || (kept == 0 && others.contains(Kind.UNKNOWN));
  }

  private CompletableFuture<Kind> ask(String peer, long sinceMs) {
    var out = new ByteWriter();
    out.writeVarint(TAG);
    out.writeVarint(sinceMs);
    return transport
        .call(peer, TAG, out.toByteArray())
        .orTimeout(PATIENCE_MS, TimeUnit.MILLISECONDS)
        .handle((reply, failure) -> failure == null ? KINDS.get(reply[0]) : Kind.UNKNOWN);
  }
}
