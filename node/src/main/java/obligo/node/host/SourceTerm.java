package obligo.node.host;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import obligo.model.Batch;
import obligo.node.host.NodeSource.Answer;
import obligo.node.host.NodeSource.NotSaved;
import obligo.sources.LiveSource;
import obligo.sources.SourceContext;
import obligo.sources.SourceStatus;
import obligo.sources.batches.Batcher;
import obligo.sources.batches.NoRoomForRecords;
import obligo.sources.batches.RecordCounts;
import obligo.sources.batches.SavedPosts;
import obligo.sources.batches.StrandedEvents;
import obligo.sources.records.RefusedPost;
import obligo.sources.records.SourceRecord;
import obligo.sources.settings.SourceSettings;
import obligo.sources.topics.TopicPosition;
import obligo.sources.topics.TopicPost;
import obligo.sources.topics.TopicRecords;
import obligo.sources.topics.TopicSource;
import obligo.sources.writers.OutOfTurn;
import obligo.sources.writers.RefusedToken;
import obligo.storage.ChangePromise;
import obligo.storage.Outcome;
import obligo.storage.SourceJournal;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins a {@link LiveSource} to the journal and the clock, for one term and on one thread. */
final class SourceTerm {
  private static final Logger LOG = LoggerFactory.getLogger(SourceTerm.class);

  /** Events wait in the journal for an overloaded monitor, but only for so long. */
  private static final long OVERLOAD_PATIENCE_MS = 10_000;

  private static final long CHECK_TOKENS_MS = 250;
  private static final long ASK_OF_MOVES_MS = 1000;

  /** The node's monitor, as far as sealing concerns it. */
  interface Reader {
    /** Why nothing may be sealed yet, though posts are taken, if that is so. */
    Optional<String> whyNotReady();

    /** Why what is saved now may be thrown away with this copy of the journal, if that is so. */
    Optional<String> whyInDoubt();

    /** Whether the watched system ran before the cluster did. */
    boolean hasPast();

    /** The events before this epoch were judged from a journal that is lost. */
    long firstUnjudgedEpoch();

    /** The last bookmark among those epochs, or empty. */
    default List<Long> bookmark() {
      return List.of();
    }

    /** What the journal is to say of the settings that the source goes by. */
    default SourceSettings.Note settings() {
      return SourceSettings.Note.FIRST;
    }

    /** The ids of the versions that {@linkplain SourceSettings#widenedBy widened} those. */
    default Collection<Long> widenings() {
      return List.of();
    }

    /** See {@link SourceSettings#former}. */
    default List<SourceSettings.Former> former() {
      return List.of();
    }

    /** See {@link SourceSettings#mostAheadMsSince}. */
    long mostAheadMsSince(int version);

    /** See {@link SourceSettings#writersSince}. */
    List<String> writersSince(int version);

    /** Whether those may be outdated: say, the journal's are later and may not have been undone. */
    default boolean mustWaitFor(SourceSettings.Note noted) {
      return false;
    }

    /** Whether the journal has promised to wait for a change, which may have replaced those. */
    boolean mayBeChanged();

    /** Whether it has promised to take no restatement for now. */
    boolean holdsRestatements();

    /** The {@code lost_until} in this machine's own file, which can be edited while all is down. */
    default long lostUntilMs() {
      return 0;
    }

    /** Whether the verdict log has epochs that the journal lacks, or may have had some. */
    boolean hasLostEpochs();

    /** Why it could not take these batches now, if that is so. */
    Optional<String> whyOverloaded(List<Batch> batches);

    void saved(List<Batch> batches, long submittedMs);
  }

  private record Overload(String why, long sinceMs) {}

  private final SourceJournal journal;
  private final Reader monitor;
  private final SourceContext context;
  private final LiveSource source;
  private final SourceTime time;
  private final OriginCalls origins;
  private CompletableFuture<?> lastPost = CompletableFuture.completedFuture(null);
  private @Nullable CompletableFuture<?> unsavedSeal;
  private @Nullable TopicSource topic;
  private long clockOffsetMs;
  private long sealedMs;
  private long tokensCheckedMs;

