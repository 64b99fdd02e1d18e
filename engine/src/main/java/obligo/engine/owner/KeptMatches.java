package obligo.engine.owner;

import obligo.planner.Values;
import obligo.protocol.Matches;

/** The matches that some batches keep. Those of one obligation are chained from the newest back. */
public final class KeptMatches {
  static final int MATCH_BYTES = 48;

  /** In place of its obligation, each has where the one before it is. */
  final Matches rows = new Matches();

  private long reportBytes;

  /** Returns where the match is now. */
  int add(Matches news, int at, int earlier) {
    Values report = news.report(at);
    reportBytes += report.isEmpty() ? 0 : InstanceRoom.bytesOf(report.words(), report.texts());
    rows.add(earlier, news.node(at), news.epoch(at), news.value(at), report);
    return rows.size() - 1;
  }

  int earlier(int at) {
    return rows.obligation(at);
  }

  /** The heap that they take, by estimate. */
  public long bytes() {
    return (long) MATCH_BYTES * rows.size() + reportBytes;
  }
}
