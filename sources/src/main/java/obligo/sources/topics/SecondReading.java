package obligo.sources.topics;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import obligo.sources.LiveSource;
import obligo.sources.SettingsByTime;
import obligo.sources.SourceContext;
import obligo.sources.records.SourceRecord;
import obligo.sources.settings.Source;
import obligo.sources.writers.Frontiers;

/**
 * Sorts the records of a topic that is read again, because its offsets were lost with the journal.
 * That journal had judged the epochs before some first one. To seal those, it must have read each
 * partition until that had passed them by the lateness. If it read on, its {@link Bookmarks} say
 * how far. A record with a judged time that lies beyond both is late, and is not passed over.
 */
final class SecondReading {
  private final SettingsByTime settings;
  private final Frontiers frontiers;
  private final Bookmarks bookmarks;
  private final Supplier<List<Long>> ends;
  private final boolean cutsIdle;
  private final long beginningMs;
  private final long lostFromMs;

  /** The time that every partition had reached when the last judged epoch was sealed. */
  private final long readUntilMs;

  /** The partitions that have come to a late record. */
  private final Set<String> withALateOne = new HashSet<>();

  /** {@code ends} gives where the partitions last ended, or nothing. */
  SecondReading(LiveSource live, long firstUnjudgedEpoch, Supplier<List<Long>> ends) {
    this.ends = ends;
    SourceContext context = live.context();
    frontiers = live.frontiers();
    bookmarks = live.offsets().bookmarks;
    settings = live.settings();
    Source source = context.source();
    cutsIdle = source.requireKafka().cutsIdle();
    beginningMs = source.times().startMs(context.firstEpoch());
    lostFromMs = source.times().startMs(firstUnjudgedEpoch);
    readUntilMs = lostFromMs + settings.at(lostFromMs).timing().latenessMs();
  }

  /**
   * What to take for a record. Empty while it must wait, since it may repeat a judged one that
   * another partition has yet to show.
   *
   * @param unsavedMs the greatest time in the records before it that are not saved yet
   */
  Optional<SourceRecord> sort(
      SourceRecord record, TopicPost.Message message, int number, long unsavedMs) {
    if (record.timeMs() >= lostFromMs || !record.matters()) {
      return Optional.of(record);
    }
    String partition = Integer.toString(number);
    if (Math.max(reachedMs(message, partition), unsavedMs) < readUntilMs
        || message.offset() < bookmarks.judgedBefore(number)) {
      return Optional.of(judged(record));
    }
    withALateOne.add(partition);
    return Optional.of(record).filter(_ -> !holdsUp(partition));
  }

  /** An idle partition is cut at the present, so what is written later comes after that cut. */
  long reachedMs(TopicPost.Message message, String partition) {
    return settings.at(message.timestampMs()).requireKafka().cutsIdle()
        ? Math.max(message.timestampMs(), claimedBy(partition))
        : frontiers.writtenBy(partition);
  }

  /** Whether a partition that is held up waits for this message, which so must wait for none. */
  boolean awaits(TopicPost.Message message, int partition) {
    return !withALateOne.isEmpty() && message.offset() < bookmarks.judgedBefore(partition);
  }

  /** One that is {@linkplain #holdsUp held up} waits for the others to come so far. */
  long readUntilMs() {
    return readUntilMs;
  }

  /** The lost journal may have believed a stray time, and so have read no further. */
  long believedUntilMs() {
    return lostFromMs > beginningMs ? readUntilMs : 1;
  }

  boolean holdsUp(String partition) {
    return withALateOne.contains(partition)
        && (!withALateOne.containsAll(frontiers.before(readUntilMs))
            || bookmarks.isAnyJudgedUnread(ends.get()));
  }

  /** Whether judged records could count again if the partition were taken for idle now. */
  boolean needsItReadOn(String partition) {
    return cutsIdle && lostFromMs > beginningMs && claimedBy(partition) < readUntilMs;
  }

  private long claimedBy(String partition) {
    return frontiers.claimedBy(partition, Long.MAX_VALUE);
  }

  /** It keeps its id if a repeat could still follow. */
  private SourceRecord judged(SourceRecord record) {
    if (record.timeMs()
        < lostFromMs - settings.repeatsWithinMs(lostFromMs) - TopicSource.MOST_LEAD_MS) {
      return SourceRecord.nothingAt(record.timeNs());
    }
    return new SourceRecord(
        record.timeNs(),
        "",
        null,
        record.id(),
        record.earlierIds(),
        false,
        false,
        SourceRecord.NO_NODE);
  }
}
