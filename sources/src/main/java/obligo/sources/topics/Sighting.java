package obligo.sources.topics;

import java.util.stream.LongStream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.sources.LostTimes;

/**
 * When a topic's brokers were last seen to be open. A successor could not tell that from how far
 * the topic has been read or sealed, which may be minutes behind.
 *
 * <pre>
 * sighting = answered calm overdueFrom overdueUntil
 * </pre>
 *
 * @param answeredMs when they last answered the node's reader
 * @param calmMs see {@link TopicPost.Brokers}
 * @param overdue the time whose records may have had to wait for them longer than producers do
 */
public record Sighting(long answeredMs, long calmMs, LostTimes.Span overdue) {
  public static final int TAG = 17;
  public static final Sighting NONE = new Sighting(0, 0, new LostTimes.Span(0, 0));

  /** A time after the present was told by a wrong clock. */
  Sighting upTo(long nowMs) {
    return new Sighting(answeredMs > nowMs ? 0 : answeredMs, calmMs > nowMs ? 0 : calmMs, overdue);
  }

  public void write(ByteWriter out) {
    LongStream.of(answeredMs, calmMs, overdue.fromMs(), overdue.untilMs())
        .forEach(out::writeVarint);
  }

  public static Sighting read(ByteReader in) {
    return new Sighting(
        in.readVarint(), in.readVarint(), new LostTimes.Span(in.readVarint(), in.readVarint()));
  }
}
