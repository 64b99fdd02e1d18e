package obligo.kafka;

import static obligo.kafka.Clients.await;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** Reads back a topic that a sink writes. Any earlier writer must have been fenced. */
record WrittenTopic(Clients clients, Admin admin, String name) {
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(15);

  /** For each partition, the first offset that Kafka keeps. */
  List<Long> firsts() throws InterruptedException {
    return offsets(OffsetSpec.earliest());
  }

  List<Long> ends() throws InterruptedException {
    return offsets(OffsetSpec.latest());
  }

  private List<Long> offsets(OffsetSpec which) throws InterruptedException {
    var described = await(admin.describeTopics(List.of(name)).allTopicNames()).values();
    List<TopicPartition> partitions =
        IntStream.range(0, described.iterator().next().partitions().size())
            .mapToObj(number -> new TopicPartition(name, number))
            .toList();
    var asked = partitions.stream().collect(Collectors.toMap(it -> it, _ -> which));
    var found = await(admin.listOffsets(asked).all());
    return partitions.stream().map(found::get).map(it -> it.offset()).toList();
  }

  /** Shows a partition's committed messages from an offset, at least up to an end. */
  void read(int number, long from, long end, Consumer<ConsumerRecord<byte[], byte[]>> reader) {
    var partition = new TopicPartition(name, number);
    try (var consumer = clients.consumer()) {
      consumer.assign(List.of(partition));
      consumer.seek(partition, from);
      for (long at = from, movedNanos = System.nanoTime(); at < end; ) {
        consumer.poll(Duration.ofMillis(100)).forEach(reader);
        if (consumer.position(partition) > at) {
          at = consumer.position(partition);
          movedNanos = System.nanoTime();
        } else if (System.nanoTime() - movedNanos > LONGEST_SILENCE.toNanos()) {
          throw new TimeoutException(name + " cannot be read to its end");
        }
      }
    }
  }
}
