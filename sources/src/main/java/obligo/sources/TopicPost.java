package obligo.sources;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What the reader of a topic sends to its node, which answers with a {@link TopicPosition}. A part
 * that does not begin at the node's saved offset is ignored, so any post may be sent again. The two
 * are on one machine and of one build, so this has no version.
 *
 * <pre>
 * post    = problem knownId id partitions count part*
 * part    = partition from next followsLoss idleAt count message*
 * message = offset timestamp hasValue value?
 * </pre>
 *
 * @param problem why the topic cannot be read, or empty
 * @param knownId the topic's id in the node's last answer
 * @param id the topic's id, and {@code partitions} their number, as Kafka gave them after all these
 *     messages had been fetched. So no partition with earlier messages is unknown. Without parts
 *     they may be empty and 0
 */
public record TopicPost(
    String problem, String knownId, String id, int partitions, List<Part> parts) {
  public static final String CONTENT_TYPE = "application/vnd.obligo.topic";

  /** The offset of a partition whose reading has not begun. */
  public static final long NO_OFFSET = -1;

  public static final int MOST_PARTITIONS = 10_000;

  /**
   * All the committed messages of a partition from one offset to before another.
   *
   * @param followsLoss whether some that belong before {@code next} are gone
   * @param idleAtMs a time of the node's at which the partition ended before {@code next}, or 0
   */
  public record Part(
      int partition,
      long from,
      long next,
      boolean followsLoss,
      long idleAtMs,
      List<Message> messages) {}

  /** A record of Kafka's, without its key and its headers. */
  @SuppressWarnings("ArrayRecordComponent") // These are never compared.
  public record Message(long offset, long timestampMs, byte @Nullable [] value) {}

  /** One that only asks for the position. */
  public static TopicPost saying(String problem) {
    return new TopicPost(problem, "", "", 0, List.of());
  }

  public byte[] toBytes() {
    var out = new ByteWriter(1 << 12);
    List.of(problem, knownId, id).forEach(out::writeText);
    out.writeVarint(partitions);
    out.writeVarint(parts.size());
    for (Part part : parts) {
      out.writeVarint(part.partition);
      out.writeVarint(part.from + 1);
      out.writeVarint(part.next);
      out.writeBool(part.followsLoss);
      out.writeVarint(part.idleAtMs);
      out.writeVarint(part.messages.size());
      part.messages.forEach(message -> write(message, out));
    }
    return out.toByteArray();
  }

  private static void write(Message message, ByteWriter out) {
    out.writeVarint(message.offset);
    out.writeZigzag(message.timestampMs);
    out.writeBool(message.value != null);
    if (message.value != null) {
      out.writeBytes(message.value);
    }
  }

  /** {@code memory} is told of the heap that the messages take, and may throw. */
  public static TopicPost parse(byte[] bytes, LongConsumer memory) {
    var in = new ByteReader(bytes);
    String problem = in.readText();
    String knownId = in.readText();
    String id = in.readText();
    int partitions = in.readBelow(MOST_PARTITIONS + 1);
    memory.accept(bytes.length);
    List<Part> parts = new ArrayList<>();
    for (int count = in.readBelow(partitions + 1); count > 0; count--) {
      parts.add(
          new Part(
              in.readBelow(partitions),
              in.readAtMost(Long.MAX_VALUE) - 1,
              in.readAtMost(Long.MAX_VALUE - 1),
              in.readBool(),
              in.readAtMost(Long.MAX_VALUE),
              readMessages(in, memory)));
    }
    in.expectEnd();
    return new TopicPost(problem, knownId, id, partitions, parts);
  }

  private static List<Message> readMessages(ByteReader in, LongConsumer memory) {
    int count = in.readCount();
    memory.accept(count * 64L);
    List<Message> messages = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      messages.add(
          new Message(
              in.readAtMost(Long.MAX_VALUE - 2),
              in.readZigzag(),
              in.readBool() ? in.readBytes() : null));
    }
    return messages;
  }
}
