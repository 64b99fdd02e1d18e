package obligo.monitor.owner;

import static obligo.model.Epochs.FOREVER;

import obligo.monitor.logic.LiteralHistory;
import obligo.monitor.plan.AtomQuery;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Template;

/**
 * Reads the window of a block of instances whose matches do not fit in the heap. The block asks for
 * one <b>slice</b> of epochs at a time, and keeps of earlier ones only a {@link LiteralHistory}. An
 * epoch counts once all nodes have answered for it, so the block goes at the pace of the slowest.
 */
final class SlicedWindow {
  /** A match in an array that may be half empty, and the copies that judging it makes. */
  private static final int BYTES_A_MATCH = 64;

  /** A slice takes a few epochs to be answered, and shorter ones would never catch up. */
  private static final int SHORTEST = 16;

  /** Each turn reads the whole slice. */
  private static final int LONGEST = 1024;

  private final GlobalInstances group;
  private final int epochs;
  private LiteralHistory history;
  private long first;

  /** All its nodes have closed, and have only gaps from this slice on. So it has no end. */
  private boolean isLast;

  private boolean nextIsLast;

  /** A slice's matches take about so many bytes, if each node has one in every epoch. */
  SlicedWindow(GlobalInstances group, long bytesASlice) {
    this.group = group;
    long matches = 1;
    for (int id : group.rule.queries()) {
      AtomQuery query = (AtomQuery) group.plan.query(id);
      NodeSet nodes = query.join().named();
      matches += query.countsNodes() && nodes != null ? nodes.size() : 1;
    }
    epochs = Math.clamp(bytesASlice / BYTES_A_MATCH / matches, SHORTEST, LONGEST);
    first = group.firstRead();
    history = new LiteralHistory(group.rule.formula(), first);
  }

  /** Forgets all that it has read. The group must be closed. */
  void startAgain() {
    first = group.firstRead();
    history = new LiteralHistory(group.rule.formula(), first);
    isLast = false;
  }

  /** The first epoch of the slice that is asked for. */
  long first() {
    return first;
  }

  /** How many more it has. */
  int span() {
    return epochs - 1;
  }

  /** What to ask in place of a template of the whole window. */
  Template narrow(Template template) {
    return group.plan.intern(template.upTo(isLast ? FOREVER : 0));
  }

  LiteralHistory history() {
    return history;
  }

  /** The last epoch that has been read, or {@code FOREVER} once no more can come. */
  long through() {
    return history.next() == FOREVER ? FOREVER : history.next() - 1;
  }

  /** Reads what has been answered since the group's last turn. */
  void read(GroupProgression progression) {
    long through = Math.min(progression.answeredThrough(group.rule.queries()), last());
    progression.countWork(history.read(progression.knowledge(), through));
    nextIsLast = isRead() && progression.areAllClosedFrom(group, history.next());
  }

  /** Whether the slice has been read to its end, and another follows. */
  boolean isRead() {
    return !isLast && history.next() > last();
  }

  /** Turns to the next slice. The group must ask for it afresh. */
  void advance() {
    first = history.next();
    isLast = nextIsLast;
  }

  private long last() {
    return isLast ? FOREVER : first + span();
  }
}
