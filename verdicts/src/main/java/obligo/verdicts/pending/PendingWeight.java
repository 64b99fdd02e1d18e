package obligo.verdicts.pending;

/** What the epochs of one pending set take of the heap, as they are compacted and expanded. */
final class PendingWeight {
  /** An epoch's objects, and its place in the set's two maps. */
  private static final int BYTES_AN_EPOCH = 200;

  /** The array of a page of {@link PackedEpochs}, and its place in their map. */
  private static final int BYTES_A_PAGE = 88;

  /** While a grant or a snapshot is written or read, a pending set is there twice more as bytes. */
  private static final int COPIES = 2;

  /** Compacting leaves about this part of an epoch whose instances are all open. */
  private static final int COMPACTED_PART = 4;

  private long resident;
  private long copy;
  private long expanded;

  static long of(Entries entries) {
    return BYTES_AN_EPOCH + entries.bytes() + COPIES * entries.bytes() / COMPACTED_PART;
  }

  long resident() {
    return resident;
  }

  long withCopies() {
    return resident + COPIES * copy;
  }

  /** What its expanded epochs take, with their copies. */
  long expanded() {
    return expanded;
  }

  /** {@code sign} is 1 for an epoch that comes in this form, and -1 for one that goes. */
  void count(Entries entries, int sign) {
    resident += sign * (BYTES_AN_EPOCH + entries.bytes());
    copy += sign * (entries.bytes() / COMPACTED_PART);
    expanded += sign * of(entries);
  }

  void count(CompactedEpoch compacted, int sign) {
    resident += sign * (BYTES_AN_EPOCH + (long) compacted.bytes().length);
    copy += sign * (long) compacted.bytes().length;
  }

  /** A packed epoch is resident as part of its page. A copy spells out its number and length. */
  void countPacked(long epoch, CompactedEpoch compacted, int sign) {
    long length = compacted.bytes().length;
    copy += sign * (varintBytes(epoch) + varintBytes(length) + length);
  }

  /** A length of 0 stands for no page. */
  void replacePage(int oldLength, int newLength) {
    int pages = Integer.signum(newLength) - Integer.signum(oldLength);
    resident += newLength - oldLength + (long) pages * BYTES_A_PAGE;
  }

  private static int varintBytes(long value) {
    return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value | 1), 7);
  }
}
