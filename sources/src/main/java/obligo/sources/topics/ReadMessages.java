package obligo.sources.topics;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.sources.settings.Source;
import obligo.sources.topics.TopicPost.Message;

/**
 * What is remembered of the committed messages before a partition's saved offset. A broker that is
 * put back from a copy uses the same offsets and leader epochs again, so only this tells its
 * messages from those that were read.
 *
 * @param last the offset of the last of them, or {@link TopicPost#NO_OFFSET} if that is not known
 * @param digest of that message
 * @param newestMs none of them from the offset {@code since} on has a later timestamp
 */
public record ReadMessages(long last, long digest, long since, long newestMs) {
  /** Nothing is known of the messages before that offset. */
  public static ReadMessages unknownBefore(long offset) {
    return new ReadMessages(TopicPost.NO_OFFSET, 0, Math.max(0, offset), 0);
  }

  /** Those that a new cluster passes over, since none of its events lies before one so old. */
  public static ReadMessages olderThanTheCluster(Source source, long beginningMs) {
    Source.Timing timing = source.timing();
    long marginMs = Math.max(timing.maxAheadMs(), timing.latenessMs());
    return new ReadMessages(TopicPost.NO_OFFSET, 0, 0, Math.max(0, beginningMs - marginMs - 1));
  }

  /** Once these, which come next, have been read too. */
  public ReadMessages and(List<Message> more) {
    if (more.isEmpty()) {
      return this;
    }
    long newest = more.stream().mapToLong(Message::timestampMs).reduce(newestMs, Math::max);
    return new ReadMessages(more.getLast().offset(), digestOf(more.getLast()), since, newest);
  }

  ReadMessages afterALeapTo(long offset) {
    return new ReadMessages(TopicPost.NO_OFFSET, 0, Math.min(since, offset), newestMs);
  }

  public boolean endWith(Message message) {
    return message.offset() == last && digestOf(message) == digest;
  }

  private static long digestOf(Message message) {
    var sum = new CRC32C();
    sum.update(ByteBuffer.allocate(Long.BYTES).putLong(0, message.timestampMs()));
    if (message.value() != null) {
      sum.update(message.value());
    }
    return sum.getValue();
  }

  void write(ByteWriter out) {
    List.of(last + 1, digest, since, newestMs).forEach(out::writeVarint);
  }

  static ReadMessages read(ByteReader in) {
    return new ReadMessages(in.readVarint() - 1, in.readVarint(), in.readVarint(), in.readVarint());
  }
}
