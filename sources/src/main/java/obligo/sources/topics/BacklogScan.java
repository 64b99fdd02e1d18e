package obligo.sources.topics;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import obligo.sources.LiveSource;
import obligo.sources.records.SourceRecord;
import obligo.sources.topics.Offsets.Mark;
import obligo.sources.writers.Rhythm;

/**
 * Looks through the backlog of an outage that cannot be saved before a seal, and saves none of it.
 * Records that a producer has kept may lie anywhere in there, so only the {@link Stragglers} that
 * this finds say how far it is safe to seal. The reader follows the scan's offsets as it does the
 * saved ones. A successor begins the scan again.
 */
final class BacklogScan {
  private static final int STRAGGLERS_AT_A_TIME = 50_000;

  private static final int MOST_IDS = 100_000;
  private static final int SHARE_OF_THE_SOURCES_IDS = 5;

  private static final class Cursor {
    Mark mark;
    long greatestMs;

    Cursor(Mark mark, long greatestMs) {
      this.mark = mark;
      this.greatestMs = greatestMs;
    }
  }

  private final LiveSource live;
  private final Predicate<SourceRecord> matters;
  private Stragglers stragglers;

  /** By partition. They outlast a scan, so that the next need not look through the same again. */
  private final Map<Integer, Cursor> cursors = new HashMap<>();

  /** Where the scan ends in each partition that it has not finished. */
  private final Map<Integer, Long> goals = new HashMap<>();

  private long outageBeganMs;
  private long unsavedFromMs;

  /** Originals from before this time had been saved when it last began a second scan. */
  private long scannedAgainUntilMs;

  BacklogScan(LiveSource live, Predicate<SourceRecord> matters) {
    this.live = live;
    this.matters = matters;
    stragglers = noStragglers();
  }

  private Stragglers noStragglers() {
    return new Stragglers(Math.min(MOST_IDS, live.context().mostIds() / SHARE_OF_THE_SOURCES_IDS));
  }

  /** It is an error to call this while a scan is under way. */
  void begin(BrokerOutages.Backlog backlog) {
    unsavedFromMs = Math.min(unsavedFromMs(), backlog.beganMs());
    outageBeganMs = backlog.beganMs();
    for (int number = 0; number < backlog.ends().size(); number++) {
      Mark saved = live.offsets().of(number);
      Cursor cursor = cursors.get(number);
      if (cursor == null || cursor.mark.offset() <= saved.offset()) {
        cursor =
            new Cursor(saved, live.frontiers().claimedBy(Integer.toString(number), Long.MAX_VALUE));
        cursors.put(number, cursor);
      }
      if (cursor.mark.offset() < backlog.ends().get(number)) {
        goals.put(number, backlog.ends().get(number));
      }
    }
  }

  boolean isUnderWay() {
    return !goals.isEmpty();
  }

  boolean wants(int partition) {
    return goals.containsKey(partition);
  }

  /** Where the reader is to go on. */
  Mark markOf(int partition) {
    Cursor cursor = cursors.get(partition);
    return cursor != null && isUnderWay() ? cursor.mark : live.offsets().of(partition);
  }

  void take(TopicRecords read) {
    TopicPost.Part part = read.part();
    Cursor cursor = cursors.get(part.partition());
    Long goal = goals.get(part.partition());
    if (cursor == null || goal == null || cursor.mark.offset() != part.from()) {
      return;
    }
    noteStragglers(read, cursor);
    ReadMessages before = cursor.mark.read();
    before = part.followsLoss() ? before.afterALeapTo(read.offsetAfter(0)) : before;
    cursor.mark =
        new Mark(part.next(), false, part.leaderEpoch(), before.and(part.messages()), Rhythm.NONE);
    if (part.next() >= goal) {
      goals.remove(part.partition());
    }
  }

