package obligo.protocol;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Codes the places of one direction of a session. Each is spelt out once, and the reader then gives
 * the same array for it. A row of a mixed batch is mostly about the group that its shape was last
 * about, or about the node of the row before.
 *
 * <pre>
 * row's place = 1: as the row before | 0 1: as last time for its shape | 0 0, place
 * place       = its number | the next number, count, gaps between its nodes
 * </pre>
 */
final class PlacesCodec {
  /** Both ends begin afresh once the known places have so many members beyond one for each node. */
  private static final int MOST_MEMBERS = 1 << 16;

  private final int nodes;
  private final List<int[]> known = new ArrayList<>();
  private final Object2IntOpenHashMap<IntList> numbers = new Object2IntOpenHashMap<>();
  private final ObjectArrayList<int @Nullable []> byShape = new ObjectArrayList<>();

  /** By whether the row has the key of the row before. */
  private final Odds[] repeats = {new Odds(), new Odds()};

  private final Odds recurs = new Odds();
  private int @Nullable [] previous;
  private int members;

  PlacesCodec(int nodes) {
    this.nodes = nodes;
  }

  void write(MessageWriter out, int[] place, int shape, boolean hasLastKey) {
    if (!out.flag(repeats[hasLastKey ? 1 : 0], Arrays.equals(place, previous))
        && !out.flag(recurs, Arrays.equals(place, lastOf(shape)))) {
      write(out, place);
    }
    remember(place, shape);
  }

  int[] read(MessageReader in, int shape, boolean hasLastKey) {
    int[] place =
        in.flag(repeats[hasLastKey ? 1 : 0])
            ? previous
            : in.flag(recurs) ? lastOf(shape) : read(in);
    if (place == null) {
      throw in.bytes.bad("a row repeats a place that was never told");
    }
    remember(place, shape);
    return place;
  }

  void write(MessageWriter out, int[] place) {
    forgetIfFull();
    int number = numbers.getOrDefault(IntArrayList.wrap(place), known.size());
    out.choice(number, known.size() + 1);
    if (number == known.size()) {
      numbers.put(IntArrayList.wrap(place), number);
      add(place);
      out.number(place.length);
      for (int i = 0; i < place.length; i++) {
        out.number(place[i] - (i == 0 ? 0 : place[i - 1] + 1L));
      }
    }
  }

  int[] read(MessageReader in) {
    forgetIfFull();
    int number = in.choice(known.size() + 1);
    if (number == known.size()) {
      var place = new IntArrayList();
      for (long left = in.number(), next = 0; left > 0; left--, next = place.topInt() + 1L) {
        place.add((int) in.within(next + in.number(), 0, nodes - 1L));
      }
      add(place.toIntArray());
    }
    return known.get(number);
  }

  private int @Nullable [] lastOf(int shape) {
    return shape < byShape.size() ? byShape.get(shape) : null;
  }

  private void remember(int[] place, int shape) {
    previous = place;
    byShape.size(Math.max(byShape.size(), shape + 1));
    byShape.set(shape, place);
  }

  private void add(int[] place) {
    known.add(place);
    members += Math.max(1, place.length);
  }

  private void forgetIfFull() {
    if (members > nodes + MOST_MEMBERS) {
      known.clear();
      numbers.clear();
      members = 0;
    }
  }
}
