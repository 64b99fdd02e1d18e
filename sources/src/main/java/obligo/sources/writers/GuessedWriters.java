package obligo.sources.writers;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import obligo.sources.LiveSource;
import obligo.sources.LiveSource.Post;
import obligo.sources.SourceReport;
import obligo.sources.SourceState;
import obligo.sources.batches.Batcher;
import obligo.sources.batches.RecordCounts;
import obligo.sources.records.RefusedPost;
import obligo.sources.records.SourceRecord;

/**
 * Writers over HTTP whose watermarks are guessed from the times in their records. This is what
 * casts doubt on such a guess: an outage of the source, a refused post, a silent process at which
 * posts may hang, and a {@linkplain Holes hole} in a writer's times.
 */
abstract sealed class GuessedWriters extends WriterPolicy permits NamedWriters, AnyWriters {
  private static final long SILENCE_IS_NOTICED_WITHIN_MS = 1000;

  /** No writer is taken to give up on an answer sooner. */
  private static final long LEAST_PATIENCE_MS = 1000;

  /** The news of an attempt that was cut short often comes after the next attempt. */
  private static final int MOST_DIGESTS = 1024;

  final Holes holes;

  /** Of the last posts that were taken. To forget one costs only a needless gap. */
  private final SequencedSet<Long> savedDigests = new LinkedHashSet<>();

  GuessedWriters(SourceState state) {
    super(state);
    holes = new Holes(state);
  }

  @Override
  public Optional<String> whyHeld() {
    return state.hold.reason();
  }

  @Override
  public void begin(long lastServedMs, long nowMs) {
    if (lastServedMs > 0) {
      doubtAnswers();
    }
  }

  /** An id shows a repeat for what it is. */
  private void doubtAnswers() {
    if (state.source.shape().id() == null) {
      state.batcher.doubtAnswers();
    }
  }

  @Override
  public void noteUnknownPast(long nowMs) {
    state.firstWatch.beginsBy(nowMs);
  }

  @Override
  public void advanceTo(long nowMs) {
    holes.advanceTo(nowMs);
  }

  @Override
  public boolean hasUnsavedSilence() {
    return holes.hasUnsavedSilence();
  }

  @Override
  public final void took(Post post, Batcher.Placed placed, long nowMs) {
    if (state.hold.hasJustStoodStill()) {
      doubtAnswers();
    }
    state.doubts.saved(post);
    if (post.digest() != 0
        && savedDigests.add(post.digest())
        && savedDigests.size() > MOST_DIGESTS) {
      savedDigests.removeFirst();
    }
    state.firstWatch.saw(post.records(), post.untilMs(), state.batcher.nextEpoch());
    long[] timesMs = credibleTimesMs(post);
    long newestMs = 0;
    for (long timeMs : timesMs) {
      newestMs = Math.max(newestMs, timeMs);
    }
    reached(post, newestMs, placed.counts(), nowMs);
    holes.posted(post.writer(), timesMs, post.untilMs(), state.writersTimeMs(nowMs), nowMs);
    if (post.isLast()) {
      holes.forget(post.writer());
    }
    if (newestMs < post.arrivedMs() - latenessMs() && newestMs >= state.sealedUntilMs()) {
      state.frontiers.hasBacklog(newestMs, nowMs);
    }
  }

  /** The post's writer has stated {@code newestMs} in a record, or 0. */
  abstract void reached(Post post, long newestMs, RecordCounts counts, long nowMs);

  /**
   * A time from the future says nothing of how far its writer has come. If a post has no other, its
   * writer's clock is fast, and it has come as far as the post's arrival.
   */
  private static long[] credibleTimesMs(Post post) {
    long latestMs = post.arrivedMs() + SourceReport.MOST_LEAD_OF_A_CLOCK_MS;
    long[] timesMs =
        post.records().stream()
            .mapToLong(SourceRecord::timeMs)
            .filter(timeMs -> timeMs > 0 && timeMs <= latestMs)
            .toArray();
    return timesMs.length == 0 && post.newestMs() > 0 ? new long[] {post.arrivedMs()} : timesMs;
  }

  /** It may be an old attempt, which was overtaken by one that is saved. */
  @Override
  public void refused(String writer, RefusedPost post, long nowMs) {
    if (writer.equals(LiveSource.NO_WRITER)) {
      doubtAnswers();
    }
    if (!mayHavePassedOverEvents(post) && post.isARepeat(state.batcher::isRepeat)) {
      refusedEarlier(List.of(post), nowMs);
    } else {
      doubt(post, _ -> true, nowMs);
    }
  }

  private boolean mayHavePassedOverEvents(RefusedPost post) {
    return post.passedOverAnyOf(state.context.newest().get().types().size());
  }

  /** A record of an epoch that has ended was saved, or is too late for any gap. */
  @Override
  public void refusedEarlier(List<RefusedPost> posts, long nowMs) {
    doubtAnswers();
    Map<Long, Set<Long>> savedByEpoch = new HashMap<>();
    Predicate<RefusedPost.Mark> isMissing =
        mark ->
            mark.timeMs() >= state.sealedUntilMs()
                && !savedByEpoch
                    .computeIfAbsent(
                        state.source.times().epochAt(mark.timeMs()), state.batcher::marksIn)
                    .contains(mark.value());
    posts.forEach(post -> doubt(post, isMissing, nowMs));
  }

  private void doubt(RefusedPost post, Predicate<RefusedPost.Mark> isMissing, long nowMs) {
    if (mayHavePassedOverEvents(post)) {
      post.addUnreadPart();
    } else if (savedDigests.contains(post.digest())) {
      return;
    }
    post.doubts(isMissing, state.sealedUntilMs(), state.writersTimeMs(nowMs)).stream()
        .filter(doubt -> doubt.untilMs() >= state.sealedUntilMs())
        .forEach(doubt -> state.doubts.add(doubt, nowMs));
  }

  @Override
  public void refusedUntilASeal(String writer, List<SourceRecord> records, long nowMs) {
    refused(writer, RefusedPost.of(records), nowMs);
    state.frontiers.hasBacklog(SourceRecord.oldestMs(records, nowMs), nowMs);
  }

  @Override
  public void noteSilentReplica(long nowMs) {
    awaitHangingPosts(nowMs);
    state.frontiers.hasBacklog(state.writersTimeMs(nowMs) - SILENCE_IS_NOTICED_WITHIN_MS, nowMs);
  }

  @Override
  public void noteSilentProcess(String process, long nowMs) {
    doubtAnswers();
    awaitHangingPosts(nowMs);
  }

  /** A post that was sent when the silence may have begun has a retry from then to come again. */
  private void awaitHangingPosts(long nowMs) {
    long sentMs = nowMs - SILENCE_IS_NOTICED_WITHIN_MS;
    state.doubts.awaited.add(state.writersTimeMs(sentMs) - latenessMs(), sentMs);
  }

  @Override
  public void finishedSaving(long beganMs, long nowMs) {
    if (nowMs - beganMs > LEAST_PATIENCE_MS) {
      doubtAnswers();
    }
    if (state.hold.isStall(nowMs - beganMs)) {
      state.frontiers.hasBacklog(state.writersTimeMs(beganMs), nowMs);
      holes.answeredSlowly(state.writersTimeMs(beganMs), state.writersTimeMs(nowMs));
    }
  }
}
