package obligo.testbed.sources;

import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Deals an instance's lines out to two partitions of its own. */
final class KafkaShipper implements Shipper {
  static final int PARTITIONS = 4;

  private final Producer<String, String> producer;
  private final String topic;
  private final int firstPartition;
  private final AtomicReference<Exception> failure = new AtomicReference<>();
  private int count;

  KafkaShipper(Broker broker, String topic, int instance) {
    producer = broker.producer(Map.of("batch.size", 1 << 18, "linger.ms", 20));
    this.topic = topic;
    firstPartition = 2 * instance;
  }

  @Override
  public void post(String lines) {
    String tick = "{\"type\":\"tick\",\"ts\":\"" + Instant.now() + "\"}\n";
    (lines.isEmpty() ? tick + tick : lines).lines().forEach(this::send);
  }

  private void send(String line) {
    var record =
        new ProducerRecord<String, String>(topic, firstPartition + count++ % 2, null, line);
    var _ = producer.send(record, (_, why) -> failure.compareAndSet(null, why));
  }

  @Override
  public void flush() {
    producer.flush();
    if (failure.get() != null) {
      throw new AssertionError("Kafka did not take an event", failure.get());
    }
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
