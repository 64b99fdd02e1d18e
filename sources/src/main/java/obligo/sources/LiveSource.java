package obligo.sources;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Batch;
import obligo.model.EpochTimes;
import obligo.model.Position;
import obligo.sources.NoRoomForRecords.Kind;
import org.jspecify.annotations.Nullable;

/**
 * One node's source during one term of leadership. It says what to save for each post, and when an
 * epoch may be sealed. Its caller must save all that it returns, in order, or else drop this
 * instance. One thread at a time may use it.
 *
 * <p><b>It seals only what it could have seen.</b> It waits for the time in which it could take no
 * events, or had lost a writer that it knows. What it does not wait for is left out of its {@link
 * #coverage}, and so ends as a gap.
 *
 * <p>Every entry and every seal carries the source's <b>position</b>, from which a successor goes
 * on. A seal's has every writer, and an entry's only those that the post moved. A seal's ends with
 * {@code more}. Only a topic's source has {@link Offsets}. Journals before version 5 lack the
 * {@link WritersClock}, and an empty {@code more}. Those before version 6 lack {@code unwatched}
 * and {@code change}.
 *
 * <pre>
 * entry    = (see {@link Batcher}) position writersClock unwatched? change*   see {@link SteadyWriters}
 * seal     = count (epoch index time)* position more writersClock unwatched? lost*   see {@link LateEvent}
 * position = count (writer greatest alive)* number clock stamp lateness counts lastLate lostUntil offsets?
 * more     = count (writer first last)* count (types epoch)*
 * unwatched = 0 until (0 0 statesFrom)?                                      see {@link FirstWatch}
 * </pre>
 */
public final class LiveSource {
  /** The writer of a post that is none's, such as an operator's. */
  public static final String NO_WRITER = "";

  /** Two of the hold, four each of the lateness and the counts, and two times. */
  private static final int FIELDS_AFTER_THE_NUMBER = 12;

  /** As the end of a loss, which only a gap that is no writer's can bring. It is in 9999. */
  private static final long UNTIL_TOLD_MS = 253_400_000_000_000L;

  private static final long SILENCE_IS_NOTICED_WITHIN_MS = 1000;
  private static final long LATE_IS_NEWS_FOR_MS = 300_000;
  private static final long MOST_LEAD_OF_A_CLOCK_MS = 1000;
  private static final long SLIGHT_LEAP_MS = 1000;
  private static final long A_LEAD_IS_NEWS_FOR_MS = 30_000;

  /**
   * One request.
   *
   * @param untilMs a time, by its writer's clock, at which that had nothing more to send. Or 0
   * @param declaresGap whether events up to its arrival may be lost, of any writer
   * @param isLast whether its writer will post no more
   * @param key by which it is known if it is sent again
   */
  public record Post(
      String writer,
      List<SourceRecord> records,
      long arrivedMs,
      long untilMs,
      boolean declaresGap,
      boolean isLast,
      SourceRecord.@Nullable Id key) {
    /** One that no program of a user's has sent. */
    public Post(
        String writer,
        List<SourceRecord> records,
        long arrivedMs,
        long untilMs,
        boolean declaresGap) {
      this(writer, records, arrivedMs, untilMs, declaresGap, false, null);
    }
  }

  /**
   * What to save with some batches.
   *
   * @param keepFromStampMs the entries from this stamp on hold ids that a successor needs
   */
  @SuppressWarnings("ArrayRecordComponent") // These are never compared.
  public record Seal(long keepFromStampMs, byte[] position) {}

  private final SourceContext context;
  private final Source source;
  private final EpochTimes times;
  private final Batcher batcher;
  private final Frontiers frontiers;
  private final Lateness lateness;
  private final Hold hold;
  private final SteadyWriters steady;
  private final KnownTypes knownTypes;
  private final WritersClock writersClock;
  private final Outages outages;
  private final FirstWatch firstWatch;
  private final LostTimes lost = new LostTimes();
  private final Offsets offsets = new Offsets();
  private RecordCounts counts = RecordCounts.NONE;
  private long positions;
  private long lastLateMs;
  private long lostUntilMs;

