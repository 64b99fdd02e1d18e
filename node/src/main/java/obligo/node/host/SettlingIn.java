package obligo.node.host;

import java.time.Duration;

/**
 * How long a new process waits, once it could serve, for what would make its first epochs late.
 * Each wait is bounded, since batches can be saved without any of that.
 */
final class SettlingIn {
  /** A stand-in gives the lead back after about 5 s, unless it is catching up. */
  private static final Duration FOR_LEADS = Duration.ofSeconds(10);

  private static final Duration FOR_LEASES_AND_LINKS = Duration.ofSeconds(5);

  private long unableNanos;
  private long withoutLeadsNanos;
  private boolean isOver;

  SettlingIn(long nowNanos) {
    beginAgain(nowNanos);
  }

  /** The process could not serve at all. That changes nothing once it has settled in. */
  void beginAgain(long nowNanos) {
    unableNanos = nowNanos;
    withoutLeadsNanos = nowNanos;
  }

  void review(boolean hasLeads, boolean hasLeasesAndLinks, long nowNanos) {
    if (!hasLeads && nowNanos - unableNanos <= FOR_LEADS.toNanos()) {
      withoutLeadsNanos = nowNanos;
      return;
    }
    isOver |=
        !hasLeads
            || hasLeasesAndLinks
            || nowNanos - withoutLeadsNanos > FOR_LEASES_AND_LINKS.toNanos();
  }

  boolean isOver() {
    return isOver;
  }
}
