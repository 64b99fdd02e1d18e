package obligo.sources.writers;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import obligo.sources.LiveSource;
import obligo.sources.LiveSource.Post;
import obligo.sources.SourceState;
import obligo.sources.batches.Batcher;
import obligo.sources.batches.Coverage;
import obligo.sources.records.RefusedPost;
import obligo.sources.records.SourceRecord;
import obligo.sources.settings.Source;

/**
 * Says how far the writers of one kind of source have come. It hears what happens to the source,
 * keeps what a successor needs in the {@link SourceState}, and leaves the seals to the {@code
 * Sealer}. A policy that has cause to distrust its own watermarks says so in the {@link Doubts}.
 */
public abstract sealed class WriterPolicy
    permits ExactWriters, GuessedWriters, ArrivalWriters, PartitionWriters {
  /**
   * Whom the source waits for, for its status.
   *
   * @param patienceMs how long a wait may last beyond the lateness and a failover
   * @param isAnyLost whether a writer's time passes as gaps
   */
  public record Waiting(
      Optional<String> why, int silentWriters, long patienceMs, boolean isAnyLost) {
    Waiting(Optional<String> why, int silentWriters) {
      this(why, silentWriters, 0, false);
    }
  }

  final SourceState state;

  WriterPolicy(SourceState state) {
    this.state = state;
  }

  public static WriterPolicy of(SourceState state) {
    Source source = state.source;
    if (source.isExact()) {
      return new ExactWriters(state);
    } else if (source.isOfATopic()) {
      return new PartitionWriters(state);
    } else if (source.isByArrival()) {
      return new ArrivalWriters(state);
    }
    return source.isByClock() ? new AnyWriters(state) : new NamedWriters(state);
  }

  /**
   * It is asked several times a second.
   *
   * @param takenUntilMs every post that arrived before this has been taken or refused
   */
  public abstract Stream<Watermark> watermarks(long takenUntilMs, long nowMs);

  /** How far the watermarks are kept behind the times that the writers have stated. */
  public long latenessMs() {
    return state.lateness.ms();
  }

  /** The time that one writer has stated, as far as the clock has come. */
  public long claimedBy(String writer, long clockMs) {
    return state.frontiers.claimedBy(writer, clockMs);
  }

  /** Whether no writer has stated less than this. */
  public boolean isSlowest(long claimedMs) {
    return state.frontiers.before(claimedMs).isEmpty();
  }

  /** What orders a writer's events among those of the same time in an open epoch. */
  public int rankOf(String writer, long epoch) {
    return state.writerOrder.rankOf(writer, epoch);
  }

  public Waiting waiting(long nowMs) {
    return state.frontiers.waiting(nowMs);
  }

  /** Why no watermark counts for now, if that is so. */
  public Optional<String> whyHeld() {
    return Optional.empty();
  }

  public Coverage.Epochs delayedEpochs() {
    return Coverage.Epochs.NONE;
  }

  /** A leader begins, and the state is as its predecessors left it. */
  public void begin(long lastServedMs, long nowMs) {}

  /** See {@link LiveSource#noteListed}. */
  public void noteListed(List<String> names, long nowMs) {}

  /** The source serves for the first time, beside a system that may have been running. */
  public void noteUnknownPast(long nowMs) {}

  /** The journal is an old copy. Returns until when it may lack events. */
  public long endOfLossAtARestore(long nowMs) {
    return nowMs;
  }

  public void advanceTo(long nowMs) {}

  public void clockLeapt(long ms, long nowMs) {}

  /** Gives the post as it is to be saved, or throws {@link OutOfTurn}. It changes nothing. */
  public Post admit(Post post, long nowMs) {
    return post;
  }

  /** Whether it knows an admitted post to be saved already. */
  public boolean isRepeat(Post post) {
    return false;
  }

  /** An admitted post has been placed, and what this changes is saved with it. */
  public abstract void took(Post post, Batcher.Placed placed, long nowMs);

  /** All until then has been given up, and ends as gaps. */
  public abstract void skipTo(long timeMs);

  /** See {@link LiveSource#refused(String, String, RefusedPost, long)}. */
  public void refused(String writer, RefusedPost post, long nowMs) {}

  /** See {@link LiveSource#refusedEarlier}. */
  public void refusedEarlier(List<RefusedPost> posts, long nowMs) {
    refused(LiveSource.NO_WRITER, RefusedPost.unread(), nowMs);
  }

  /** Whether a writer's silence has begun or grown, which only an entry would tell a successor. */
  public boolean hasUnsavedSilence() {
    return false;
  }

  /** These records of open epochs must wait until seals have made room. */
  public void refusedUntilASeal(String writer, List<SourceRecord> records, long nowMs) {}

  /** See {@link LiveSource#noteSilentReplica}. */
  public void noteSilentReplica(long nowMs) {}

  /** See {@link LiveSource#noteSilentProcess}. */
  public void noteSilentProcess(String process, long nowMs) {}

  /** The token of a writer that has lately posted is revoked. */
  public void noteLockedOut(String writer, long nowMs) {}

  public void noteThatAllReplicasAnswer(long nowMs) {}

  /** See {@link LiveSource#finishedSaving}. */
  public void finishedSaving(long beganMs, long nowMs) {}
}