  /** By arrival, events until then may have been put off. A successor assumes that of any loss. */
  private long delayedUntilMs;

  private long lastServedMs;
  private String fastClock = "";
  private long fastClockMs;

  /** The epochs before this one may be sealed. It never goes back, so a hold keeps none of them. */
  private long dueBefore;

  /** Next come {@link #restore} for each entry that the journal keeps, and then {@link #begin}. */
  public LiveSource(SourceContext context, long nextEpoch) {
    this.context = context;
    source = context.source();
    times = source.times();
    batcher = new Batcher(context, nextEpoch);
    frontiers = new Frontiers(source);
    lateness = new Lateness(source.timing());
    hold = new Hold(source);
    outages = new Outages(hold);
    firstWatch = new FirstWatch(context);
    writersClock = new WritersClock(source);
    steady = new SteadyWriters(source.timing());
    knownTypes = batcher.knownTypes();
  }

  public void restore(byte[] entry) {
    var in = new ByteReader(entry);
    batcher.add(in);
    long number = readPosition(in);
    if (number == positions && in.hasMore()) {
      writersClock.read(in);
      while (in.hasMore()) {
        long tag = in.readVarint();
        if (tag == FirstWatch.TAG) {
          firstWatch.readAfterTag(in);
        } else {
          steady.readChange(tag, in, number);
        }
      }
    }
  }

  /**
   * Begins to serve, with the position of the journal's last seal if it has one.
   *
   * @param steadyForMs for how long this process has seen the clock run with no leap
   */
  public void begin(Optional<byte[]> position, long steadyForMs, long nowMs) {
    if (position.isPresent()) {
      var in = new ByteReader(position.get());
      var _ = LateEvent.readAll(in);
      long number = readPosition(in);
      if (in.hasMore()) {
        steady.read(in, number);
        knownTypes.read(in);
      }
      if (in.hasMore()) {
        (number == positions ? writersClock : new WritersClock(source)).read(in);
        firstWatch.read(in, lost);
      }
    }
    if (source.isOfATopic()) {
      frontiers.keepOnly(offsets.writers());
    }
    // sources.json may have changed, and nothing would bring these up to date.
    if (!source.isByClock()) {
      steady.giveUpAll();
    }
    if (!source.takesSilenceForIdleness()) {
      writersClock.startAgain();
    }
    lastServedMs = hold.lastMs();
    lostUntilMs = Math.max(lostUntilMs, source.timing().lostUntilMs());
    delayedUntilMs = lostUntilMs;
    hold.begin(nowMs);
    writersClock.begin(nowMs - lastServedMs - steadyForMs, nowMs);
    outages.begin(lastServedMs, !counts.equals(RecordCounts.NONE), nowMs);
  }

  /**
   * The watched system may have run before this source first served, when nobody could post. It
   * must follow {@link #begin} at once.
   */
  public void noteUnknownPast(long nowMs) {
    if (lastServedMs == 0 && !isOfATopic()) {
      firstWatch.beginsBy(nowMs);
    }
  }

  /**
   * The clock has moved by so much more than the time that has passed, and now says {@code nowMs}.
   * Deadlines must not pass for that, so by arrival the epochs that it leapt over are gaps.
   */
  public void clockLeapt(long ms, long nowMs) {
    outages.clockLeapt(ms);
    if (ms < -SLIGHT_LEAP_MS) {
      hold.clockWasSetBack(-ms);
      frontiers.clockWasSetBack(-ms);
    }
    if (source.takesSilenceForIdleness()) {
      writersClock.leapt(ms);
    } else if (source.isByArrival() && ms > SLIGHT_LEAP_MS) {
      noteLoss(nowMs);
    }
  }

  boolean isRepeat(SourceRecord.Id id) {
    return batcher.isRepeat(id);
  }

  public boolean isOfATopic() {
    return source.isOfATopic();
  }

  /** When an earlier leader last saved anything, or 0. */
  public long lastServedMs() {
    return lastServedMs;
  }

