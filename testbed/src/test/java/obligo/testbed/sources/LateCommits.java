package obligo.testbed.sources;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerInterceptor;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Holds a sink's producer between the last message of a transaction of verdicts and its commit,
 * until a file exists. The sink's consumers have the same settings, and are left alone.
 */
public final class LateCommits
    implements ProducerInterceptor<byte[], byte[]>, ConsumerInterceptor<byte[], byte[]> {
  static final String UNTIL = "late.commits.until";

  private final AtomicInteger unanswered = new AtomicInteger();
  private volatile boolean hasSentNames;
  private volatile Path release = Path.of("");

  @Override
  public void configure(Map<String, ?> settings) {
    release = Path.of(String.valueOf(settings.get(UNTIL)));
  }

  @Override
  public ProducerRecord<byte[], byte[]> onSend(ProducerRecord<byte[], byte[]> message) {
    unanswered.incrementAndGet();
    hasSentNames = message.topic().endsWith(".names");
    return message;
  }

  /** Kafka calls it on the thread that would send the commit. */
  @Override
  public void onAcknowledgement(RecordMetadata saved, Exception failure) {
    boolean isLast = unanswered.decrementAndGet() == 0 && hasSentNames;
    while (isLast && !Files.exists(release)) {
      LockSupport.parkNanos(20_000_000);
    }
  }

  @Override
  public ConsumerRecords<byte[], byte[]> onConsume(ConsumerRecords<byte[], byte[]> messages) {
    return messages;
  }

  @Override
  public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {}

  @Override
  public void close() {}
}