  private void noteStragglers(TopicRecords read, Cursor cursor) {
    List<SourceRecord> behind = new ArrayList<>();
    List<Long> offsets = new ArrayList<>();
    for (int i = 0; i < read.part().messages().size(); i++) {
      for (SourceRecord record : read.givenOrNothing(i)) {
        long timeMs = record.timeMs();
        if (timeMs < cursor.greatestMs - statedLatenessMs()
            && timeMs >= live.sealedUntilMs()
            && matters.test(record)) {
          behind.add(record);
          offsets.add(read.offsetAfter(i));
        }
        cursor.greatestMs = Math.max(cursor.greatestMs, timeMs);
      }
      if (behind.size() >= STRAGGLERS_AT_A_TIME || i == read.part().messages().size() - 1) {
        addUnlessSaved(read.part().partition(), behind, offsets);
        behind.clear();
        offsets.clear();
      }
    }
  }

  private void addUnlessSaved(int partition, List<SourceRecord> behind, List<Long> offsets) {
    var isSaved = live.repeatsAmong(behind);
    for (int i = 0; i < behind.size(); i++) {
      SourceRecord record = behind.get(i);
      if (!isSaved.test(record)) {
        stragglers.add(partition, offsets.get(i), record.timeMs(), record.id());
      }
    }
  }

  /** Other messages may now have the offsets that were looked through. */
  void noteLoss(int partition) {
    cursors.remove(partition);
  }

  /** Kafka has lost whatever lay beyond the partitions' present ends, so nothing waits for it. */
  void noteProgress(List<Long> ends) {
    goals.keySet().removeIf(it -> it < ends.size() && markOf(it).offset() >= ends.get(it));
    stragglers.dropSaved(
        (number, after) ->
            number < ends.size()
                && live.offsets().of(number).offset() >= Math.min(after, ends.get(number)),
        live::isRepeat);
  }

  /**
   * If the seals that would make room wait for a straggler, its time ends as a gap. But it may only
   * repeat what has been saved since it was found. If its id was not kept, a second scan tells.
   */
  void noteLackOfRoom() {
    if (holdsTheSeals()) {
      var isSaved = live.repeatsAmong(stragglers.ids().map(SourceRecord::onlyWith).toList());
      stragglers.dropSaved((_, _) -> false, id -> isSaved.test(SourceRecord.onlyWith(id)));
    }
    if (!holdsTheSeals()) {
      return;
    }
    if (stragglers.lacksIds() && stragglers.fromMs() >= scannedAgainUntilMs) {
      scanAgain();
    } else {
      live.noteLoss(stragglers.giveUpOldest());
    }
  }

  private boolean holdsTheSeals() {
    var times = live.context().source().times();
    return !stragglers.isEmpty()
        && times.epochAt(stragglersReachMs() - live.latenessMs())
            <= times.epochAt(live.sealedUntilMs());
  }

  private void scanAgain() {
    scannedAgainUntilMs =
        Math.max(stragglers.fromMs() + 1, live.frontiers().reachedByAll(Long.MAX_VALUE));
    List<Long> ends =
        IntStream.range(0, live.offsets().partitions())
            .mapToObj(
                it ->
                    goals.getOrDefault(
                        it, cursors.containsKey(it) ? cursors.get(it).mark.offset() : 0))
            .toList();
    long fromMs = unsavedFromMs;
    cursors.clear();
    goals.clear();
    stragglers = noStragglers();
    begin(new BrokerOutages.Backlog(fromMs, ends));
  }

  /** How far the partitions may count as having come, so that no straggler is late. */
  long stragglersReachMs() {
    return stragglers.isEmpty() ? Long.MAX_VALUE : stragglers.fromMs() + statedLatenessMs();
  }

  /** The same for those that have yet to be found, too. */
  long reachMs() {
    return Math.min(stragglersReachMs(), isUnderWay() ? outageBeganMs : Long.MAX_VALUE);
  }

  /** When the first outage began whose kept records may not all be saved. */
  long unsavedFromMs() {
    return isUnderWay() || !stragglers.isEmpty() ? unsavedFromMs : Long.MAX_VALUE;
  }

  private long statedLatenessMs() {
    return live.context().source().timing().latenessMs();
  }
}
