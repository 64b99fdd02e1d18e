package obligo.protocol;

import obligo.model.LowestBit;
import obligo.model.Prefetch;

/**
 * The four values that have lately come most in each of many situations. Situations whose low bits
 * are alike share a list, so a value is only ever a guess. Both ends of a session keep it alike.
 */
final class Favourites {
  static final int WAYS = 4;

  /** In place of a rank: the value is not listed. */
  static final int ABSENT = WAYS;

  private static final long LANE = 0xFFFF;
  private static final long EACH_LANE = 0x0001_0001_0001_0001L;
  private static final long[] UNUSED = {};

  private final int size;
  private long[] lists = UNUSED;

  /** It has so many lists, which is a power of two. */
  Favourites(int size) {
    this.size = size;
  }

  /** See {@link Prefetch}. */
  long prefetch() {
    return Prefetch.lines(lists);
  }

  int listOf(int situation) {
    if (lists.length == 0) {
      lists = new long[size];
    }
    return situation & (size - 1);
  }

  /** A value of more than 16 bits is always {@link #ABSENT}. */
  int rankOf(int list, int value) {
    long others = lists[list] ^ (value * EACH_LANE);
    long equal = (others - EACH_LANE) & ~others & (EACH_LANE << (Short.SIZE - 1));
    return value > LANE || equal == 0 ? ABSENT : LowestBit.of(equal) / Short.SIZE;
  }

  int get(int list, int rank) {
    return (int) (lists[list] >>> (rank * Short.SIZE) & LANE);
  }

  /** A listed value moves up by one. Another takes the last place but one, or an empty place. */
  void note(int list, int rank, int value) {
    long values = lists[list];
    int to = Math.max(rank - 1, 0) * Short.SIZE;
    int from = rank * Short.SIZE;
    if (rank == ABSENT) {
      int taken = WAYS - Long.numberOfLeadingZeros(values) / Short.SIZE;
      to = Math.min(taken, WAYS - 2) * Short.SIZE;
      from = to + Short.SIZE;
    }
    long displaced = values >>> to & LANE;
    values = (values & ~(LANE << from)) | displaced << from;
    lists[list] = (values & ~(LANE << to)) | (value & LANE) << to;
  }
}
