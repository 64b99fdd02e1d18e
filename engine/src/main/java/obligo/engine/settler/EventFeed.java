package obligo.engine.settler;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import obligo.engine.join.Run;
import obligo.planner.Index;
import obligo.planner.Values;
import obligo.protocol.Feed;
import obligo.protocol.RowOrder;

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
    var firsts = new IntArrayList();
    int end = run.endOfPartition(feed.partition(), feed.partitions());
    int row = run.startOfPartition(feed.partition(), feed.partitions());
    while (row < end) {
      if (run.isOf(row, index) && run.epoch(row) > through() && feed.has(run.keyHigh(row, index))) {
        firsts.add(row);
        row += countAt(run, row);
      } else {
        row++;
      }
    }
    // A run has a series scattered, and in order its keys take a few bits each.
    RowOrder order =
        RowOrder.bySeries(
            firsts.size(),
            at -> run.keyHigh(firsts.getInt(at), index),
            at -> (int) run.low(firsts.getInt(at)));
    for (int at = 0; at < firsts.size(); at++) {
      feed(run, firsts.getInt(order.rowAt(at)));
    }
    return 1 + firsts.size();
  }

  private void feed(Run run, int row) {
    findings()
        .matches()
        .addFed(
            run.keyHigh(row, index),
            (int) run.low(row),
            run.node(row),
            run.epoch(row),
            countAt(run, row),
            Values.NONE);
  }

  /** How many rows from this one on have its key and epoch. */
  private static int countAt(Run run, int row) {
    return run.seek(row, run.high(row), run.low(row), run.epoch(row) + 1) - row;
  }

  @Override
  void findStates(long epoch) {}

  @Override
  boolean hasStatesThrough(long epoch) {
    return true;
  }
}
