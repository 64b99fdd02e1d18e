package obligo.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import obligo.formats.Cursor;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;

/**
 * A sink's cursor, as a header of a message. The last verdict of each transaction has one, so the
 * cursor cannot be lost while the verdicts before it are kept.
 *
 * <pre>
 * header = "obligo.cursor.1" : number " " topicId " " cursor
 * </pre>
 *
 * @param number is greater in each later one, though a restore may set the cursor back
 * @param topicId that of the {@link CursorTopic}, whose deletion so voids it
 */
record CursorStamp(long number, String topicId, Cursor cursor) {
  private static final String HEADER = "obligo.cursor.1";

  static Optional<CursorStamp> of(ConsumerRecord<byte[], byte[]> message) {
    return Optional.ofNullable(message.headers().lastHeader(HEADER))
        .map(header -> new String(header.value(), UTF_8).split(" ", 3))
        .map(words -> new CursorStamp(Long.parseLong(words[0]), words[1], Cursor.parse(words[2])));
  }

  Header toHeader() {
    return new RecordHeader(HEADER, (number + " " + topicId + " " + cursor).getBytes(UTF_8));
  }
}
