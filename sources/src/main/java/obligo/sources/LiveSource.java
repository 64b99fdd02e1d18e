package obligo.sources;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import obligo.model.Batch;
import obligo.model.DelayedEvent;
import obligo.model.EpochTimes;
import obligo.model.Position;
import obligo.sources.batches.Batcher;
import obligo.sources.batches.LateEvent;
import obligo.sources.batches.NoRoomForRecords;
import obligo.sources.batches.NoRoomForRecords.Kind;
import obligo.sources.batches.RecordCounts;
import obligo.sources.records.RefusedPost;
import obligo.sources.records.SourceRecord;
import obligo.sources.settings.SourceSettings;
import obligo.sources.settings.Timestamps;
import obligo.sources.topics.Offsets;
import obligo.sources.topics.Sighting;
import obligo.sources.writers.Doubts;
import obligo.sources.writers.ExactWriters;
import obligo.sources.writers.Frontiers;
import obligo.sources.writers.RefusedToken;
import obligo.sources.writers.WriterPolicy;
import obligo.sources.writers.WriterPosition;
import obligo.sources.writers.WritersClock;
import org.jspecify.annotations.Nullable;

/**
 * One node's source during one term of leadership. It says what to save for each post, and when an
 * epoch may be sealed. Its caller must save all that it returns, in order, or else drop this
 * instance. One thread at a time may use it.
 *
 * <p>The {@link Batcher} places records, a {@link WriterPolicy} says how far their writers have
 * come, and the {@link Sealer} ends epochs. What a successor needs is in the {@link SourceState}.
 */
public final class LiveSource {
  /** The writer of a post that is none's, such as an operator's. */
  public static final String NO_WRITER = "";

  /**
   * What an exact writer says of a post.
   *
   * @param untilNs no later post has a record before this. Or 0, to state no new time
   */
  public record Numbered(long seq, long untilNs) {}

  /**
   * One request.
   *
   * @param untilMs a time, by its writer's clock, at which that had nothing more to send. Or 0
   * @param declaresGap whether events up to its arrival may be lost, of any writer. If it is
   *     numbered: of its own writer, since its last {@code until}
   * @param isLast whether its writer will post no more
   * @param key by which it is known if it is sent again. A numbered one's is a digest of its body
   * @param overtakesMs a post that its writer began so much earlier may still be on its way
   * @param digest of its body, if its writer has rightly stated one. Or 0
   */
  public record Post(
      String writer,
      List<SourceRecord> records,
      long arrivedMs,
      long untilMs,
      boolean declaresGap,
      boolean isLast,
      SourceRecord.@Nullable Id key,
      @Nullable Numbered numbered,
      long overtakesMs,
      long digest) {
    /** One that overtakes none, as far as its writer has said. */
    public Post(
        String writer,
        List<SourceRecord> records,
        long arrivedMs,
        long untilMs,
        boolean declaresGap,
        boolean isLast,
        SourceRecord.@Nullable Id key,
        @Nullable Numbered numbered) {
      this(writer, records, arrivedMs, untilMs, declaresGap, isLast, key, numbered, 0, 0);
    }

    /** One that is not an exact writer's. */
    public Post(
        String writer,
        List<SourceRecord> records,
        long arrivedMs,
        long untilMs,
        boolean declaresGap,
        boolean isLast,
        SourceRecord.@Nullable Id key) {
      this(writer, records, arrivedMs, untilMs, declaresGap, isLast, key, null);
    }

    /** One that no program of a user's has sent. */
    public Post(
        String writer,
        List<SourceRecord> records,
        long arrivedMs,
        long untilMs,
        boolean declaresGap) {
      this(writer, records, arrivedMs, untilMs, declaresGap, false, null);
    }

    public Post with(List<SourceRecord> others, SourceRecord.@Nullable Id otherKey) {
      return new Post(
          writer,
          others,
          arrivedMs,
          untilMs,
          declaresGap,
          isLast,
          otherKey,
          numbered,
          overtakesMs,
          digest);
    }

    public Post overtaking(long ms) {
      return new Post(
          writer,
          records,
          arrivedMs,
          untilMs,
          declaresGap,
          isLast,
          key,
          numbered,
          Math.max(0, ms),
          digest);
    }

    public Post withDigest(long ofItsBody) {
      return new Post(
          writer,
          records,
          arrivedMs,
          untilMs,
          declaresGap,
          isLast,
          key,
          numbered,
          overtakesMs,
          ofItsBody);
    }

    /** How far its writer has come, if it states that time. */
    public long reachedBy(long statedMs) {
      return Math.max(0, statedMs - overtakesMs);
    }

    /** The greatest time in its records, or 0. */
    public long newestMs() {
      long newestNs = 0;
      for (SourceRecord record : records) {
        newestNs = Math.max(newestNs, record.timeNs());
      }
      return Timestamps.toMs(newestNs);
    }
  }

