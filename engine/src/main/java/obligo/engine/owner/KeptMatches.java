package obligo.engine.owner;

import java.util.List;
import obligo.planner.Values;
import obligo.protocol.Matches;
import org.jspecify.annotations.Nullable;

/** The matches that some batches keep. Those of one obligation are chained from the newest back. */
public final class KeptMatches {
  static final int MATCH_BYTES = 48;

  /** In place of its obligation, each has where the one before it is. */
  Matches rows = new Matches();

  private long reportBytes;
  private int sizeAfterAddingUp;

  /** Gives the totals that would serve all who read an obligation, or null if none would. */
  @FunctionalInterface
  public interface Readers<B> {
    @Nullable RunningTotals totalsOf(B batch, int row);
  }

  /** Returns where the match is now. */
  int add(Matches news, int at, int earlier) {
    Values report = news.report(at);
    reportBytes += report.isEmpty() ? 0 : InstanceRoom.bytesOf(report.words(), report.texts());
    rows.add(earlier, news.node(at), news.epoch(at), news.value(at), report);
    return rows.size() - 1;
  }

  /** Whether they are at least so many, and have doubled since they were last added up. */
  public boolean areWorthAddingUp(int least) {
    return rows.size() >= Math.max(least, 2 * sizeAfterAddingUp);
  }

  /**
   * Puts totals in place of matches, and returns whether that left fewer. It is an error to read
   * another batch's matches afterwards.
   */
  public <B extends AskedBatch> boolean addUp(List<B> batches, Readers<B> readers) {
    int before = rows.size();
    List<Matches> fewer =
        batches.stream()
            .map(batch -> batch.takeTotals(row -> readers.totalsOf(batch, row)))
            .toList();
    rows = new Matches();
    reportBytes = 0;
    for (int batch = 0; batch < batches.size(); batch++) {
      for (int at = 0; at < fewer.get(batch).size(); at++) {
        batches.get(batch).keep(fewer.get(batch), at);
      }
    }
    sizeAfterAddingUp = rows.size();
    return sizeAfterAddingUp < before;
  }

  int earlier(int at) {
    return rows.obligation(at);
  }

  /** What so many of them take on average. */
  public long bytesOf(long matches) {
    return bytes() / Math.max(1, rows.size()) * matches;
  }

  /** The heap that they take, by estimate. */
  public long bytes() {
    return (long) MATCH_BYTES * rows.size() + reportBytes;
  }
}
