package obligo.engine.hub;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import obligo.engine.join.Run;
import obligo.planner.Index;
import obligo.protocol.Answers;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;

/**
 * The keys that members have fed of one index, as runs in the order in which they came. In a run, a
 * row's position is its count. No field is fed, since few obligations read any: one that does is
 * forwarded to just the members that have its key.
 */
final class FedEvents implements Rendezvous.Store {
  /** No merge makes a run of more rows or epochs, so that little is moved or dropped at a time. */
  private static final int MOST_ROWS = 1 << 16;

  private static final int MOST_EPOCHS = 128;

  private final Index index;
  private final Agenda agenda;
  private final List<Run> runs = new ArrayList<>();
  private long bytes;

  FedEvents(Index index, Agenda agenda) {
    this.index = index;
    this.agenda = agenda;
  }

  @Override
  public void unpack(Answers fed, Run.Builder rows) {
    Matches matches = fed.matches();
    for (int at = 0; at < matches.size(); at++) {
      long high = filedHigh(matches.keyHigh(at));
      long low = Run.filedLow(matches.keyLow(at), index);
      int count = (int) Math.min(matches.value(at), Integer.MAX_VALUE);
      rows.add(high, low, matches.epoch(at), matches.node(at), count, null);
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
    Obligations rows = batch.rows();
    if (rows.from(row) > run.span().to() || rows.to(row) < run.span().from()) {
      return;
    }
    long high = filedHigh(rows.keyHigh(row));
    long low = Run.filedLow(rows.keyLow(row), index);
    for (int at = run.find(high, low, rows.from(row));
        at >= 0 && run.has(at, high, low) && batch.findings().wants(row, run.epoch(at));
        at++) {
      if (!batch.isAbout(row, run.node(at))) {
        continue;
      }
      if (batch.needsEvents(row)) {
        agenda.forwardOnce(batch, row, run.node(at), run.epoch(at));
      } else {
        batch.count(row, run.node(at), run.epoch(at), run.position(at));
      }
    }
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

  /** The oldest run goes first, so that each member's first match is met first. */
  @Override
  public void lookUp(RoutedBatch batch, IntList rows) {
    for (Run run : runs) {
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
