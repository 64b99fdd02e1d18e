package obligo.node.host;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.node.host.FolderOrigin.Kind;

/**
 * Asks a source's other replicas where their folders come from. One folder cannot tell a restore:
 * it may be a copy on a new disk, or an empty one that was filled from restored peers.
 *
 * @param pair two seats, perhaps with its own, that share a site which the third is not in
 */
record OriginCalls(SourceTime time, List<String> peers, List<String> pair) {
  private static final int TAG = CallKind.ORIGIN.tag();
  private static final long PATIENCE_MS = 3000;
  private static final long ASK_AGAIN_MS = 1000;
  private static final long NOT_KNOWN = Long.MAX_VALUE;
  private static final List<Kind> KINDS = List.of(Kind.values());

  static CompletableFuture<byte[]> serve(byte[] request, SourceTime time) {
    var in = new ByteReader(request);
    var _ = in.readVarint();
    Kind kind = time.folderSince(in.readVarint());
    var out = new ByteWriter();
    out.writeVarint(KINDS.indexOf(kind));
    out.writeVarint(time.copyBeganMs());
    return CompletableFuture.completedFuture(out.toByteArray());
  }

  /** Asks each peer once while it is there, since it may be its leaving that brings the lead. */
  void askAhead() {
    for (String peer : peers) {
      time.copiesHeardOf()
          .compute(
              peer,
              (_, asked) ->
                  asked == null || asked.getNow(0L) == NOT_KNOWN ? askWhenCopied(peer) : asked);
    }
  }

  private CompletableFuture<Long> askWhenCopied(String peer) {
    var answer = new CompletableFuture<Long>();
    var _ =
        call(peer, 0)
            .thenAccept(
                reply -> answer.complete(new ByteReader(reply, 1, reply.length - 1).readVarint()));
    return answer.completeOnTimeout(NOT_KNOWN, ASK_AGAIN_MS, TimeUnit.MILLISECONDS);
  }

  /** Whether a restore may have lost posts after a time. It blocks if it must ask. */
  boolean mayBeRestored(Kind own, long sinceMs) {
    if (own == Kind.KEPT || (own == Kind.NEW && sinceMs == 0)) {
      return false;
    }
    var calls = peers.stream().map(peer -> ask(peer, sinceMs)).toList();
    return mayBeRestored(own, calls.stream().map(CompletableFuture::join).toList());
  }

  /** Two seats can acknowledge posts while their site is cut off, and then be lost with it. */
  boolean mayHaveLostItsSite(long sinceMs) {
    boolean isOfThePair = !peers.containsAll(pair);
    if (sinceMs == 0 || pair.isEmpty() || (isOfThePair && time.folderSince(sinceMs) != Kind.NEW)) {
      return false;
    }
    // The first denial settles it, so a dead seat is not waited for. But silence is no denial.
    var mayBeLost = new CompletableFuture<Boolean>();
    var isAnyNew = new AtomicBoolean(isOfThePair);
    List<String> others = pair.stream().filter(peers::contains).toList();
    var awaited = new AtomicInteger(others.size());
    for (String seat : others) {
      var _ =
          call(seat, sinceMs)
              .whenComplete(
                  (reply, failure) -> {
                    if (failure == null && saysNew(reply)) {
                      isAnyNew.set(true);
                    } else if (failure == null) {
                      mayBeLost.complete(false);
                    }
                    if (awaited.decrementAndGet() == 0) {
                      mayBeLost.complete(isAnyNew.get());
                    }
                  });
    }
    return mayBeLost.join();
  }

  /** It never blocks, and is completed only if one says so. */
  CompletableFuture<Boolean> isAnyOfThePairNew(long sinceMs) {
    var isNew = new CompletableFuture<Boolean>();
    for (String seat : sinceMs == 0 ? List.<String>of() : pair) {
      if (peers.contains(seat)) {
        var _ =
            call(seat, sinceMs)
                .thenAccept(
                    reply -> {
                      if (saysNew(reply)) {
                        isNew.complete(true);
                      }
                    });
      } else if (time.folderSince(sinceMs) == Kind.NEW) {
        isNew.complete(true);
      }
    }
    return isNew;
  }

  private static boolean saysNew(byte[] reply) {
    return reply[0] == KINDS.indexOf(Kind.NEW);
  }

  /** Each saved post was on one of the others, so nothing is lost if all those were kept. */
  static boolean mayBeRestored(Kind own, List<Kind> others) {
    int kept = Collections.frequency(others, Kind.KEPT);
    return own == Kind.COPY
        ? kept < Math.max(2, others.size())
        : others.contains(Kind.COPY) || (kept == 0 && others.contains(Kind.UNKNOWN));
  }

  private CompletableFuture<Kind> ask(String peer, long sinceMs) {
    return call(peer, sinceMs)
        .handle((reply, failure) -> failure == null ? KINDS.get(reply[0]) : recall(peer, sinceMs));
  }

  /**
   * A restore would have restarted this process too, so an earlier answer rules one out. But it
   * does not show that the folder has been kept since.
   */
  private Kind recall(String peer, long sinceMs) {
    var asked = time.copiesHeardOf().get(peer);
    long beganMs = asked == null ? NOT_KNOWN : asked.getNow(NOT_KNOWN);
    return beganMs > 0 && time.mayBeAfter(beganMs, sinceMs) ? Kind.UNKNOWN : Kind.NEW;
  }

  private CompletableFuture<byte[]> call(String peer, long sinceMs) {
    var out = new ByteWriter();
    out.writeVarint(TAG);
    out.writeVarint(sinceMs);
    return time.calls()
        .call(peer, TAG, out.toByteArray())
        .orTimeout(PATIENCE_MS, TimeUnit.MILLISECONDS);
  }
}