  /** When it, or an earlier leader, last saved anything. */
  private long savedMs;

  /** When it last promised to expect types. An earlier leader may have until this term began. */
  private long promisedNanos = System.nanoTime();

  private long askedOfMovesMs;
  private CompletableFuture<Boolean> hasMoved = CompletableFuture.completedFuture(false);
  private boolean isClosing;
  private boolean hasNotedItsLoss;
  private @Nullable Overload overload;
  private volatile @Nullable SourceStatus status;
  private volatile boolean awaitsItsSettings;

  SourceTerm(
      SourceJournal journal,
      Reader monitor,
      Function<SavedPosts, SourceContext> context,
      SourceTime time,
      OriginCalls origins) {
    this.origins = origins;
    this.time = time;
    this.journal = journal;
    this.monitor = monitor;
    this.context = context.apply(this::readBack);
    source = new LiveSource(this.context, journal.frontier().next().epoch());
  }

  void begin() throws IOException {
    isClosing = journal.frontier().closed();
    if (isClosing) {
      return;
    }
    journal.readAll(source::restore);
    AgreedClock.Moment moment = time.clock().now();
    long nowMs = moment.nowMs();
    clockOffsetMs = moment.offsetMs();
    source.begin(journal.position(), moment.steadyForMs(), nowMs);
    source.noteMonotonicClock(SourceTime.BOOT, clockOffsetMs);
    if (!journal.marksRepeats()) {
      source.noteThatItMayHaveForgottenRecords(nowMs);
    }
    awaitsItsSettings = mustWait();
    if (awaitsItsSettings) {
      return;
    }
    source.noteListed(monitor.writersSince(source.notedSettings().version()), nowMs);
    source.notePutBack(monitor.lostUntilMs());
    doubtWhatWasDatedAhead(monitor.lostUntilMs());
    savedMs = source.lastServedMs();
    if (monitor.hasPast()) {
      source.noteUnknownPast(nowMs);
    }
    if (monitor.firstUnjudgedEpoch() > context.firstEpoch()) {
      source.noteJudgedBefore(monitor.firstUnjudgedEpoch());
    }
    if (Math.max(journal.sealedBefore(), context.firstEpoch())
        < journal.frontier().next().epoch()) {
      // No source has ended its last epochs, so they stand for those of a lost journal.
      noteLostPosts(nowMs);
    }
    long servedMs = source.lastServedMs();
    if (source.isOfATopic()) {
      topic =
          new TopicSource(
              source, this::savePost, gap -> LOG.warn("{}: {}", context.source().at(), gap), nowMs);
      topic.passOverEpochsBefore(monitor.firstUnjudgedEpoch(), monitor.bookmark());
    } else if (origins.mayBeRestored(time.folderSince(mayLackSinceMs(servedMs)), servedMs)) {
      noteRestore(
          Math.max(servedMs, Math.min(time.folderBeganMs(), time.clock().laterMs())), nowMs);
    } else if ((servedMs == 0 || followsAStandIn())
        && journal.frontier().next().epoch() > context.firstEpoch()
        && context.source().timing().writers().isEmpty()) {
      // Its epochs so far end with a stand-in's gap, so it may not know all its writers.
      noteRestore(nowMs, nowMs);
    } else if (followsAStandIn() && context.source().isExact()) {
      noteRestore(nowMs, nowMs);
    } else if (!followsAStandIn() && origins.mayHaveLostItsSite(servedMs)) {
      noteRestore(nowMs, nowMs);
    }
    if (followsAStandIn()) {
      rescueStrandedEvents(nowMs);
    }
    if (!source.notedSettings().equals(monitor.settings())) {
      source.noteSettings(monitor.settings(), monitor.former(), nowMs);
      source.noteWidenings(monitor.widenings(), monitor.former());
      savePost(source.notePosition(nowMs));
      awaitAllSaved();
    }
  }