  /** The stamp of the entry that {@link #take} has just returned. */
  public long stampMs() {
    return hold.stampMs();
  }

  /**
   * Takes a post, which may be acknowledged once the entry is saved. Even one of repeats alone has
   * an entry, since what it repeats may not be saved yet.
   *
   * @throws NoRoomForRecords which needs no call of {@link #refused}
   */
  public Batcher.Placed take(Post post, long nowMs) {
    return take(post, nowMs, () -> {});
  }

  /** What {@code onPlaced} changes of the position is saved with the post. */
  Batcher.Placed take(Post post, long nowMs, Runnable onPlaced) {
    advanceTo(nowMs);
    List<SourceRecord> records =
        source.isByArrival()
            ? post.records.stream().map(it -> it.at(nowMs * Timestamps.NANOS_IN_MS)).toList()
            : post.records;
    var delays = new Delays(post);
    requireRoomForEpochs(post, nowMs);
    Batcher.Placed placed = place(post, records, delays);
    records.forEach(record -> firstWatch.saw(record, batcher.nextEpoch()));
    firstWatch.stated(source.isByArrival() ? 0 : post.untilMs, batcher.nextEpoch());
    long newestMs = records.stream().mapToLong(SourceRecord::timeMs).max().orElse(0);
    long statedMs = Math.max(newestMs, post.untilMs);
    if (statedMs > 0 && source.takesSilenceForIdleness()) {
      writersClock.stated(statedMs, nowMs);
    }
    if (source.isByArrival()
        && placed.counts().saved() > 0
        && sealedUntilMs() - nowMs > SLIGHT_LEAP_MS) {
      // The clock has been set back, so this epoch gets the events of a longer time.
      noteLoss(times.startMs(placed.throughEpoch() + 1));
    }
    if (placed.counts().saved() > 0 && outages.mayBeSendingAgain(post.writer, nowMs)) {
      noteLoss(nowMs + 1);
    }
    onPlaced.run();
    counts = counts.plus(placed.counts());
    if (placed.counts().late() > 0) {
      lastLateMs = nowMs;
      lateness.missed(delays.worstMs);
    } else if (hold.reason().isEmpty()) {
      lateness.caught(delays.worstMs);
    }

    List<String> moved = post.declaresGap ? source.timing().writers() : List.of(post.writer);
    if (post.declaresGap) {
      boolean endsTheWait = awaitsTheOperator() && post.writer.equals(NO_WRITER);
      lostUntilMs =
          Math.max(endsTheWait ? source.timing().lostUntilMs() : lostUntilMs, post.arrivedMs);
      delayedUntilMs = lostUntilMs;
      dueBefore = Math.max(dueBefore, times.epochAt(post.arrivedMs - lateness.ms()));
      moved.forEach(writer -> frontiers.isAlive(writer, post.arrivedMs));
      steady.skipTo(post.arrivedMs, writersClock.lagMs());
      writersClock.startAgain();
    }
    noteProgress(
        post, statedMs, placed.counts().repeated() > 0 && placed.counts().saved() == 0, nowMs);
    if (post.isLast) {
      steady.left(post.writer);
    }
    frontiers.wrote(post.writer, newestMs);
    frontiers.isAlive(post.writer, post.untilMs);
    noteLead(
        source.isOfATopic() ? "partition " + post.writer : post.writer, statedMs - nowMs, nowMs);
    if (newestMs < post.arrivedMs - lateness.ms()
        && times.epochAt(newestMs) >= batcher.nextEpoch()) {
      frontiers.hasBacklog(newestMs, nowMs);
    }

    return withPosition(placed, moved);
  }

  private void noteProgress(Post post, long reachedMs, boolean isRepeat, long nowMs) {
    if (source.isByClock() && reachedMs > 0 && !post.writer.equals(NO_WRITER)) {
      long arrivedMs = writersTimeMs(Math.min(post.arrivedMs, nowMs));
      steady.posted(post.writer, arrivedMs, Math.min(reachedMs, arrivedMs), isRepeat);
    }
  }

