package obligo.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static obligo.kafka.Clients.await;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import obligo.formats.Cursor;
import obligo.model.BadInput;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Where a sink keeps its cursor: a compacted topic beside that of its verdicts. */
record CursorTopic(Clients clients) {
  private static final byte[] KEY = "cursor".getBytes(UTF_8);

  static String nameFor(String verdicts) {
    return verdicts + ".cursor";
  }

  String name() {
    return nameFor(clients.topic().name());
  }

  /** Makes this topic and the sink's others, unless they are there. */
  void createAll(Admin admin) throws InterruptedException {
    var verdicts = new NewTopic(clients.topic().name(), Optional.empty(), Optional.empty());
    var existing = await(admin.listTopics().names());
    for (NewTopic topic :
        List.of(verdicts, compacted(name()), compacted(SinkHistory.nameFor(verdicts.name())))) {
      if (!existing.contains(topic.name())) {
        await(admin.createTopics(List.of(topic)).all());
      }
    }
  }

  private static NewTopic compacted(String name) {
    return new NewTopic(name, Optional.of(1), Optional.empty())
        .configs(Map.of("cleanup.policy", "compact", "segment.bytes", "16777216"));
  }

  ProducerRecord<byte[], byte[]> recordOf(Cursor cursor) {
    return new ProducerRecord<>(name(), 0, KEY, cursor.toString().getBytes(UTF_8));
  }

  /** The last that was committed. Any earlier writer must have been fenced. */
  Optional<Cursor> read(Admin admin) throws InterruptedException {
    var topic = new WrittenTopic(clients, admin, name());
    long first = topic.firsts().getFirst();
    long end = topic.ends().getFirst();
    List<String> texts = new ArrayList<>();
    for (long back = 16, from = end; from > first; back *= 16) {
      from = Math.max(first, end - back);
      topic.read(
          0, from, end, it -> texts.add(it.value() == null ? "" : new String(it.value(), UTF_8)));
      if (!texts.isEmpty()) {
        return Optional.of(Cursor.parse(texts.getLast()));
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
