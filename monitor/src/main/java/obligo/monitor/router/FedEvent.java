package obligo.monitor.router;

import obligo.monitor.plan.Digests;

/**
 * An event that a rendezvous has been fed: an entry of one of its tables, whose tag is the node.
 *
 * <pre>
 * words = epoch  digest-low:32 number-in-its-feed:32
 * </pre>
 */
record FedEvent(FingerprintTable table, int entry) {
  static final int WORDS = 2;

  /** Adds one, and returns its entry. */
  static int add(FingerprintTable table, int node, long digest, int bits, long epoch, long number) {
    int entry = table.add(digest, bits, node);
    table.setWord(entry, 0, epoch);
    table.setWord(entry, 1, Integer.toUnsignedLong((int) number));
    return entry;
  }

  int node() {
    return table.tag(entry);
  }

  long epoch() {
    return table.word(entry, 0);
  }

  /** Its place in a feed that has by now sent so many. */
  long number(long fed) {
    return fed - Integer.toUnsignedLong((int) fed - (int) table.word(entry, 1));
  }

  /** How many bits of its key's digest are known. */
  int bits() {
    return table.bits(entry);
  }

  boolean hasWholeKey() {
    return bits() == Digests.KEY_BITS;
  }

  long high() {
    return table.digest(entry);
  }

  int low() {
    return (int) (table.word(entry, 1) >>> Integer.SIZE);
  }

  void setKey(long high, int low) {
    if (!hasWholeKey()) {
      table.lengthen(entry, high, Digests.KEY_BITS);
      table.setWord(entry, 1, table.word(entry, 1) | (long) low << Integer.SIZE);
    }
  }
}
