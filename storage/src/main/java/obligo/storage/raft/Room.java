package obligo.storage.raft;

/** How much is free on a replica's disk. */
enum Room {
  /** At least the reserve. */
  AMPLE,

  /** Less than the reserve, which is for ending epochs, for their verdicts and for trimming. */
  SHORT,

  /** So little that verdicts wait. The rest keeps leaders, readers and the control log going. */
  SCARCE,

  /** Little more than a replica needs in order to start. A follower is sent no entries. */
  NONE;

  private static final long SCARCE_BYTES = 24 << 20;
  private static final long LAST_BYTES = 16 << 20;

  static Room of(long freeBytes, long reserveBytes) {
    if (freeBytes >= reserveBytes) {
      return AMPLE;
    } else if (freeBytes >= Math.min(SCARCE_BYTES, reserveBytes / 4 * 3)) {
      return SHORT;
    }
    return freeBytes >= Math.min(LAST_BYTES, reserveBytes / 2) ? SCARCE : NONE;
  }

  boolean isAtLeast(Room least) {
    return compareTo(least) <= 0;
  }
}
