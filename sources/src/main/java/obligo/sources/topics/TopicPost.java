package obligo.sources.topics;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.BadInput;
import org.jspecify.annotations.Nullable;

/**
 * What the reader of a topic sends to its node, which answers with a {@link TopicPosition}. A part
 * that does not begin at the node's saved offset is ignored, so any post may be sent again. The two
 * are on one machine and of one build, so this has no version.
 *
 * <pre>
 * post    = problem knownId name id partitions isCompacted trouble epochs isAnyAway calmAt backFor answeredAfter watchedFor keptFrom count end* count part*
 * part    = partition from next leaderEpoch followsLoss idleAt count message* wasCompacted
 * message = offset leaderEpoch timestamp isTooLarge hasValue value?
 * </pre>
 *
 * @param problem why the topic cannot be read, or empty
 * @param knownId the topic's id in the node's last answer
 * @param topic as Kafka gave it after all these messages had been fetched. So no partition with
 *     earlier messages is unknown
 * @param answeredAfterMs a time of the node's after which every partition was open to producers, or
 *     0
 * @param watchedForMs for how long they have been seen to be so, with no outage, up to this post
 * @param keptFromMs when the cluster was made, if a partition had lost all its older messages by
 *     then. Or 0
 * @param ends where each partition ended after {@code answeredAfterMs}, if that is not 0
 */
