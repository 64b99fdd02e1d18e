package obligo.testbed.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * A real Kafka broker on loopback. Tests use its plain listener, and Obligo one with TLS and SASL.
 */
public final class Broker implements AutoCloseable {
  public static final String PASSWORD = "opensesame";

  /** Where the second broker finds the controller's name to lead. */
  private static final String SECONDS_WAY = "127.0.0.2";

  /** It counts, since a port that was chosen looks free until the broker starts. */
  private static final AtomicInteger NEXT_PORT =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(2000));

  private final Path folder;
  private final int plainPort = freePort();
  private final int securePort = freePort();
  private final int copiesPort = freePort();
  private final String clusterId;
  private final int controllerPort;
  private final Admin admin;
  private Process process;

  /** It is its own controller. */
  public Broker(Path parent) throws IOException, InterruptedException {
    this(parent, "");
  }

  /** {@code more} are further lines of its settings. */
  public Broker(Path parent, String more) throws IOException, InterruptedException {
    this(parent.resolve("broker"), 1, Uuid.randomUuid().toString(), freePort(), more);
  }

  /** A link to its controller, for a {@link #second} broker. */
  public Link link() throws IOException {
    return new Link(SECONDS_WAY, controllerPort);
  }

  /** The link by which a {@link #second} broker copies this one's partitions. */
  public Link linkForCopies() throws IOException {
    return new Link(SECONDS_WAY, copiesPort);
  }

  /** Starts the broker 2 of the same cluster, which reaches the controller only by its link. */
  public Broker second() throws IOException, InterruptedException {
    return new Broker(folder.resolveSibling("second"), 2, clusterId, controllerPort, "");
  }

  private Broker(Path home, int id, String clusterId, int controllerPort, String more)
      throws IOException, InterruptedException {
    this.clusterId = clusterId;
    this.controllerPort = controllerPort;
    folder = Files.createDirectories(home);
    if (id == 1) {
      run(
          tool("keytool"),
          "-genkeypair -keyalg EC -alias b -dname CN=b -ext san=ip:127.0.0.1 -keystore keys.p12 -storepass "
              + PASSWORD);
    } else {
      Files.copy(folder.resolveSibling("broker/keys.p12"), folder.resolve("keys.p12"));
    }
    Files.writeString(
        folder.resolve("hosts"),
        (id == 1 ? "127.0.0.1" : SECONDS_WAY) + " controller\n127.0.0.1 localhost\n");
    Files.writeString(folder.resolve("server.properties"), settings(id) + more);
    run(java(), "kafka.tools.StorageTool format -c server.properties --cluster-id=" + clusterId);
    process = spawn(java(), "kafka.Kafka server.properties");
    admin = newAdmin();
  }

  private String settings(int id) {
    return """
        process.roles=%5$s
        node.id=%6$d
        controller.quorum.voters=1@controller:%3$d
        controller.listener.names=CONTROLLER
        listener.security.protocol.map=PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL,CONTROLLER:PLAINTEXT,COPIES:PLAINTEXT
        inter.broker.listener.name=COPIES
        listeners=PLAINTEXT://127.0.0.1:%1$d,SASL_SSL://127.0.0.1:%2$d,COPIES://127.0.0.1:%9$d%7$s
        advertised.listeners=PLAINTEXT://127.0.0.1:%1$d,SASL_SSL://127.0.0.1:%2$d,COPIES://%10$s:%9$d%8$s
        ssl.keystore.location=keys.p12
        ssl.keystore.password=%4$s
        sasl.enabled.mechanisms=PLAIN
        listener.name.sasl_ssl.plain.sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required user_obligo="%4$s";
        log.dirs=data
        log.index.size.max.bytes=1048576
        log.cleaner.dedupe.buffer.size=4194304
        auto.create.topics.enable=false
        broker.session.timeout.ms=2000
        broker.heartbeat.interval.ms=200
        offsets.topic.replication.factor=1
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        transaction.state.log.num.partitions=1
        """
        .formatted(
            plainPort,
            securePort,
            controllerPort,
            PASSWORD,
            id == 1 ? "broker,controller" : "broker",
            id,
            id == 1 ? ",CONTROLLER://127.0.0.1:" + controllerPort : "",
            id == 1 ? ",CONTROLLER://controller:" + controllerPort : "",
            copiesPort,
            id == 1 ? "controller" : "127.0.0.1");
  }

  /** The text of a file for {@code sources.json} to name. */
  public String properties(String password) {
    return """
        bootstrap.servers=127.0.0.1:%d
        security.protocol=SASL_SSL
        ssl.truststore.location=%s
        ssl.truststore.password=%s
        sasl.mechanism=PLAIN
        sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required username="obligo" password="%s";
        """
        .formatted(securePort, folder.resolve("keys.p12"), PASSWORD, password);
  }

  public Admin admin() {
    return admin;
  }

  /** One that knows only what this broker says now. */
  public Admin newAdmin() {
    return Admin.create(client(Map.of()));
  }

  public void create(String topic, int partitions) throws ExecutionException, InterruptedException {
    admin.createTopics(List.of(new NewTopic(topic, partitions, (short) 1))).all().get();
  }

  public Producer<String, String> producer(Map<String, Object> settings) {
    return new KafkaProducer<>(client(settings), new StringSerializer(), new StringSerializer());
  }

  /** Gives each value that has been committed. */
  void read(String topic, Consumer<String> values) {
    var settings = client(Map.of("isolation.level", "read_committed", "max.poll.records", 10_000));
    var bytes = new ByteArrayDeserializer();
    try (var consumer = new KafkaConsumer<>(settings, bytes, bytes)) {
      consumer.assign(
          consumer.partitionsFor(topic).stream()
              .map(it -> new TopicPartition(topic, it.partition()))
              .toList());
      consumer.seekToBeginning(List.of());
      var ends = consumer.endOffsets(consumer.assignment());
      while (ends.entrySet().stream()
          .anyMatch(it -> consumer.position(it.getKey()) < it.getValue())) {
        consumer
            .poll(Duration.ofMillis(50))
            .forEach(it -> values.accept(new String(it.value(), UTF_8)));
      }
    }
  }

  Process process() {
    return process;
  }

  public void kill() {
    process.destroyForcibly().onExit().join();
  }

  public void start() throws IOException {
    process = spawn(java(), "kafka.Kafka server.properties");
  }

  private Map<String, Object> client(Map<String, Object> more) {
    Map<String, Object> settings = new HashMap<>(more);
    settings.put("bootstrap.servers", "127.0.0.1:" + plainPort);
    return settings;
  }

  private void run(List<String> program, String arguments)
      throws IOException, InterruptedException {
    assertThat(spawn(program, arguments).waitFor())
        .as(Files.readString(folder.resolve("log")))
        .isZero();
  }

  private Process spawn(List<String> program, String arguments) throws IOException {
    List<String> command = new ArrayList<>(program);
    command.addAll(List.of(arguments.split(" ")));
    return new ProcessBuilder(command)
        .directory(folder.toFile())
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(folder.resolve("log").toFile()))
        .start();
  }

  private static List<String> tool(String name) {
    return List.of(Path.of(System.getProperty("java.home"), "bin", name).toString());
  }

  private static List<String> java() {
    return List.of(
        tool("java").getFirst(),
        "-Xmx512m",
        "-Djdk.net.hosts.file=hosts",
        "-XX:+UseSerialGC",
        "-XX:TieredStopAtLevel=" + Integer.getInteger("broker.tier", 1),
        "-cp",
        System.getProperty("java.class.path"));
  }

  /** Below the system's own range, or a client could take it while the broker is down. */
  private static int freePort() throws IOException {
    for (int tries = 0; ; tries++) {
      int port = 2000 + NEXT_PORT.getAndIncrement() % 2000;
      try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        return port;
      } catch (IOException taken) {
        if (tries == 100) {
          throw taken;
        }
      }
    }
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
    kill();
  }
}
