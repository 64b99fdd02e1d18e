package obligo.protocol;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import obligo.model.Epochs;

/**
 * How far each node of a batch's place has answered. No node's epoch ever goes back. That of a node
 * which has nothing more to say is {@link Epochs#FOREVER}.
 *
 * @param through the epoch of every node that is not listed as late
 * @param late nodes with lower epochs, each once
 */
public record Coverage(long through, List<Late> late) {
  public static final Coverage NOTHING = of(-1);
  public static final Coverage EVERYTHING = of(Epochs.FOREVER);

  /** A node that has answered only through this epoch. */
  public record Late(int node, long through) {}

  public static Coverage of(long through) {
    return new Coverage(through, List.of());
  }

  /** The epoch through which all nodes have answered. */
  public long least() {
    long least = through;
    for (int i = 0; i < late.size(); i++) {
      least = Math.min(least, late.get(i).through());
    }
    return least;
  }

  /** What it says of one place. In a mixed batch, the late nodes may be those of other rows. */
  public Coverage at(int[] nodes) {
    return late.isEmpty()
        ? this
        : new Coverage(
            through,
            late.stream().filter(each -> Arrays.binarySearch(nodes, each.node()) >= 0).toList());
  }

  /** The epoch through which all nodes of one place have answered. */
  public long leastAt(int[] nodes) {
    return leastAt(through, late, nodes);
  }

  /** The same for a coverage that is held in parts. */
  public static long leastAt(long through, List<Late> late, int[] nodes) {
    long least = through;
    for (int i = 0; i < late.size(); i++) {
      if (Arrays.binarySearch(nodes, late.get(i).node()) >= 0) {
        least = Math.min(least, late.get(i).through());
      }
    }
    return least;
  }

  /**
   * Gives each of the late nodes of an earlier coverage, with the epoch that it has in this one.
   */
  public void forEachFormerlyLate(List<Late> earlier, ObjLongConsumer<Late> visitor) {
    if (!earlier.isEmpty()) {
      var stillLate = new Int2LongOpenHashMap(late.size());
      stillLate.defaultReturnValue(through);
      late.forEach(each -> stillLate.put(each.node(), each.through()));
      earlier.forEach(each -> visitor.accept(each, stillLate.get(each.node())));
    }
  }

  /** Each of a place's nodes that has not answered through an epoch, with its own. */
  public List<Late> behind(int[] nodes, long epoch) {
    Map<Integer, Late> behind = new TreeMap<>();
    for (int node : through < epoch ? nodes : new int[0]) {
      behind.put(node, new Late(node, through));
    }
    at(nodes).late.stream()
        .filter(each -> each.through() < epoch)
        .forEach(each -> behind.put(each.node(), each));
    return List.copyOf(behind.values());
  }
}
