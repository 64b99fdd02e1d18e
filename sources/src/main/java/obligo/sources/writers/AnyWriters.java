package obligo.sources.writers;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import obligo.sources.LiveSource;
import obligo.sources.LiveSource.Post;
import obligo.sources.SourceState;
import obligo.sources.batches.RecordCounts;
import obligo.sources.records.SourceRecord;
import obligo.sources.settings.Durations;

/**
 * The writers of a source of {@code "any"}. The {@link WritersClock} stands for those that it does
 * not know, and each of the {@link SteadyWriters} has a watermark of its own.
 */
final class AnyWriters extends GuessedWriters {
  private final SteadyWriters steady;

  AnyWriters(SourceState state) {
    super(state);
    steady = state.steady;
  }

  @Override
  public Stream<Watermark> watermarks(long takenUntilMs, long nowMs) {
    long clockMs = state.writersTimeMs(Math.min(takenUntilMs, nowMs));
    if (whyHeld().isEmpty()) {
      steady.advanceTo(state.writersTimeMs(nowMs));
      forgetTheSilent(clockMs);
    }
    return Stream.concat(
        Stream.of(Watermark.at(state.frontiers.reachedByAll(clockMs) - latenessMs())),
        steady.watermarks(clockMs, state.lostUntilMs, latenessMs()));
  }

  /** All that one may have had to send until now ends as a gap. */
  private void forgetTheSilent(long clockMs) {
    steady
        .silentFor(state.source.timing().forgetAfterMs(), clockMs, state.lostUntilMs)
        .forEach(
            (writer, reachedMs) -> {
              state.doubts.addGap(reachedMs - latenessMs(), clockMs);
              steady.left(writer);
              holes.forget(writer);
            });
  }

  @Override
  public void begin(long lastServedMs, long nowMs) {
    super.begin(lastServedMs, nowMs);
    steady.forEach((writer, reachedMs) -> holes.inherit(writer, reachedMs, nowMs));
  }

  @Override
  public long endOfLossAtARestore(long nowMs) {
    return SourceState.UNTIL_TOLD_MS;
  }

  @Override
  void reached(Post post, long newestMs, RecordCounts counts, long nowMs) {
    long statedMs = Math.max(newestMs, post.untilMs());
    if (statedMs > 0) {
      state.writersClock.stated(statedMs, nowMs);
      posted(
          post.writer(),
          post.arrivedMs(),
          post.reachedBy(statedMs),
          counts.repeated() > 0 && counts.saved() == 0,
          nowMs);
    }
    if (post.isLast()) {
      steady.left(post.writer());
    }
  }

  @Override
  public void refusedUntilASeal(String writer, List<SourceRecord> records, long nowMs) {
    super.refusedUntilASeal(writer, records, nowMs);
    posted(writer, nowMs, SourceRecord.oldestMs(records, nowMs), false, nowMs);
  }

  private void posted(String writer, long arrivedMs, long reachedMs, boolean isRepeat, long nowMs) {
    if (!writer.equals(LiveSource.NO_WRITER)) {
      long atMs = state.writersTimeMs(Math.min(arrivedMs, nowMs));
      steady.posted(writer, atMs, Math.min(reachedMs, atMs), isRepeat);
    }
  }

  @Override
  public void skipTo(long timeMs) {
    steady.forEach((writer, _) -> holes.forget(writer));
    steady.skipTo(timeMs, state.writersClock.lagMs());
    state.writersClock.startAgain();
  }

  @Override
  public Waiting waiting(long nowMs) {
    long clockMs = state.writersTimeMs(nowMs);
    List<String> silent = steady.silent(clockMs);
    return new Waiting(
        aboutSilent(silent)
            .or(() -> aboutSlow(steady.behind(clockMs - latenessMs())))
            .or(() -> state.writersClock.aboutLag(latenessMs()))
            .or(() -> super.waiting(nowMs).why()),
        silent.size(),
        silent.isEmpty() ? 0 : state.source.timing().maxLatenessMs(),
        steady.isAnyLost(clockMs, state.lostUntilMs));
  }

  private Optional<String> aboutSilent(List<String> silent) {
    long forgetAfterMs = state.source.timing().forgetAfterMs();
    if (!silent.isEmpty() && steady.awaitsAPost(state.lostUntilMs)) {
      return Optional.of(
          "no writer has posted since its data was restored or lost, though these did so steadily before: %s. Give them its present addresses, or give them up with ?gap=true"
              .formatted(String.join(", ", silent)));
    } else if (!silent.isEmpty() && forgetAfterMs < Long.MAX_VALUE) {
      return Optional.of(
          "these writers were posting steadily, and may be cut off: %s. Each is given up after a silence of %s, which then ends as a gap"
              .formatted(String.join(", ", silent), Durations.text(forgetAfterMs)));
    }
    return Optional.of(
            "these writers were posting steadily, and may be cut off: %s. After a silence of %s its epochs end as gaps, until each is back or is given up with ./obligo skip and --as gap"
                .formatted(
                    String.join(", ", silent),
                    Durations.text(state.source.timing().maxLatenessMs())))
        .filter(_ -> !silent.isEmpty());
  }

  private static Optional<String> aboutSlow(List<String> slow) {
    return Optional.of(
            "it waits for these writers, whose times are far behind: %s. Mend their clocks or zones; or stop them, and run ./obligo skip with --as gap"
                .formatted(String.join(", ", slow)))
        .filter(_ -> !slow.isEmpty());
  }
}
