package obligo.planner;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Says which of up to 64 alternatives one field's value lets through.
 *
 * @param field the place of that field's code among an event's codes
 * @param starts where each range of codes with the same outcome begins
 * @param passing for each range, a bit for each alternative
 */
record TriggerColumn(int field, long[] starts, long[] passing) {
  /** Takes the edges of each alternative, as {@link FieldCodes#passing} gives them. */
  static TriggerColumn of(int field, List<long[]> alternatives) {
    LongStream edges = alternatives.stream().flatMapToLong(Arrays::stream);
    long[] starts =
        LongStream.concat(LongStream.of(Long.MIN_VALUE), edges).sorted().distinct().toArray();
    long[] passing = new long[starts.length];
    for (int bit = 0; bit < alternatives.size(); bit++) {
      for (long edge : alternatives.get(bit)) {
        passing[Arrays.binarySearch(starts, edge)] ^= 1L << bit;
      }
    }
    for (int range = 1; range < passing.length; range++) {
      passing[range] ^= passing[range - 1];
    }
    return new TriggerColumn(field, starts, passing);
  }

  /** A binary search with no branch that depends on the code, since none could be predicted. */
  long passing(long code) {
    int low = 0;
    for (int left = starts.length; left > 1; left -= left >> 1) {
      int middle = low + (left >> 1);
      low = starts[middle] <= code ? middle : low;
    }
    return passing[low];
  }

  /** The edges of the codes that any alternative lets through. */
  long[] union() {
    long[] edges = new long[starts.length];
    int count = 0;
    for (int range = 0; range < starts.length; range++) {
      if ((passing[range] != 0) == (count % 2 == 0)) {
        edges[count++] = starts[range];
      }
    }
    return Arrays.copyOf(edges, count);
  }

  boolean excludesAnyOf(int alternatives) {
    return Arrays.stream(passing).anyMatch(bits -> Long.bitCount(bits) < alternatives);
  }
}