  /** For {@link StrandedEvents}, which count as saved already, and were no writer's delay. */
  Batcher.Placed takeAgain(List<SourceRecord> records, int rank, long nowMs) {
    Batcher.Placed placed = batcher.place(records, rank, hold.stampMs(), _ -> {});
    counts = counts.plus(new RecordCounts(0, placed.counts().late(), 0, 0));
    lastLateMs = nowMs;
    return withPosition(placed, List.of());
  }

  /** An entry without events, for what has changed of some partitions. */
  Batcher.Placed noteOffsets(List<String> partitions, long nowMs) {
    advanceTo(nowMs);
    return withPosition(batcher.place(List.of(), 0, hold.stampMs(), _ -> {}), partitions);
  }

  private Batcher.Placed withPosition(Batcher.Placed placed, List<String> moved) {
    var entry = new ByteWriter(placed.entry().length + 128);
    entry.writeRaw(placed.entry(), 0, placed.entry().length);
    writePosition(moved, entry);
    writersClock.write(entry);
    firstWatch.write(entry);
    steady.writeChanges(entry);
    return new Batcher.Placed(
        entry.toByteArray(), placed.fromEpoch(), placed.throughEpoch(), placed.counts());
  }

  private void noteLead(String writer, long leadMs, long nowMs) {
    if (leadMs > MOST_LEAD_OF_A_CLOCK_MS) {
      fastClockMs = nowMs;
      fastClock =
          "the times from %s are %d ms or more ahead of the nodes' clocks, so causes may seem to follow their effects. Mend its clock"
              .formatted(writer, leadMs);
    }
  }

  /**
   * Only a seal makes room, so this refusal holds no seals, and spares a post that the next seal
   * waits for. Half the room is kept for the slowest writer, and for posts that are sent again.
   */
  private void requireRoomForEpochs(Post post, long nowMs) {
    if (batcher.percentOfOpenEpochs() < 50
        || post.records.isEmpty()
        || batcher.isRepeat(post.key)) {
      return;
    }
    long claimedMs = frontiers.claimedBy(post.writer, nowMs);
    long oldestMs =
        post.records.stream()
            .mapToLong(SourceRecord::timeMs)
            .filter(timeMs -> timeMs >= sealedUntilMs())
            .reduce(nowMs, Math::min);
    boolean isAwaited =
        times.epochAt(Math.min(claimedMs, oldestMs) - lateness.ms()) <= batcher.nextEpoch();
    boolean mayFill =
        frontiers.before(claimedMs).isEmpty()
            || post.records.stream()
                .flatMap(it -> it.idsOfOriginals().stream())
                .anyMatch(batcher::isRepeat);
    if (isAwaited || (mayFill && batcher.percentOfOpenEpochs() < 100)) {
      return;
    }
    String why =
        "the source has sealed nothing since %s, and has no room for more open epochs. Mend what ./obligo status names; or restart the processes with a larger -Xmx; or give up the missing events with %s"
            .formatted(
                times.start(batcher.nextEpoch()), isOfATopic() ? "./obligo skip" : "?gap=true");
    hold.refusedUntilASeal(why);
    if (source.isByArrival()) {
      outages.refused(nowMs + source.timing().retryMs());
    } else {
      frontiers.hasBacklog(oldestMs, nowMs);
      noteProgress(post, oldestMs, false, nowMs);
    }
    throw new NoRoomForRecords(Kind.OPEN_EPOCHS, why);
  }

  private Batcher.Placed place(Post post, List<SourceRecord> records, Delays delays) {
    try {
      return batcher.place(records, post.key, rankOf(post.writer), hold.stampMs(), delays);
    } catch (NoRoomForRecords refusal) {
      String why = String.valueOf(refusal.getMessage());
      outages.refused(hold.lastMs() + source.timing().retryMs());
      if (refusal.kind() == Kind.IDS) {
        hold.refusedForItsIds(why);
      } else {
        hold.refused(why);
      }
      throw refusal;
    }
  }

