package obligo.monitor.post;

/**
 * How long one peer's parcels keep off their usual route. A heavy flow costs double meanwhile, and
 * most timeouts come from a peer that was merely slow, so a detour is short unless trouble returns.
 */
final class Detour {
  private static final int SHORTEST_MS = 1_500;
  private static final int LONGEST_MS = 24_000;

  /** A timeout this soon after a detour shows that the usual route is still broken. */
  private static final int RELAPSE_MS = 6_000;

  private Route route = Route.USUAL;
  private int lengthMs = SHORTEST_MS;
  private long untilMs = Long.MIN_VALUE;
  private long inKindUntilMs = Long.MIN_VALUE;

  Route route(long nowMs) {
    if (nowMs < untilMs) {
      return route;
    }
    return isInKind(nowMs) ? Route.DETOUR : Route.USUAL;
  }

  void take(Route next, long nowMs) {
    if (nowMs >= untilMs) {
      lengthMs = nowMs < untilMs + RELAPSE_MS ? Math.min(4 * lengthMs, LONGEST_MS) : SHORTEST_MS;
    }
    route = next;
    untilMs = nowMs + lengthMs;
  }

  /**
   * The peer misses our acknowledgements, and it may be their route that is broken. Such a reply is
   * marked, or the two would keep each other on the detour for ever.
   */
  void replyInKind(long nowMs) {
    inKindUntilMs = nowMs + SHORTEST_MS;
  }

  boolean isInKind(long nowMs) {
    return nowMs >= untilMs && nowMs < inKindUntilMs;
  }
}
