package obligo.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static obligo.kafka.Clients.await;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import obligo.formats.Cursor;
import obligo.model.BadInput;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** Where a sink keeps its cursor: a compacted topic beside that of its verdicts. */
record CursorTopic(Clients clients) {
  private static final byte[] KEY = "cursor".getBytes(UTF_8);
  private static final Duration TIME_TO_READ = Duration.ofSeconds(15);

  String name() {
    return clients.topic().name() + ".cursor";
  }

  /** Makes this topic and that of the verdicts, unless they are there. */
  void createBoth() throws InterruptedException {
    var verdicts = new NewTopic(clients.topic().name(), Optional.empty(), Optional.empty());
    var cursors =
        new NewTopic(name(), Optional.of(1), Optional.empty())
            .configs(Map.of("cleanup.policy", "compact", "segment.bytes", "16777216"));
    Admin admin = clients.admin();
    try {
      var existing = await(admin.listTopics().names());
      for (NewTopic topic : List.of(verdicts, cursors)) {
        if (!existing.contains(topic.name())) {
          await(admin.createTopics(List.of(topic)).all());
        }
      }
    } finally {
      admin.close(Clients.TIME_TO_CLOSE);
    }
  }

  ProducerRecord<byte[], byte[]> recordOf(Cursor cursor) {
    return new ProducerRecord<>(name(), 0, KEY, cursor.toString().getBytes(UTF_8));
  }

  /** The last that was committed. Any earlier writer must have been fenced. */
  Optional<Cursor> read() throws InterruptedException {
    var partition = new TopicPartition(name(), 0);
    try (Admin admin = clients.admin();
        Consumer<byte[], byte[]> consumer = clients.consumer()) {
      long first = offset(admin, partition, OffsetSpec.earliest());
      long end = offset(admin, partition, OffsetSpec.latest());
      consumer.assign(List.of(partition));
      for (long back = 16, from = end; from > first; back *= 16) {
        from = Math.max(first, end - back);
        Optional<Cursor> last = lastBetween(consumer, partition, from, end);
        if (last.isPresent()) {
          return last;
        }
      }
      if (first > 0) {
        throw new BadInput(
            name()
                + " has lost the cursor, so verdicts could be written twice. To begin again, delete that topic");
      }
      return Optional.empty();
    }
  }

  private static long offset(Admin admin, TopicPartition partition, OffsetSpec which)
      throws InterruptedException {
    return await(admin.listOffsets(Map.of(partition, which)).partitionResult(partition)).offset();
  }

  private static Optional<Cursor> lastBetween(
      Consumer<byte[], byte[]> consumer, TopicPartition partition, long from, long end) {
    long deadline = System.nanoTime() + TIME_TO_READ.toNanos();
    Optional<Cursor> last = Optional.empty();
    consumer.seek(partition, from);
    while (consumer.position(partition) < end) {
      if (System.nanoTime() > deadline) {
        throw new TimeoutException(partition.topic() + " cannot be read to its end");
      }
      for (var record : consumer.poll(Duration.ofMillis(100))) {
        last =
            Optional.of(
                Cursor.parse(record.value() == null ? "" : new String(record.value(), UTF_8)));
      }
    }
    return last;
  }
}