  /**
   * What to save with some batches.
   *
   * @param keepFromStampMs the entries from this stamp on hold ids that a successor needs
   */
  @SuppressWarnings("ArrayRecordComponent") // These are never compared.
  public record Seal(long keepFromStampMs, byte[] position) {}

  private final SourceState state;
  private final SettingsByTime settings;
  private final Batcher batcher;
  private final WriterPolicy writers;
  private final Sealer sealer;
  private final SourceReport report;
  private long lastServedMs;

  /** Next come {@link #restore} for each entry that the journal keeps, and then {@link #begin}. */
  public LiveSource(SourceContext context, long nextEpoch) {
    state = new SourceState(context, nextEpoch);
    settings = new SettingsByTime(context);
    batcher = state.batcher;
    writers = WriterPolicy.of(state);
    sealer = new Sealer(state, writers);
    report = new SourceReport(state, writers);
  }

  public void restore(byte[] entry) {
    state.readEntry(entry);
  }

  /**
   * Begins to serve, with the position of the journal's last seal if it has one.
   *
   * @param steadyForMs for how long this process has seen the clock run with no leap
   */
  public void begin(Optional<byte[]> position, long steadyForMs, long nowMs) {
    state.readSeal(position, nowMs);
    lastServedMs = state.hold.lastMs();
    state.hold.begin(nowMs);
    state.writersClock.begin(nowMs - lastServedMs - steadyForMs, nowMs);
    writers.begin(lastServedMs, nowMs);
  }

  /**
   * The watched system may have run before this source first served, when nobody could post. It
   * must follow {@link #begin} at once.
   */
  public void noteUnknownPast(long nowMs) {
    if (isOfATopic()) {
      state.firstWatch.noteThatProducersMayHaveRun();
    }
    if (lastServedMs == 0 && batcher.nextEpoch() == state.context.firstEpoch()) {
      writers.noteUnknownPast(nowMs);
    } else if (lastServedMs == 0 && !isOfATopic()) {
      // Its epochs so far were a lost journal's, so states do not begin off again.
      state.noteLoss(nowMs);
    }
  }

  /**
   * Changes have listed these writers since its {@link #notedSettings}, perhaps while no leader
   * could save that. It must come before anything is taken.
   */
  public void noteListed(List<String> names, long nowMs) {
    writers.noteListed(names, nowMs);
  }

  /** The clock has moved by so much more than the time that has passed, and now says this. */
  public void clockLeapt(long ms, long nowMs) {
    state.clockLeapt(ms);
    writers.clockLeapt(ms, nowMs);
  }

  /**
   * The clock is so far ahead of this machine's monotonic one, once {@link #clockLeapt} has been
   * told. {@code boot} names the machine's present run.
   */
  public void noteMonotonicClock(String boot, long offsetMs) {
    if (state.source.isByClock() && !isOfATopic()) {
      state.writersClock.measuredBy(boot, offsetMs);
    }
  }

  /** See {@link SourceStatus#firstEmptyEpoch}. */
  public long firstEmptyEpoch() {
    return batcher.firstEmptyEpoch();
  }

  /** When an earlier leader last saved anything, or 0. */
  public long lastServedMs() {
    return lastServedMs;
  }

  /** The time that it was last given, which an entry saves as {@link #lastServedMs}. */
  public long presentMs() {
    return state.hold.lastMs();
  }

  /** The stamp of the entry that {@link #take} has just returned. */
  public long stampMs() {
    return state.hold.stampMs();
  }

  /** It is an error to ask unless the source is exact. The answer may not be saved yet. */
  public WriterPosition positionOf(String writer) {
    return ((ExactWriters) writers).positionOf(writer);
  }

