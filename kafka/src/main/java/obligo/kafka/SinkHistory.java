package obligo.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import obligo.formats.Cursor;
import obligo.kafka.Instances.Instance;
import obligo.model.BadInput;
import obligo.model.Schema;
import obligo.sources.Topic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import tools.jackson.databind.json.JsonMapper;

/**
 * What a sink needs to go on after a restore, kept in a compacted topic. A <b>mark</b> pairs a
 * cursor with the ends that the verdicts' topic had then. The sink goes back to a mark that the
 * restored log has, and from then on leaves out the instances that the topic got after it.
 *
 * <pre>
 * lineage " mark " level " " slot    a {@link Mark} as JSON
 * lineage " written " uuid           a JSON list of {@link Instance}
 * </pre>
 */
final class SinkHistory {
  private static final String MARK = " mark ";
  private static final String WRITTEN = " written ";
  private static final int SLOTS_OF_A_LEVEL = 32;
  private static final int INSTANCES_IN_A_MESSAGE = 1000;

  /**
   * Whose verdicts a sink writes.
   *
   * @param lineage is the same for a cluster and for all that are restored from it
   * @param sourceNodes those that have a source
   * @param sinks the topics of all its sinks
   * @param first the events that it began with
   */
  record Origin(
      String lineage,
      String incarnation,
      int partitions,
      Set<String> sourceNodes,
      List<Topic> sinks,
      Schema first) {}

  record Mark(long number, String incarnation, String cursor, List<Long> ends) {
    /** Each level is written half as often as the last, so compaction thins marks out with age. */
    private String slot() {
      int level = Long.numberOfTrailingZeros(number);
      return level + " " + (number >> (level + 1)) % SLOTS_OF_A_LEVEL;
    }

    private long endOf(int partition) {
      return partition < ends.size() ? ends.get(partition) : 0;
    }
  }

  private final WrittenTopic verdicts;
  private final WrittenTopic topic;
  private final Origin origin;
  private final Producer<byte[], byte[]> producer;
  private final Map<String, Mark> marks = new HashMap<>();
  private final Instances written;

  SinkHistory(
      WrittenTopic verdicts, Origin origin, Instances written, Producer<byte[], byte[]> producer)
      throws InterruptedException {
    this.verdicts = verdicts;
    this.origin = origin;
    this.written = written;
    this.producer = producer;
    topic = new WrittenTopic(verdicts.clients(), verdicts.admin(), nameFor(verdicts.name()));
    topic.read(0, topic.firsts().getFirst(), topic.ends().getFirst(), this::load);
  }

  static String nameFor(String verdicts) {
    return verdicts + ".history";
  }

  private void load(ConsumerRecord<byte[], byte[]> message) {
    String key = new String(message.key(), UTF_8);
    if (key.startsWith(origin.lineage + MARK)) {
      Mark mark = JsonMapper.shared().readValue(message.value(), Mark.class);
      marks.put(mark.slot(), mark);
    } else if (key.startsWith(origin.lineage + WRITTEN)) {
      List.of(JsonMapper.shared().readValue(message.value(), Instance[].class))
          .forEach(written::add);
    }
  }

  /** Whether another incarnation of this cluster has taken the topic over from this one. */
  boolean isSuperseded() {
    return newestFirst().stream().map(Mark::incarnation).toList().indexOf(origin.incarnation) > 0;
  }

  /** Whether the topic got a verdict for the same instance before a restore. */
  boolean hasWritten(byte[] verdict) {
    return written.hasThatOf(verdict);
  }

  /** All up to the cursor must be committed, and no transaction be open. */
  void mark(Cursor cursor) throws InterruptedException {
    Optional<Mark> last = newestFirst().stream().findFirst();
    long number = last.map(Mark::number).orElse(0L);
    var same = new Mark(number, origin.incarnation, cursor.toString(), verdicts.ends());
    if (!last.equals(Optional.of(same))) {
      var mark = new Mark(number + 1, same.incarnation, same.cursor, same.ends);
      save(MARK + mark.slot(), mark);
      marks.put(mark.slot(), mark);
    }
  }

  /** Gives the cursor of the newest mark that the log has, once all that followed it is noted. */
  Optional<Cursor> rewind(Predicate<Cursor> isInTheLog) throws InterruptedException {
    for (Mark mark : newestFirst()) {
      Cursor cursor = Cursor.parse(mark.cursor);
      if (isInTheLog.test(cursor)) {
        noteWrittenSince(mark);
        return Optional.of(cursor);
      }
    }
    return Optional.empty();
  }

  private void noteWrittenSince(Mark mark) throws InterruptedException {
    List<Long> firsts = verdicts.firsts();
    List<Long> ends = verdicts.ends();
    List<Instance> unsaved = new ArrayList<>();
    for (int partition = 0; partition < firsts.size(); partition++) {
      long from = mark.endOf(partition);
      if (from < firsts.get(partition) || from > ends.get(partition)) {
        throw new BadInput(
            "the log was restored, and the topic no longer has all that it got since the backup, so verdicts could be written twice. To begin again with all that the log keeps, delete the topic "
                + CursorTopic.nameFor(verdicts.name()));
      }
      verdicts.read(partition, from, ends.get(partition), it -> note(it.value(), unsaved));
    }
    saveWritten(unsaved);
  }

  private void note(byte[] verdict, List<Instance> unsaved) {
    for (Instance instance : written.namesOf(verdict)) {
      if (written.add(instance)) {
        unsaved.add(instance);
      }
    }
    if (unsaved.size() >= INSTANCES_IN_A_MESSAGE) {
      saveWritten(unsaved);
    }
  }

  private void saveWritten(List<Instance> unsaved) {
    if (!unsaved.isEmpty()) {
      save(WRITTEN + UUID.randomUUID(), unsaved);
      unsaved.clear();
    }
  }

  private void save(String key, Object value) {
    byte[] json = JsonMapper.shared().writeValueAsBytes(value);
    producer.beginTransaction();
    var _ =
        producer.send(
            new ProducerRecord<>(topic.name(), 0, (origin.lineage + key).getBytes(UTF_8), json));
    producer.commitTransaction();
  }

  private List<Mark> newestFirst() {
    return marks.values().stream()
        .sorted(Comparator.comparingLong(Mark::number).reversed())
        .toList();
  }
}
