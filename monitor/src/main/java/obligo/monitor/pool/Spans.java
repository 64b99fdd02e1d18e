package obligo.monitor.pool;

import obligo.monitor.Tuning;

/**
 * How far a pool reaches back from its members' usual epoch. The spans are long, as asking the
 * members costs far more than asking the pool: to fall back on them because somebody is slow would
 * only make everybody slower.
 *
 * @param lag a member that is further behind is left out. It is longer than a takeover
 * @param asked owners ask about no older epochs, apart from what their rules look back
 * @param kept no older events are remembered, with the same exception
 * @param review how often a pool's worth is weighed
 */
record Spans(int lag, int asked, int kept, int review) {
  private static final int SHORTEST_REVIEW = 16;

  static Spans of(Tuning tuning) {
    int segment = tuning.segmentEpochs();
    return new Spans(
        (3 * segment + 1) / 2, 4 * segment, 5 * segment, Math.max(SHORTEST_REVIEW, segment));
  }
}
