package obligo.engine.hub;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import obligo.engine.join.Run;
import obligo.planner.Index;
import obligo.planner.Projection;
import obligo.planner.Query;
import obligo.protocol.Answers;
import obligo.protocol.Matches;
import org.jspecify.annotations.Nullable;

/** The events that members have fed of one index, as runs in the order in which they came. */
final class FedEvents implements Rendezvous.Store {
  /** No merge makes a run of more rows or epochs, so that little is moved or dropped at a time. */
  private static final int MOST_ROWS = 1 << 16;

  private static final int MOST_EPOCHS = 128;

  private final Index index;
  private final @Nullable Projection fields;
  private final List<Run> runs = new ArrayList<>();
  private long bytes;

  FedEvents(Index index, @Nullable Projection fields) {
    this.index = index;
    this.fields = fields;
  }

  @Override
  public void unpack(Answers fed, Run.Builder rows) {
    Matches matches = fed.matches();
    for (int at = 0; at < matches.size(); at++) {
      long high = filedHigh(matches.keyHigh(at));
      long low = Run.filedLow(matches.keyLow(at), index);
      int value = Math.toIntExact(matches.value(at));
      if (fields != null) {
        rows.add(
            high,
            low,
            matches.epoch(at),
            matches.node(at),
            value,
            fields.unpack(matches.report(at)));
      } else {
        for (int copy = 0; copy < value; copy++) {
          rows.add(high, low, matches.epoch(at), matches.node(at), copy, null);
        }
      }
    }
  }

  @Override
  public long filedHigh(long keyHigh) {
    return Run.filedHigh(keyHigh, index);
  }

  @Override
  public boolean concernsAll(Run run) {
    return false;
  }

  @Override
  public void meet(RoutedBatch batch, int row, Run run) {
    batch.findings().search(row, (Query.Events) batch.queryOf(row), run, 0);
  }

  @Override
  public void keep(Run run) {
    Run newest = run;
    while (!runs.isEmpty() && shouldMerge(runs.getLast(), newest)) {
      bytes -= runs.getLast().bytes();
      newest = Run.merge(runs.removeLast(), newest);
    }
    runs.add(newest);
    bytes += newest.bytes();
  }

  private static boolean shouldMerge(Run earlier, Run later) {
    return earlier.size() <= 2 * later.size()
        && earlier.size() + later.size() <= MOST_ROWS
        && later.span().to() - earlier.span().from() < MOST_EPOCHS;
  }

  @Override
  public void lookUp(RoutedBatch batch, IntList rows) {
    for (Run run : runs.reversed()) {
      for (int i = 0; i < rows.size() && run.span().to() >= batch.findings().firstEpoch(); i++) {
        meet(batch, rows.getInt(i), run);
      }
    }
  }

  @Override
  public long bytes() {
    return bytes;
  }

  @Override
  public long trim(long keepFrom, long mostBytes) {
    long kept = 0;
    while (!runs.isEmpty() && (bytes > mostBytes || runs.getFirst().span().to() < keepFrom)) {
      Run oldest = runs.removeFirst();
      bytes -= oldest.bytes();
      kept = Math.max(kept, oldest.span().to() + 1);
    }
    return kept;
  }
}
