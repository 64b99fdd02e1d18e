package obligo.kafka;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class OffsetRangeTest {
  @Test
  void aPartitionThatGivesNothingBeforeItsEndIsNamed() {
    var range = new OffsetRange(new TopicPartition("alarms", 2), 7, 9);
    try (var consumer =
        new MockConsumer<byte[], byte[]>("none") {
          @Override
          public synchronized ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
            LockSupport.parkNanos(timeout.toNanos());
            return ConsumerRecords.empty();
          }
        }) {
      assertThatThrownBy(() -> range.read(consumer, _ -> {}))
          .hasMessageContaining("alarms cannot be read to its end: partition 2 stops at offset 7")
          .hasMessageContaining("transaction");
    }
  }
}
