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
import java.util.stream.IntStream;
import obligo.formats.Cursor;
import obligo.kafka.EqualTriggers.Pair;
import obligo.kafka.Instances.Instance;
import obligo.model.BadInput;
import obligo.model.Schema;
import obligo.sources.settings.Topic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * What a sink needs to go on after a restore, kept in a compacted topic. A <b>mark</b> pairs a
 * cursor with the ends that the verdicts' topic had then. The sink goes back to a mark that the
 * restored log has, and from then on leaves out the instances that the topic got after it.
 *
 * <pre>
 * lineage " mark " level " " slot    a {@link Mark} as JSON
 * lineage " written " uuid           a JSON list of {@link Instance}. An empty one voids all earlier lists
 * lineage " paired " uuid            a JSON list of {@link Pair}
 * </pre>
 *
 * <p>The {@link NamesTopic} has messages of the second kind, for all that the sink writes. Each
 * mark has a {@link CursorStamp}.
 */
final class SinkHistory {
  /** The header of a verdict whose event the topic may have had another for. */
  static final String MAY_REPEAT = "obligo.may-repeat";

  private static final String MARK = " mark ";
  private static final String WRITTEN = " written ";
  private static final String PAIRED = " paired ";
  private static final int SLOTS_OF_A_LEVEL = 32;
  private static final int INSTANCES_IN_A_MESSAGE = 1000;

  /**
   * Whose verdicts a sink writes.
   *
   * @param lineage is the same for a cluster and for all that are restored from it
   * @param sourceNodes those that have a source
   * @param topicNodes those whose source is a topic
   * @param sinks the topics of all its sinks
   * @param first the events that it began with
   */
  record Origin(
      String lineage,
      String incarnation,
      int partitions,
      Set<String> sourceNodes,
      Set<String> topicNodes,
      List<Topic> sinks,
      Schema first) {}

  /** Where a {@link NamesTopic} ended, which has got every name since the mark of that number. */
  record NamesEnd(String id, long sinceMark, long end) {}

  record Mark(
      long number, String incarnation, String cursor, List<Long> ends, @Nullable NamesEnd names) {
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
  private final Optional<NamesTopic> names;
  private final List<Instance> unnamed = new ArrayList<>();
  private Optional<CursorStamp> stamp = Optional.empty();

  /** A verdict that waits to see whether it is the last of its transaction. */
  private @Nullable ProducerRecord<byte[], byte[]> held;

  SinkHistory(
      WrittenTopic verdicts,
      Optional<NamesTopic> names,
      Origin origin,
      Instances written,
      Producer<byte[], byte[]> producer)
      throws InterruptedException {
    this.verdicts = verdicts;
    this.names = names;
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
      stamp = CursorStamp.of(message);
    } else if (key.startsWith(origin.lineage + WRITTEN)) {
      List<Instance> instances = instancesIn(message);
      if (instances.isEmpty()) {
        written.clear();
      }
      instances.forEach(written::add);
    } else if (key.startsWith(origin.lineage + PAIRED)) {
      List.of(JsonMapper.shared().readValue(message.value(), Pair[].class))
          .forEach(written.equalTriggers()::add);
    }
  }

  private static List<Instance> instancesIn(ConsumerRecord<byte[], byte[]> message) {
    return List.of(JsonMapper.shared().readValue(message.value(), Instance[].class));
  }

  /** From now on nothing is left out for an earlier restore. No transaction may be open. */
  void beginAgain() {
    if (!written.isEmpty()) {
      save(WRITTEN + UUID.randomUUID(), List.of());
      written.clear();
    }
  }

  /** That of the newest mark. */
  Optional<CursorStamp> stamp() {
    return stamp;
  }

  /** Whether the verdicts' topic had any at a mark. */
  boolean showsVerdicts() {
    return marks.values().stream().flatMap(it -> it.ends.stream()).anyMatch(end -> end > 0);
  }

  /** Whether another incarnation of this cluster has taken the topic over from this one. */
  boolean isSuperseded() {
    return newestFirst().stream().map(Mark::incarnation).toList().indexOf(origin.incarnation) > 0;
  }

  /**
   * Sends a verdict, unless the topic got one for its instance before a restore. The transaction
   * must end with {@link #commit}.
   */
  void write(byte[] verdict) {
    if (!written.hasThatOf(verdict)) {
      sendHeld();
      held = new ProducerRecord<>(verdicts.name(), verdict);
      if (written.mayHaveThatOf(verdict)) {
        held.headers().add(MAY_REPEAT, "true".getBytes(UTF_8));
      }
      names.ifPresent(_ -> unnamed.addAll(written.namesOfLogged(verdict)));
    }
    if (unnamed.size() + written.equalTriggers().unsaved().size() >= INSTANCES_IN_A_MESSAGE) {
      sendNamesAndPairs();
    }
  }