  private int rankOf(String writer) {
    if (source.isOfATopic()) {
      return Integer.parseInt(writer);
    }
    return source.isByArrival() ? 0 : Math.max(0, source.timing().writers().indexOf(writer));
  }

  /** Events up to now may be lost, so their epochs end as gaps. Writers do not send them again. */
  public void noteLoss(long nowMs) {
    lostUntilMs = Math.max(lostUntilMs, nowMs);
    delayedUntilMs = Math.max(delayedUntilMs, nowMs);
  }

  /**
   * Its data is a copy, and writers may not know where that is. A source that names none cannot
   * tell who is missing, since a writer may post seldom, or be newer than the copy. So its loss
   * lasts until an operator ends it.
   */
  public void noteRestore(long nowMs) {
    noteLoss(source.hasUnnamedWriters() ? UNTIL_TOLD_MS : nowMs);
  }

  private boolean awaitsTheOperator() {
    return lostUntilMs == UNTIL_TOLD_MS;
  }

  /**
   * A post did not get as far as {@link #take}, and its writer may send it again.
   *
   * @param writer {@link #NO_WRITER} if it is not known, or any would have been refused
   */
  public void refused(String writer, String why, long nowMs) {
    advanceTo(nowMs);
    hold.refused(why);
    long retriedMs = nowMs + source.timing().retryMs();
    if (source.isByArrival() && !writer.equals(NO_WRITER)) {
      lostUntilMs = Math.max(lostUntilMs, retriedMs);
      outages.refused(writer, retriedMs, nowMs);
    } else {
      outages.refused(retriedMs);
    }
  }

  public void noteThatAllReplicasAnswer(long nowMs) {
    outages.heardAllReplicas(nowMs);
  }

  /** Posts may hang at that replica, so writers get their time to send them again elsewhere. */
  public void noteSilentReplica(long nowMs) {
    if (source.isByArrival()) {
      outages.missedAReplica(source.timing().retryMs(), nowMs);
    } else {
      frontiers.hasBacklog(writersTimeMs(nowMs) - SILENCE_IS_NOTICED_WITHIN_MS, nowMs);
    }
  }

  /** A post has been answered, or a seal saved. Writers that waited long for that were not idle. */
  public void finishedSaving(long beganMs, long nowMs) {
    advanceTo(nowMs);
    outages.waited(nowMs - beganMs, nowMs);
    if (hold.isStall(nowMs - beganMs) && !source.isByArrival()) {
      frontiers.hasBacklog(writersTimeMs(beganMs), nowMs);
    }
  }

  /**
   * The batches that are due, if any. It must be called several times a second.
   *
   * @param takenUntilMs every post that arrived before this has been taken or refused
   */
  public List<Batch> due(long takenUntilMs, long nowMs) {
    advanceTo(nowMs);
    if (hold.reason().isEmpty()) {
      steady.advanceTo(writersTimeMs(nowMs));
    }
    batcher.noteDeclaredTypes(counts.passedOver() > 0);
    long clockMs = writersTimeMs(Math.min(takenUntilMs, nowMs));
    long reachedMs =
        frontiers.reachedByAll(
            source.isByArrival() ? nowMs : steady.reachedByAll(clockMs, lostUntilMs));
    long watchedMs = Math.min(reachedMs, offsets.scannedUntilMs().orElse(reachedMs));
    long passed = times.epochAt(watchedMs - lateness.ms());
    if (whyHeld().isEmpty()) {
      dueBefore = Math.max(dueBefore, passed);
    }
    return batcher.batchesBefore(dueBefore, coverage());
  }

  private Coverage coverage() {
    OptionalLong vouchedMs = steady.vouchedByAll();
    long lostBefore = times.epochAt(lostUntilMs - 1) + 1;
    return new Coverage(
        firstWatch.firstEpochOfStates(),
        firstWatch.firstWholeEpoch(),
        lostBefore,
        vouchedMs.isEmpty() ? Long.MAX_VALUE : times.epochAt(vouchedMs.getAsLong() - lateness.ms()),
        times.epochAt(lost.startOfOneUpTo(sealedUntilMs())),
        source.isByArrival() ? times.epochAt(delayedUntilMs - 1) + 1 : 0);
  }

