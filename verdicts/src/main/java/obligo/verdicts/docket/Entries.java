package obligo.verdicts.docket;

/**
 * A page's entries in the form that is worked on, at some 21 bytes each, open or closed.
 *
 * @param firstInstance the instances are numbered through the page. This is each entry's first,
 *     then their count
 * @param open a bit for each instance
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared, and must not be copied.
public record Entries(
    int[] indices, int[][] rules, int[] firstInstance, long[] open, long[] outlooks) {
  int size() {
    return indices.length;
  }

  int instances() {
    return firstInstance[indices.length];
  }

  boolean isOpen(int entry) {
    return Bits.any(open, firstInstance[entry], firstInstance[entry + 1]);
  }
}