  /** A send that has failed makes this fail. */
  void commit(CursorStamp after) {
    if (held != null) {
      held.headers().add(after.toHeader());
    }
    sendHeld();
    sendNamesAndPairs();
    producer.commitTransaction();
  }

  private void sendHeld() {
    if (held != null) {
      var _ = producer.send(held);
      held = null;
    }
  }

  private void sendNamesAndPairs() {
    if (!unnamed.isEmpty()) {
      send(names.orElseThrow().topic(), WRITTEN, unnamed);
      unnamed.clear();
    }
    List<Pair> pairs = written.equalTriggers().unsaved();
    if (!pairs.isEmpty()) {
      send(topic, PAIRED + UUID.randomUUID(), pairs);
      pairs.clear();
    }
  }

  /** All up to the cursor must be committed, and no transaction be open. */
  void mark(CursorStamp at) throws InterruptedException {
    Optional<Mark> last = newestFirst().stream().findFirst();
    long number = last.map(Mark::number).orElse(0L);
    var same =
        new Mark(
            number,
            origin.incarnation,
            at.cursor().toString(),
            verdicts.ends(),
            namesEnd(last, number + 1));
    boolean isStamped = stamp.filter(it -> it.topicId().equals(at.topicId())).isPresent();
    if (!isStamped || !last.equals(Optional.of(same))) {
      var mark = new Mark(number + 1, same.incarnation, same.cursor, same.ends, same.names);
      save(MARK + mark.slot(), mark, at.toHeader());
      stamp = Optional.of(at);
      marks.put(mark.slot(), mark);
    }
  }

  private @Nullable NamesEnd namesEnd(Optional<Mark> last, long nextNumber)
      throws InterruptedException {
    if (names.isEmpty()) {
      return null;
    }
    String id = names.get().id();
    long since =
        last.map(Mark::names)
            .filter(it -> it.id.equals(id))
            .map(NamesEnd::sinceMark)
            .orElse(nextNumber);
    return new NamesEnd(id, since, names.get().topic().ends().getFirst());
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
    List<Instance> unsaved = new ArrayList<>();
    if (!readNamesSince(mark, unsaved) && !readVerdictsSince(mark, unsaved)) {
      throw new BadInput(
          "the log was restored, and the topic no longer has all that it got since the backup, so verdicts could be written twice. To begin again with all that the log keeps, delete the topic "
              + CursorTopic.nameFor(verdicts.name()));
    }
    saveWritten(unsaved);
  }

  /** Returns false, and reads nothing, if some are gone. */
  private boolean readVerdictsSince(Mark mark, List<Instance> unsaved) throws InterruptedException {
    List<Long> firsts = verdicts.firsts();
    List<Long> ends = verdicts.ends();
    if (IntStream.range(0, firsts.size())
        .anyMatch(it -> mark.endOf(it) < firsts.get(it) || mark.endOf(it) > ends.get(it))) {
      return false;
    }
    for (int number = 0; number < firsts.size(); number++) {
      verdicts.read(
          number,
          mark.endOf(number),
          ends.get(number),
          it -> note(written.namesOf(it.value()), unsaved));
    }
    return true;
  }

  /** Returns false, and reads nothing, if some are gone or were never kept. */
  private boolean readNamesSince(Mark mark, List<Instance> unsaved) throws InterruptedException {
    NamesEnd then = mark.names;
    NamesEnd now = namesEnd(newestFirst().stream().findFirst(), Long.MAX_VALUE);
    if (then == null || now == null || then.sinceMark != now.sinceMark) {
      return false;
    }
    WrittenTopic kept = names.orElseThrow().topic();
    if (then.end < kept.firsts().getFirst() || then.end > now.end) {
      return false;
    }
    kept.read(0, then.end, now.end, it -> note(instancesIn(it), unsaved));
    return true;
  }

  private void note(List<Instance> instances, List<Instance> unsaved) {
    for (Instance instance : instances) {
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

  private void save(String key, Object value, Header... headers) {
    producer.beginTransaction();
    send(topic, key, value, headers);
    producer.commitTransaction();
  }

  private void send(WrittenTopic to, String key, Object value, Header... headers) {
    byte[] json = JsonMapper.shared().writeValueAsBytes(value);
    var _ =
        producer.send(
            new ProducerRecord<>(
                to.name(), 0, (origin.lineage + key).getBytes(UTF_8), json, List.of(headers)));
  }

  private List<Mark> newestFirst() {
    return marks.values().stream()
        .sorted(Comparator.comparingLong(Mark::number).reversed())
        .toList();
  }
}
