package obligo.sources;

import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import obligo.formats.ByteReader;

/**
 * A topic's recent ids that did not fit in the heap, and are looked up in the journal instead. To
 * refuse their records would not do: a topic's ids expire only as it is read on.
 */
final class SpilledIds {
  /** The epochs of the entries whose stamps lie in one second. */
  private record Epochs(long from, long through) {
    Epochs and(Epochs other) {
      return new Epochs(Math.min(from, other.from), Math.max(through, other.through));
    }
  }

  private final SavedPosts journal;
  private final NavigableMap<Long, Epochs> bySecond = new TreeMap<>();

  SpilledIds(SavedPosts journal) {
    this.journal = journal;
  }

  /** An entry with this stamp, and a part in this epoch, has ids that are not in the heap. */
  void add(long epoch, long stampMs) {
    bySecond.merge(stampMs / 1000, new Epochs(epoch, epoch), Epochs::and);
  }

  /** Those of the records' ids that such an entry has, unless it is older than a stamp. */
  Set<SourceRecord.Id> among(List<SourceRecord> records, long oldestStampMs) {
    bySecond.headMap(oldestStampMs / 1000).clear();
    if (bySecond.isEmpty() || records.isEmpty()) {
      return Set.of();
    }
    Set<SourceRecord.Id> wanted = new HashSet<>();
    records.forEach(record -> wanted.addAll(record.idsOfOriginals()));
    Epochs all = bySecond.values().stream().reduce(Epochs::and).orElseThrow();
    Set<SourceRecord.Id> found = new HashSet<>();
    journal.read(
        all.from,
        all.through,
        entry -> {
          var in = new ByteReader(entry);
          var _ = EpochPart.readAll(in);
          if (in.readVarint() >= oldestStampMs) {
            RecentIds.read(in).stream().filter(wanted::contains).forEach(found::add);
          }
        });
    return found;
  }
}
