package obligo.storage.raft;

/** How much is free on a replica's disk. */
enum Room {
  /** At least the reserve. */
  AMPLE,

  /** Less than the reserve, which is for ending epochs and for trimming. */
  SHORT,

  /** Little more than a replica needs in order to start. A follower is sent no entries. */
  NONE;

  private static final long LAST_BYTES = 16 << 20;

  static Room of(long freeBytes, long reserveBytes) {
    if (freeBytes >= reserveBytes) {
      return AMPLE;
    }
    return freeBytes >= Math.min(LAST_BYTES, reserveBytes / 2) ? SHORT : NONE;
  }
}
