package obligo.monitor.router;

/**
 * Tells a node that is gone from one that is slow. To go on without a node, a router gives back the
 * obligations that wait for it, and their search begins again. If one or another member of a group
 * is slow each time, no search would ever end. So a node that speaks after it was given up on is
 * waited for twice as long the next time.
 */
final class Silence {
  private static final int LEAST_REVIEWS = 4;
  private static final int MOST_REVIEWS = 32;

  /** Patience shrinks by one review in so many. */
  private static final int DECAY = 16;

  private int patience = LEAST_REVIEWS;
  private int reviewsUnheard;
  private long reviews;
  private boolean wasGivenUp;

  void review() {
    reviewsUnheard = Math.min(MOST_REVIEWS, reviewsUnheard + 1);
    if (++reviews % DECAY == 0) {
      patience = Math.max(LEAST_REVIEWS, patience - 1);
    }
  }

  /** Whether the node may be gone. */
  boolean isLong() {
    return reviewsUnheard >= patience;
  }

  /** Notes that obligations were given back because of it. */
  void noteGivenUp() {
    wasGivenUp = true;
  }

  /** The node has spoken. */
  void end() {
    patience = wasGivenUp ? Math.min(MOST_REVIEWS, 2 * patience) : patience;
    wasGivenUp = false;
    reviewsUnheard = 0;
  }
}
