package obligo.sources.topics;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import obligo.sources.LiveSource;
import obligo.sources.LostTimes;
import obligo.sources.SettingsByTime;
import obligo.sources.SourceContext;
import obligo.sources.SourceStatus;
import obligo.sources.batches.Batcher;
import obligo.sources.batches.NoRoomForRecords;
import obligo.sources.records.SourceRecord;
import obligo.sources.settings.Source;
import obligo.sources.topics.Offsets.Mark;
import obligo.sources.writers.Frontiers;

/**
 * Feeds a {@link LiveSource} from a topic, with each partition as a named writer.
 *
 * <p>It takes the partitions in step: no record that is far ahead of the slowest one. What is not
 * taken waits in Kafka. So a backlog of days needs no more room than live traffic does, and a
 * repeat in another partition comes while its id is remembered. A record that waits still shows how
 * far its partition has come.
 *
 * <p>It decides no seal. It tells the {@code PartitionWriters} how far each partition has come, and
 * one that has lost messages comes no further until a gap covers them. The {@link TopicWatch} tells
 * them of outages.
 */
public final class TopicSource {
  public static final long MOST_LEAD_MS = 10_000;

  /** With more, it waits for the seals if those lag. */
  private static final long MANY_UNSEALED_EVENTS = 200_000;

  private static final long PAUSE_AFTER_A_REFUSAL_MS = 200;
  private static final long READER_IS_SILENT_AFTER_MS = 10_000;

  /** A client that waits for a close asks more often, so after this an operator has begun anew. */
  private static final long CLOSE_IS_ASKED_FOR_EVERY_MS = 2000;

  /** Nothing has been changed. */
  public static final class NotHalted extends RuntimeException {
    private NotHalted(String message) {
      super(message);
    }
  }

  /** What is wrong with a message, and what is remembered of its partition if it is skipped. */
  private record Flaw(String why, ReadMessages ifSkipped) {}

  private final LiveSource live;
  private final SourceContext context;
  private final int node;
  private final Offsets offsets;
  private final Frontiers frontiers;
  private final Consumer<Batcher.Placed> journal;
  private final TopicWatch watch;

  /** By partition, what is wrong with the message at its offset. */
  private final Map<Integer, Flaw> flaws = new TreeMap<>();

  /** The partitions whose next record has been seen, and not taken. */
  private final Set<Integer> withMore = new HashSet<>();

  /** Those that are gaps and are not sealed. An idle partition shows its own with each post. */
  private final Set<LostTimes.Span> openHoles = new HashSet<>();

  /** By partition. See {@link PartitionHoles#electedMs}. */
  private final Map<Integer, Long> electedMs = new TreeMap<>();

  private final ReadTimes readTimes = new ReadTimes();

  private String problem = "";
  private long heardMs;
  private long refusedMs;
  private SecondReading second;

  /** Every message that is known to be lost was written before this time. */
  private long lastLossMs;

  /** When the node was first asked to close, and where the partitions ended soon after. */
  private long closingMs = Long.MAX_VALUE;

  private List<Long> lastEnds = List.of();
  private List<Long> newestEnds = List.of();
  private long answeredMs;
  private long askedToCloseMs;

  /** Whether an operator has declared a gap since the brokers last answered. */
  private boolean isGivenUp;

  /**
   * For a source of one node that has begun. {@code journal} must save each entry, in order. {@code
   * log} is told why producers are taken to have dropped records.
   */
  public TopicSource(
      LiveSource live, Consumer<Batcher.Placed> journal, Consumer<String> log, long nowMs) {
    this.live = live;
    this.context = live.context();
    this.node = context.source().nodes().getFirst();
    this.offsets = live.offsets();
    this.frontiers = live.frontiers();
    this.journal = journal;
    second = new SecondReading(live, context.firstEpoch(), List::of);
    if (offsets.partitions() > 0) {
      offsets.bookmarks.followAnotherLeader(nowMs + context.source().timing().maxAheadMs());
    }
    heardMs = nowMs;
    lastLossMs = nowMs;
    watch = new TopicWatch(live, record -> forThisNode(record, 0).matters(), log, nowMs);
  }

