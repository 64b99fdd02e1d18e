package obligo.node.subscription;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import obligo.formats.VerdictFrame;
import org.jspecify.annotations.Nullable;

/**
 * Notices the partitions that a followed read is not getting, which its subscriber could not tell
 * from ones with nothing new. It belongs to the subscriber's thread.
 */
final class Silences {
  private static final long REVIEW_NANOS = Duration.ofMillis(100).toNanos();

  /** A pause of this whole process says nothing about the partitions. */
  private static final long LONGEST_STEP_NANOS = Duration.ofSeconds(1).toNanos();

  private final long limitNanos;
  private final Map<Tail, Long> silentNanos = new LinkedHashMap<>();
  private final Queue<VerdictFrame.Missing> due = new ArrayDeque<>();
  private long reviewedNanos = System.nanoTime();

  Silences(Duration limit) {
    limitNanos = limit.toNanos();
  }

  void watch(Tail tail) {
    silentNanos.put(tail, 0L);
  }

  /** The next notice that is due. Each comes again whenever the limit has passed once more. */
  VerdictFrame.@Nullable Missing poll() {
    long nowNanos = System.nanoTime();
    if (due.isEmpty() && nowNanos - reviewedNanos >= REVIEW_NANOS) {
      long step = Math.min(nowNanos - reviewedNanos, LONGEST_STEP_NANOS);
      silentNanos.replaceAll((tail, before) -> review(tail, before, step));
      reviewedNanos = nowNanos;
    }
    return due.poll();
  }

  private long review(Tail tail, long before, long step) {
    long now = tail.isSilentSince(reviewedNanos) ? before + step : 0;
    if (now / limitNanos > before / limitNanos) {
      due.add(tail.missing());
    }
    return now;
  }

  /** Partitions that are lost together do not fall silent at quite the same moment. */
  boolean areAllSilent() {
    return silentNanos.values().stream().allMatch(nanos -> nanos >= limitNanos / 2);
  }
}