  /**
   * Takes a post, which may be acknowledged once the entry is saved. Even one of repeats alone has
   * an entry, since what it repeats may not be saved yet.
   *
   * @throws NoRoomForRecords which needs no call of {@link #refused}
   * @throws obligo.sources.writers.OutOfTurn likewise
   */
  public Batcher.Placed take(Post post, long nowMs) {
    return take(post, nowMs, () -> {});
  }

  /** What {@code onPlaced} changes of the position is saved with the post. */
  public Batcher.Placed take(Post sent, long nowMs, Runnable onPlaced) {
    advanceTo(nowMs);
    Post post = writers.admit(sent, nowMs);
    Batcher.Placed placed =
        writers.isRepeat(post) || batcher.isRepeat(post.key)
            ? batcher.placeRepeats(post, stampMs())
            : place(post, nowMs);
    onPlaced.run();
    state.count(placed.counts());
    if (placed.counts().bad() != null && !isOfATopic()) {
      doubtWhatHasNoTime(post, nowMs);
    }
    boolean skips = post.declaresGap && post.numbered == null;
    if (skips) {
      skip(post);
    }
    writers.took(post, placed, nowMs);
    report.noteLead(post.writer, Math.max(post.newestMs(), post.untilMs) - nowMs, nowMs);
    return state.entryOf(placed, skips ? state.source.timing().writers() : List.of(post.writer));
  }

  /**
   * A bad record with no time may have had any that its writer could still send. An exact writer
   * has promised nothing of how far ahead it is.
   */
  private void doubtWhatHasNoTime(Post post, long nowMs) {
    if (post.records.stream().noneMatch(SourceRecord::isBadAndUntimed)) {
      return;
    }
    if (state.source.isExact()) {
      state.doubts.addGap(
          Timestamps.toMs(positionOf(post.writer).untilNs()),
          nowMs + state.source.timing().maxAheadMs());
    } else {
      state.doubts.addGap(
          0, Math.max(nowMs, post.newestMs()) + SourceReport.MOST_LEAD_OF_A_CLOCK_MS);
    }
  }

  private Batcher.Placed place(Post post, long nowMs) {
    requireRoomForEpochs(post, nowMs);
    var delays =
        new Lateness.Delays(writers.claimedBy(post.writer, post.arrivedMs), post.arrivedMs);
    Batcher.Placed placed;
    try {
      placed =
          batcher.place(
              post, epoch -> writers.rankOf(post.writer, epoch), stampMs(), nowMs, delays);
    } catch (NoRoomForRecords refusal) {
      String why = String.valueOf(refusal.getMessage());
      if (refusal.kind() == Kind.IDS) {
        state.hold.refusedForItsIds(why);
      } else {
        state.hold.refused(why);
      }
      writers.refused(NO_WRITER, RefusedPost.of(post.records), nowMs);
      throw refusal;
    }
    if (placed.counts().late() > 0) {
      state.lastLateMs = nowMs;
      state.lateness.missed(delays.worstMs());
    } else if (state.hold.reason().isEmpty()) {
      state.lateness.caught(delays.worstMs());
    }
    return placed;
  }

  /**
   * Only a seal makes room, so this refusal holds no seals, and spares a post that the next seal
   * waits for. Half the room is kept for the slowest writer, and for posts that are sent again.
   */
  private void requireRoomForEpochs(Post post, long nowMs) {
    if (batcher.percentOfOpenEpochs() < 50 || post.records.isEmpty()) {
      return;
    }
    EpochTimes times = state.source.times();
    long claimedMs = writers.claimedBy(post.writer, nowMs);
    List<SourceRecord> ofOpenEpochs =
        post.records.stream().filter(it -> it.timeMs() >= sealedUntilMs()).toList();
    long oldestMs = SourceRecord.oldestMs(ofOpenEpochs, Math.min(claimedMs, nowMs));
    boolean isAwaited = times.epochAt(oldestMs - latenessMs()) <= batcher.nextEpoch();
    boolean mayFill =
        writers.isSlowest(claimedMs)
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
    state.hold.refusedUntilASeal(why);
    writers.refusedUntilASeal(post.writer, ofOpenEpochs, nowMs);
    throw new NoRoomForRecords(Kind.OPEN_EPOCHS, why);
  }

