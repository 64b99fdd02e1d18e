package obligo.engine.durable;

import java.util.HashMap;
import java.util.Map;
import obligo.engine.durable.rows.Progress;
import obligo.engine.late.LateMatches;
import obligo.formats.DelayedEvents;
import obligo.state.Tables;

/**
 * Other nodes' late events, which stored matches may be among. The first row has all that were
 * known when it was written, and each further one the news of one cut.
 */
final class StoredLateEvents {
  private static final int MOST_ROWS = 256;

  private final Tables tables;
  private final LateMatches late;
  private final Map<Integer, Long> storedThrough = new HashMap<>();
  private int rows;
  private long bytesAfterTheFirst;

  /** Hands a predecessor's to {@code late}. */
  StoredLateEvents(Tables tables, LateMatches late) {
    this.tables = tables;
    this.late = late;
    Progress.LATE.forEach(
        tables,
        (in, _) -> {
          late.inherit(in.readBytes());
          rows++;
        });
  }

  void write() {
    if (storedThrough.isEmpty()
        || rows >= MOST_ROWS
        || bytesAfterTheFirst > DelayedEvents.MOST_BYTES) {
      storedThrough.clear();
      while (rows > 0) {
        Progress.LATE.delete(tables, --rows);
      }
    }
    byte[] news = late.takeNews(storedThrough);
    if (news.length > 0) {
      bytesAfterTheFirst = rows == 0 ? 0 : bytesAfterTheFirst + news.length;
      Progress.LATE.put(tables, rows++, out -> out.writeBytes(news));
    }
  }
}
