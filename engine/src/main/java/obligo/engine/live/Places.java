package obligo.engine.live;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import obligo.language.Place;

/** One array of nodes for each place, so that places can be compared by identity. */
final class Places {
  private final int[][] single;
  private final Map<Place.Named, int[]> groups = new HashMap<>();

  Places(int nodes) {
    single = IntStream.range(0, nodes).mapToObj(node -> new int[] {node}).toArray(int[][]::new);
  }

  int[] of(int node) {
    return single[node];
  }

  int[] of(Place.Named named) {
    return named.members().size() == 1
        ? of(named.members().getFirst())
        : groups.computeIfAbsent(named, _ -> new IntArrayList(named.members()).toIntArray());
  }
}