  private void skip(Post post) {
    if (state.awaitsTheOperator() && post.writer.equals(NO_WRITER)) {
      state.lostUntilMs = state.source.timing().lostUntilMs();
    }
    state.lostUntilMs = Math.max(state.lostUntilMs, post.arrivedMs);
    state.delayedUntilMs = state.lostUntilMs;
    sealer.endBefore(post.arrivedMs - latenessMs());
    writers.skipTo(post.arrivedMs);
  }

  /** The events in an entry that has just been returned which may belong to earlier epochs. */
  public List<DelayedEvent> lateEventsOf(Batcher.Placed placed) {
    return LateEvent.allOf(placed, writers.delayedEpochs(), state.context);
  }

  /** For {@code StrandedEvents}, which count as saved already, and were no writer's delay. */
  public Batcher.Placed takeAgain(List<SourceRecord> records, int rank, long nowMs) {
    Batcher.Placed placed = batcher.place(records, rank, stampMs(), _ -> {});
    state.count(new RecordCounts(0, placed.counts().late(), 0, 0));
    state.lastLateMs = nowMs;
    return state.entryOf(placed, List.of());
  }

  /** An entry without events, for what has changed of some partitions. */
  public Batcher.Placed noteOffsets(List<String> partitions, long nowMs) {
    advanceTo(nowMs);
    return state.entryOf(batcher.placeNothing(stampMs()), partitions);
  }

  /** An entry without events, for whatever has changed. */
  public Batcher.Placed notePosition(long nowMs) {
    return noteOffsets(List.of(), nowMs);
  }

  /**
   * Whether a refusal or a silence has left a doubt that only {@link #notePosition} would tell a
   * successor.
   */
  public boolean hasUnsavedDoubts() {
    return state.doubts.open.hasChanges()
        || state.lockedOut.hasChanges()
        || writers.hasUnsavedSilence();
  }

  /** Its journal lacks records that it may have saved until now. See {@link ForgottenTime}. */
  public void noteForgottenRecords(long nowMs) {
    noteThatItMayHaveForgottenRecords(nowMs);
    if (state.source.isByArrival()) {
      // What is sent again has no time of its own, so only an outage can make it late.
      state.noteLoss(nowMs + state.hold.backoffMs(Long.MAX_VALUE));
    }
  }

  /** Marks late events from before now, and leaves no gap. An earlier release kept no such time. */
  public void noteThatItMayHaveForgottenRecords(long nowMs) {
    state.forgotten.extendTo(Math.max(nowMs, sealedUntilMs()) + 1);
  }

  /** It reads another topic from its start, which may be a copy of the last. */
  public void noteThatAllMayComeAgain(long nowMs) {
    noteThatItMayHaveForgottenRecords(
        Math.max(nowMs, state.source.times().startMs(batcher.firstEmptyEpoch())));
    batcher.doubtAnswers();
  }

  /** An operator has said that its journal lacks what it may have saved until that time. */
  public void notePutBack(long lostUntilMs) {
    state.noteLoss(lostUntilMs);
    state.forgotten.extendTo(lostUntilMs);
  }

  /** A post that was taken by then, and is lost, may have held any time that was allowed. */
  public void doubtWhatWasDatedAhead(long takenUntilMs, long maxAheadMs) {
    long latestMs = takenUntilMs + maxAheadMs - 1;
    if (!isOfATopic() && !state.source.isByArrival() && latestMs >= sealedUntilMs()) {
      state.doubts.addGap(0, latestMs);
    }
  }

  /** Events up to now may be lost, so their epochs end as gaps. Writers do not send them again. */
  public void noteLoss(long nowMs) {
    state.noteLoss(nowMs);
  }

  /**
   * Its data is a copy, and writers may not know where that is. A source that names none cannot
   * tell who is missing, since a writer may post seldom, or be newer than the copy. So its loss
   * lasts until an operator ends it.
   */
  public void noteRestore(long nowMs) {
    state.noteLoss(writers.endOfLossAtARestore(nowMs));
    noteForgottenRecords(nowMs);
    if (state.firstWatch.isUndecided()) {
      // Its writers may have begun in the posts that are lost, and changed states.
      state.firstWatch.beginsBy(sealedUntilMs());
    }
  }

  /** The settings that its journal was last written by. */
  public SourceSettings.Note notedSettings() {
    return state.notedSettings();
  }

