package obligo.storage.raft;

/** Times one follower's saves against its leader's own disk, for {@link DiskLag}. */
final class SaveRace {
  private long aheadIndex = -1;
  private long aheadSentNanos;
  private long lastSaveNanos;
  private boolean isSaving;
  private long savingSinceNanos;

  /** The follower has been sent entries. */
  synchronized void noteSent(long nowNanos) {
    if (!isSaving) {
      isSaving = true;
      savingSinceNanos = nowNanos;
    }
  }

  /**
   * The follower has saved the entries up to that index.
   *
   * @param flushed the last entry that is on the leader's disk
   */
  synchronized void noteSaved(long index, long sentNanos, long flushed, long nowNanos) {
    isSaving = false;
    lastSaveNanos = nowNanos - sentNanos;
    if (aheadIndex <= flushed) {
      aheadIndex = index;
      aheadSentNanos = sentNanos;
    }
  }

  /** A save that has not ended counts as far as it has come. */
  synchronized DiskLag.Race at(long flushed, long nowNanos) {
    return new DiskLag.Race(
        aheadIndex > flushed ? nowNanos - aheadSentNanos : 0,
        Math.max(lastSaveNanos, isSaving ? nowNanos - savingSinceNanos : 0));
  }
}
