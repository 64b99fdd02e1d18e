package obligo.sources.batches;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import obligo.formats.ByteReader;

/** Where in the journal some entries lie, by the seconds of their stamps. */
final class EntriesByStamp {
  private record Epochs(long from, long through) {
    Epochs and(Epochs other) {
      return new Epochs(Math.min(from, other.from), Math.max(through, other.through));
    }
  }

  private final SavedPosts journal;
  private final NavigableMap<Long, Epochs> bySecond = new TreeMap<>();
  private long oldestStampMs;

  EntriesByStamp(SavedPosts journal) {
    this.journal = journal;
  }

  /** An entry with this stamp has a part in this epoch. */
  void add(long epoch, long stampMs) {
    bySecond.merge(stampMs / 1000, new Epochs(epoch, epoch), Epochs::and);
  }

  void dropBefore(long stampMs) {
    oldestStampMs = stampMs;
    bySecond.headMap(stampMs / 1000).clear();
  }

  boolean isEmpty() {
    return bySecond.isEmpty();
  }

  void readAll(Consumer<EntryIds> reader) {
    read(bySecond.keySet(), reader);
  }

  /** Gives the ids of the entries of those seconds, and perhaps others that are not dropped. */
  void read(Collection<Long> seconds, Consumer<EntryIds> reader) {
    for (Epochs span : spansOf(seconds)) {
      journal.read(
          span.from,
          span.through,
          entry -> {
            var in = new ByteReader(entry);
            var _ = EpochPart.readAll(in);
            EntryIds ids = EntryIds.read(in);
            if (ids.stampMs() >= oldestStampMs) {
              reader.accept(ids);
            }
          });
    }
  }

  private List<Epochs> spansOf(Collection<Long> seconds) {
    List<Epochs> spans = new ArrayList<>();
    seconds.stream()
        .map(bySecond::get)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparingLong(Epochs::from))
        .forEachOrdered(
            next -> {
              boolean joins = !spans.isEmpty() && next.from <= spans.getLast().through + 1;
              spans.add(joins ? spans.removeLast().and(next) : next);
            });
    return spans;
  }
}
