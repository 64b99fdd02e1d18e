package obligo.engine.settler;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import obligo.model.Prefetch;
import obligo.planner.Values;
import obligo.protocol.Feed;
import obligo.protocol.Matches;

/** Answers a {@link Feed} of an index. */
final class EventFeed extends OpenBatch {
  private final int node;
  private final Feed feed;
  private final int index;

  /** A join may give it several epochs before it advances. */
  private long fedThrough = -1;

  EventFeed(int node, Request request, Feed feed, int index) {
    super(request);
    this.node = node;
    this.feed = feed;
    this.index = index;
  }

  @Override
  int findEvents(Segment segment, long last, int mostMatches) {
    int first = segment.firstRowFrom(Math.max(through(), fedThrough) + 1);
    fedThrough = last;
    int end = segment.firstRowFrom(Math.min(last, lastEpoch()) + 1);
    IntArrayList groups = segment.groupsOf(index, feed, first, end);
    if (groups.isEmpty()) {
      return 1;
    }

    Matches matches = matches();
    matches.setUnordered();
    matches.reserve(groups.size());
    int[] bunch = new int[segment.isOnDisk() ? Prefetch.BUNCH : 0];
    for (int at = 0; at < groups.size(); at++) {
      if (at % Prefetch.BUNCH == 0) {
        int count = Math.min(bunch.length, groups.size() - at);
        groups.getElements(at, bunch, 0, count);
        segment.prefetchRows(bunch, count);
      }
      int group = groups.getInt(at);
      matches.addFed(
          segment.high(group),
          segment.low(group),
          node,
          segment.epoch(group),
          segment.count(group),
          Values.NONE);
    }
    return 1 + groups.size();
  }
}