  /**
   * Stands in for {@link #due} once no more posts are taken. Its writers may have had more to send,
   * so the epochs of all that is saved end as gaps. The batch after those closes the node.
   */
  public List<Batch> dueToClose() {
    List<Batch> rest = batcher.batchesOfAllAsGaps();
    return rest.isEmpty() ? List.of(Batch.closing(new Position(batcher.nextEpoch(), 0))) : rest;
  }

  /** Takes the batches that {@link #due} has just returned as sealed. */
  public Seal seal(List<Batch> batches) {
    long fromMs = sealedUntilMs();
    batcher.sealed(batches);
    if (fromMs < lostUntilMs) {
      lost.add(fromMs, Math.min(lostUntilMs, sealedUntilMs()));
    }
    var position = new ByteWriter();
    LateEvent.writeAll(batcher.lateEvents(), position);
    writePosition(frontiers.names(), position);
    steady.write(position);
    knownTypes.write(position);
    writersClock.write(position);
    firstWatch.write(position);
    lost.write(position);
    return new Seal(batcher.expireIds(hold.stampMs()), position.toByteArray());
  }

  /** How it is doing, given any reason for which its caller does not seal what is due. */
  public SourceStatus status(Optional<String> whyNotSealed, long nowMs) {
    advanceTo(nowMs);
    long behindMs = Math.max(0, nowMs - times.startMs(batcher.nextEpoch()));
    List<String> silent = steady.silent(writersTimeMs(nowMs));
    long patienceMs =
        lateness.ms()
            + source.timing().recoveryMs()
            + (silent.isEmpty() ? 0 : source.timing().maxLatenessMs());
    return new SourceStatus(
        times.start(batcher.nextEpoch()).toString(),
        Math.min(behindMs, patienceMs) / times.epochMs(),
        lateness.ms(),
        source.timing().latenessMs(),
        batcher.unsealedEvents(),
        counts,
        nowMs - lastLateMs < LATE_IS_NEWS_FOR_MS ? aboutLateEvents() : null,
        hold.lastRefusal().orElse(null),
        whyNotSealed
            .or(this::whyHeld)
            .or(() -> aboutSilent(silent))
            .or(() -> aboutSlow(steady.behind(writersTimeMs(nowMs) - lateness.ms())))
            .or(this::aboutLag)
            .or(() -> frontiers.whyBehind(nowMs))
            .orElse(null),
        behindMs > patienceMs + times.epochMs()
            || steady.isAnyLost(writersTimeMs(nowMs), lostUntilMs),
        silent.size() + frontiers.silent(nowMs).size(),
        nowMs - fastClockMs < A_LEAD_IS_NEWS_FOR_MS ? fastClock : null,
        knownTypes.steps(),
        lost.spans(),
        batcher.passedOverTypes().lastEpochs());
  }

  private Optional<String> aboutSilent(List<String> silent) {
    if (!silent.isEmpty() && steady.awaitsAPost(lostUntilMs)) {
      return Optional.of(
          "no writer has posted since its data was restored or lost, though these did so steadily before: %s. Give them its present addresses, or give them up with ?gap=true"
              .formatted(String.join(", ", silent)));
    }
    return Optional.of(
            "these writers were posting steadily, and may be cut off: %s. After a silence of %s its epochs end as gaps, until each is back or is given up with ./obligo skip and --as gap"
                .formatted(
                    String.join(", ", silent), Durations.text(source.timing().maxLatenessMs())))
        .filter(_ -> !silent.isEmpty());
  }

  private static Optional<String> aboutSlow(List<String> slow) {
    return Optional.of(
            "it waits for these writers, whose times are far behind: %s. Mend their clocks or zones; or stop them, and run ./obligo skip with --as gap"
                .formatted(String.join(", ", slow)))
        .filter(_ -> !slow.isEmpty());
  }

