package obligo.sources.writers;

import java.util.List;
import java.util.stream.Stream;
import obligo.sources.LiveSource.Post;
import obligo.sources.SourceState;
import obligo.sources.batches.RecordCounts;

/**
 * Writers that {@code sources.json} lists. Each is taken to have sent all that is a lateness older
 * than the greatest time that it has stated, and is waited for as long as it takes.
 */
final class NamedWriters extends GuessedWriters {
  private final List<String> names;

  NamedWriters(SourceState state) {
    super(state);
    names = state.source.timing().writers();
  }

  @Override
  public Stream<Watermark> watermarks(long takenUntilMs, long nowMs) {
    long clockMs = Math.min(takenUntilMs, nowMs);
    return names.stream()
        .map(name -> Watermark.at(state.frontiers.reachedBy(name, clockMs) - latenessMs()));
  }

  @Override
  public void begin(long lastServedMs, long nowMs) {
    super.begin(lastServedMs, nowMs);
    names.forEach(name -> holes.inherit(name, claimedBy(name, nowMs), nowMs));
  }

  @Override
  void reached(Post post, long newestMs, RecordCounts counts, long nowMs) {
    state.frontiers.wrote(post.writer(), post.reachedBy(newestMs));
    state.frontiers.isAlive(post.writer(), post.untilMs());
  }

  @Override
  public void skipTo(long timeMs) {
    for (String name : names) {
      state.frontiers.isAlive(name, timeMs);
      holes.forget(name);
      // It may return with a backlog in any order, so a leap from here is still waited for.
      holes.inherit(name, timeMs, timeMs);
    }
  }
}
