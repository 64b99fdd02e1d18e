package obligo.kafka;

import java.time.Duration;
import java.util.List;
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

  /** Later messages may be shown too. */
  void read(Consumer<byte[], byte[]> consumer, Reader reader) {
    consumer.assign(List.of(partition));
    consumer.seek(partition, from);
    for (long at = from, movedNanos = System.nanoTime(); at < end; ) {
      consumer.poll(Duration.ofMillis(100)).forEach(reader::read);
      if (consumer.position(partition) > at) {
        at = consumer.position(partition);
        movedNanos = System.nanoTime();
      } else if (System.nanoTime() - movedNanos > LONGEST_SILENCE.toNanos()) {
        throw new TimeoutException(partition.topic() + " cannot be read to its end");
      }
    }
  }
}
