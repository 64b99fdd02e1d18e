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
   * These entries and then those. Each of these keeps its number, but a closed one loses its rules
   * and takes the index of the entry before it. So the result is the same whether or not they have
   * been compacted.
   */
  Entries followedBy(Entries later) {
    int size = size() + later.size();
    int[] first = new int[size + 1];
    for (int entry = 0; entry < size; entry++) {
      int slots = entry >= size() ? later.slots(entry - size()) : isOpen(entry) ? slots(entry) : 0;
      first[entry + 1] = first[entry] + slots;
    }
    var both =
        new Entries(
            new int[size],
            new int[first[size]],
            first,
            first,
            Bits.row(first[size]),
            new long[size]);
    copyOpenTo(both, 0);
    later.copyOpenTo(both, size());
    return both;
  }

  private void copyOpenTo(Entries target, int firstEntry) {
    for (int entry = 0, at = firstEntry; entry < size(); entry++, at++) {
      if (!isOpen(entry)) {
        target.indices[at] = at == 0 ? -1 : target.indices[at - 1];
        continue;
      }
      target.indices[at] = indices[entry];
      System.arraycopy(rules, firstRule[entry], target.rules, target.firstRule[at], slots(entry));
      for (int slot = 0; slot < slots(entry); slot += Long.SIZE) {
        long bits = Bits.read(open, firstInstance[entry] + slot, firstInstance[entry + 1]);
        Bits.set(target.open, target.firstInstance[at] + slot, bits);
      }
    }
  }
}
