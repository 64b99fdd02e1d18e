package obligo.engine.settler;

import java.util.HashSet;
import java.util.Set;
import obligo.planner.Values;
import obligo.protocol.Feed;

/** Answers a {@link Feed} of a state. */
final class StateFeed extends OpenBatch {
  /** The feeds of all partitions together name about so many keys at most. */
  private static final int MOST_NAMED = 1 << 15;

  private final int node;
  private final Feed feed;
  private final StateHistory history;
  private final Set<StateKey> named = new HashSet<>();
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
    boolean mayName = feed.namesBusyKeys() && named.size() <= MOST_NAMED / feed.partitions();
    boolean isOfAKeeper = feed.filter() != Feed.NO_FILTER;
    for (var change :
        hasBegun && isOfAKeeper
            ? Differences.in(history, through() + 1, epoch, feed::has)
            : history.changesInPart(through() + 1, epoch, !hasBegun, feed::has, mayName)) {
      var key = new StateKey(change.keyHigh(), change.keyLow());
      if (!named.contains(key)) {
        matches().addFed(key.high(), key.low(), node, change.epoch(), change.value(), Values.NONE);
      }
      if (change.value() == Feed.BUSY) {
        named.add(key);
      }
    }
    hasBegun = true;
  }

  @Override
  boolean hasStatesThrough(long epoch) {
    return history.next() > epoch;
  }
}
