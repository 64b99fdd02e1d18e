package obligo.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** A partition's messages from one offset to before another. */
record OffsetRange(TopicPartition partition, long from, long end) {
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(15);

  /** Is shown each message, in order. */
  interface Reader {
    void read(ConsumerRecord<byte[], byte[]> message);
  }

  void read(Consumer<byte[], byte[]> consumer, Reader reader) {
    search(
        consumer,
        List.of(this),
        message -> {
          reader.read(message);
          return false;
        });
  }

  /** Reads ranges of different partitions side by side, each until a message ends its search. */
  static void search(
      Consumer<byte[], byte[]> consumer,
      Collection<OffsetRange> ranges,
      Predicate<ConsumerRecord<byte[], byte[]>> endsTheSearch) {
    Map<TopicPartition, OffsetRange> open = new HashMap<>();
    ranges.stream().filter(it -> it.from < it.end).forEach(it -> open.put(it.partition, it));
    consumer.assign(open.keySet());
    open.values().forEach(it -> consumer.seek(it.partition, it.from));
    for (long movedNanos = System.nanoTime(); !open.isEmpty(); ) {
      var messages = consumer.poll(Duration.ofMillis(100));
      for (var next : messages.nextOffsets().entrySet()) {
        movedNanos = System.nanoTime();
        OffsetRange range = open.get(next.getKey());
        if (range != null
            && (messages.records(range.partition).stream()
                    .filter(it -> it.offset() < range.end)
                    .anyMatch(endsTheSearch)
                || next.getValue().offset() >= range.end)) {
          open.remove(range.partition);
          consumer.assign(open.keySet());
        }
      }
      if (System.nanoTime() - movedNanos > LONGEST_SILENCE.toNanos() && messages.isEmpty()) {
        TopicPartition stuck = open.keySet().iterator().next();
        throw new TimeoutException(
            "%s cannot be read to its end: partition %d stops at offset %d. If its brokers answer, a transaction may hang there, which kafka-transactions.sh describe-producers shows"
                .formatted(stuck.topic(), stuck.partition(), consumer.position(stuck)));
      }
    }
  }
}