  /** It does nothing meanwhile, and is over once it need not wait any more. Any thread may ask. */
  boolean awaitsItsSettings() {
    return awaitsItsSettings;
  }

  /** Returns once the journal has all that it was given, or the lead is lost. */
  void awaitAllSaved() {
    var _ =
        lastPost
            .runAfterBoth(unsavedSeal == null ? lastPost : unsavedSeal, () -> {})
            .handle((_, _) -> true)
            .join();
  }

  /** A folder that was restored before the node was added lacks nothing of it. */
  private long mayLackSinceMs(long servedMs) {
    return servedMs == 0 ? context.source().times().startMs(context.firstEpoch()) : servedMs;
  }

  private boolean followsAStandIn() {
    return journal.sealedBefore() < journal.frontier().next().epoch()
        && monitor.firstUnjudgedEpoch() > context.firstEpoch();
  }

  private void rescueStrandedEvents(long nowMs) throws IOException {
    long from = Math.max(journal.sealedBefore(), monitor.firstUnjudgedEpoch());
    var stranded = new StrandedEvents(source, from, this::savePost);
    journal.readAll(stranded::survey);
    journal.readAll(
        entry -> {
          stranded.rescue(entry, nowMs);
          lastPost.join();
        });
  }

  private void noteLostPosts(long nowMs) {
    source.noteForgottenRecords(nowMs);
    doubtWhatWasDatedAhead(nowMs);
  }

  /** A lost post may have been taken by any settings since the last that the journal has noted. */
  private void doubtWhatWasDatedAhead(long takenUntilMs) {
    long mostAheadMs = monitor.mostAheadMsSince(source.notedSettings().version());
    source.doubtWhatWasDatedAhead(takenUntilMs, mostAheadMs);
  }

  /** It is saved at once, since the next leader may find no sign of it. */
  private void noteRestore(long untilMs, long nowMs) {
    source.noteRestore(untilMs);
    doubtWhatWasDatedAhead(untilMs);
    var nothing = new LiveSource.Post(LiveSource.NO_WRITER, List.of(), nowMs, 0, false);
    take(nothing, nowMs, new CompletableFuture<>());
  }

  void beginClosing() {
    isClosing = isClosing || topic == null || topic.prepareToClose(readClock());
  }

  boolean isOver() {
    return journal.isOver() || (awaitsItsSettings && !mustWait());
  }

  boolean hasLostTheLead() {
    return journal.isOver();
  }

  private boolean mustWait() {
    return monitor.mayBeChanged() || monitor.mustWaitFor(source.notedSettings());
  }

  /** It must be given nothing more then. The next term {@link #awaitsItsSettings}. */
  boolean mustStopForAChange() {
    return !awaitsItsSettings && !isClosing && monitor.mayBeChanged();
  }

  /** See {@link SourceStatus#firstEmptyEpoch}. */
  long firstEmptyEpoch() {
    return source.firstEmptyEpoch();
  }

  void end(String reason) {
    journal.end(reason);
  }

  /** Any thread may ask. */
  Optional<SourceStatus> status() {
    return Optional.ofNullable(status);
  }

  void refused(String writer, String why, RefusedPost post) {
    if (!isClosing) {
      long nowMs = readClock();
      source.refused(writer, why, post, nowMs);
      saveAnyDoubts(nowMs);
    }
  }

  /** The same, with an answer once all that a successor needs of the post is saved. */
  void refused(String writer, String why, RefusedPost post, CompletableFuture<Answer> answer) {
    if (isClosing) {
      answer.complete(closed());
    } else {
      long nowMs = readClock();
      source.refused(writer, why, post, nowMs);
      answerOnceDoubtsAreSaved(nowMs, answer);
    }
  }

