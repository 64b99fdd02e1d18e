package obligo.engine.global;

import java.util.HashMap;
import java.util.Map;

/**
 * The rules of {@code on epoch} whose facts have outgrown the whole room. Such a rule stops
 * reading, gives the verdicts that it can, forgets its facts, and asks again from its oldest
 * instance. So a backlog is read in spans. If that instance has stayed open, its window does not
 * fit, and the rule waits for ever longer before it tries again.
 *
 * <p>So does a rule of {@code on start} that could not be judged in the heap. It has only one
 * instance, and gets further by folding that.
 */
final class OutgrownRules {
  /** So little fills no heap that a process can run in. */
  private static final long LEAST_ROOM_BYTES = 16 << 20;

  private static final long FIRST_WAIT_MS = 1_000;
  private static final long LONGEST_WAIT_MS = 120_000;

  /** How a rule's last span ended: at this position, and a wait that lasts until then. */
  private record Span(long position, long waitMs, long untilMs) {}

  private final Map<GlobalRule, Span> spans = new HashMap<>();
  private final long judgementBytes;

  OutgrownRules(long judgementBytes) {
    this.judgementBytes = judgementBytes;
  }

  /** Call this after the rule has been judged. */
  void review(GlobalRule rule, long roomBytes, long nowMs) {
    if (rule instanceof StartRule start
        ? start.outgrows(judgementBytes)
        : rule.bytes() > Math.max(roomBytes, LEAST_ROOM_BYTES)) {
      rule.stopReading();
    }
    if (rule.hasStoppedReading() && !rule.hasNews()) {
      long position = rule.position();
      Span last = spans.get(rule);
      long waitMs =
          last == null || last.position() < position
              ? 0
              : Math.clamp(2 * last.waitMs(), FIRST_WAIT_MS, LONGEST_WAIT_MS);
      spans.put(rule, new Span(position, waitMs, nowMs + waitMs));
      rule.forgetFacts();
      rule.wake();
    }
  }

  void forget(GlobalRule rule) {
    spans.remove(rule);
  }

  /** An abandoned rule needs no facts, and so does not wait. */
  boolean isWaiting(GlobalRule rule, long timeMs) {
    Span last = spans.isEmpty() ? null : spans.get(rule);
    return last != null && timeMs < last.untilMs() && !rule.isAbandoned();
  }

  long firstRetryAfter(long nowMs) {
    return spans.values().stream()
        .mapToLong(Span::untilMs)
        .filter(timeMs -> timeMs > nowMs)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** Whether the rule has had no room for its oldest instance, and has not got past that since. */
  boolean isStuck(GlobalRule rule) {
    Span last = spans.get(rule);
    return last != null && last.waitMs() > 0 && last.position() == rule.position();
  }
}