  /**
   * It goes by these settings, which its next entry says. A gap covers all that was read by others,
   * and what a writer may still have on its way. A topic keeps the rest, for a {@code
   * FormerReading}. But its stragglers are not waited for as long as a former lateness promised.
   */
  public void noteSettings(
      SourceSettings.Note note, List<SourceSettings.Former> former, long nowMs) {
    if (note.lastGapId() != notedSettings().lastGapId()) {
      long readUntilMs = state.source.times().startMs(batcher.firstEmptyEpoch());
      state.noteLoss(isOfATopic() ? readUntilMs : Math.max(readUntilMs, nowMs));
      if (readUntilMs > sealedUntilMs()) {
        state.firstWatch.mayHaveMissedChangesFrom(sealedUntilMs());
      }
      former.stream()
          .filter(it -> it.source().timing().latenessMs() > state.source.timing().latenessMs())
          .forEach(it -> state.noteLoss(it.untilMs()));
    }
    state.settings.put("", note);
  }

  /** It goes by these {@link Widenings}, which its next entry says. */
  public void noteWidenings(Collection<Long> versionIds, List<SourceSettings.Former> former) {
    long fromEpoch = batcher.firstEmptyEpoch();
    for (SourceSettings.Former it : former) {
      if (it.leftAGap()) {
        fromEpoch = Math.max(fromEpoch, state.source.times().epochAt(it.untilMs()) + 1);
      }
    }
    state.widenings.note(versionIds, fromEpoch);
  }

  /**
   * Promises to pass no record over that has one of so many types, which its next entry says.
   * Returns how far it has done so, as {@code PassedOverTypes}.
   */
  public Map<Integer, Long> expectTypes(int types) {
    state.expectedTypes.raiseTo(types);
    return batcher.passedOverTypes().lastEpochs();
  }

  /**
   * Whether it may {@link #take} a post with records that were passed over when so many types were
   * known.
   *
   * @param isConfirmed whether the control log has said that there are no more, and was asked after
   *     this term began and after the last call of {@link #expectTypes}
   */
  public boolean mayPassOver(int types, boolean isConfirmed) {
    return types >= state.context.newest().get().types().size()
        && state.expectedTypes.admit(types, isConfirmed);
  }

  /** The epochs before this one were judged from a journal that is lost. */
  public void noteJudgedBefore(long epoch) {
    state.judgedUntilMs = state.source.times().startMs(epoch);
  }

  /** The same, where nothing is known of the post. */
  public void refused(String writer, String why, long nowMs) {
    refused(writer, why, RefusedPost.unread(), nowMs);
  }

  /**
   * A post did not get as far as {@link #take}, and its writer may send it again.
   *
   * @param writer {@link #NO_WRITER} if it is not known, or any would have been refused
   */
  public void refused(String writer, String why, RefusedPost post, long nowMs) {
    advanceTo(nowMs);
    state.hold.refused(why);
    writers.refused(writer, post, nowMs);
  }

  /** Some process has refused these posts, which may have been saved before or since. */
  public void refusedEarlier(String why, List<RefusedPost> posts, long nowMs) {
    advanceTo(nowMs);
    state.hold.refused(why);
    writers.refusedEarlier(posts, nowMs);
  }

  public void noteThatAllReplicasAnswer(long nowMs) {
    writers.noteThatAllReplicasAnswer(nowMs);
  }

  /** Posts may hang at that replica, so writers get their time to send them again elsewhere. */
  public void noteSilentReplica(long nowMs) {
    writers.noteSilentReplica(nowMs);
  }

  /** The same for any process, while its silence is new. */
  public void noteSilentProcess(String process, long nowMs) {
    advanceTo(nowMs);
    writers.noteSilentProcess(process, nowMs);
  }

  /**
   * A post by arrival is about to be taken. Nothing but its token could tell a writer that is
   * locked out from one that is idle.
   */
  public void noteToken(Post post, long token, LongPredicate isRevoked, long nowMs) {
    advanceTo(nowMs);
    if (state.tokens.posted(post.writer, token, isRevoked, stampMs())) {
      writers.noteLockedOut(post.writer, nowMs);
    }
    if (post.isLast) {
      state.tokens.left(post.writer);
    }
  }