  private void answerOnceDoubtsAreSaved(long nowMs, CompletableFuture<Answer> answer) {
    // A seal that is under way has made it pass over old records, and may yet fail.
    if (unsavedSeal != null || source.hasUnsavedDoubts()) {
      savePost(source.notePosition(nowMs));
    }
    answerOnceSaved(new NodeSource.Saved(RecordCounts.NONE), answer);
  }

  void postsMayHangAt(String process) {
    source.noteSilentProcess(process, readClock());
  }

  /** The answer comes once all that a successor needs of these posts is saved. */
  void refusedEarlier(String why, List<RefusedPost> posts, CompletableFuture<Answer> answer) {
    if (isClosing) {
      answer.complete(closed());
    } else {
      long nowMs = readClock();
      source.refusedEarlier(why, posts, nowMs);
      answerOnceDoubtsAreSaved(nowMs, answer);
    }
  }

  /** The same as {@link #save}, for a post that came with the token of this fingerprint. */
  void saveWithToken(LiveSource.Post post, long token, CompletableFuture<Answer> answer) {
    if (!isClosing
        && context.source().isByArrival()
        && !post.writer().equals(LiveSource.NO_WRITER)) {
      source.noteToken(post, token, time.isRevoked(), readClock());
    }
    save(post, answer);
  }

  void refusedTokens(List<RefusedToken> refusals, CompletableFuture<Answer> answer) {
    if (isClosing) {
      answer.complete(closed());
      return;
    }
    long nowMs = readClock();
    refusals.forEach(it -> source.noteRefusedToken(it, nowMs));
    saveAnyDoubts(nowMs);
    answerOnceSaved(new NodeSource.Saved(RecordCounts.NONE), answer);
  }

  private void checkTokens(long nowMs) {
    if (context.source().isByArrival() && Math.abs(nowMs - tokensCheckedMs) >= CHECK_TOKENS_MS) {
      tokensCheckedMs = nowMs;
      source.checkTokens(time.isRevoked(), nowMs);
    }
  }

  private void saveAnyDoubts(long nowMs) {
    if (source.hasUnsavedDoubts()) {
      savePost(source.notePosition(nowMs));
    }
  }

  /** It saves an entry first, so that a deposed leader never answers from an old position. */
  void tellPosition(String writer, @Nullable String refusal, CompletableFuture<Answer> answer) {
    Optional<String> doubt = monitor.whyInDoubt();
    if (isClosing) {
      answer.complete(closed());
    } else if (doubt.isPresent()) {
      answer.complete(NodeSource.unavailable(doubt.get()));
    } else {
      savePost(source.notePosition(readClock()));
      answerOnceSaved(new NodeSource.WriterIsAt(source.positionOf(writer), refusal), answer);
    }
  }

  /**
   * See {@link LiveSource#expectTypes}. It answers once that is saved, so that a deposed leader
   * promises nothing.
   */
  CompletableFuture<Map<Integer, Long>> expectTypes(int types) {
    Optional<String> refusal = isClosing ? Optional.of(NodeSource.CLOSED) : monitor.whyInDoubt();
    if (refusal.isPresent()) {
      return CompletableFuture.failedFuture(new IllegalStateException(refusal.get()));
    }
    promisedNanos = System.nanoTime();
    Map<Integer, Long> lastPassedOver = source.expectTypes(types);
    savePost(source.notePosition(readClock()));
    return lastPost.thenApply(_ -> lastPassedOver);
  }

  /** Whether it may take a post that has passed records over by these declarations. */
  boolean admits(SchemaUsed schema) {
    return isClosing || source.mayPassOver(schema.types(), schema.askedNanos() - promisedNanos > 0);
  }

  private Answer closed() {
    return new NotSaved(new Outcome.Refused(NodeSource.CLOSED, journal.frontier().next()));
  }

  void answered(long arrivedMs) {
    source.finishedSaving(arrivedMs, readClock());
  }

  /** Gives the time, once the source knows of any leap in it. */
  private long readClock() {
    AgreedClock.Moment moment = time.clock().now();
    source.clockLeapt(moment.offsetMs() - clockOffsetMs, moment.nowMs());
    clockOffsetMs = moment.offsetMs();
    source.noteMonotonicClock(SourceTime.BOOT, clockOffsetMs);
    return moment.nowMs();
  }

