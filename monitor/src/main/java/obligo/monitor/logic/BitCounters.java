package obligo.monitor.logic;

/** A counter for each of the 64 positions of a bitmap. Word i holds bit i of every counter. */
final class BitCounters {
  private final long[] words = new long[Integer.SIZE];
  private int used;

  void clear() {
    used = 0;
  }

  /** Adds one at each position that is set. */
  void add(long positions) {
    for (int bit = 0; positions != 0; bit++) {
      long before = bit < used ? words[bit] : 0;
      words[bit] = before ^ positions;
      positions &= before;
      used = Math.max(used, bit + 1);
    }
  }

  /** The positions whose counters have reached a number. */
  long atLeast(long least) {
    long reached = least >>> used == 0 ? -1L : 0;
    for (int bit = 0; bit < used && least >>> used == 0; bit++) {
      reached = (least >>> bit & 1) == 1 ? reached & words[bit] : reached | words[bit];
    }
    return reached;
  }
}
