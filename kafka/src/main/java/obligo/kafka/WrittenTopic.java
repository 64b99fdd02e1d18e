package obligo.kafka;

import static obligo.kafka.Clients.await;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/** Reads back a topic that a sink writes. Any earlier writer must have been fenced. */
record WrittenTopic(Clients clients, Admin admin, String name) {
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
  void read(int number, long from, long end, OffsetRange.Reader reader) {
    try (var consumer = clients.consumer()) {
      new OffsetRange(new TopicPartition(name, number), from, end).read(consumer, reader);
    }
  }
}
