package obligo.kafka;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import obligo.sources.Topic;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Makes Kafka's clients from a topic's file, which is read anew for each. The file's settings
 * replace the defaults here, but not those on which exactly once depends.
 */
record Clients(Topic topic, Path folder) {
  static final Duration TIME_TO_CLOSE = Duration.ofSeconds(1);

  /** So that a broker's absence is soon reported. */
  private static final Map<String, String> IMPATIENT =
      Map.of("default.api.timeout.ms", "8000", "request.timeout.ms", "5000");

  Admin admin() {
    return Admin.create(settings(IMPATIENT, Map.of()));
  }

  Consumer<byte[], byte[]> consumer() {
    Properties settings =
        settings(
            Map.of(
                "max.poll.records", "20000",
                "fetch.max.wait.ms", "50",
                "fetch.max.bytes", "8388608",
                "receive.buffer.bytes", "-1"),
            Map.of(
                "isolation.level", "read_committed",
                "auto.offset.reset", "none",
                "enable.auto.commit", "false",
                "allow.auto.create.topics", "false"));
    IMPATIENT.forEach(settings::putIfAbsent);
    settings.remove("group.id");
    return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  Producer<byte[], byte[]> producer() {
    Properties settings =
        settings(
            Map.of(
                "transactional.id", "obligo-" + topic.name(),
                "max.block.ms", "15000",
                "batch.size", "262144"),
            Map.of("enable.idempotence", "true", "acks", "all"));
    return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
  }

  private Properties settings(Map<String, String> defaults, Map<String, String> fixed) {
    Properties settings = topic.settingsIn(folder);
    defaults.forEach(settings::putIfAbsent);
    settings.putIfAbsent("enable.metrics.push", "false");
    settings.putAll(fixed);
    return settings;
  }

  /** Throws what the call failed with. */
  static <T> T await(KafkaFuture<T> call) throws InterruptedException {
    try {
      return call.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e.getCause());
    }
  }

  /** For an operator. Kafka often has the reason only in a cause. */
  String describe(RuntimeException failure) {
    String said =
        Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
            .map(it -> Objects.requireNonNullElse(it.getMessage(), it.getClass().getSimpleName()))
            .distinct()
            .collect(Collectors.joining(": "));
    if (said.contains("JAAS config")) {
      // Kafka quotes the word that it did not expect, which may be part of a password.
      return "sasl.jaas.config in %s does not parse. Write it as MODULE required NAME=\"VALUE\" ...;"
          .formatted(topic.properties());
    }
    return failure instanceof TimeoutException
        ? "no broker answers in time. Check that they run, and the addresses and security.protocol in %s (%s)"
            .formatted(topic.properties(), said)
        : said;
  }
}
