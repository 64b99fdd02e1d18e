package obligo.logic;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import obligo.model.Epochs;

/**
 * Every node of a place that is behind the others. It is an error to leave one out, since a node
 * that is not listed counts as having answered. Many instances can share one, and each pays for the
 * different epochs that the nodes stand at, however many stand at each.
 */
public final class LateNodes {
  /** A node that has answered only through this epoch. */
  public record Late(int node, long through) {
    public Late {
      through = Math.max(-1, through);
    }
  }

  /** All that have answered through one epoch. Nobody changes the set. */
  record Level(long through, BitSet nodes) {}

  public static final LateNodes NONE = new LateNodes(List.of());

  /** The furthest first. */
  private final List<Level> levels;

  private final long least;

  private LateNodes(List<Level> levels) {
    this.levels = levels;
    least = levels.isEmpty() ? Epochs.FOREVER : levels.getLast().through();
  }

  /** It is an error to name a node twice. */
  public static LateNodes of(Stream<Late> all) {
    List<Level> levels = new ArrayList<>();
    for (Late each : all.sorted(Comparator.comparingLong(Late::through).reversed()).toList()) {
      if (levels.isEmpty() || levels.getLast().through() != each.through()) {
        levels.add(new Level(each.through(), new BitSet()));
      }
      levels.getLast().nodes().set(each.node());
    }
    return new LateNodes(levels);
  }

  /** The epoch through which all of them have answered. */
  long least() {
    return least;
  }

  /** How far a node has answered, where those that are not late have reached an epoch. */
  long throughOf(int node, long others) {
    for (int i = 0; i < levels.size(); i++) {
      if (levels.get(i).nodes().get(node)) {
        return Math.min(others, levels.get(i).through());
      }
    }
    return others;
  }

  /** The furthest first. */
  List<Level> behind(long epoch) {
    int first = levels.size();
    while (first > 0 && levels.get(first - 1).through() < epoch) {
      first--;
    }
    return first == 0 ? levels : levels.subList(first, levels.size());
  }
}
