package obligo.verdicts.pending;

/**
 * A page's entries in the form that is worked on, at 16 bytes each and 4 for each rule.
 *
 * @param rules those of each entry in turn. Shared lists would be smaller, but lie all over the
 *     heap
 * @param firstRule where each entry's rules begin, and then where the last's end
 * @param firstInstance the instances are numbered through the page. This is each entry's first,
 *     then their count
 * @param open a bit for each instance
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared, and must not be copied.
public record Entries(
    int[] indices,
    int[] rules,
    int[] firstRule,
    int[] firstInstance,
    long[] open,
    long[] outlooks) {
  int size() {
    return indices.length;
  }

  int instances() {
    return firstInstance[indices.length];
  }

  int slots(int entry) {
    return firstRule[entry + 1] - firstRule[entry];
  }

  boolean isOpen(int entry) {
    return Bits.any(open, firstInstance[entry], firstInstance[entry + 1]);
  }
}
