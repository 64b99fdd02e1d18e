package obligo.protocol;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Codes the places of one direction of a session. Each is spelt out once, and the reader then gives
 * the same array for it. A query is mostly about a place that it has lately been about.
 *
 * <pre>
 * place = its rank among the query's favourites | 4, its number | 5, count, gaps between its nodes
 * </pre>
 */
final class PlacesCodec {
  /** Both ends begin afresh once the known places have so many members beyond one for each node. */
  private static final int MOST_MEMBERS = 1 << 16;

  private static final int NEW = Favourites.ABSENT + 1;

  /** Queries are numbered commonest first, and so many have odds of their own. */
  private static final int COMMON = 8;

  private final int nodes;
  private final List<int[]> known = new ArrayList<>();

  /** By a hash of its members, the last place that had it. Only the writer fills it. */
  private final Int2IntOpenHashMap numbers = new Int2IntOpenHashMap(0);

  private final Favourites byQuery = new Favourites(64);
  private final Odds ranks = new Odds(COMMON + 1);
  private final Odds others = new Odds();
  private int[] last = {};
  private int members;

  PlacesCodec(int nodes) {
    this.nodes = nodes;
  }

  long prefetch() {
    return byQuery.prefetch() + ranks.prefetch() + others.prefetch();
  }

  /** Whether this is the place that was last written. */
  boolean isLast(int[] place) {
    return Arrays.equals(place, last);
  }

  void write(MessageWriter out, int[] place, int query) {
    forgetIfFull();
    last = place;
    int hash = place.length == 1 ? ~place[0] : Arrays.hashCode(place) & Integer.MAX_VALUE;
    int number = numbers.getOrDefault(hash, -1);
    int list = byQuery.listOf(query);
    if (number < 0 || (place.length != 1 && !Arrays.equals(place, known.get(number)))) {
      out.nibble(ranks, Math.min(query, COMMON), NEW);
      spell(out, place);
      numbers.put(hash, known.size());
      add(place, list);
      return;
    }
    int rank = byQuery.rankOf(list, number + 1);
    out.nibble(ranks, Math.min(query, COMMON), rank);
    if (rank == Favourites.ABSENT) {
      out.rank(others, 0, number);
    }
    byQuery.note(list, rank, number + 1);
  }

  private static void spell(MessageWriter out, int[] place) {
    out.number(place.length);
    for (int i = 0; i < place.length; i++) {
      out.number(place[i] - (i == 0 ? 0 : place[i - 1] + 1L));
    }
  }

  int[] read(MessageReader in, int query) {
    forgetIfFull();
    int list = byQuery.listOf(query);
    int rank = in.nibble(ranks, Math.min(query, COMMON));
    if (rank >= NEW) {
      add(readSpelling(in), list);
      return known.getLast();
    }
    int number = rank == Favourites.ABSENT ? in.rank(others, 0) : byQuery.get(list, rank) - 1;
    byQuery.note(list, rank, number + 1);
    return known.get((int) in.within(number, 0, known.size() - 1L));
  }

  private int[] readSpelling(MessageReader in) {
    var place = new IntArrayList();
    for (long left = in.number(), next = 0; left > 0; left--, next = place.topInt() + 1L) {
      place.add((int) in.within(next + in.number(), 0, nodes - 1L));
    }
    return place.toIntArray();
  }

  private void add(int[] place, int list) {
    known.add(place);
    members += Math.max(1, place.length);
    byQuery.note(list, Favourites.ABSENT, known.size());
  }

  private void forgetIfFull() {
    if (members > nodes + MOST_MEMBERS) {
      known.clear();
      numbers.clear();
      members = 0;
    }
  }
}
