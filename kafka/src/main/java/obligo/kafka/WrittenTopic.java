package obligo.kafka;

import static obligo.kafka.Clients.await;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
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

  /** The last committed message of each partition that has one. */
  Collection<ConsumerRecord<byte[], byte[]>> lastMessages() throws InterruptedException {
    List<Long> firsts = firsts();
    List<Long> ends = ends();
    Map<Integer, ConsumerRecord<byte[], byte[]>> lasts = new TreeMap<>();
    try (var consumer = clients.consumer()) {
      for (long searched = 0, back = 16; ; searched = back, back *= 16) {
        List<OffsetRange> tails = new ArrayList<>();
        for (int number = 0; number < firsts.size(); number++) {
          long end = ends.get(number) - searched;
          long from = Math.max(firsts.get(number), ends.get(number) - back);
          if (from < end && !lasts.containsKey(number)) {
            tails.add(new OffsetRange(new TopicPartition(name, number), from, end));
          }
        }
        if (tails.isEmpty()) {
          return lasts.values();
        }
        OffsetRange.search(
            consumer,
            tails,
            it -> {
              lasts.put(it.partition(), it);
              return false;
            });
      }
    }
  }

  /** Shows a partition's committed messages from an offset, at least up to an end. */
  void read(int number, long from, long end, OffsetRange.Reader reader) {
    try (var consumer = clients.consumer()) {
      new OffsetRange(new TopicPartition(name, number), from, end).read(consumer, reader);
    }
  }
}
