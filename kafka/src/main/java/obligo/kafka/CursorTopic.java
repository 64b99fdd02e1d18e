package obligo.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import obligo.formats.Cursor;
import obligo.model.BadInput;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where a sink keeps its cursor: a compacted topic beside that of its verdicts. To delete it makes
 * the sink begin again. If it only loses messages, the {@link CursorStamp}s elsewhere stand in.
 */
final class CursorTopic {
  private static final Logger LOG = LoggerFactory.getLogger(CursorTopic.class);
  private static final byte[] KEY = "cursor".getBytes(UTF_8);

  private final SinkTopics topics;
  private final WrittenTopic verdicts;
  private final SinkTopics.Made own;
  private long lastNumber;

  CursorTopic(SinkTopics topics) throws InterruptedException {
    this.topics = topics;
    verdicts = topics.verdicts();
    own = topics.compacted(nameFor(verdicts.name()));
  }

  static String nameFor(String verdicts) {
    return verdicts + ".cursor";
  }

  /** It must follow {@link #read}. */
  CursorStamp stamp(Cursor cursor) {
    return new CursorStamp(++lastNumber, own.id(), cursor);
  }

  /**
   * In the open transaction, which must not be committed if this throws. Brokers make a deleted
   * topic again for a producer, and a cursor in that one would undo the deletion.
   */
  void send(CursorStamp stamp, Producer<byte[], byte[]> producer) throws InterruptedException {
    byte[] text = stamp.cursor().toString().getBytes(UTF_8);
    var _ =
        producer.send(
            new ProducerRecord<>(own.topic().name(), 0, KEY, text, List.of(stamp.toHeader())));
    producer.flush();
    requireUndeleted();
  }

  void requireUndeleted() throws InterruptedException {
    topics.requireStillThere(own);
  }

  /** The last that was committed. Any earlier writer must have been fenced. */
  Optional<Cursor> read(SinkHistory history) throws InterruptedException {
    Optional<ConsumerRecord<byte[], byte[]>> last = own.topic().lastMessages().stream().findFirst();
    Optional<CursorStamp> kept = last.flatMap(CursorStamp::of);
    List<CursorStamp> others = new ArrayList<>(history.stamp().stream().toList());
    verdicts.lastMessages().forEach(it -> CursorStamp.of(it).ifPresent(others::add));
    lastNumber =
        Stream.concat(kept.stream(), others.stream())
            .mapToLong(CursorStamp::number)
            .max()
            .orElse(0);
    if (last.isPresent() && kept.isEmpty()) {
      // A release without stamps wrote it, or an operator did.
      byte[] text = last.get().value();
      return Optional.of(Cursor.parse(text == null ? "" : new String(text, UTF_8)));
    }
    Optional<CursorStamp> newest =
        Stream.concat(kept.stream(), others.stream().filter(this::isOfThisTopic))
            .max(Comparator.comparingLong(CursorStamp::number));
    if (newest.isPresent() && kept.isEmpty()) {
      LOG.warn("{} has no cursor, so the sink goes on from a copy", own.topic().name());
    }
    boolean hadOneWithoutStamps = others.isEmpty() && !own.isNew() && history.showsVerdicts();
    if (newest.isEmpty() && (hadOneWithoutStamps || own.topic().firsts().getFirst() > 0)) {
      throw new BadInput(
          own.topic().name()
              + " has lost the cursor, so verdicts could be written twice. To begin again, delete that topic");
    }
    return newest.map(CursorStamp::cursor);
  }

  /** Brokers before version 2.8 give topics no ids. */
  private boolean isOfThisTopic(CursorStamp stamp) {
    return stamp.topicId().equals(own.id()) && !own.id().equals(Uuid.ZERO_UUID.toString());
  }
}
