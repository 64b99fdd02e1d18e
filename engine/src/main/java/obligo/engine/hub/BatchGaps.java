package obligo.engine.hub;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import obligo.model.Epochs;
import obligo.protocol.Gap;
import obligo.protocol.Obligations;

/** The gaps and closes of the nodes that one batch asks about. Each epoch of them is told once. */
final class BatchGaps {
  private final Obligations rows;
  private final GapSet heard = new GapSet();
  private final List<Gap> untold = new ArrayList<>();
  private final BitSet closedNodes = new BitSet(0);
  private boolean hasNewClose;
  private boolean hasClosedPlace;

  BatchGaps(Obligations rows) {
    this.rows = rows;
  }

  void add(Gap gap) {
    if (gap.to() >= Epochs.FOREVER && !closedNodes.get(gap.node())) {
      closedNodes.set(gap.node());
      hasNewClose = true;
    }
    heard.add(gap, this::addFresh);
  }

  boolean hasClosedNode() {
    return !closedNodes.isEmpty();
  }

  /** Whether all the nodes of some row have closed. */
  boolean hasClosedPlace() {
    for (int row = 0; hasNewClose && !hasClosedPlace && row < rows.size(); row++) {
      hasClosedPlace = IntStream.of(rows.nodesOf(row)).allMatch(closedNodes::get);
    }
    hasNewClose = false;
    return hasClosedPlace;
  }

  /** Those of the next answer. */
  List<Gap> take() {
    List<Gap> taken = List.copyOf(untold);
    untold.clear();
    return taken;
  }

  private void addFresh(Gap gap) {
    long from = Math.max(gap.from(), rows.firstEpoch());
    if (from <= Math.min(gap.to(), rows.lastEpoch())) {
      // A close stays apart, since it tells how far its node came.
      boolean continues =
          gap.to() < Epochs.FOREVER
              && !untold.isEmpty()
              && untold.getLast().node() == gap.node()
              && untold.getLast().to() == from - 1;
      untold.add(new Gap(gap.node(), continues ? untold.removeLast().from() : from, gap.to()));
    }
  }
}
