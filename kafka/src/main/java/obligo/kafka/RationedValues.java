package obligo.kafka;

import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.serialization.Deserializer;

/**
 * Bounds the bytes that one poll unpacks, for which Kafka has no setting. When a value is refused,
 * the poll returns the messages before it, and the next poll offers it again.
 */
final class RationedValues implements Deserializer<byte[]> {
  private static final long BYTES_OF_A_POLL = 4 << 20;

  private long bytes;

  /** Must come before each poll. */
  void renew() {
    bytes = 0;
  }

  @Override
  public byte[] deserialize(String topic, byte[] value) {
    if (bytes > BYTES_OF_A_POLL) {
      throw new SerializationException("this poll has had its share");
    }
    bytes += value.length;
    return value;
  }
}
