package obligo.node.host;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Notices when the token is revoked with which a writer has lately posted. Its posts then get
 * status 401, which the source must not hear of, since a thief could send just the same.
 */
final class TokenWatch {
  private static final int MOST_WRITERS = 1000;
  private static final long LATELY_MS = 60_000;
  private static final long CHECK_EVERY_MS = 250;

  private record Use(BooleanSupplier isRevoked, long timeMs) {}

  private final LongSupplier monotonicMs;
  private final Map<String, Use> uses = new HashMap<>();
  private long checkedMs;

  TokenWatch(LongSupplier monotonicMs) {
    this.monotonicMs = monotonicMs;
    checkedMs = monotonicMs.getAsLong();
  }

  /** Returns whether the writer's last token was revoked before it came with this one. */
  synchronized boolean posted(String writer, BooleanSupplier isRevoked) {
    long nowMs = monotonicMs.getAsLong();
    Use last = uses.get(writer);
    if (last != null || uses.size() < MOST_WRITERS) {
      uses.put(writer, new Use(isRevoked, nowMs));
    }
    return last != null && nowMs - last.timeMs <= LATELY_MS && last.isRevoked.getAsBoolean();
  }

  synchronized void left(String writer) {
    uses.remove(writer);
  }

  /** The writers that have lost their tokens since it was last asked. */
  synchronized List<String> newlyLockedOut() {
    long nowMs = monotonicMs.getAsLong();
    if (nowMs - checkedMs < CHECK_EVERY_MS) {
      return List.of();
    }
    checkedMs = nowMs;
    uses.values().removeIf(use -> nowMs - use.timeMs > LATELY_MS);
    List<String> lockedOut =
        uses.entrySet().stream()
            .filter(it -> it.getValue().isRevoked.getAsBoolean())
            .map(Map.Entry::getKey)
            .toList();
    lockedOut.forEach(uses::remove);
    return lockedOut;
  }
}
