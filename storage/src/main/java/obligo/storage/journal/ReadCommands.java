package obligo.storage.journal;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import obligo.storage.journal.EpochIndex.Entry;
import org.jspecify.annotations.Nullable;

/** The commands that were last read back. A monitor that is behind reads in several places. */
final class ReadCommands {
  private static final int MOST_COMMANDS = 6;

  private final long mostBytes;
  private final SequencedMap<Entry, StoredBatches> byUse = new LinkedHashMap<>();

  /** The last one is kept whatever it takes. */
  ReadCommands(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  @Nullable StoredBatches get(Entry entry) {
    StoredBatches known = byUse.get(entry);
    if (known != null) {
      byUse.putLast(entry, known);
    }
    return known;
  }

  void add(Entry entry, StoredBatches batches) {
    byUse.putLast(entry, batches);
    while (byUse.size() > MOST_COMMANDS
        || (byUse.size() > 1
            && byUse.values().stream().mapToLong(StoredBatches::bytes).sum() > mostBytes)) {
      byUse.pollFirstEntry();
    }
  }

  void clear() {
    byUse.clear();
  }
}
