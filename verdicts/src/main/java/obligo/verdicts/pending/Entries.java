package obligo.verdicts.pending;

/**
 * The entries of an {@link EpochInstances} when it is not compacted. They take 16 bytes each, and 4
 * for each rule.
 *
 * @param rules those of each entry in turn. Shared lists would be smaller, but would be scattered
 *     over the heap
 * @param firstRule where each entry's rules begin, and then where the last one's end
 * @param firstInstance the number of each entry's first instance, and then the number of instances
 * @param open a bit for each instance
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared, and must not be copied.
public record Entries(
    int[] indices,
    int[] rules,
    int[] firstRule,
    int[] firstInstance,
    long[] open,
    long[] summaries) {
  private static final int BYTES_OF_THE_OBJECTS = 100;

  int size() {
    return indices.length;
  }

  int instances() {
    return firstInstance[indices.length];
  }

  long bytes() {
    long ints = (long) indices.length + rules.length + firstRule.length + firstInstance.length;
    return BYTES_OF_THE_OBJECTS
        + Integer.BYTES * ints
        + Long.BYTES * ((long) open.length + summaries.length);
  }

  int slots(int entry) {
    return firstRule[entry + 1] - firstRule[entry];
  }

  boolean isOpen(int entry) {
    return Bits.any(open, firstInstance[entry], firstInstance[entry + 1]);
  }
}
