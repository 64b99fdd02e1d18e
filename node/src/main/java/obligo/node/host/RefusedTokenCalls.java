package obligo.node.host;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.sources.writers.RefusedToken;
import obligo.storage.Transport;

/**
 * Tells the leader of a source by arrival of the tokens that this process refuses, since its own
 * file of tokens may be older or newer. Anybody can cause that, so a node has one call at a time.
 *
 * <pre>
 * request = TAG node count (writer isAnAddress fingerprint)*
 * reply   = isSettled
 * </pre>
 */
public final class RefusedTokenCalls {
  private static final int TAG = CallKind.REFUSED_TOKEN.tag();
  private static final int MOST_OF_A_NODE = 128;
  private static final long PATIENCE_MS = 1000;
  private static final long PAUSE_MS = 50;

  private final String self;
  private final IntFunction<List<String>> seats;
  private final RefusalCalls refusals;
  private final Transport transport;
  private final BooleanSupplier isClosed;

  /** Each node here has a thread that tells of them. */
  private final Map<Integer, Set<RefusedToken>> untold = new HashMap<>();

  RefusedTokenCalls(
      String self,
      IntFunction<List<String>> seats,
      RefusalCalls refusals,
      Transport transport,
      BooleanSupplier isClosed) {
    this.self = self;
    this.seats = seats;
    this.refusals = refusals;
    this.transport = transport;
    this.isClosed = isClosed;
  }

  /** This never blocks. */
  public synchronized void tell(int node, RefusedToken refusal) {
    if (!untold.containsKey(node)) {
      Thread.startVirtualThread(() -> tellAll(node));
    }
    Set<RefusedToken> its = untold.computeIfAbsent(node, _ -> new LinkedHashSet<>());
    if (its.size() < MOST_OF_A_NODE) {
      its.add(refusal);
    }
  }

  private void tellAll(int node) {
    for (List<RefusedToken> some = next(node, List.of()); !some.isEmpty(); ) {
      List<RefusedToken> sent = some;
      boolean isSettled = seats.apply(node).stream().anyMatch(seat -> tell(seat, node, sent));
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(isSettled ? PAUSE_MS : PATIENCE_MS));
      some = next(node, isSettled ? sent : List.of());
    }
  }

  private synchronized List<RefusedToken> next(int node, List<RefusedToken> told) {
    Set<RefusedToken> its = untold.getOrDefault(node, new LinkedHashSet<>());
    told.forEach(its::remove);
    if (its.isEmpty() || isClosed.getAsBoolean()) {
      untold.remove(node);
      return List.of();
    }
    return List.copyOf(its);
  }

  private boolean tell(String seat, int node, List<RefusedToken> some) {
    if (seat.equals(self)) {
      return settles(node, some);
    }
    var out = new ByteWriter();
    out.writeVarint(TAG);
    out.writeVarint(node);
    out.writeVarint(some.size());
    for (RefusedToken refusal : some) {
      out.writeText(refusal.writer());
      out.writeBool(refusal.isAnAddress());
      out.writeLong(refusal.token());
    }
    return transport
        .call(seat, TAG, out.toByteArray())
        .orTimeout(PATIENCE_MS, TimeUnit.MILLISECONDS)
        .handle((reply, failure) -> failure == null && new ByteReader(reply).readBool())
        .join();
  }

  CompletableFuture<byte[]> serve(byte[] request) {
    return CompletableFuture.supplyAsync(
        () -> {
          var in = new ByteReader(request);
          var _ = in.readVarint();
          int node = in.readInt();
          List<RefusedToken> some = new ArrayList<>();
          for (int left = in.readInt(); left > 0; left--) {
            some.add(new RefusedToken(in.readText(), in.readBool(), in.readLong()));
          }
          var out = new ByteWriter();
          out.writeBool(settles(node, some));
          return out.toByteArray();
        },
        Thread::startVirtualThread);
  }

  private boolean settles(int node, List<RefusedToken> some) {
    return refusals
        .ledHere(node)
        .map(source -> source.refusedTokens(some))
        .filter(RefusalCalls::isFinal)
        .isPresent();
  }
}
