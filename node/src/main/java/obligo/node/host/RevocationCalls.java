package obligo.node.host;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.BadInput;
import obligo.node.security.RevokedTokens;
import obligo.storage.Transport;

/**
 * Spreads the revocations of tokens from any process that has read them to all others. Each process
 * compares its set with that of a <b>centre</b>, which is a seat of the control log or a relay to
 * one, and the seats compare theirs with each other. A process whose centre does not answer turns
 * to its peers meanwhile, so no majority and no leader is needed.
 *
 * <pre>
 * request = TAG digest hashes     the caller's set, or none of it
 * reply   = nothing if the sets are then equal, or else hashes
 * hashes  = count text*
 * </pre>
 */
final class RevocationCalls {
  private static final int TAG = CallKind.REVOCATIONS.tag();
  private static final int PATIENCE_MS = 2_000;

  private final String self;
  private final RevokedTokens revoked;
  private final List<String> centres;
  private final Supplier<List<String>> peers;
  private final Transport transport;

  /** It keeps to one centre for as long as that answers, which spares handshakes. */
  private final AtomicInteger failures = new AtomicInteger();

  RevocationCalls(
      String self,
      RevokedTokens revoked,
      List<String> centres,
      Supplier<List<String>> peers,
      Transport transport) {
    this.self = self;
    this.revoked = revoked;
    this.centres = centres;
    this.peers = peers;
    this.transport = transport;
  }

  /** To be called at the start, and then about once a second. It does not wait. */
  void tend() {
    if (centres.contains(self)) {
      centres.stream().filter(other -> !other.equals(self)).forEach(this::compareOrAskPeers);
    } else {
      compareOrAskPeers(centres.get(Math.floorMod(failures.get(), centres.size())));
    }
  }

  private void compareOrAskPeers(String centre) {
    int failed = failures.get();
    var _ =
        compareWith(centre)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null && failures.compareAndSet(failed, failed + 1)) {
                    peers.get().forEach(this::offer);
                  }
                });
  }

  /** A call that fails is made again at the next failure of the centre. */
  private void offer(String peer) {
    var _ = compareWith(peer);
  }

  private CompletableFuture<byte[]> compareWith(String process) {
    return call(process, List.of())
        .thenCompose(
            reply -> {
              if (reply.length == 0) {
                return CompletableFuture.completedFuture(reply);
              }
              revoked.addAll(read(new ByteReader(reply)));
              return call(process, revoked.all());
            });
  }

  private CompletableFuture<byte[]> call(String process, List<String> hashes) {
    var out = new ByteWriter();
    out.writeVarint(TAG);
    out.writeText(revoked.digest());
    write(hashes, out);
    return transport
        .call(process, TAG, out.toByteArray())
        .orTimeout(PATIENCE_MS, TimeUnit.MILLISECONDS);
  }

  CompletableFuture<byte[]> serve(byte[] request) {
    try {
      var in = new ByteReader(request);
      var _ = in.readInt();
      String digest = in.readText();
      revoked.addAll(read(in));
      var out = new ByteWriter();
      if (!digest.equals(revoked.digest())) {
        write(revoked.all(), out);
      }
      return CompletableFuture.completedFuture(out.toByteArray());
    } catch (BadInput e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private static void write(List<String> hashes, ByteWriter out) {
    out.writeVarint(hashes.size());
    hashes.forEach(out::writeText);
  }

  private static List<String> read(ByteReader in) {
    List<String> hashes = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      hashes.add(in.readText());
    }
    return hashes;
  }
}
