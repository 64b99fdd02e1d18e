package obligo.sources;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import obligo.formats.ByteReader;

/**
 * Notices when the token is revoked with which a writer has lately posted. Its posts then get
 * status 401, which the source must not hear of, since a thief could send just the same. A token is
 * known by a fingerprint, which grants nothing, and time by the {@linkplain Hold#stampMs stamp}.
 */
final class TokenWatch {
  private static final int TAG = 7;
  private static final int MOST_WRITERS = 1000;
  private static final long LATELY_MS = 60_000;

  final SavedMap<Long> byWriter =
      new SavedMap<>(TAG, (token, out) -> out.writeLong(token), ByteReader::readLong);

  /** An inherited token counts as used when this leader first looks at it. */
  private final Map<String, Long> usedMs = new HashMap<>();

  /** Returns whether the writer's last token was revoked before it came with this one. */
  boolean posted(String writer, long token, LongPredicate isRevoked, long stampMs) {
    Long last = byWriter.view().get(writer);
    boolean wasLockedOut =
        last != null && last != token && !isIdle(writer, stampMs) && isRevoked.test(last);
    if (last != null || byWriter.view().size() < MOST_WRITERS) {
      byWriter.put(writer, token);
      usedMs.put(writer, stampMs);
    }
    return wasLockedOut;
  }

  void left(String writer) {
    byWriter.remove(writer);
    usedMs.remove(writer);
  }

  /** The writers that have lost their tokens since it was last asked. */
  List<String> newlyLockedOut(LongPredicate isRevoked, long stampMs) {
    Map<String, Long> tokens = byWriter.view();
    tokens.keySet().stream().filter(it -> isIdle(it, stampMs)).toList().forEach(this::left);
    Set<Long> revoked =
        tokens.values().stream().distinct().filter(isRevoked::test).collect(Collectors.toSet());
    List<String> lockedOut =
        tokens.keySet().stream().filter(it -> revoked.contains(tokens.get(it))).toList();
    lockedOut.forEach(this::left);
    return lockedOut;
  }

  private boolean isIdle(String writer, long stampMs) {
    return stampMs - usedMs.computeIfAbsent(writer, _ -> stampMs) > LATELY_MS;
  }
}
