package obligo.sources.batches;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import obligo.sources.records.MemberDigests;
import obligo.sources.records.SourceRecord;
import org.jspecify.annotations.Nullable;

/**
 * Says which records repeat saved ones. It reads the journal for two things that the heap lacks.
 * One is a topic's ids that did not fit there: to refuse their records would not do, since a
 * topic's ids expire only as it is read on. The other is the {@link MemberDigests} of a record that
 * was saved before a field was added.
 */
final class EarlierRecords {
  private final RecentIds inHeap;
  private final EntriesByStamp withIds;
  private final EntriesByStamp spilled;

  EarlierRecords(RecentIds inHeap, SavedPosts journal) {
    this.inHeap = inHeap;
    withIds = new EntriesByStamp(journal);
    spilled = new EntriesByStamp(journal);
  }

  /** Takes in the ids of an entry with these parts, once it has advanced to its stamp. */
  void add(List<EpochPart> parts, EntryIds entry, boolean fitsInHeap) {
    if (!entry.ids().isEmpty()) {
      parts.forEach(part -> (fitsInHeap ? withIds : spilled).add(part.epoch(), entry.stampMs()));
    }
    if (fitsInHeap) {
      inHeap.addAll(entry.ids());
    }
  }

  void advanceTo(long stampMs) {
    inHeap.advanceTo(stampMs);
    withIds.dropBefore(inHeap.oldestStampMs());
    spilled.dropBefore(inHeap.oldestStampMs());
  }

  /** The test holds only for these records, and until the next entry is added. */
  Predicate<SourceRecord> repeatsAmong(List<SourceRecord> records) {
    var found = new Found(records, null);
    inHeap.prefetch(records);
    if (!spilled.isEmpty() && !records.isEmpty()) {
      spilled.readAll(found::add);
    }
    withIds.read(secondsInDoubt(records), found::add);
    return found::isRepeat;
  }

  /** For entries whose ids have expired, which its caller reads. */
  Found searchFor(List<SourceRecord> records, SourceRecord.@Nullable Id key) {
    return new Found(records, key);
  }

  /** Those in which a record was saved that may differ from one of these in a later field. */
  private Set<Long> secondsInDoubt(List<SourceRecord> records) {
    Set<Long> seconds = new HashSet<>();
    for (SourceRecord record : records) {
      for (SourceRecord.Id id : record.earlierIds().ids()) {
        if (inHeap.contains(id)
            && Optional.ofNullable(record.id()).filter(inHeap::contains).isEmpty()) {
          seconds.add(inHeap.stampMsOf(id) / 1000);
        }
      }
    }
    return seconds;
  }

  /** What the journal has about some records. */
  final class Found {
    private final List<SourceRecord> records;
    private final SourceRecord.@Nullable Id key;
    private final Set<SourceRecord.Id> wanted = new HashSet<>();
    private final Set<SourceRecord.Id> ids = new HashSet<>();
    private final Map<SourceRecord.Id, MemberDigests.Undeclared> members = new HashMap<>();

    private Found(List<SourceRecord> records, SourceRecord.@Nullable Id key) {
      this.key = key;
      this.records = records;
    }

    void add(EntryIds entry) {
      if (wanted.isEmpty()) {
        records.forEach(record -> wanted.addAll(record.idsOfOriginals()));
        Optional.ofNullable(key).ifPresent(wanted::add);
      }
      entry.ids().stream().filter(wanted::contains).forEach(ids::add);
      entry.forEachWithMembers(
          (id, its) -> {
            if (wanted.contains(id)) {
              members.put(id, its);
            }
          });
    }

    boolean has(SourceRecord.Id id) {
      return ids.contains(id);
    }

    boolean hasAnOriginalOf(SourceRecord record) {
      return !ids.isEmpty() && repeatsOneOf(ids::contains, record);
    }

    private boolean isRepeat(SourceRecord record) {
      return (!ids.isEmpty()
              || record.id() == null
              || !record.earlierIds().ids().isEmpty()
              || inHeap.mayContain(record.id()))
          && repeatsOneOf(id -> inHeap.contains(id) || has(id), record);
    }

    private boolean repeatsOneOf(Predicate<SourceRecord.Id> saved, SourceRecord record) {
      return record.hasAnOriginalThat(
          id ->
              saved.test(id)
                  && (!members.containsKey(id)
                      || !record.earlierIds().differsFrom(id, members.get(id))));
    }
  }
}
