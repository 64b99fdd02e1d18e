package obligo.monitor;

/** Remembers for a few seconds that a backlog was being worked on, since that goes by fits. */
final class RecentBacklog {
  private static final long MEMORY_MS = 3_000;

  private long untilMs = Long.MIN_VALUE;

  /** Notes whether what was just done, or heard of, was part of a backlog. */
  void note(boolean isOfABacklog, long nowMs) {
    if (isOfABacklog) {
      untilMs = nowMs + MEMORY_MS;
    }
  }

  boolean existsAt(long nowMs) {
    return nowMs < untilMs;
  }
}