  /** For a topic that is read again, because its offsets were lost with the journal. */
  public void passOverEpochsBefore(long epoch, List<Long> bookmark) {
    offsets.bookmarks.inherit(bookmark);
    second = new SecondReading(live, epoch, () -> newestEnds);
  }

  /** Takes as much of a post as it can. */
  public void take(TopicPost post, List<TopicRecords> parts, long nowMs) {
    heardMs = nowMs;
    problem = post.problem();
    if (watch.noteBrokers(post.brokers(), nowMs)) {
      journal.accept(live.noteOffsets(List.of(), nowMs));
    }
    if (post.topic().partitions() == 0 || !post.knownId().equals(offsets.id())) {
      return;
    }
    boolean isReadable = post.topic().id().equals(offsets.id()) && !post.topic().isCompacted();
    describe(post.topic(), nowMs);
    boolean hasAnswers = isReadable && post.answeredAfterMs() > 0;
    if (hasAnswers && watch.noteAnswer(post, nowMs)) {
      journal.accept(live.noteOffsets(List.of(), nowMs));
    }
    if (context.source().times().epochAt(post.keptFromMs()) == context.firstEpoch()) {
      live.firstWatch().beginsBy(post.keptFromMs());
    }
    List<TopicRecords> readable = isReadable ? parts : List.of();
    if (readable.stream().anyMatch(it -> it.part().wasCompacted())) {
      loseAllThatIsUnsealed(nowMs);
    }
    boolean scans = watch.scan().isUnderWay();
    if (scans) {
      readable.forEach(watch.scan()::take);
    }
    boolean hasRoom = !scans && takeInStep(readable, post.ends(), nowMs);
    if (hasAnswers) {
      noteEnds(post, nowMs);
      if (scans) {
        watch.noteScanning(post.ends());
      } else {
        noteReading(post.ends(), hasRoom);
      }
    }
  }

  private void noteEnds(TopicPost post, long nowMs) {
    answeredMs = nowMs;
    readTimes.note(post.ends(), offsets, Math.min(post.answeredAfterMs(), nowMs));
    isGivenUp = false;
    newestEnds = post.ends();
    lastEnds = lastEnds.isEmpty() && post.answeredAfterMs() >= closingMs ? post.ends() : lastEnds;
  }

  private void noteReading(List<Long> ends, boolean hasRoom) {
    // Records with ids do not pass a partition that has halted.
    long horizonMs =
        flaws.keySet().stream().mapToLong(this::greatestMs).reduce(horizonMs(), Math::min);
    watch.noteReading(
        ends,
        (number, end) ->
            !hasRoom || offsets.of(number).offset() >= end || isHeldUp(number, horizonMs));
  }

  /** Returns false if only a seal can make room for more. */
  private boolean takeInStep(List<TopicRecords> parts, List<Long> ends, long nowMs) {
    List<Progress> all = parts.stream().map(it -> new Progress(it, ends, nowMs)).toList();
    FirstCopies copies = firstCopies(all, ends);
    try {
      for (boolean moved = !sealsLag(); moved; ) {
        moved = false;
        for (Progress part : all) {
          moved |= part.advance(copies, nowMs);
        }
      }
    } catch (NoRoomForRecords refusal) {
      // The source has noted why, for its status. The rest waits in Kafka.
      refusedMs = nowMs;
      if (refusal.kind() == NoRoomForRecords.Kind.OPEN_EPOCHS) {
        watch.scan().noteLackOfRoom();
      }
      return false;
    }
    return !sealsLag();
  }