  void save(LiveSource.Post post, CompletableFuture<Answer> answer) {
    if (isClosing) {
      answer.complete(closed());
    }
    if (answer.isDone()) {
      return;
    }
    long nowMs = readClock();
    // A post without events can only lead to seals, which are what makes room.
    boolean hasEvents = post.records().stream().anyMatch(record -> record.event() != null);
    Optional<String> full = journal.whyFull();
    Optional<String> busy = whyTooBusy(nowMs);
    Optional<String> refusal = monitor.whyInDoubt().or(() -> whyHeld(post.records().stream()));
    noteAnyLoss(nowMs);
    if (refusal.isPresent()) {
      refused(LiveSource.NO_WRITER, refusal.get(), RefusedPost.of(post));
      answer.complete(NodeSource.unavailable(refusal.get()));
    } else if (hasEvents && full.isPresent()) {
      refused(LiveSource.NO_WRITER, full.get(), RefusedPost.of(post));
      answer.complete(NodeSource.unavailable(full.get()));
    } else if (hasEvents && busy.isPresent()) {
      refused(LiveSource.NO_WRITER, busy.get(), RefusedPost.of(post));
      answer.complete(new NotSaved(new Outcome.Busy(busy.get())));
    } else {
      take(post, nowMs, answer);
    }
  }

  private Optional<String> whyHeld(Stream<SourceRecord> records) {
    return Optional.of(ChangePromise.WHY_NO_RESTATEMENT)
        .filter(_ -> monitor.holdsRestatements() && records.anyMatch(SourceRecord::restates));
  }

  private Optional<String> whyTooBusy(long nowMs) {
    return Optional.ofNullable(overload)
        .filter(it -> nowMs - it.sinceMs > OVERLOAD_PATIENCE_MS)
        .map(Overload::why);
  }

  CompletableFuture<TopicPosition> feed(TopicPost post, List<TopicRecords> parts) {
    return change(
        (reading, nowMs) -> {
          Stream<SourceRecord> records =
              parts.stream().flatMap(it -> it.given().stream()).flatMap(List::stream);
          Optional<String> why =
              journal.whyFull().or(() -> whyTooBusy(nowMs)).or(() -> whyHeld(records));
          if (why.isPresent() && !parts.isEmpty()) {
            reading.refuse(post, why.get(), nowMs);
          } else {
            reading.take(post, parts, nowMs);
          }
        });
  }

  /** Gives the position once all before it is saved. */
  CompletableFuture<TopicPosition> change(ObjLongConsumer<TopicSource> change) {
    if (isClosing) {
      return CompletableFuture.failedFuture(new IllegalStateException(NodeSource.CLOSED));
    }
    TopicSource reading = Objects.requireNonNull(topic);
    change.accept(reading, readClock());
    TopicPosition position = reading.position(readClock());
    return lastPost.thenApply(_ -> position);
  }

  private void savePost(Batcher.Placed placed) {
    var extent =
        new SourceJournal.Extent(placed.fromEpoch(), placed.throughEpoch(), source.stampMs());
    savedMs = source.presentMs();
    // The post may be acknowledged, and a state be added, before the next tick.
    status = status().map(it -> it.withRecordsIn(placed.throughEpoch())).orElse(null);
    lastPost = journal.savePost(extent, placed.entry(), source.lateEventsOf(placed));
  }

