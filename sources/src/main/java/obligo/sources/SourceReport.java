package obligo.sources;

import java.time.Instant;
import java.util.Optional;
import obligo.model.EpochTimes;
import obligo.sources.settings.Assumption;
import obligo.sources.settings.Durations;
import obligo.sources.settings.Source;
import obligo.sources.writers.WriterPolicy;

/** Puts a source's {@link SourceStatus} together. */
public final class SourceReport {
  public static final long MOST_LEAD_OF_A_CLOCK_MS = 1000;

  private static final long LATE_IS_NEWS_FOR_MS = 300_000;
  private static final long A_LEAD_IS_NEWS_FOR_MS = 30_000;

  private final SourceState state;
  private final WriterPolicy writers;
  private String fastClock = "";
  private long fastClockMs;

  SourceReport(SourceState state, WriterPolicy writers) {
    this.state = state;
    this.writers = writers;
  }

  void noteLead(String writer, long leadMs, long nowMs) {
    if (leadMs > MOST_LEAD_OF_A_CLOCK_MS) {
      fastClockMs = nowMs;
      fastClock =
          "the times from %s are %d ms or more ahead of the nodes' clocks, so causes may seem to follow their effects. Mend its clock"
              .formatted(state.source.isOfATopic() ? "partition " + writer : writer, leadMs);
    }
  }

  SourceStatus status(Optional<String> whyNotSealed, long nowMs) {
    Source.Timing timing = state.source.timing();
    EpochTimes times = state.source.times();
    WriterPolicy.Waiting waiting = writers.waiting(nowMs);
    long behindMs = Math.max(0, nowMs - state.sealedUntilMs());
    long patienceMs = writers.latenessMs() + timing.recoveryMs() + waiting.patienceMs();
    return new SourceStatus(
        times.start(state.batcher.nextEpoch()).toString(),
        Math.min(behindMs, patienceMs) / times.epochMs(),
        writers.latenessMs(),
        timing.latenessMs(),
        state.batcher.unsealedEvents(),
        state.counts,
        nowMs - state.lastLateMs < LATE_IS_NEWS_FOR_MS ? aboutLateEvents() : null,
        state.hold.lastRefusal().orElse(null),
        whyNotSealed
            .or(this::aboutTheOperator)
            .or(writers::whyHeld)
            .or(waiting::why)
            .or(this::aboutDoubts)
            .orElse(null),
        behindMs > patienceMs + times.epochMs() || waiting.isAnyLost(),
        waiting.silentWriters(),
        nowMs - fastClockMs < A_LEAD_IS_NEWS_FOR_MS ? fastClock : null,
        state.batcher.knownTypes().steps(),
        state.lost.spans(),
        state.batcher.passedOverTypes().lastEpochs(),
        state.batcher.hasOldIds(),
        state.notedSettings().version(),
        state.widenings.epochsByVersionId(),
        Assumption.of(state.source),
        state.batcher.firstEmptyEpoch(),
        state.batcher.passedOverTypes().latestNames());
  }

  private Optional<String> aboutTheOperator() {
    return Optional.of(
            "its data was restored or lost, and it cannot know all its writers. Once each can reach it and has sent its backlog, run ./obligo skip with this node and --as gap")
        .filter(_ -> state.awaitsTheOperator());
  }

  private Optional<String> aboutDoubts() {
    return Optional.of(
            "posts may be on their way, after a refusal, a silent process or a hole in a writer's times")
        .filter(_ -> !state.doubts.awaited.isEmpty());
  }

  private String aboutLateEvents() {
    Instant last = Instant.ofEpochMilli(state.lastLateMs);
    return state.source.isExact()
        ? "events came after their epochs had ended, last at %s. Their writer was skipped or added, or they are older than the cluster"
            .formatted(last)
        : "events came after their epochs were sealed, last at %s, and verdicts have missed them. It waits %s now. Raise \"lateness\" in sources.json, or find the slow writer"
            .formatted(last, Durations.text(writers.latenessMs()));
  }
}