  /** A partition with more to read is waited for where its part ends, or else where it stands. */
  private FirstCopies firstCopies(List<Progress> parts, List<Long> ends) {
    Map<Integer, Progress> current = new TreeMap<>();
    for (Progress it : parts) {
      if (offsets.of(it.part.partition()).offset() == it.part.from()
          && !second.holdsUp(it.writer)) {
        current.put(it.part.partition(), it);
      }
    }
    long seenUntilMs = Long.MAX_VALUE;
    for (int number = 0; number < Math.min(ends.size(), offsets.partitions()); number++) {
      Progress it = current.get(number);
      long offset = offsets.of(number).offset();
      long seenMs = second.holdsUp(Integer.toString(number)) ? second.readUntilMs() : 0;
      if (it != null) {
        offset = it.read.offsetAfter(it.credible.known());
        seenMs = it.credible.greatest(0, it.credible.known());
      }
      if (offset < ends.get(number)) {
        seenUntilMs = Math.min(seenUntilMs, Math.max(seenMs, greatestMs(number)));
      }
    }
    return new FirstCopies(
        current.values().stream().map(it -> it.read).toList(), offsets, seenUntilMs);
  }

  private boolean isHeldUp(int partition, long horizonMs) {
    return flaws.containsKey(partition)
        || second.holdsUp(Integer.toString(partition))
        || (withMore.contains(partition) && greatestMs(partition) > horizonMs);
  }

  private void describe(TopicPost.Description topic, long nowMs) {
    boolean isReplaced = offsets.isReplacedBy(topic);
    if (isReplaced) {
      watch.dropTheScan();
      readTimes.clear();
      lastLossMs = nowMs;
      live.noteThatAllMayComeAgain(nowMs);
      // The slowest of the old partitions may be gone, and no longer hold the seals back.
      IntStream.range(0, offsets.partitions()).forEach(it -> live.noteLoss(greatestMs(it) + 1));
    }
    if ((isReplaced && !topic.name().equals(offsets.name()))
        || (offsets.isCompacted() && !topic.isCompacted())) {
      loseAllThatIsUnsealed(nowMs);
    }
    if (offsets.describe(topic)) {
      flaws.clear();
      lastEnds = List.of();
      newestEnds = List.of();
      withMore.clear();
      frontiers.keepOnly(offsets.writers());
      journal.accept(live.noteOffsets(offsets.writers(), nowMs));
    }
  }

  /** No record says what another topic still held, or what compaction has removed. */
  private void loseAllThatIsUnsealed(long nowMs) {
    live.noteLoss(nowMs + live.latenessMs() + 1);
  }

  /** A post cannot be taken now. Its messages wait in Kafka. */
  public void refuse(TopicPost post, String why, long nowMs) {
    if (post.answeredAfterMs() > 0 && post.topic().id().equals(offsets.id())) {
      noteEnds(post, nowMs);
    }
    heardMs = nowMs;
    refusedMs = nowMs;
    watch.scan().noteLackOfRoom();
    live.refused(LiveSource.NO_WRITER, why, nowMs);
  }

  public TopicPosition position(long nowMs) {
    boolean isPaused = nowMs - refusedMs < PAUSE_AFTER_A_REFUSAL_MS;
    boolean sealsLag = sealsLag();
    long horizonMs = horizonMs();
    List<TopicPosition.Partition> partitions = new ArrayList<>();
    for (int number = 0; number < offsets.partitions(); number++) {
      Mark mark = watch.scan().markOf(number);
      boolean waits =
          watch.scan().isUnderWay()
              ? !watch.scan().wants(number)
              : sealsLag || isHeldUp(number, horizonMs);
      partitions.add(
          new TopicPosition.Partition(
              mark.offset(),
              mark.leaderEpoch(),
              mark.read(),
              isPaused || waits,
              greatestMs(number)));
    }
    return new TopicPosition(nowMs, offsets.id(), partitions);
  }

