package obligo.sources;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Sorts the records of a topic that is read again, because its offsets were lost with the journal.
 * That journal had judged the epochs before some first one. To seal those, it must have read each
 * partition until that had passed them by the lateness. Of what follows there, nothing shows that
 * it was read, so a record with a judged time is then late, and is not passed over.
 */
final class SecondReading {
  private final Source source;
  private final Frontiers frontiers;
  private final boolean cutsIdle;
  private final long beginningMs;
  private final long lostFromMs;

  /** The time that every partition had reached when the last judged epoch was sealed. */
  private final long readUntilMs;

  /** The partitions that have come to a late record. */
  private final Set<String> withALateOne = new HashSet<>();

  SecondReading(SourceContext context, Frontiers frontiers, long firstUnjudgedEpoch) {
    this.frontiers = frontiers;
    source = context.source();
    cutsIdle = source.requireKafka().cutsIdle();
    beginningMs = source.times().startMs(context.firstEpoch());
    lostFromMs = source.times().startMs(firstUnjudgedEpoch);
    readUntilMs = lostFromMs + source.timing().latenessMs();
  }

  /**
   * What to take for a record. Empty while it must wait, since it may repeat a judged one that
   * another partition has yet to show.
   *
   * @param unsavedMs the greatest time in the records before it that are not saved yet
   */
  Optional<SourceRecord> sort(
      SourceRecord record, long writtenMs, String partition, long unsavedMs) {
    if (record.timeMs() >= lostFromMs || !record.matters()) {
      return Optional.of(record);
    }
    // An idle partition is cut at the present, so what is written later comes after that cut.
    long reachedMs =
        cutsIdle ? Math.max(writtenMs, claimedBy(partition)) : frontiers.writtenBy(partition);
    if (Math.max(reachedMs, unsavedMs) < readUntilMs) {
      return Optional.of(judged(record));
    }
    withALateOne.add(partition);
    return Optional.of(record).filter(_ -> !holdsUp(partition));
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
        && !withALateOne.containsAll(frontiers.before(readUntilMs));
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
        < lostFromMs - source.timing().repeatsWithinMs() - TopicSource.MOST_LEAD_MS) {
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
