package obligo.storage.journal;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import obligo.model.Batch;
import obligo.storage.journal.EpochIndex.Entry;
import org.jspecify.annotations.Nullable;

/**
 * The commands that were last read back from the log. A monitor that is behind reads in several
 * places by turns, and a command may hold hundreds of epochs.
 */
final class DecodedCommands {
  private static final int MOST_COMMANDS = 6;

  private record Decoded(List<Batch> batches, long bytes) {}

  private final long mostBytes;
  private final SequencedMap<Entry, Decoded> byUse = new LinkedHashMap<>();
  private long bytes;

  /** The last one is kept whatever it takes. */
  DecodedCommands(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  @Nullable List<Batch> get(Entry entry) {
    Decoded known = byUse.get(entry);
    if (known == null) {
      return null;
    }
    byUse.putLast(entry, known);
    return known.batches();
  }

  void add(Entry entry, List<Batch> batches, long heapBytes) {
    bytes += byUse.putIfAbsent(entry, new Decoded(batches, heapBytes)) == null ? heapBytes : 0;
    while (byUse.size() > 1 && (bytes > mostBytes || byUse.size() > MOST_COMMANDS)) {
      bytes -= byUse.pollFirstEntry().getValue().bytes();
    }
  }

  void clear() {
    byUse.clear();
    bytes = 0;
  }
}