public record TopicPost(
    String problem,
    String knownId,
    Description topic,
    Brokers brokers,
    long answeredAfterMs,
    long watchedForMs,
    long keptFromMs,
    List<Long> ends,
    List<Part> parts) {
  public static final String CONTENT_TYPE = "application/vnd.obligo.topic";

  /** The offset of a partition whose reading has not begun. */
  public static final long NO_OFFSET = -1;

  /** Stands for Kafka's number of the leadership under which a message was written. */
  public static final int NO_LEADER_EPOCH = -1;

  /** A longer time in which nobody saw the brokers answer is an outage. */
  public static final long MOST_MS_BETWEEN_ANSWERS = 1000;

  public static final int MOST_PARTITIONS = 10_000;
  public static final int MOST_BYTES_OF_A_VALUE = 15 << 20;

  /** What Kafka says of a topic. It has no partitions if Kafka was not asked. */
  public record Description(String name, String id, int partitions, boolean isCompacted) {}

  /** Why producers may be unable to write to some partition. */
  public enum Trouble {
    NONE,

    /** A broker that is needed does not answer the reader, which may be the one that is cut off. */
    SILENCE,

    /** A partition has no leader, or too few replicas in sync, or those do not copy. */
    UNWRITABLE,

    /** A broker that has been replaced still acts as a leader. The true one may be open. */
    DEPOSED_LEADER
  }

  /**
   * How the brokers were when this post was made.
   *
   * @param sumOfEpochs of all partitions' leaders, which changes whenever one fails or restarts
   * @param isAnyAway whether a broker with a replica is out of service
   * @param calmAtMs a time of the node's after which they were open, and had been for longer than a
   *     producer's retry if any trouble was seen before. Or 0
   * @param backForMs how long ago they first answered after the last trouble that was seen, or 0
   */
  public record Brokers(
      Trouble trouble, long sumOfEpochs, boolean isAnyAway, long calmAtMs, long backForMs) {
    public static final Brokers WELL = new Brokers(Trouble.NONE, 0);

    public Brokers(Trouble trouble, long sumOfEpochs) {
      this(trouble, sumOfEpochs, false, 0, 0);
    }
  }

  /**
   * All the committed messages of a partition from one offset to before another.
   *
   * @param leaderEpoch that of what lies just before {@code next}
   * @param followsLoss whether some that belong before {@code next} are gone
   * @param idleAtMs a time of the node's at which the partition ended before {@code next}, or 0
   * @param wasCompacted whether some may have been removed from among them
   */
  public record Part(
      int partition,
      long from,
      long next,
      int leaderEpoch,
      boolean followsLoss,
      long idleAtMs,
      List<Message> messages,
      boolean wasCompacted) {
    /** One from which nothing was removed. */
    public Part(
        int partition,
        long from,
        long next,
        int leaderEpoch,
        boolean followsLoss,
        long idleAtMs,
        List<Message> messages) {
      this(partition, from, next, leaderEpoch, followsLoss, idleAtMs, messages, false);
    }

    /** One that only moves its partition to another offset. */
    public static Part leap(int partition, long from, long next, boolean followsLoss) {
      return new Part(partition, from, next, NO_LEADER_EPOCH, followsLoss, 0, List.of());
    }
  }

  /** A record of Kafka's, without its key and its headers. One that is too large has no value. */
  @SuppressWarnings("ArrayRecordComponent") // These are never compared.
  public record Message(
      long offset,
      int leaderEpoch,
      long timestampMs,
      boolean isTooLarge,
      byte @Nullable [] value) {}

  /** One whose reader has seen no trouble, and no election. */
  public TopicPost(
      String problem,
      String knownId,
      Description topic,
      long answeredAfterMs,
      long watchedForMs,
      long keptFromMs,
      List<Long> ends,
      List<Part> parts) {
    this(
        problem,
        knownId,
        topic,
        Brokers.WELL,
        answeredAfterMs,
        watchedForMs,
        keptFromMs,
        ends,
        parts);
  }

  public static BadInput tooLarge() {
    return new BadInput("a message may have at most %d MiB".formatted(MOST_BYTES_OF_A_VALUE >> 20));
  }

  /** The problem of a reader to which the brokers say that its topic does not exist. */
  public static String aboutAMissingTopic(String name) {
    return "there is no topic " + name;
  }

  /** One that only asks for the position. */
  public static TopicPost saying(String problem) {
    return saying(problem, Trouble.NONE);
  }

  /** The same, from a reader that has just met that trouble. */
  public static TopicPost saying(String problem, Trouble trouble) {
    var unknown = new Description("", "", 0, false);
    return new TopicPost(
        problem, "", unknown, new Brokers(trouble, 0), 0, 0, 0, List.of(), List.of());
  }

  /** See {@link Brokers}. */
  public TopicPost withSightings(long calmAtMs, long backForMs) {
    var seen =
        new Brokers(brokers.trouble, brokers.sumOfEpochs, brokers.isAnyAway, calmAtMs, backForMs);
    return new TopicPost(
        problem, knownId, topic, seen, answeredAfterMs, watchedForMs, keptFromMs, ends, parts);
  }

  public byte[] toBytes() {
    var out = new ByteWriter(1 << 12);
    List.of(problem, knownId, topic.name, topic.id).forEach(out::writeText);
    out.writeVarint(topic.partitions);
    out.writeBool(topic.isCompacted);
    out.writeVarint(List.of(Trouble.values()).indexOf(brokers.trouble));
    out.writeVarint(brokers.sumOfEpochs);
    out.writeBool(brokers.isAnyAway);
    out.writeVarint(brokers.calmAtMs);
    out.writeVarint(brokers.backForMs);
    out.writeVarint(answeredAfterMs);
    out.writeVarint(watchedForMs);
    out.writeVarint(keptFromMs);
    out.writeVarint(ends.size());
    ends.forEach(out::writeVarint);
    out.writeVarint(parts.size());
    for (Part part : parts) {
      out.writeVarint(part.partition);
      out.writeVarint(part.from + 1);
      out.writeVarint(part.next);
      out.writeVarint(part.leaderEpoch + 1L);
      out.writeBool(part.followsLoss);
      out.writeVarint(part.idleAtMs);
      out.writeVarint(part.messages.size());
      part.messages.forEach(message -> write(message, out));
      out.writeBool(part.wasCompacted);
    }
    return out.toByteArray();
  }

  private static void write(Message message, ByteWriter out) {
    out.writeVarint(message.offset);
    out.writeVarint(message.leaderEpoch + 1L);
    out.writeZigzag(message.timestampMs);
    out.writeBool(message.isTooLarge);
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
    String name = in.readText();
    String id = in.readText();
    int partitions = in.readBelow(MOST_PARTITIONS + 1);
    var topic = new Description(name, id, partitions, in.readBool());
    var brokers =
        new Brokers(
            Trouble.values()[in.readBelow(Trouble.values().length)],
            in.readAtMost(Long.MAX_VALUE - 1),
            in.readBool(),
            in.readAtMost(Long.MAX_VALUE),
            in.readAtMost(Long.MAX_VALUE / 2));
    long answeredAfterMs = in.readAtMost(Long.MAX_VALUE);
    long watchedForMs = in.readAtMost(Long.MAX_VALUE / 2);
    long keptFromMs = in.readAtMost(Long.MAX_VALUE);
    List<Long> ends = Stream.generate(in::readVarint).limit(in.readBelow(partitions + 1)).toList();
    memory.accept(bytes.length);
    List<Part> parts = new ArrayList<>();
    for (int count = in.readBelow(partitions + 1); count > 0; count--) {
      parts.add(
          new Part(
              in.readBelow(partitions),
              in.readAtMost(Long.MAX_VALUE) - 1,
              in.readAtMost(Long.MAX_VALUE - 1),
              in.readInt() - 1,
              in.readBool(),
              in.readAtMost(Long.MAX_VALUE),
              readMessages(in, memory),
              in.readBool()));
    }
    in.expectEnd();
    return new TopicPost(
        problem, knownId, topic, brokers, answeredAfterMs, watchedForMs, keptFromMs, ends, parts);
  }

  private static List<Message> readMessages(ByteReader in, LongConsumer memory) {
    int count = in.readCount();
    memory.accept(count * 64L);
    List<Message> messages = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      messages.add(
          new Message(
              in.readAtMost(Long.MAX_VALUE - 2),
              in.readInt() - 1,
              in.readZigzag(),
              in.readBool(),
              in.readBool() ? in.readBytes() : null));
    }
    return messages;
  }
}