  /** Passes over the message at which a partition has halted, or throws {@link NotHalted}. */
  public void skip(int partition, long offset, boolean asGap, long nowMs) {
    if (!flaws.containsKey(partition) || offsets.of(partition).offset() != offset) {
      throw new NotHalted(
          "partition %d has not halted at offset %d; ./obligo status names those that have"
              .formatted(partition, offset));
    }
    ReadMessages read = flaws.remove(partition).ifSkipped;
    Mark halted = offsets.of(partition);
    offsets.set(
        partition,
        new Mark(
            offset + 1, asGap || halted.hasLoss(), halted.leaderEpoch(), read, halted.rhythm()));
    lastLossMs = asGap ? nowMs : lastLossMs;
    journal.accept(live.noteOffsets(List.of(Integer.toString(partition)), nowMs));
  }

  /** Stops waiting for the partitions that have nothing to read. The epochs up to now are gaps. */
  public void declareGap(long nowMs) {
    isGivenUp = true;
    giveUp(partition -> !withMore.contains(partition), nowMs);
  }

  private String topicName() {
    return context.source().requireKafka().topic().name();
  }

  /**
   * Returns whether the node may close: once it has saved all that the topic held when this run of
   * calls began. Until then, no idle partition holds up the others. A topic that cannot be read is
   * waited for, unless it is deleted or an operator has declared a gap since it was last read.
   */
  public boolean prepareToClose(long nowMs) {
    closingMs = Math.min(closingMs, nowMs);
    if (nowMs - askedToCloseMs > CLOSE_IS_ASKED_FOR_EVERY_MS && !lastEnds.isEmpty()) {
      lastEnds = nowMs - answeredMs > TopicPost.MOST_MS_BETWEEN_ANSWERS ? List.of() : newestEnds;
    }
    askedToCloseMs = nowMs;
    boolean isGone = isGivenUp || problem.equals(TopicPost.aboutAMissingTopic(topicName()));
    if (isGone && nowMs - Math.max(closingMs, answeredMs) > READER_IS_SILENT_AFTER_MS) {
      return true;
    } else if (lastEnds.isEmpty()) {
      return false;
    }
    IntPredicate isRead =
        it -> it >= lastEnds.size() || offsets.of(it).offset() >= lastEnds.get(it);
    giveUp(isRead, nowMs);
    return IntStream.range(0, offsets.partitions()).allMatch(isRead);
  }

  private void giveUp(IntPredicate isIdle, long nowMs) {
    live.noteLoss(nowMs);
    live.writersClock().startAgain();
    watch.giveUpUntil(nowMs);
    for (int partition = 0; partition < offsets.partitions(); partition++) {
      if (isIdle.test(partition) && !second.needsItReadOn(Integer.toString(partition))) {
        frontiers.isAlive(Integer.toString(partition), nowMs);
      }
    }
    journal.accept(live.noteOffsets(offsets.writers(), nowMs));
  }

  /** The source's status, in the terms of a topic. */
  public SourceStatus status(Optional<String> whyNotSealed, long nowMs) {
    List<String> idle =
        frontiers.silent(nowMs).stream()
            .filter(it -> !withMore.contains(Integer.valueOf(it)))
            .toList();
    Optional<String> why =
        aboutFlaws()
            .or(() -> whyNotSealed)
            .or(() -> whyBehind(idle, nowMs))
            .map(it -> it + aboutTheClose(nowMs));
    return live.status(why, nowMs)
        .withSilent(idle.size(), !flaws.isEmpty() || watch.isLosingTime());
  }

  private String aboutTheClose(long nowMs) {
    return nowMs - Math.max(closingMs, answeredMs) > READER_IS_SILENT_AFTER_MS
        ? ". It closes once it has read its topic. To give up what is unread: ./obligo skip %1$s --as gap, and then --as closed"
            .formatted(context.source().at())
        : "";
  }

  private Optional<String> aboutFlaws() {
    return flaws.entrySet().stream()
        .findFirst()
        .map(
            flaw ->
                "partition %1$d has halted at offset %2$d: %3$s. To pass over that record: ./obligo skip %4$s --partition %1$d --offset %2$d --as irrelevant, or --as gap"
                    .formatted(
                        flaw.getKey(),
                        offsets.of(flaw.getKey()).offset(),
                        flaw.getValue().why,
                        context.source().at()));
  }

