package obligo.engine.hub;

import java.util.ArrayList;
import java.util.List;
import obligo.model.Epochs;
import obligo.protocol.Gap;

/**
 * The closes that a router has heard of. Every route tells of each, so they are kept here once, and
 * a batch only notes how far it has read. Other gaps stay with their route, since epochs that a
 * journal has dropped are a gap only for whoever asks then.
 *
 * <p>A node tells of its close from the first epoch that it was asked about. So a later route may
 * add earlier epochs, which are listed as a gap with an end.
 */
final class Closes {
  private final GapSet heard = new GapSet();
  private final List<Gap> inOrder = new ArrayList<>();
  private long firstEpoch = Epochs.FOREVER;

  static boolean isClose(Gap gap) {
    return gap.to() >= Epochs.FOREVER;
  }

  /** Returns whether any of it is new. */
  boolean add(Gap close) {
    int before = inOrder.size();
    heard.add(close, inOrder::add);
    firstEpoch = Math.min(firstEpoch, close.from());
    return inOrder.size() > before;
  }

  /** In the order in which they were heard. No two have an epoch of one node in common. */
  List<Gap> all() {
    return inOrder;
  }

  /** None has an earlier one. */
  long firstEpoch() {
    return firstEpoch;
  }
}
