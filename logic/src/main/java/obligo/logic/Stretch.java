package obligo.logic;

/** Consecutive epochs, both ends included, of one node or of {@link #EVERY_NODE} of a place. */
record Stretch(int node, long from, long to) {
  static final int EVERY_NODE = -2;

  boolean meets(long first, long last) {
    return from <= last && to >= first;
  }

  boolean holds(int member, long epoch) {
    return (node < 0 || node == member) && meets(epoch, epoch);
  }
}