  /**
   * It counts only if that writer has lately posted with that token, so a stranger makes no gap.
   */
  public void noteRefusedToken(RefusedToken refusal, long nowMs) {
    advanceTo(nowMs);
    if (state.tokens.isLostBy(refusal, stampMs())) {
      writers.noteLockedOut(refusal.writer(), nowMs);
    } else if (state.tokens.isStillSent(refusal, stampMs())) {
      String why =
          "%s still sends its revoked token. Give it a new one, or give it up with ./obligo skip and --as gap"
              .formatted(refusal.writer());
      refused(NO_WRITER, why, RefusedPost.unread(), nowMs);
    }
  }

  /** Looks for writers that have lately posted with a token that is revoked now. */
  public void checkTokens(LongPredicate isRevoked, long nowMs) {
    advanceTo(nowMs);
    state
        .tokens
        .newlyLockedOut(isRevoked, stampMs())
        .forEach(it -> writers.noteLockedOut(it, nowMs));
  }

  /** A post has been answered, or a seal saved. Writers that waited long for that were not idle. */
  public void finishedSaving(long beganMs, long nowMs) {
    advanceTo(nowMs);
    writers.finishedSaving(beganMs, nowMs);
  }

  /**
   * The batches that are due, if any. It must be called several times a second.
   *
   * @param takenUntilMs every post that arrived before this has been taken or refused
   */
  public List<Batch> due(long takenUntilMs, long nowMs) {
    advanceTo(nowMs);
    batcher.noteDeclaredTypes(state.counts.passedOver() > 0 || state.source.shape().isMapped());
    return state.offsets.bookmarks.addTo(sealer.due(takenUntilMs, nowMs));
  }

  /**
   * Stands in for {@link #due} once no more posts are taken. Its writers may have had more to send,
   * so the epochs of all that is saved end as gaps. The batch after those closes the node.
   */
  public List<Batch> dueToClose() {
    List<Batch> rest =
        batcher.batchesOfAllAsGaps(
            writers.delayedEpochs(), state.forgotten.beforeEpoch(state.source.times()));
    return rest.isEmpty() ? List.of(Batch.closing(new Position(batcher.nextEpoch(), 0))) : rest;
  }

  /** Takes the batches that {@link #due} has just returned as sealed. */
  public Seal seal(List<Batch> batches) {
    long fromMs = sealedUntilMs();
    batcher.sealed(batches);
    state.offsets.bookmarks.noteSealed(batches);
    if (fromMs < state.lostUntilMs) {
      state.lost.add(fromMs, Math.min(state.lostUntilMs, sealedUntilMs()));
    }
    state.doubts.dropBefore(sealedUntilMs());
    byte[] position = state.positionOfASeal();
    return new Seal(batcher.expireIds(stampMs()), position);
  }

  /** How it is doing, given any reason for which its caller does not seal what is due. */
  public SourceStatus status(Optional<String> whyNotSealed, long nowMs) {
    advanceTo(nowMs);
    return report.status(whyNotSealed, nowMs);
  }

  private void advanceTo(long nowMs) {
    state.advanceTo(nowMs);
    writers.advanceTo(nowMs);
    state.lateness.advanceTo(stampMs());
  }

  public boolean isOfATopic() {
    return state.source.isOfATopic();
  }

  public Predicate<SourceRecord> repeatsAmong(List<SourceRecord> records) {
    return batcher.repeatsAmong(records);
  }

  public boolean isRepeat(SourceRecord.Id id) {
    return batcher.isRepeat(id);
  }

  public Optional<String> aboutLag() {
    return state.writersClock.aboutLag(latenessMs());
  }

  public long writersTimeMs(long clockMs) {
    return state.writersTimeMs(clockMs);
  }

  public WritersClock writersClock() {
    return state.writersClock;
  }

  public SourceContext context() {
    return state.context;
  }

  public SettingsByTime settings() {
    return settings;
  }

  public FirstWatch firstWatch() {
    return state.firstWatch;
  }

  public Offsets offsets() {
    return state.offsets;
  }

  public Sighting sighting() {
    return state.sighting.view().getOrDefault("", Sighting.NONE);
  }

  public void noteSighting(Sighting sighting) {
    if (!sighting.equals(sighting())) {
      state.sighting.put("", sighting);
    }
  }

  public Frontiers frontiers() {
    return state.frontiers;
  }

  public Doubts doubts() {
    return state.doubts;
  }

  public long sealedUntilMs() {
    return state.sealedUntilMs();
  }

  public long latenessMs() {
    return writers.latenessMs();
  }

  public long unsealedEvents() {
    return batcher.unsealedEvents();
  }
}