  private Optional<String> whyBehind(List<String> idle, long nowMs) {
    if (nowMs - heardMs > READER_IS_SILENT_AFTER_MS) {
      return Optional.of(
          "no process reads its topic. See logs/kafka.log on the machine of its leader");
    } else if (!problem.isEmpty()) {
      return Optional.of("its topic cannot be read: " + problem);
    } else if (offsets.isCompacted()) {
      return Optional.of(
          "its topic cannot be read: %s is compacted, so events could vanish from it unnoticed. Use a topic that is not"
              .formatted(offsets.name()));
    } else if (watch.whyBehind().isPresent()) {
      return watch.whyBehind();
    } else if (live.aboutLag().isPresent()) {
      return live.aboutLag();
    } else if (!idle.isEmpty()) {
      return Optional.of(
          "these partitions are idle or behind: %s. An idle one needs records with a time, of any type"
              .formatted(String.join(", ", idle)));
    }
    return Optional.of("it is catching up").filter(_ -> !frontiers.silent(nowMs).isEmpty());
  }

  private long slowestMs() {
    return Math.max(live.sealedUntilMs(), frontiers.reachedByAll(Long.MAX_VALUE - MOST_LEAD_MS));
  }

  private long horizonMs() {
    return slowestMs() + MOST_LEAD_MS;
  }

  private long greatestMs(int partition) {
    return frontiers.claimedBy(Integer.toString(partition), Long.MAX_VALUE);
  }

  private boolean sealsLag() {
    long sealableMs = Math.min(slowestMs(), watch.scan().stragglersReachMs()) - live.latenessMs();
    return live.unsealedEvents() > MANY_UNSEALED_EVENTS
        && sealableMs - live.sealedUntilMs() > MOST_LEAD_MS;
  }

  /**
   * A record of another node, or from before the cluster, shows only how far its partition is. But
   * once that has reached beyond the cluster's beginning by the lateness, an old record is late.
   */
  private SourceRecord forThisNode(SourceRecord record, long reachedMs) {
    long beginningMs = context.source().times().startMs(context.firstEpoch());
    boolean isAnothers = record.node() != SourceRecord.NO_NODE && record.node() != node;
    boolean isOlder =
        !record.isBadAndUntimed()
            && record.timeMs() < beginningMs
            && reachedMs <= beginningMs + context.source().timing().latenessMs();
    return isAnothers || isOlder ? SourceRecord.nothingAt(record.timeNs()) : record;
  }

  /** How much of one part has been taken. */
  private final class Progress {
    private final TopicRecords read;
    private final TopicPost.Part part;
    private final String writer;
    private final CredibleTimes credible;
    private long offset;
    private int taken;
    private boolean hasBegun;

    Progress(TopicRecords read, List<Long> ends, long nowMs) {
      this.read = read;
      part = read.part();
      writer = Integer.toString(part.partition());
      offset = part.from();
      boolean hasMore = part.partition() < ends.size() && part.next() < ends.get(part.partition());
      credible =
          new CredibleTimes(
              read.records(),
              greatestMs(part.partition()),
              second.believedUntilMs(),
              hasMore || read.isCutShort() || read.flaw().isPresent(),
              readTimes.of(part.partition()),
              context.source(),
              nowMs);
    }

    /** Returns whether it got any further. */
    boolean advance(FirstCopies copies, long nowMs) {
      if (offsets.of(part.partition()).offset() != offset) {
        return false;
      }
      List<SourceRecord> records = new ArrayList<>();
      int end = addTakeable(copies, records);
      if (hasBegun && end == taken) {
        return false;
      }
      save(records, end, nowMs);
      hasBegun = true;
      taken = end;
      offset = read.offsetAfter(end);
      noteWhatIsLeft();
      return true;
    }

