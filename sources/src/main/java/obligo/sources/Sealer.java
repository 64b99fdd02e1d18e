package obligo.sources;

import java.util.List;
import java.util.concurrent.TimeUnit;
import obligo.model.Batch;
import obligo.model.EpochTimes;
import obligo.sources.batches.Coverage;
import obligo.sources.writers.Watermark;
import obligo.sources.writers.WriterPolicy;

/**
 * The one place that decides when a source's epoch ends, and how. It ends once the clock and every
 * writer's {@link Watermark} have passed it, and no {@linkplain obligo.sources.writers.Doubts
 * doubt} about it is being waited for. It is sealed if the source could have seen all its events,
 * and is a gap otherwise.
 */
final class Sealer {
  private final SourceState state;
  private final WriterPolicy writers;
  private final EpochTimes times;

  /** The epochs before this one may end. It never goes back, so a hold keeps none of them. */
  private long dueBefore;

  Sealer(SourceState state, WriterPolicy writers) {
    this.state = state;
    this.writers = writers;
    times = state.source.times();
  }

  /** See {@link LiveSource#due}. */
  List<Batch> due(long takenUntilMs, long nowMs) {
    Watermark least =
        writers
            .watermarks(takenUntilMs, nowMs)
            .reduce(Watermark.at(Math.min(nowMs, state.doubts.awaitedFromMs())), Watermark::least);
    if (!state.awaitsTheOperator() && writers.whyHeld().isEmpty()) {
      endBefore(least.reachedMs());
    }
    return state.batcher.batchesBefore(dueBefore, coverage(least.completeMs()));
  }

  /** Nobody is waited for before this time any more. */
  void endBefore(long timeMs) {
    dueBefore = Math.max(dueBefore, times.epochAt(timeMs));
  }

  private Coverage coverage(long completeMs) {
    return new Coverage(
        state.firstWatch.firstEpochOfStates(),
        state.firstWatch.firstWholeEpoch(),
        times.epochAt(state.lostUntilMs - 1) + 1,
        completeMs == Long.MAX_VALUE ? Long.MAX_VALUE : times.epochAt(completeMs),
        state.doubts.gapsBefore(dueBefore),
        writers.delayedEpochs(),
        state.forgotten.beforeEpoch(times),
        this::lossesEndNs);
  }

  private long lossesEndNs(long epoch) {
    long wholeFromMs = Math.max(state.firstWatch.fromMs(), state.lostUntilMs);
    return Math.max(
        TimeUnit.MILLISECONDS.toNanos(wholeFromMs), state.doubts.endNsOfGapsThrough(epoch));
  }
}
