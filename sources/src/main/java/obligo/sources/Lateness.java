package obligo.sources;

import java.util.function.Consumer;
import java.util.stream.LongStream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.sources.records.SourceRecord;
import obligo.sources.settings.Source;

/**
 * How long a source waits before it seals. That is what {@code sources.json} says, until two posts
 * have had late events within some minutes. It is then twice the worst delay of the last five to
 * ten minutes, up to a ceiling. It goes back once no event has needed more for that long.
 */
public final class Lateness {
  private static final long PERIOD_MS = 300_000;
  private static final int LATE_POSTS_TO_WIDEN = 2;

  /** Finds how far a post's events are behind what their writer had claimed before each. */
  static final class Delays implements Consumer<SourceRecord> {
    private final long arrivedMs;
    private long claimedMs;
    private long worstMs;

    Delays(long claimedMs, long arrivedMs) {
      this.claimedMs = claimedMs;
      this.arrivedMs = arrivedMs;
    }

    @Override
    public void accept(SourceRecord record) {
      worstMs = Math.max(worstMs, claimedMs - record.timeMs());
      claimedMs = Math.clamp(record.timeMs(), claimedMs, arrivedMs);
    }

    long worstMs() {
      return worstMs;
    }
  }

  private final Source.Timing timing;
  private long period;
  private long worstMs;
  private long worstBeforeMs;
  private long latePosts;

  Lateness(Source.Timing timing) {
    this.timing = timing;
  }

  public long ms() {
    return latePosts < LATE_POSTS_TO_WIDEN
        ? timing.latenessMs()
        : Math.clamp(
            2 * Math.max(worstMs, worstBeforeMs), timing.latenessMs(), timing.maxLatenessMs());
  }

  void advanceTo(long stampMs) {
    if (stampMs / PERIOD_MS > period) {
      period = stampMs / PERIOD_MS;
      worstBeforeMs = worstMs;
      worstMs = 0;
      latePosts = worstBeforeMs == 0 ? 0 : latePosts;
    }
  }

  /** A post had late events, of which the oldest was so far behind. */
  void missed(long delayMs) {
    latePosts++;
    worstMs = Math.max(worstMs, delayMs);
  }

  /** A post was in time. If only the widening made it so, the widening must stay. */
  void caught(long delayMs) {
    if (latePosts >= LATE_POSTS_TO_WIDEN && delayMs > timing.latenessMs() && delayMs <= ms()) {
      worstMs = Math.max(worstMs, delayMs);
    }
  }

  void write(ByteWriter out) {
    LongStream.of(period, worstMs, worstBeforeMs, latePosts).forEach(out::writeVarint);
  }

  void read(ByteReader in) {
    period = in.readVarint();
    worstMs = in.readVarint();
    worstBeforeMs = in.readVarint();
    latePosts = in.readVarint();
  }
}
