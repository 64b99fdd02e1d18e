package obligo.engine.hub;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import obligo.protocol.Gap;
import obligo.protocol.Obligations;
import org.jspecify.annotations.Nullable;

/**
 * The gaps and closes of the nodes that one batch asks about, within its epochs. Each epoch of them
 * is told once.
 */
final class BatchGaps {
  private final Obligations rows;
  private final Closes closes;
  private final BitSet closedNodes = new BitSet(0);
  private List<Gap> untold = new ArrayList<>();

  /** Null while it has had nothing but closes, which never repeat. */
  private @Nullable GapSet heard;

  private int closesRead;
  private boolean hasNewClose;
  private boolean hasClosedPlace;

  BatchGaps(Obligations rows, Closes closes) {
    this.rows = rows;
    this.closes = closes;
  }

  static boolean concerns(Obligations rows, Gap gap) {
    return gap.to() >= rows.firstEpoch()
        && gap.from() <= rows.lastEpoch()
        && Arrays.binarySearch(rows.nodes(), gap.node()) >= 0;
  }

  /** Takes a gap that concerns it, of which another leg may have told all or some. */
  void add(Gap gap) {
    if (heard == null) {
      heard = new GapSet();
      for (Gap close : closes.all().subList(0, closesRead)) {
        heard.add(close, _ -> {});
      }
    }
    heard.add(gap, this::addFresh);
  }

  /** Takes the closes that are new to it, and returns how many it has looked at. */
  int readCloses() {
    int before = closesRead;
    for (; closesRead < closes.all().size(); closesRead++) {
      Gap close = closes.all().get(closesRead);
      if (concerns(rows, close)) {
        hasNewClose = true;
        closedNodes.set(close.node());
        if (heard == null) {
          addFresh(close);
        } else {
          heard.add(close, this::addFresh);
        }
      }
    }
    return closesRead - before;
  }

  boolean hasClosedNode() {
    return !closedNodes.isEmpty();
  }

  /** Whether all the nodes of some row have closed. */
  boolean hasClosedPlace() {
    if (hasNewClose && !hasClosedPlace) {
      // Groups are few and large, so each is walked once.
      List<int[]> groups = new ArrayList<>();
      for (int row = 0; !hasClosedPlace && row < rows.size(); row++) {
        int[] place = rows.nodesOf(row);
        hasClosedPlace =
            closedNodes.get(place[0])
                && !groups.contains(place)
                && groups.add(place)
                && IntStream.of(place).allMatch(closedNodes::get);
      }
    }
    hasNewClose = false;
    return hasClosedPlace;
  }

  /** Those of the next answer. */
  List<Gap> take() {
    if (untold.isEmpty()) {
      return List.of();
    }
    List<Gap> taken = untold;
    untold = new ArrayList<>();
    return taken;
  }

  private void addFresh(Gap gap) {
    long from = Math.max(gap.from(), rows.firstEpoch());
    if (from <= Math.min(gap.to(), rows.lastEpoch())) {
      // A close stays apart, since it tells how far its node came.
      boolean continues =
          !Closes.isClose(gap)
              && !untold.isEmpty()
              && untold.getLast().node() == gap.node()
              && untold.getLast().to() == from - 1;
      from = continues ? untold.removeLast().from() : from;
      untold.add(from == gap.from() ? gap : new Gap(gap.node(), from, gap.to()));
    }
  }
}