  private void take(LiveSource.Post post, long nowMs, CompletableFuture<Answer> answer) {
    Batcher.Placed placed;
    try {
      placed = source.take(post, nowMs);
    } catch (OutOfTurn refusal) {
      tellPosition(post.writer(), refusal.getMessage(), answer);
      return;
    } catch (NoRoomForRecords refusal) {
      saveAnyDoubts(nowMs);
      String why = String.valueOf(refusal.getMessage());
      if (refusal.kind() == NoRoomForRecords.Kind.EPOCH) {
        answerOnceSaved(new NotSaved(new Outcome.TooLarge(why)), answer);
      } else {
        answer.complete(new NotSaved(new Outcome.Busy(why)));
      }
      return;
    }
    savePost(placed);
    answerOnceSaved(new NodeSource.Saved(placed.counts()), answer);
  }

  private void answerOnceSaved(Answer saved, CompletableFuture<Answer> answer) {
    Answer inDoubt = NodeSource.unavailable("this process lost the lead while it saved the post");
    var _ =
        lastPost.whenComplete((_, failure) -> answer.complete(failure == null ? saved : inDoubt));
  }

  /**
   * One seal is under way at a time. So a leader that is cut off, from its writers too, does not go
   * on sealing into a log that may be committed after all.
   */
  void tick(long answeredUntilMs) {
    boolean isSealSaved = unsavedSeal != null && unsavedSeal.isDone();
    if (journal.frontier().closed()) {
      status = null;
      return;
    }
    long nowMs = readClock();
    if (isSealSaved) {
      unsavedSeal = null;
      source.finishedSaving(sealedMs, nowMs);
    }
    Optional<String> notReady = monitor.whyNotReady();
    if (journal.hasASilentReplica()) {
      source.noteSilentReplica(nowMs);
    } else {
      source.noteThatAllReplicasAnswer(nowMs);
    }
    noteAnyLoss(nowMs);
    if (topic == null && !isClosing) {
      checkTokens(nowMs);
      saveAnyDoubts(nowMs);
      outliveMoves(nowMs);
    }
    if (unsavedSeal == null && notReady.isEmpty()) {
      seal(isClosing ? source.dueToClose() : source.due(answeredUntilMs, nowMs), nowMs);
    }
    Optional<String> why = notReady.or(() -> Optional.ofNullable(overload).map(Overload::why));
    status = topic == null ? source.status(why, nowMs) : topic.status(why, nowMs);
  }

  /**
   * Two folders of one site that both began after the last entry look like a lost site. So a source
   * that has nothing to save writes an entry once it hears that one of them has been moved.
   */
  private void outliveMoves(long nowMs) {
    if (hasMoved.getNow(false)) {
      savePost(source.notePosition(nowMs));
      hasMoved = CompletableFuture.completedFuture(false);
    } else if (Math.abs(nowMs - Math.max(savedMs, askedOfMovesMs)) >= ASK_OF_MOVES_MS) {
      askedOfMovesMs = nowMs;
      hasMoved = origins.isAnyOfThePairNew(savedMs);
    }
  }

  /**
   * The writers that a source of "any" knew are lost with its epochs, and so are exact writers'
   * last posts.
   */
  private void noteAnyLoss(long nowMs) {
    if (monitor.hasLostEpochs()) {
      source.noteLoss(nowMs);
      noteLostPosts(nowMs);
      if (!hasNotedItsLoss && (context.source().isByClock() || context.source().isExact())) {
        noteRestore(nowMs, nowMs);
      }
      hasNotedItsLoss = true;
    }
  }

  private void readBack(long fromEpoch, long throughEpoch, Consumer<byte[]> posts) {
    try {
      lastPost.join();
      journal.read(fromEpoch, throughEpoch, posts);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void seal(List<Batch> due, long nowMs) {
    if (due.isEmpty()) {
      return;
    }
    long sinceMs = overload == null ? nowMs : overload.sinceMs;
    overload = monitor.whyOverloaded(due).map(why -> new Overload(why, sinceMs)).orElse(null);
    if (overload == null) {
      LiveSource.Seal seal = source.seal(due);
      sealedMs = nowMs;
      savedMs = nowMs;
      unsavedSeal =
          journal
              .saveSeal(due, seal.keepFromStampMs(), seal.position())
              .thenRun(() -> monitor.saved(due, nowMs));
    }
  }
}