  Optional<String> aboutLag() {
    if (writersClock.lagMs() <= Math.max(MOST_LEAD_OF_A_CLOCK_MS, lateness.ms())) {
      return Optional.empty();
    }
    return Optional.of(
        "its writers' times are %d s behind the nodes' clocks, which may be wrong, so it seals that much later. If the clocks are right, %s"
            .formatted(
                writersClock.lagMs() / 1000,
                isOfATopic()
                    ? "write a record of any type with the present time"
                    : "post an empty body with ?until= and the present time"));
  }

  /** What the writers' clocks had reached when the nodes' said so. */
  long writersTimeMs(long clockMs) {
    return clockMs - writersClock.lagMs();
  }

  WritersClock writersClock() {
    return writersClock;
  }

  SourceContext context() {
    return context;
  }

  FirstWatch firstWatch() {
    return firstWatch;
  }

  Offsets offsets() {
    return offsets;
  }

  Frontiers frontiers() {
    return frontiers;
  }

  long sealedUntilMs() {
    return times.startMs(batcher.nextEpoch());
  }

  long latenessMs() {
    return lateness.ms();
  }

  long unsealedEvents() {
    return batcher.unsealedEvents();
  }

  private String aboutLateEvents() {
    return "events came after their epochs were sealed, last at %s, and verdicts have missed them. It waits %s now. Raise \"lateness\" in sources.json, or find the slow writer"
        .formatted(Instant.ofEpochMilli(lastLateMs), Durations.text(lateness.ms()));
  }

  /** What is sent again happens when it arrives again, so a source by arrival waits for none. */
  private Optional<String> whyHeld() {
    if (awaitsTheOperator()) {
      return Optional.of(
          "its data was restored or lost, and it cannot know all its writers. Once each can reach it and has sent its backlog, run ./obligo skip with this node and --as gap");
    }
    return source.isByArrival() ? Optional.empty() : hold.reason();
  }

  private void advanceTo(long nowMs) {
    hold.advanceTo(nowMs);
    frontiers.advanceTo(nowMs);
    if (source.isByArrival()) {
      outages.advanceTo(nowMs);
      noteLoss(outages.untilMs());
    }
    if (source.isOfATopic()) {
      hold.topicIsReadUntil(Math.max(sealedUntilMs(), frontiers.reachedByAll(nowMs)));
    }
    lateness.advanceTo(hold.stampMs());
  }

  private void writePosition(List<String> writers, ByteWriter out) {
    frontiers.write(writers, out);
    out.writeVarint(++positions);
    hold.write(out);
    lateness.write(out);
    counts.write(out);
    out.writeVarint(lastLateMs);
    out.writeVarint(lostUntilMs);
    if (source.isOfATopic()) {
      offsets.write(writers, out);
    }
  }

  /** Returns its number. Only the newest that has been read counts in full. */
  private long readPosition(ByteReader in) {
    frontiers.read(in);
    long number = in.readVarint();
    if (number > positions) {
      positions = number;
      hold.read(in);
      lateness.read(in);
      counts = RecordCounts.read(in);
      lastLateMs = in.readVarint();
      lostUntilMs = in.readVarint();
    } else {
      for (int field = 0; field < FIELDS_AFTER_THE_NUMBER; field++) {
        var _ = in.readVarint();
      }
    }
    if (source.isOfATopic()) {
      offsets.read(in, number);
    }
    return number;
  }

  /** Finds how far a post's events are behind what their writer had claimed before each. */
  private final class Delays implements Consumer<SourceRecord> {
    private final long arrivedMs;
    private long claimedMs;
    long worstMs;

    Delays(Post post) {
      arrivedMs = post.arrivedMs;
      claimedMs = frontiers.claimedBy(post.writer, arrivedMs);
    }

    @Override
    public void accept(SourceRecord record) {
      worstMs = Math.max(worstMs, claimedMs - record.timeMs());
      claimedMs = Math.clamp(record.timeMs(), claimedMs, arrivedMs);
    }
  }
}