    /** Adds what the next messages give, up to one that must wait, and returns its index. */
    private int addTakeable(FirstCopies copies, List<SourceRecord> records) {
      long horizonMs = horizonMs();
      long unsavedMs = 0;
      for (int i = taken; i < credible.known(); i++) {
        TopicPost.Message message = part.messages().get(i);
        int first = records.size();
        if (unsavedMs > 0 && forThisNode(read.records().get(i), 0).isBadAndUntimed()) {
          // It counts as a lost message, and a loss comes before all the times of its entry.
          return i;
        }
        for (SourceRecord given : read.given().get(i)) {
          SourceRecord record =
              forThisNode(given, Math.max(unsavedMs, greatestMs(part.partition())));
          var sorted = second.sort(record, message, part.partition(), unsavedMs);
          boolean isAhead =
              credible.of(i) > horizonMs
                  || copies.mustWait(record, credible.of(i), part.partition());
          if (sorted.isEmpty() || (isAhead && !second.awaits(message, part.partition()))) {
            records.subList(first, records.size()).clear();
            return i;
          }
          records.add(sorted.get());
        }
        for (SourceRecord record : records.subList(first, records.size())) {
          offsets.bookmarks.noteTaken(
              part.partition(),
              record,
              second.reachedMs(message, writer),
              live.settings().at(record.timeMs()).timing().latenessMs());
        }
        unsavedMs = Math.max(unsavedMs, credible.of(i));
      }
      return credible.known();
    }

    private void save(List<SourceRecord> records, int end, long nowMs) {
      long nextMs = credible.of(end);
      if (nextMs > 0 && context.source().takesSilenceForIdleness()) {
        // It may wait for an idle partition, which is cut no later than the time that was stated.
        live.writersClock().stated(nextMs, nowMs);
      }
      long idleAtMs =
          end == part.messages().size()
              ? Math.max(0, live.writersTimeMs(Math.min(part.idleAtMs(), nowMs)))
              : 0;
      boolean isLossNew = part.followsLoss() && !hasBegun;
      if (isLossNew) {
        watch.scan().noteLoss(part.partition());
      }
      boolean losesMore = isLossNew || records.stream().anyMatch(SourceRecord::isBadAndUntimed);
      lastLossMs = losesMore ? nowMs : lastLossMs;
      boolean hasLoss = losesMore || offsets.of(part.partition()).hasLoss();
      OptionalLong lostUntilMs = hasLoss ? endOfLossMs(idleAtMs > 0, nowMs) : OptionalLong.empty();
      lostUntilMs.ifPresent(timeMs -> live.noteLoss(timeMs + 1));
      PartitionHoles holes = holesUpTo(end, idleAtMs, nowMs);
      var mark =
          new Mark(
              read.offsetAfter(end),
              hasLoss && lostUntilMs.isEmpty(),
              read.leaderEpochAfter(end),
              readBefore(isLossNew).and(part.messages().subList(taken, end)),
              holes.rhythm());
      long reachedMs = reachedMs();
      if (mark.equals(offsets.of(part.partition()))
          && Math.max(nextMs, idleAtMs) <= greatestMs(part.partition())) {
        return;
      }
      journal.accept(
          live.take(
              new LiveSource.Post(writer, records, nowMs, 0, false),
              nowMs,
              () -> {
                offsets.set(part.partition(), mark);
                electedMs.put(part.partition(), holes.electedMs());
                holes.found().forEach(this::addGapOfAHole);
                live.firstWatch().ticksBeginAt(holes.ticksFromMs());
                frontiers.wrote(writer, credible.greatest(taken, end + 1));
                frontiers.isAlive(writer, idleAtMs);
              }));
      if (mark.hasLoss() && reachedMs() > reachedMs) {
        throw new IllegalStateException("partition " + writer + " has passed a loss without a gap");
      }
    }

