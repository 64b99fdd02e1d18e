package obligo.engine.durable.owner;

import java.util.List;
import obligo.engine.durable.rows.InstanceKeys;
import obligo.engine.durable.rows.Progress;
import obligo.model.Epochs;
import obligo.protocol.InstanceId;
import obligo.state.Tables;

/**
 * A pass over all stored instances, after what no forecast foresees: a gap, a close or a new
 * version of the rules.
 */
final class Review {
  private static final InstanceId FIRST = InstanceId.firstOf(0);
  private static final InstanceId END = InstanceId.firstOf(Epochs.FOREVER);

  /** Passes begin at least so far apart, since the nodes of a site or a cluster close together. */
  private static final int LEAST_MS_APART = 200;

  private final Tables tables;
  private final InstanceTable instances;
  private InstanceId next = FIRST;
  private int passesLeft;

  /** It is not stored, so a successor's last pass is whole. */
  private InstanceId endOfTheLast = END;

  private long restUntilMs = Long.MIN_VALUE;
  private int version = 1;

  Review(Tables tables, InstanceTable instances) {
    this.tables = tables;
    this.instances = instances;
    Progress.REVIEW.forEach(
        tables,
        (in, _) -> {
          next = InstanceKeys.read(in);
          passesLeft = in.readInt();
          version = in.readInt();
        });
  }

  /**
   * A pass that has begun goes on, so that many causes starve no instance. It then comes round to
   * where it is now, so they cost one pass after the last of them.
   */
  void request() {
    passesLeft = next.equals(FIRST) ? 1 : 2;
    endOfTheLast = next.equals(FIRST) ? END : next;
  }

  void noteVersion(int newest) {
    if (newest > version) {
      version = newest;
      request();
    }
  }

  /** When a pass that is owed can go on. */
  long dueMs() {
    return passesLeft == 0 ? Long.MAX_VALUE : next.equals(FIRST) ? restUntilMs : Long.MIN_VALUE;
  }

  /** The next instances to judge, of at most so many. There are none only if no pass is due. */
  List<StoredInstance> take(int limit, long nowMs) {
    List<StoredInstance> rows = List.of();
    while (dueMs() <= nowMs && rows.isEmpty()) {
      restUntilMs = next.equals(FIRST) ? nowMs + LEAST_MS_APART : restUntilMs;
      InstanceTable.Page page = instances.scan(next, passesLeft == 1 ? endOfTheLast : END, limit);
      rows = page.rows();
      passesLeft -= page.isLast() ? 1 : 0;
      next = page.isLast() ? FIRST : rows.getLast().id.next();
    }
    return rows;
  }

  void write() {
    Progress.REVIEW.put(
        tables,
        0,
        out -> {
          InstanceKeys.write(out, next);
          out.writeVarint(passesLeft);
          out.writeVarint(version);
        });
  }
}
