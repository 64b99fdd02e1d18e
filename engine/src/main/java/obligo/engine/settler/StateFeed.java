package obligo.engine.settler;

import obligo.planner.Values;
import obligo.protocol.Feed;

/** Answers a {@link Feed} of a state. */
final class StateFeed extends OpenBatch {
  private final int node;
  private final Feed feed;
  private final StateHistory history;
  private boolean hasBegun;

  StateFeed(int node, Request request, Feed feed, StateHistory history) {
    super(request);
    this.node = node;
    this.feed = feed;
    this.history = history;
  }

  @Override
  int findEvents(Segment segment, long last, int mostMatches) {
    return 1;
  }

  @Override
  long lastStatesToRead(int mostChanges) {
    return history.lastToRead(through() + 1, mostChanges);
  }

  @Override
  void findStates(long epoch) {
    for (var change : history.changesInPart(through() + 1, epoch, !hasBegun, feed::has)) {
      matches()
          .addFed(
              change.keyHigh(), change.keyLow(), node, change.epoch(), change.value(), Values.NONE);
    }
    hasBegun = true;
  }

  @Override
  boolean hasStatesThrough(long epoch) {
    return history.next() > epoch;
  }
}
