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

  /**
   * The open instances of these entries and then of those. Each of these keeps its number, but
   * loses the slots that are closed, and a closed one takes the index of the entry before it. So
   * the result is the same whether or not they have been compacted.
   */
  Entries followedBy(Entries later) {
    int size = size() + later.size();
    int instances = Bits.count(open) + Bits.count(later.open);
    int[] first = new int[size + 1];
    var both =
        new Entries(
            new int[size], new int[instances], first, first, Bits.ones(instances), new long[size]);
    copyOpenTo(both, 0);
    later.copyOpenTo(both, size());
    return both;
  }

  private void copyOpenTo(Entries target, int firstEntry) {
    for (int entry = 0, at = firstEntry; entry < size(); entry++, at++) {
      int end = target.firstRule[at];
      for (int slot = 0; slot < slots(entry); slot++) {
        if (Bits.get(open, firstInstance[entry] + slot)) {
          target.rules[end++] = rules[firstRule[entry] + slot];
        }
      }
      target.firstRule[at + 1] = end;
      int before = at == 0 ? -1 : target.indices[at - 1];
      target.indices[at] = end > target.firstRule[at] ? indices[entry] : before;
    }
  }
}
