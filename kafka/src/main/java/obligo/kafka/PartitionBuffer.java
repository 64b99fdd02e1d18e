package obligo.kafka;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import obligo.sources.topics.TopicPost;
import obligo.sources.topics.TopicPost.Message;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/** All the messages of a partition between the node's saved offset and the consumer's position. */
final class PartitionBuffer {
  private static final long BYTES_BESIDE_A_VALUE = 64;

  private final int partition;
  private final Deque<Message> messages = new ArrayDeque<>();
  private long from;
  private long next;
  private int leaderEpoch;
  private long bytes;

  /** The most that the node has lately taken of one post. */
  private long paceBytes;

  private boolean hasLossAhead;

  /** The holes in the offsets before this one have been looked into. */
  private long searchedUntil;

  /** Compaction has removed some messages before this offset. */
  private long compactedUntil;

  PartitionBuffer(int partition, long offset, int leaderEpoch) {
    this.leaderEpoch = leaderEpoch;
    this.partition = partition;
    from = offset;
    next = offset;
    searchedUntil = offset;
  }

  long bytes() {
    return bytes;
  }

  /** So a busy partition soon gets more room than the others, whose pace it sets. */
  long shareOfAtLeast(long leastBytes) {
    return Math.max(leastBytes, 2 * paceBytes);
  }

  /** To fetch at a loss only fails, and is of no use until all before it is saved. */
  boolean takesMore(long share) {
    return bytes < shareOfAtLeast(share) && !(hasLossAhead && hasNews());
  }

  void noteLossAhead() {
    hasLossAhead = true;
  }

  void add(Message message) {
    if (searchedUntil == message.offset()) {
      searchedUntil++;
    }
    messages.add(message);
    bytes += bytesOf(message);
    reached(message.offset() + 1, message.leaderEpoch());
  }

  /** The consumer has come so far. Offsets have holes, where transactions end or were aborted. */
  void reached(long position, int epochBefore) {
    next = position;
    leaderEpoch = Math.max(leaderEpoch, epochBefore);
  }

  /** With the leader epoch, the consumer notices if Kafka has since lost what lay before it. */
  OffsetAndMetadata position() {
    return new OffsetAndMetadata(next, Optional.of(leaderEpoch).filter(it -> it >= 0), "");
  }

  /** Drops what the node has saved. Returns false if the consumer must seek there instead. */
  boolean dropBefore(long saved) {
    if (saved < from || saved > next) {
      return false;
    }
    long before = bytes;
    while (!messages.isEmpty() && messages.getFirst().offset() < saved) {
      bytes -= bytesOf(messages.removeFirst());
    }
    paceBytes = Math.max(before - bytes, paceBytes - paceBytes / 8);
    from = saved;
    searchedUntil = Math.max(searchedUntil, saved);
    return true;
  }

  boolean hasNews() {
    return next > from;
  }

  /** Empty unless its offsets have a hole that has not been looked into. */
  Optional<RemovedRecords.Search> searchOfItsHoles() {
    if (searchedUntil >= next) {
      return Optional.empty();
    }
    long[] read = messages.stream().mapToLong(Message::offset).toArray();
    return Optional.of(
        new RemovedRecords.Search(
            partition, searchedUntil, next, it -> Arrays.binarySearch(read, it) >= 0, 2 * bytes));
  }

  /** It is an error to fetch anything between {@link #searchOfItsHoles} and this. */
  void noteSearch(boolean hasFoundSome) {
    searchedUntil = next;
    compactedUntil = hasFoundSome ? next : compactedUntil;
  }

  /**
   * Its first messages, and at least one if it has any. Its holes must have been searched.
   *
   * @param endOffset where the partition ended at the time {@code endedAtMs}
   */
  TopicPost.Part part(long mostBytes, long endOffset, long endedAtMs) {
    List<Message> taken = new ArrayList<>();
    long through = next;
    int throughEpoch = leaderEpoch;
    long room = mostBytes;
    for (Message message : messages) {
      room -= bytesOf(message);
      if (room < 0 && !taken.isEmpty()) {
        through = message.offset();
        throughEpoch = message.leaderEpoch();
        break;
      }
      taken.add(message);
    }
    return new TopicPost.Part(
        partition,
        from,
        through,
        throughEpoch,
        false,
        through >= endOffset ? endedAtMs : 0,
        taken,
        from < compactedUntil);
  }

  static Message messageOf(ConsumerRecord<byte[], byte[]> it) {
    boolean isTooLarge = it.serializedValueSize() > TopicPost.MOST_BYTES_OF_A_VALUE;
    int epoch = it.leaderEpoch().orElse(TopicPost.NO_LEADER_EPOCH);
    return new Message(
        it.offset(), epoch, it.timestamp(), isTooLarge, isTooLarge ? null : it.value());
  }

  static long bytesOf(Message message) {
    return BYTES_BESIDE_A_VALUE + (message.value() == null ? 0 : message.value().length);
  }
}
