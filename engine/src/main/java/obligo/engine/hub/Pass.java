package obligo.engine.hub;

/** A {@link Rendezvous} that members feed with some epochs of their past. See {@link PastFeeds}. */
final class Pass {
  /** Members that have fed nothing for so long are not waited for. */
  private static final long QUIET_MS = 2_000;

  /** Owners ask again once all their routers have served them, which may take so long. */
  private static final long OWNERS_MS = 15_000;

  /** Owners ask about so many epochs at a time. */
  private static final int SLICE_EPOCHS = 32;

  /** One that waits for the present is followed by another no sooner than this. */
  private static final long APART_MS = 1_000;

  final Rendezvous rendezvous;
  final long from;
  final long to;

  /** It has been fed once most members have reached this epoch. */
  private final long target;

  /** Whether it has epochs for searches that are yet to come. */
  private final boolean looksAhead;

  private final long beganMs;
  private long epochsFed;
  private long fedAtMs;
  private long askedAtMs;

  /** Where the last search ended that it took. */
  private long askedThrough;

  private long copiesSaved;

  /** Its first searches end in the epoch {@code needed}. */
  Pass(Rendezvous rendezvous, long from, long needed, long to, long reachedByMost, long nowMs) {
    this.rendezvous = rendezvous;
    this.from = from;
    this.to = to;
    target = Math.min(to, reachedByMost);
    looksAhead = to >= needed + SLICE_EPOCHS;
    beganMs = nowMs;
    fedAtMs = nowMs;
    askedAtMs = nowMs;
  }

  /** Returns the rows that it cannot serve. */
  Search take(Search search, long nowMs) {
    if (!search.hasARowWithin(from, to)) {
      return search;
    }
    rendezvous.include(search.place(), from);
    Search rest = search.offerTo(rendezvous);
    if (rest.copies() < search.copies()) {
      copiesSaved += search.copies() - rest.copies();
      askedAtMs = nowMs;
      askedThrough = search.lastEpoch();
    }
    return rest;
  }

  long epochs() {
    return to - from + 1;
  }

  /** How many rows the members would have been asked without it. */
  long copiesSaved() {
    return copiesSaved;
  }

  /** Whether another would only share the time of the members and the router with this one. */
  boolean isBeingFed(long nowMs) {
    long fed = rendezvous.epochsFedThrough(target);
    fedAtMs = fed > epochsFed ? nowMs : fedAtMs;
    epochsFed = fed;
    boolean isOver = rendezvous.isIdle() || nowMs >= beganMs + APART_MS;
    return nowMs < fedAtMs + QUIET_MS && !(isOver && rendezvous.haveMostReached(target));
  }

  /**
   * Whether it gives its room to a pass from an epoch on. Routers serve the earliest searches
   * first, so its own owners will not come back while others wait with earlier ones.
   */
  boolean makesWayFor(long epoch, long nowMs) {
    boolean areOwnersDue = epoch >= from && askedThrough < to - SLICE_EPOCHS;
    return !looksAhead
        || rendezvous.isCramped()
        || nowMs >= askedAtMs + (areOwnersDue ? OWNERS_MS : APART_MS);
  }

  boolean isUnused(long nowMs) {
    return nowMs >= askedAtMs + OWNERS_MS && rendezvous.isIdle();
  }
}
