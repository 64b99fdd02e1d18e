package obligo.kafka;

import static org.apache.kafka.clients.producer.ProducerConfig.TRANSACTIONAL_ID_CONFIG;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import obligo.model.BadInput;
import obligo.sources.settings.Topic;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Makes Kafka's clients from a topic's file, which is read anew for each. The file's settings
 * replace the defaults here, but not those on which exactly once depends.
 *
 * @param seeds the brokers at which clients begin, in place of the file's. Or none
 * @param patience how long a call waits for the brokers
 */
record Clients(Topic topic, Path folder, List<Node> seeds, Duration patience) {
  static final Duration TIME_TO_CLOSE = Duration.ofSeconds(1);

  /**
   * No file changes this. A node measures an outage from its first report, which must come soon.
   */
  private static final Duration PATIENCE = Duration.ofSeconds(8);

  /** Another setting that has run into a value, or a login before a host. */
  private static final Pattern SECRET =
      Pattern.compile(
          "(?i)(password|secret)\\s*=|\\.(password|secret|jaas\\.config|keystore\\.key)[\\s=:]+\\S|:(?!//).+@");

  Clients(Topic topic, Path folder) {
    this(topic, folder, List.of(), PATIENCE);
  }

  Clients beginningAt(List<Node> brokers) {
    return new Clients(topic, folder, brokers, patience);
  }

  MetadataClient metadata(List<String> topics) {
    return new MetadataClient(new AdminClientConfig(impatientSettings()), topics);
  }

  LeaderCalls leaderCalls(Supplier<Leaders> leaders) {
    return new LeaderCalls(new AdminClientConfig(impatientSettings()), leaders);
  }

  private Properties impatientSettings() {
    return settings(Map.of(), timeouts());
  }

  /** A request ends before its call does, so that another broker can still be tried. */
  private Map<String, String> timeouts() {
    return Map.of(
        "default.api.timeout.ms", Long.toString(patience.toMillis()),
        "request.timeout.ms", Long.toString(patience.toMillis() * 5 / 8));
  }

  /** For requests that Kafka's usual clients do not offer. Its caller chooses each broker. */
  static NetworkClient network(AdminClientConfig settings, Metrics metrics) {
    return ClientUtils.createNetworkClient(
        settings,
        settings.getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG),
        settings.getString(AdminClientConfig.CLIENT_ID_CONFIG),
        metrics,
        "direct",
        new LogContext(),
        new ApiVersions(),
        Time.SYSTEM,
        1,
        settings.getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG),
        null,
        new ManualMetadataUpdater(),
        new DefaultHostResolver(),
        null,
        null);
  }

  Admin admin() {
    return Admin.create(impatientSettings());
  }

  Consumer<byte[], byte[]> consumer() {
    return consumer(new ByteArrayDeserializer());
  }

  Consumer<byte[], byte[]> consumer(Deserializer<byte[]> values) {
    return consumerWith(Map.of(), values);
  }

  /** For a source's messages, which may be large, it unpacks one at a time. */
  Consumer<byte[], byte[]> searcher(IsolationLevel isolation) {
    return consumerWith(
        Map.of("isolation.level", isolation.toString(), "max.poll.records", "1"),
        new ByteArrayDeserializer());
  }

  /** A poll unpacks all the records that it returns, whatever their size, so it returns few. */
  private Consumer<byte[], byte[]> consumerWith(
      Map<String, String> own, Deserializer<byte[]> values) {
    Properties settings =
        settings(
            Map.of(
                "max.poll.records", "100",
                "fetch.max.wait.ms", "50",
                "fetch.max.bytes", "8388608",
                "receive.buffer.bytes", "-1"),
            Map.of(
                "isolation.level", "read_committed",
                "auto.offset.reset", "none",
                "enable.auto.commit", "false",
                "allow.auto.create.topics", "false"));
    // A fetch may take as long as the file allows, since no call waits for it.
    settings.remove("default.api.timeout.ms");
    timeouts().forEach(settings::putIfAbsent);
    settings.remove("group.id");
    settings.putAll(own);
    return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), values);
  }

  /** {@code sinks} are the topics of all the cluster's sinks. */
  Producer<byte[], byte[]> producer(List<Topic> sinks) {
    Properties settings =
        settings(
            Map.of("max.block.ms", "15000", "batch.size", "262144"),
            Map.of(
                "enable.idempotence",
                "true",
                "acks",
                "all",
                TRANSACTIONAL_ID_CONFIG,
                transactionalId(sinks)));
    return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
  }

  /** Producers with one id fence each other, so an id that several sinks state is only a prefix. */
  String transactionalId(List<Topic> sinks) {
    String id = statedId(topic);
    boolean isShared = sinks.stream().anyMatch(it -> !it.equals(topic) && statedId(it).equals(id));
    return isShared ? id + "-" + topic.name() : id;
  }

  private String statedId(Topic sink) {
    return sink.settingsIn(folder).getProperty(TRANSACTIONAL_ID_CONFIG, "obligo-" + sink.name());
  }

  private Properties settings(Map<String, String> defaults, Map<String, String> fixed) {
    Properties settings = topic.settingsIn(folder);
    settings
        .stringPropertyNames()
        .forEach(name -> requireNoSecret(name, settings.getProperty(name)));
    defaults.forEach(settings::putIfAbsent);
    settings.putIfAbsent("enable.metrics.push", "false");
    settings.putAll(fixed);
    if (!seeds.isEmpty()) {
      settings.put(
          AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG,
          seeds.stream().map(it -> Utils.formatAddress(it.host(), it.port())).toList());
    }
    return settings;
  }

  /** Kafka's complaints quote the value of any setting that it does not know to be secret. */
  private void requireNoSecret(String name, String value) {
    boolean isQuoted =
        Stream.of(
                ConsumerConfig.configDef(),
                ProducerConfig.configDef(),
                AdminClientConfig.configDef())
            .flatMap(it -> Stream.ofNullable(it.configKeys().get(name)))
            .anyMatch(it -> !it.type().isSensitive());
    if (isQuoted && SECRET.matcher(value).find()) {
      throw new BadInput(
          "%s in %s seems to hold a password, which Kafka's errors would show. Put each setting on a line of its own, with no \\ at its end, and the login in sasl.jaas.config"
              .formatted(name, topic.properties()));
    }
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
    if (said.contains("JAAS config") || said.contains("No LoginModule found")) {
      // Kafka quotes the word that it did not expect, which may be part of a password.
      return "sasl.jaas.config in %s does not parse, or names no known module. Write it as MODULE required NAME=\"VALUE\" ...;"
          .formatted(topic.properties());
    }
    return failure instanceof TimeoutException
        ? "no broker answers in time. Check that they run, and the addresses and security.protocol in %s (%s)"
            .formatted(topic.properties(), said)
        : said;
  }
}