    private void addGapOfAHole(LostTimes.Span hole) {
      openHoles.removeIf(it -> it.untilMs() < live.sealedUntilMs());
      if (hole.untilMs() < live.sealedUntilMs() || !openHoles.add(hole)) {
        return;
      }
      live.doubts().addGap(hole.fromMs(), hole.untilMs());
      live.firstWatch().mayHaveMissedChangesFrom(Math.max(hole.fromMs(), live.sealedUntilMs()));
      String why = "the times of partition " + writer + " have a hole";
      if (hole.fromMs() < watch.overdue().untilMs()) {
        why += ", and the brokers failed meanwhile";
      } else if (context.source().requireKafka().ticks() == Source.Ticks.UNSTATED) {
        why += ". If its producers may pause, give the source \"ticks\": false";
      }
      watch.logGap(hole, why);
    }

    /** The record at that index is not taken yet, but shows how far its partition has come. */
    private PartitionHoles holesUpTo(int index, long idleAtMs, long nowMs) {
      int number = part.partition();
      var holes =
          new PartitionHoles(live, number, watch.overdue(), electedMs.getOrDefault(number, 0L));
      for (int i = taken; i <= index && i < credible.known(); i++) {
        holes.noteLeader(part.messages().get(i).leaderEpoch());
        holes.wrote(credible.of(i), part.messages().get(i).timestampMs(), nowMs);
      }
      holes.noteLeader(read.leaderEpochAfter(index));
      holes.wasIdleAt(idleAtMs);
      return holes;
    }

    private ReadMessages readBefore(boolean isLossNew) {
      if (offset == TopicPost.NO_OFFSET) {
        Source source = context.source();
        return ReadMessages.olderThanTheCluster(
            source, source.times().startMs(context.firstEpoch()));
      }
      ReadMessages saved = offsets.of(part.partition()).read();
      return isLossNew ? saved.afterALeapTo(read.offsetAfter(0)) : saved;
    }

    private long reachedMs() {
      return Math.max(live.sealedUntilMs(), greatestMs(part.partition()));
    }

    /**
     * The latest time that a message lost before this part may hold, if the part shows one. It was
     * written before any that follows it. But the time in that one may be old: it may be a repeat,
     * or of a type that nobody holds to the lateness. So the first record that takes the partition
     * further counts, and by the latest time at which it may have been written.
     */
    private OptionalLong endOfLossMs(boolean isIdle, long nowMs) {
      SettingsByTime settings = live.settings();
      long latestMs =
          lastLossMs
              + settings
                  .since(reachedMs())
                  .mapToLong(it -> it.timing().maxAheadMs())
                  .max()
                  .orElseThrow();
      for (int i = taken; i < read.records().size(); i++) {
        SourceRecord record = read.records().get(i);
        if (record.timeMs() > reachedMs()) {
          long repeatedMs =
              record.timeMs()
                  + (record.id() == null ? 0 : settings.repeatsWithinMs(record.timeMs()));
          long writtenMs =
              Math.min(nowMs, Math.max(repeatedMs, part.messages().get(i).timestampMs()));
          return OptionalLong.of(
              Math.min(latestMs, Math.max(record.timeMs(), writtenMs) + live.latenessMs()));
        }
      }
      return isIdle
          ? OptionalLong.of(Math.min(latestMs, nowMs + live.latenessMs()))
          : OptionalLong.empty();
    }

    private void noteWhatIsLeft() {
      boolean isAtTheEnd = taken == read.records().size() && !read.isCutShort();
      if (isAtTheEnd && read.flaw().isPresent()) {
        ReadMessages ifSkipped = readBefore(false).and(List.of(part.messages().get(taken)));
        flaws.put(part.partition(), new Flaw(read.flaw().get(), ifSkipped));
      } else {
        flaws.remove(part.partition());
      }
      if (isAtTheEnd) {
        withMore.remove(part.partition());
      } else {
        withMore.add(part.partition());
      }
    }
  }
}
