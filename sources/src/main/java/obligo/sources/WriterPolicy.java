package obligo.sources;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import obligo.sources.LiveSource.Post;

/**
 * Says how far the writers of one kind of source have come. It hears what happens to the source,
 * keeps what a successor needs in the {@link SourceState}, and leaves the seals to the {@link
 * Sealer}. A policy that has cause to distrust its own watermarks says so in the {@link Doubts}.
 */
interface WriterPolicy {
  /**
   * Whom the source waits for, for its status.
   *
   * @param patienceMs how long a wait may last beyond the lateness and a failover
   * @param isAnyLost whether a writer's time passes as gaps
   */
  record Waiting(Optional<String> why, int silentWriters, long patienceMs, boolean isAnyLost) {
    Waiting(Optional<String> why, int silentWriters) {
      this(why, silentWriters, 0, false);
    }
  }

  static WriterPolicy of(SourceState state) {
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
  Stream<Watermark> watermarks(long takenUntilMs, long nowMs);

  /** How far the watermarks are kept behind the times that the writers have stated. */
  long latenessMs();

  /** The time that one writer has stated, as far as the clock has come. */
  long claimedBy(String writer, long clockMs);

  /** Whether no writer has stated less than this. */
  boolean isSlowest(long claimedMs);

  /** What orders a writer's events among those of the same time. */
  int rankOf(String writer);

  Waiting waiting(long nowMs);

  /** Why no watermark counts for now, if that is so. */
  default Optional<String> whyHeld() {
    return Optional.empty();
  }

  default Coverage.Epochs delayedEpochs() {
    return Coverage.Epochs.NONE;
  }

  /** A leader begins, and the state is as its predecessors left it. */
  default void begin(long lastServedMs, long nowMs) {}

  /** The source serves for the first time, beside a system that may have been running. */
  default void noteUnknownPast(long nowMs) {}

  /** The journal is an old copy. Returns until when it may lack events. */
  default long endOfLossAtARestore(long nowMs) {
    return nowMs;
  }

  default void advanceTo(long nowMs) {}

  default void clockLeapt(long ms, long nowMs) {}

  /** Gives the post as it is to be saved, or throws {@link OutOfTurn}. It changes nothing. */
  default Post admit(Post post, long nowMs) {
    return post;
  }

  /** Whether it knows an admitted post to be saved already. */
  default boolean isRepeat(Post post) {
    return false;
  }

  /** An admitted post has been placed, and what this changes is saved with it. */
  void took(Post post, Batcher.Placed placed, long nowMs);

  /** All until then has been given up, and ends as gaps. */
  void skipTo(long timeMs);

  /** See {@link LiveSource#refused(String, String, RefusedPost, long)}. */
  default void refused(String writer, RefusedPost post, long nowMs) {}

  /** These records of open epochs must wait until seals have made room. */
  default void refusedUntilASeal(String writer, List<SourceRecord> records, long nowMs) {}

  /** See {@link LiveSource#noteSilentReplica}. */
  default void noteSilentReplica(long nowMs) {}

  /** See {@link LiveSource#noteSilentProcess}. */
  default void noteSilentProcess(String process, long nowMs) {
    noteSilentReplica(nowMs);
  }

  /** See {@link LiveSource#noteLockedOut}. */
  default void noteLockedOut(String writer, long nowMs) {}

  default void noteThatAllReplicasAnswer(long nowMs) {}

  /** See {@link LiveSource#finishedSaving}. */
  default void finishedSaving(long beganMs, long nowMs) {}
}
