package obligo.engine.durable.rows;

import obligo.protocol.Lasting;
import org.jspecify.annotations.Nullable;

/**
 * What an owner has a cursor for: a node, or a share of a large group.
 *
 * @param number the node's, or from {@link #FIRST_SHARE} on, the owner's stored number for a share
 */
public record Source(int number, Lasting.@Nullable Share share) {
  /** No node has so high a number. */
  public static final int FIRST_SHARE = 1 << 20;

  /** Who answers. */
  public int settler() {
    return share == null ? number : share.keeper();
  }

  /** Whom it answers for. */
  public int[] nodes() {
    return share == null ? new int[] {number} : share.nodes();
  }

  public boolean isSecondKeeper() {
    return share != null && share.copy() > 0;
  }

  public Lasting label(Lasting frame) {
    return share == null ? frame : new Lasting.OfShare(number - FIRST_SHARE, frame);
  }
}
