package obligo.kafka;

import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import obligo.sources.topics.ReadMessages;
import obligo.sources.topics.TopicPosition;
import obligo.sources.topics.TopicPost;
import obligo.sources.topics.TopicPost.Part;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/**
 * Looks whether the brokers still hold, before the saved offsets, the messages that were read. A
 * broker that lost some has begun a new leadership since, so every message of that one is unread,
 * whatever its timestamp.
 */
record ReplacedMessages(Clients clients, TopicFacts facts, TopicPosition saved) {
  /** A loss for each partition that holds others, or fewer. */
  List<Part> losses() throws InterruptedException {
    List<Integer> all = IntStream.range(0, saved.partitions().size()).boxed().toList();
    Map<Integer, Long> ends = facts.offsets(all, OffsetSpec.latest());
    Map<Integer, Long> oldest = facts.offsets(all, OffsetSpec.earliest());
    Set<Integer> lost = new TreeSet<>();
    List<OffsetRange> tails = new ArrayList<>();
    Map<Integer, Long> withoutLast = new HashMap<>();
    for (int number : all) {
      if (Objects.requireNonNull(ends.get(number)) < offset(number)) {
        lost.add(number);
      } else if (read(number).last() >= Objects.requireNonNull(oldest.get(number))) {
        tails.add(range(number, read(number).last(), offset(number)));
      } else {
        withoutLast.put(number, offset(number));
      }
    }
    Map<Integer, Integer> replacingEpochs = new HashMap<>();
    lost.addAll(withAnotherLast(tails, replacingEpochs));
    lost.addAll(firstUnread(withoutLast).keySet());
    return lost.stream()
        .map(
            number -> {
              long next = Math.min(offset(number), Objects.requireNonNull(ends.get(number)));
              int epoch = replacingEpochs.getOrDefault(number, TopicPost.NO_LEADER_EPOCH);
              return Part.leap(
                  number, offset(number), noLaterThanItsStart(next, number, epoch), true);
            })
        .toList();
  }

  /** The same losses, each of which goes back to the first message that cannot have been read. */
  List<Part> backToTheUnread(List<Part> losses) throws InterruptedException {
    var firsts = firstUnread(losses.stream().collect(toMap(Part::partition, Part::next)));
    var ends = facts.ends(losses.stream().map(Part::partition).toList());
    List<Part> parts = new ArrayList<>();
    for (Part it : losses) {
      int number = it.partition();
      int epoch =
          Objects.requireNonNull(ends.get(number)).leaderEpoch().orElse(TopicPost.NO_LEADER_EPOCH);
      long next = firsts.getOrDefault(number, it.next());
      boolean isSetBack =
          it.next() < it.from() || epoch < saved.partitions().get(number).leaderEpoch();
      parts.add(
          Part.leap(
              number,
              it.from(),
              isSetBack ? noLaterThanItsStart(next, number, epoch) : next,
              true));
    }
    return parts;
  }

  private long noLaterThanItsStart(long offset, int partition, int leaderEpoch) {
    return Math.min(offset, facts.logs().startOf(partition, leaderEpoch).orElse(offset));
  }

  /** It adds the leader epoch of each message that has taken the very offset of the last. */
  private Set<Integer> withAnotherLast(List<OffsetRange> tails, Map<Integer, Integer> epochs) {
    Map<Integer, Boolean> differs = new HashMap<>();
    tails.forEach(it -> differs.put(it.partition().partition(), true));
    search(
        tails,
        it -> {
          boolean isAnother = !read(it.partition()).endWith(PartitionBuffer.messageOf(it));
          differs.put(it.partition(), isAnother);
          if (isAnother && it.offset() == read(it.partition()).last()) {
            it.leaderEpoch().ifPresent(epoch -> epochs.put(it.partition(), epoch));
          }
          return isAnother;
        });
    differs.values().removeIf(it -> !it);
    return differs.keySet();
  }

  /**
   * By partition, the first committed message before an end that is newer than all that were read.
   * Kafka's index only says where to look, since it also has aborted messages and their markers.
   */
  private Map<Integer, Long> firstUnread(Map<Integer, Long> ends) throws InterruptedException {
    List<OffsetRange> ranges = new ArrayList<>();
    facts
        .offsets(ends.keySet(), number -> OffsetSpec.forTimestamp(read(number).newestMs() + 1))
        .forEach(
            (number, newer) -> {
              if (newer >= 0) {
                long end = Objects.requireNonNull(ends.get(number));
                ranges.add(range(number, Math.max(newer, read(number).since()), end));
              }
            });
    Map<Integer, Long> firsts = new HashMap<>();
    search(
        ranges,
        it -> {
          if (it.timestamp() > read(it.partition()).newestMs()) {
            firsts.put(it.partition(), it.offset());
          }
          return firsts.containsKey(it.partition());
        });
    return firsts;
  }

  private void search(
      List<OffsetRange> ranges, Predicate<ConsumerRecord<byte[], byte[]>> endsTheSearch) {
    if (ranges.stream().anyMatch(it -> it.from() < it.end())) {
      try (var consumer = clients.searcher(IsolationLevel.READ_COMMITTED)) {
        OffsetRange.search(consumer, ranges, endsTheSearch);
      }
    }
  }

  private OffsetRange range(int partition, long from, long end) {
    return new OffsetRange(new TopicPartition(clients.topic().name(), partition), from, end);
  }

  private long offset(int partition) {
    return saved.partitions().get(partition).offset();
  }

  private ReadMessages read(int partition) {
    return saved.partitions().get(partition).read();
  }
}
