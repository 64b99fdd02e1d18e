package obligo.sources.topics;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import obligo.model.Batch;
import obligo.sources.records.SourceRecord;

/**
 * Gives a topic's offsets to the verdict log, where they outlive the journal's site. A {@link
 * SecondReading} can tell by their times that most messages were judged. It cannot for a
 * <b>straggler</b>, which is further behind its partition than the stated lateness. So once one has
 * been taken, the next sealed batch with events carries the offsets as its bookmark.
 *
 * <pre>
 * bookmark = hash-of-the-topic's-id offset*        one offset for each partition
 * </pre>
 */
public final class Bookmarks {
  private final Offsets offsets;

  /** By partition, the greatest time that this leader has read, be it a stray. */
  private final Map<Integer, Long> greatestMs = new HashMap<>();

  /** No earlier leader has read a greater time. */
  private long greatestOfOthersMs;

  /** The verdict log's, if the topic is read again. */
  private List<Long> inherited = List.of();

  private boolean isDue;

  Bookmarks(Offsets offsets) {
    this.offsets = offsets;
  }

  /** An earlier leader may have taken a straggler, or a stray time up to this one. */
  void followAnotherLeader(long latestMs) {
    greatestOfOthersMs = latestMs;
    isDue = true;
  }

  void inherit(List<Long> bookmark) {
    inherited = bookmark;
  }

  /** {@code reachedMs} is how far its partition had come by any other sign than its records. */
  void noteTaken(int partition, SourceRecord record, long reachedMs, long latenessMs) {
    long newestMs = greatestMs.merge(partition, record.timeMs(), Math::max);
    long aheadMs = Math.max(Math.max(newestMs, greatestOfOthersMs), reachedMs) - record.timeMs();
    isDue |= record.matters() && aheadMs > latenessMs;
  }

  /** The lost journal had read the messages before this one when it sealed a judged epoch. */
  long judgedBefore(int partition) {
    boolean isKnown = partition + 1 < inherited.size() && inherited.getFirst() == topicHash();
    return isKnown ? inherited.get(partition + 1) : 0;
  }

  /** Whether some partition, of those ends, has yet to be read so far. */
  boolean isAnyJudgedUnread(List<Long> ends) {
    return IntStream.range(0, Math.min(offsets.partitions(), inherited.size()))
        .anyMatch(
            it ->
                Math.max(0, offsets.of(it).offset())
                    < Math.min(judgedBefore(it), it < ends.size() ? ends.get(it) : Long.MAX_VALUE));
  }

  public List<Batch> addTo(List<Batch> due) {
    for (int i = 0; isDue && i < due.size(); i++) {
      if (!due.get(i).events().isEmpty()) {
        List<Batch> marked = new ArrayList<>(due);
        marked.set(i, due.get(i).withBookmark(present()));
        return marked;
      }
    }
    return due;
  }

  public void noteSealed(List<Batch> batches) {
    isDue &= batches.stream().allMatch(it -> it.marks().bookmark().isEmpty());
  }

  /** It replaces the inherited one in the log, which a later leader may still need. */
  private List<Long> present() {
    List<Long> bookmark = new ArrayList<>(List.of(topicHash()));
    for (int partition = 0; partition < offsets.partitions(); partition++) {
      bookmark.add(Math.max(offsets.of(partition).offset(), judgedBefore(partition)));
    }
    return bookmark;
  }

  private long topicHash() {
    return Integer.toUnsignedLong(offsets.id().hashCode());
  }
}
