package obligo.sources.topics;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.sources.records.SourceRecord;

/**
 * Says which records of one post must wait, because they may repeat one with an earlier time in
 * another partition. The copy that is saved first is kept, so a backlog would else move events.
 */
final class FirstCopies {
  /**
   * @param reachedMs the greatest time of its part so far. Copies are ordered by this, which never
   *     goes back, so no two partitions wait for each other
   */
  private record Copy(int partition, long offset, long timeMs, long reachedMs) {}

  private final Map<SourceRecord.Id, Copy> firsts = new HashMap<>();
  private final Offsets offsets;
  private final long seenUntilMs;

  /** {@code seenUntilMs} is the time beyond which some partition's records are yet to come. */
  FirstCopies(List<TopicRecords> parts, Offsets offsets, long seenUntilMs) {
    this.offsets = offsets;
    this.seenUntilMs = seenUntilMs;
    if (parts.size() > 1) {
      parts.forEach(this::add);
    }
  }

  private void add(TopicRecords read) {
    long reachedMs = 0;
    for (int i = 0; i < read.records().size(); i++) {
      reachedMs = Math.max(reachedMs, read.records().get(i).timeMs());
      for (SourceRecord record : read.given().get(i)) {
        if (record.id() != null) {
          firsts.merge(
              record.id(),
              new Copy(read.part().partition(), read.offsetAfter(i), record.timeMs(), reachedMs),
              (first, other) -> other.reachedMs < first.reachedMs ? other : first);
        }
      }
    }
  }

  boolean mustWait(SourceRecord record, long credibleMs, int partition) {
    if (record.id() == null) {
      return false;
    }
    Copy first = firsts.get(record.id());
    return credibleMs > seenUntilMs
        || (first != null
            && first.partition != partition
            && first.timeMs < record.timeMs()
            && offsets.of(first.partition).offset() <= first.offset);
  }
}
