package obligo.storage.disk;

/** How large a replica's entries have lately been. Any thread may call it. */
public final class EntrySizes {
  private long bytes;
  private long entries;

  public synchronized void add(int entryBytes) {
    bytes += entryBytes;
    entries++;
  }

  /** The mean since the last call, or 0. */
  public synchronized int takeMean() {
    int mean = (int) (bytes / Math.max(1, entries));
    bytes = 0;
    entries = 0;
    return mean;
  }
}
