package obligo.engine.durable.settler;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import obligo.engine.durable.rows.Weight;
import obligo.state.Keys;
import obligo.state.Row;
import obligo.state.Tables;

/** Ranges of rows that are visited in order, over as many steps as that takes. */
public final class Visits {
  /** Reads a range from a key on. It gives fewer rows than the limit only at its end. */
  interface Range {
    List<Row> read(byte[] from, int limit);
  }

  @SuppressWarnings("ArrayRecordComponent") // Visits are never compared.
  private record Visit(Range range, byte[] from, int workARow, Consumer<Row> visitor) {}

  private final Tables tables;
  private final Deque<Visit> left = new ArrayDeque<>();

  public Visits(Tables tables) {
    this.tables = tables;
  }

  /** The visitor goes through so many events for each row. */
  void add(Range range, byte[] from, int events, Consumer<Row> visitor) {
    left.add(new Visit(range, from, 1 + events / Weight.EVENTS_A_UNIT, visitor));
  }

  public boolean areOver() {
    return left.isEmpty();
  }

  /** Does up to about so much work, and returns how much. */
  public int advance(int budget) {
    int work = 0;
    while (work < budget && !areOver()) {
      Visit next = left.remove();
      int limit = Math.ceilDiv(budget, next.workARow);
      long deletedBefore = tables.deletedRowsScanned();
      List<Row> rows = next.range.read(next.from, limit);
      work += (int) (tables.deletedRowsScanned() - deletedBefore) + tables.takeRowsWaited();
      rows.forEach(next.visitor);
      if (rows.size() == limit) {
        left.addFirst(
            new Visit(next.range, Keys.after(rows.getLast().key()), next.workARow, next.visitor));
      }
      work += Math.max(1, rows.size() * next.workARow);
    }
    return work;
  }
}
