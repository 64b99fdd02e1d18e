import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

// The fault check's producers and its consumer. Arguments: BROKER PORT PARTITIONS SINK TOPIC...
// POST /TOPIC/PARTITION writes its lines in one transaction, which ?abort aborts.
// The sink's committed messages are printed, after one empty line that says that all is ready.

/** Longer than any outage, so that no transaction's fate is ever in doubt. */
static final int PATIENCE_MS = 600_000;

void main(String[] arguments) throws Exception {
  String broker = arguments[0];
  int partitions = Integer.parseInt(arguments[2]);
  var address =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[1]));
  var server = HttpServer.create(address, 0);
  server.setExecutor(Executors.newCachedThreadPool());
  try (var admin = Admin.create(Map.of("bootstrap.servers", broker))) {
    admin.createTopics(List.of(new NewTopic(arguments[3], 1, (short) 1))).all().get();
    for (String topic : List.of(arguments).subList(4, arguments.length)) {
      admin.createTopics(List.of(new NewTopic(topic, partitions, (short) 1))).all().get();
      for (int number = 0; number < partitions; number++) {
        var partition = new TopicPartition(topic, number);
        var producer = producer(broker, partition);
        server.createContext("/" + topic + "/" + number, it -> write(producer, partition, it));
      }
    }
  }
  server.start();
  IO.println();
  print(broker, arguments[3]);
}

KafkaProducer<String, String> producer(String broker, TopicPartition partition) {
  Map<String, Object> settings =
      Map.of(
          "bootstrap.servers", broker,
          "transactional.id", partition.toString(),
          "max.block.ms", PATIENCE_MS,
          "delivery.timeout.ms", PATIENCE_MS,
          "transaction.timeout.ms", PATIENCE_MS);
  var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  producer.initTransactions();
  return producer;
}

void write(KafkaProducer<String, String> producer, TopicPartition to, HttpExchange exchange)
    throws IOException {
  try (exchange) {
    producer.beginTransaction();
    new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8)
        .lines()
        .forEach(it -> producer.send(new ProducerRecord<>(to.topic(), to.partition(), null, it)));
    producer.flush();
    if ("abort".equals(exchange.getRequestURI().getQuery())) {
      producer.abortTransaction();
    } else {
      producer.commitTransaction();
    }
    exchange.sendResponseHeaders(200, -1);
  }
}

void print(String broker, String topic) {
  Map<String, Object> settings =
      Map.of("bootstrap.servers", broker, "isolation.level", "read_committed");
  var text = new StringDeserializer();
  try (var consumer = new KafkaConsumer<>(settings, text, text)) {
    consumer.assign(List.of(new TopicPartition(topic, 0)));
    consumer.seekToBeginning(List.of());
    while (true) {
      consumer.poll(Duration.ofSeconds(1)).forEach(it -> IO.println(it.value()));
    }
  }
}
