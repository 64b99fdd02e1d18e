package obligo.logic;

import java.util.List;
import java.util.stream.Stream;
import obligo.model.Epochs;

/**
 * Every node of a place that is behind the others. It is an error to leave one out, since a node
 * that is not listed counts as having answered. Many instances can share one, at no cost to each.
 */
public final class LateNodes {
  /** A node that has answered only through this epoch. */
  public record Late(int node, long through) {
    public Late {
      through = Math.max(-1, through);
    }
  }

  public static final LateNodes NONE = new LateNodes(List.of());

  private final List<Late> all;
  private final long least;

  private LateNodes(List<Late> all) {
    this.all = all;
    long lowest = Epochs.FOREVER;
    for (Late each : all) {
      lowest = Math.min(lowest, each.through());
    }
    least = lowest;
  }

  public static LateNodes of(Stream<Late> all) {
    return new LateNodes(all.toList());
  }

  /** The epoch through which all of them have answered. */
  long least() {
    return least;
  }

  /** How far a node has answered, where those that are not late have reached an epoch. */
  long throughOf(int node, long others) {
    for (int i = 0; i < all.size(); i++) {
      if (all.get(i).node() == node) {
        return Math.min(others, all.get(i).through());
      }
    }
    return others;
  }

  List<Late> behind(long epoch) {
    return least >= epoch ? List.of() : all.stream().filter(it -> it.through() < epoch).toList();
  }
}
