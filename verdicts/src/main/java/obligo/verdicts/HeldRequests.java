package obligo.verdicts;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import obligo.verdicts.Message.Envelope;
import obligo.verdicts.Message.Request;

/**
 * The requests for a lease that wait for a {@link VersionComparison}. Each waits for one that began
 * after it came, and those that come during one share the next.
 */
final class HeldRequests {
  private record Held(int replica, Request request) {}

  /** By owner: its last request, for the comparison that is under way and for the next. */
  private final Map<Integer, Held> current = new TreeMap<>();

  private final Map<Integer, Held> next = new TreeMap<>();

  /** By owner: the nonce that was last let through. A monitor repeats its request. */
  private final Map<Integer, Long> released = new HashMap<>();

  boolean hasReleased(int owner, Request request) {
    Long nonce = released.get(owner);
    return nonce != null && nonce == request.nonce();
  }

  /** A cold start's comparison does for all that come before it ends. */
  void holdForCurrent(int owner, int replica, Request request) {
    current.put(owner, new Held(replica, request));
  }

  void holdForNext(int owner, int replica, Request request) {
    Held before = current.get(owner);
    if (before == null || before.request.nonce() != request.nonce()) {
      next.put(owner, new Held(replica, request));
    }
  }

  /** Ends a comparison. Returns a fresh nonce for the next, if any request waits for that. */
  OptionalLong release(Consumer<Envelope> toTheLog) {
    current.forEach(
        (owner, held) -> {
          released.put(owner, held.request.nonce());
          toTheLog.accept(new Envelope(owner, held.replica, held.request));
        });
    current.clear();
    current.putAll(next);
    next.clear();
    return current.values().stream().mapToLong(held -> held.request.nonce()).findFirst();
  }
}
