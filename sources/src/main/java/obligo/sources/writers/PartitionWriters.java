package obligo.sources.writers;

import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.sources.LiveSource.Post;
import obligo.sources.SourceState;
import obligo.sources.batches.Batcher;

/**
 * The partitions of a topic, each a named writer that a {@code TopicSource} posts for. A topic
 * keeps what was not taken, so no outage or refusal holds its seals. A partition has come as far as
 * its {@code CredibleTimes}, and none further than the {@code TopicWatch} allows.
 */
final class PartitionWriters extends WriterPolicy {

  PartitionWriters(SourceState state) {
    super(state);
  }

  @Override
  public Stream<Watermark> watermarks(long takenUntilMs, long nowMs) {
    long clockMs = state.writersTimeMs(Math.min(takenUntilMs, nowMs));
    long watchedMs = state.offsets.scannedUntilMs().orElse(Long.MAX_VALUE);
    return LongStream.of(state.frontiers.reachedByAll(clockMs), watchedMs)
        .mapToObj(it -> Watermark.at(it - latenessMs()));
  }

  @Override
  public int rankOf(String writer, long epoch) {
    return Integer.parseInt(writer);
  }

  @Override
  public Waiting waiting(long nowMs) {
    Waiting named = super.waiting(nowMs);
    return new Waiting(
        state.writersClock.aboutLag(latenessMs()).or(named::why), named.silentWriters());
  }

  @Override
  public void begin(long lastServedMs, long nowMs) {
    state.frontiers.keepOnly(state.offsets.writers());
    if (state.forgotten.beforeEpoch(state.source.times()) > state.batcher.nextEpoch()) {
      // Its open epochs may have messages of a topic that the present one is a copy of.
      state.batcher.doubtAnswers();
    }
  }

  @Override
  public void advanceTo(long nowMs) {
    state.hold.topicIsReadUntil(
        Math.max(state.sealedUntilMs(), state.frontiers.reachedByAll(nowMs)));
  }

  @Override
  public void took(Post post, Batcher.Placed placed, long nowMs) {
    state.firstWatch.saw(post.records(), 0, state.batcher.nextEpoch());
    long newestMs = post.newestMs();
    if (newestMs > 0 && state.source.takesSilenceForIdleness()) {
      state.writersClock.stated(newestMs, nowMs);
    }
  }

  @Override
  public void skipTo(long timeMs) {
    state.writersClock.startAgain();
  }
}
