package obligo.engine.settler;

import obligo.engine.join.Run;
import obligo.planner.Index;
import obligo.planner.Values;
import obligo.protocol.Feed;

/** Answers a {@link Feed} of an index. */
final class EventFeed extends OpenBatch {
  private final Feed feed;
  private final Index index;

  EventFeed(Request request, Feed feed, Index index) {
    super(request);
    this.feed = feed;
    this.index = index;
  }

  @Override
  int findEvents(Run run, int mostMatches) {
    int before = findings().size();
    int end = run.endOfPartition(feed.partition(), feed.partitions());
    int row = run.startOfPartition(feed.partition(), feed.partitions());
    while (row < end) {
      boolean isFed =
          run.isOf(row, index) && run.epoch(row) > through() && feed.has(run.keyHigh(row, index));
      row += isFed ? feed(run, row) : 1;
    }
    return 1 + findings().size() - before;
  }

  /** Adds one match, and returns how many rows it stands for. */
  private int feed(Run run, int row) {
    long epoch = run.epoch(row);
    int count = run.seek(row, run.high(row), run.low(row), epoch + 1) - row;
    findings()
        .matches()
        .addFed(
            run.keyHigh(row, index), (int) run.low(row), run.node(row), epoch, count, Values.NONE);
    return count;
  }

  @Override
  void findStates(long epoch) {}

  @Override
  boolean hasStatesThrough(long epoch) {
    return true;
  }
}
