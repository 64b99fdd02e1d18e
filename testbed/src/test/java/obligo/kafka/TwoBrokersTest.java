package obligo.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import obligo.sources.settings.Topic;
import obligo.sources.topics.TopicPosition.Partition;
import obligo.sources.topics.TopicPost;
import obligo.sources.topics.TopicPost.Part;
import obligo.sources.topics.TopicPost.Trouble;
import obligo.testbed.sources.Broker;
import obligo.testbed.sources.Link;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The settings name only the second broker, which loses its link to the controller in the end. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class TwoBrokersTest {
  private Path folder;
  private Link link;
  private Link copies;
  private Broker first;
  private Broker second;

  @BeforeAll
  void start(@TempDir Path folder) throws Exception {
    this.folder = folder;
    first = new Broker(folder, "replica.lag.time.max.ms=600000\n");
    copies = first.linkForCopies();
    link = first.link();
    second = first.second();
    await(() -> first.admin().describeCluster().nodes().get().size() == 2);
    Files.writeString(folder.resolve("k.properties"), second.properties(Broker.PASSWORD));
  }

  @AfterAll
  void stop() throws IOException {
    first.close();
    second.close();
    link.close();
    copies.close();
  }

  @Test
  @Order(1)
  void aSinksOwnTopicsHaveAsManyCopiesAsItsVerdictsThoughAnEarlierReleaseMadeThem()
      throws Exception {
    create("alarms", 1, 2);
    create("alarms.cursor", 2);
    var topics = new SinkTopics(new WrittenTopic(clients("alarms"), first.admin(), "alarms"));
    var _ = new CursorTopic(topics);
    assertThat(NamesTopic.among(topics)).isPresent();
    await(() -> partitionOf("alarms.cursor").isr().size() == 2);
    assertThat(partitionOf("alarms.names").replicas()).hasSize(2);
  }

  @Test
  @Order(2)
  void aBrokerWithNoReplicaMayBeTheFirstToAnswer() throws Exception {
    for (int holder = 1; holder <= 2; holder++) {
      String topic = "at-" + holder;
      create(topic, holder);
      for (int tries = 0; tries < 5; tries++) {
        try (var brokers = new TrustedBrokers(clients(topic), List.of(topic))) {
          await(() -> brokers.check() && !brokers.leaders().newest().partitions().isEmpty());
          assertThat(brokers.leaders().current()).map(Node::id).contains(holder);
        }
      }
    }
  }

  @Test
  @Order(3)
  void aPartitionWhoseFollowerCannotCopyIsNotIdle() throws Exception {
    create("uncopied", 1, 2);
    Clients clients = clients("uncopied", Duration.ofSeconds(20));
    try (var producer = first.producer(Map.of("acks", "1"));
        var reading =
            new TopicReading(
                clients, TopicReadingTest.source("uncopied"), 0, new BrokerWatch(clients))) {
      producer.send(new ProducerRecord<>("uncopied", "{}")).get();
      Partition saved = TopicReadingTest.after(partAt(reading, TopicReadingTest.position(0, 0)));
      copies.cut();
      producer.send(new ProducerRecord<>("uncopied", "{}")).get();
      assertThatThrownBy(() -> postAt(reading, saved, it -> it.answeredAfterMs() > 0))
          .isInstanceOf(TopicFacts.Uncopied.class);
    }
  }

  @Test
  @Order(4)
  void aDeposedLeadersOldEndIsNeitherIdlenessNorALoss() throws Exception {
    create("sales", 2, 1);
    create("alone", 2);
    write();
    Partition saved;
    try (TopicReading stuck = reading()) {
      saved = TopicReadingTest.after(partAt(stuck, TopicReadingTest.position(0, 0)));
      link.cut();
      await(() -> partitionOf("sales").leader().id() == 1);
      write();
      assertThatThrownBy(
              () ->
                  postAt(
                      stuck, TopicReadingTest.position(1, 0), it -> it.ends().equals(List.of(1L))))
          .isInstanceOf(TrustedBrokers.Deposed.class)
          .hasMessageContaining("the brokers [2] act as leaders");
    }
    for (int tries = 0; tries < 5; tries++) {
      try (var fresh = new TrustedBrokers(clients("sales"), List.of("sales"))) {
        assertThat(fresh.leaders().deposed()).as("at the first look").containsExactly(2);
      }
    }
    try (var facts = new TopicFacts(clients("alone"))) {
      await(() -> facts.describe().brokers().trouble() == Trouble.UNWRITABLE);
    }
    try (TopicReading next = reading()) {
      Part part = partAt(next, saved);
      assertThat(part.messages()).map(TopicPost.Message::offset).containsExactly(1L);
      saved = TopicReadingTest.after(part);
    }
    try (TopicReading successor = reading()) {
      TopicPost post = postAt(successor, saved, it -> !it.ends().isEmpty());
      assertThat(post.ends()).containsExactly(2L);
      assertThat(post.parts()).noneMatch(Part::followsLoss);
      assertThat(post.brokers().trouble()).isEqualTo(Trouble.DEPOSED_LEADER);

      second.kill();
      var _ = postAt(successor, saved, it -> it.brokers().trouble() == Trouble.NONE);
    }
  }

  private void create(String topic, Integer... holders) throws Exception {
    first
        .admin()
        .createTopics(List.of(new NewTopic(topic, Map.of(0, List.of(holders)))))
        .all()
        .get();
    for (Broker each : List.of(first, second)) {
      await(() -> each.admin().listTopics().names().get().contains(topic));
    }
  }

  private TopicPartitionInfo partitionOf(String topic) throws Exception {
    try (var admin = first.newAdmin()) {
      await(() -> admin.listTopics().names().get().contains(topic));
      return admin
          .describeTopics(List.of(topic))
          .allTopicNames()
          .get()
          .values()
          .iterator()
          .next()
          .partitions()
          .getFirst();
    }
  }

  private void write() throws Exception {
    try (var producer = first.producer(Map.of())) {
      producer.send(new ProducerRecord<>("sales", "{}")).get();
    }
  }

  private Clients clients(String topic) {
    return clients(topic, Duration.ofSeconds(100));
  }

  private Clients clients(String topic, Duration patience) {
    return new Clients(new Topic(topic, "k.properties"), folder, List.of(), patience);
  }

  private TopicReading reading() throws InterruptedException {
    return new TopicReading(
        clients("sales"), TopicReadingTest.source("sales"), 0, new BrokerWatch(clients("sales")));
  }

  private static Part partAt(TopicReading reading, Partition saved) throws InterruptedException {
    return postAt(reading, saved, it -> !it.parts().isEmpty()).parts().getFirst();
  }

  private static TopicPost postAt(TopicReading reading, Partition saved, Predicate<TopicPost> such)
      throws InterruptedException {
    return TopicReadingTest.awaitPost(reading, saved, such);
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(50);
    }
  }
}
