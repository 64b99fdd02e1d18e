package obligo.kafka;

import static obligo.kafka.Clients.await;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a sink's topics, so that those beside its verdicts have at least as many copies as these.
 * The brokers' own default is one.
 */
final class SinkTopics {
  private static final Logger LOG = LoggerFactory.getLogger(SinkTopics.class);
  private static final int USUAL_COPIES = 3;

  /** Brokers hear of a new topic a little after the controller has made it. */
  private static final int TRIES_FOR_A_NEW_TOPIC = 100;

  private static final long BETWEEN_TRIES_MS = 50;

  /**
   * One of them.
   *
   * @param id changes only if it is deleted, and not if it loses its messages
   * @param isNew whether it has just been made
   */
  record Made(WrittenTopic topic, String id, boolean isNew) {}

  private final WrittenTopic verdicts;
  private final Admin admin;
  private final int usualCopies;

  /** The brokers that have the first partition of the verdicts. */
  private final List<Integer> holders;

  SinkTopics(WrittenTopic verdicts) throws InterruptedException {
    this.verdicts = verdicts;
    admin = verdicts.admin();
    usualCopies = Math.min(USUAL_COPIES, await(admin.describeCluster().nodes()).size());
    Optional<TopicDescription> found = find(verdicts.name());
    if (found.isEmpty()) {
      var topic = new NewTopic(verdicts.name(), Optional.empty(), Optional.of((short) usualCopies));
      await(admin.createTopics(List.of(topic)).all());
    }
    holders = found.map(SinkTopics::holdersOf).orElse(List.of());
  }

  WrittenTopic verdicts() {
    return verdicts;
  }

  Made compacted(String name) throws InterruptedException {
    return provide(name, Map.of("cleanup.policy", "compact", "segment.bytes", "16777216"));
  }

  /** Makes it with one partition if it is missing, and gives it more copies if it has too few. */
  Made provide(String name, Map<String, String> settings) throws InterruptedException {
    var topic = new WrittenTopic(verdicts.clients(), admin, name);
    Optional<TopicDescription> found = find(name);
    if (found.isPresent()) {
      addCopies(name, holdersOf(found.get()));
      return new Made(topic, found.get().topicId().toString(), false);
    }
    short copies = (short) Math.max(usualCopies, holders.size());
    var wanted = new NewTopic(name, 1, copies).configs(settings);
    await(admin.createTopics(List.of(wanted)).all());
    return new Made(topic, describeNew(name).topicId().toString(), true);
  }

  /** Throws if the topic has been deleted, though a broker may have made another on demand. */
  void requireStillThere(Made made) throws InterruptedException {
    if (!describe(made.topic.name()).topicId().toString().equals(made.id)) {
      throw new UnknownTopicOrPartitionException(made.topic.name() + " has been deleted");
    }
  }

  /** The answer to its creation has its id only for those who may see its settings. */
  private TopicDescription describeNew(String name) throws InterruptedException {
    for (int tries = 1; tries < TRIES_FOR_A_NEW_TOPIC; tries++) {
      try {
        return describe(name);
      } catch (UnknownTopicOrPartitionException _) {
        // This broker has yet to hear of it. The last try throws.
        Thread.sleep(BETWEEN_TRIES_MS);
      }
    }
    return describe(name);
  }

  private void addCopies(String name, List<Integer> present) throws InterruptedException {
    if (present.size() >= holders.size()) {
      return;
    }
    List<Integer> wanted =
        Stream.concat(present.stream(), holders.stream()).distinct().limit(holders.size()).toList();
    var change = Optional.of(new NewPartitionReassignment(wanted));
    try {
      await(admin.alterPartitionReassignments(Map.of(new TopicPartition(name, 0), change)).all());
      LOG.info("{} had too few copies, and now gets one at each of the brokers {}", name, wanted);
    } catch (ApiException refusal) {
      LOG.warn(
          "{} has fewer copies than {}, so the sink stops while the brokers {} are away. Reassign it to {}, which the sink could not do: {}",
          name,
          verdicts.name(),
          present,
          wanted,
          refusal.getMessage());
    }
  }

  private Optional<TopicDescription> find(String name) throws InterruptedException {
    boolean exists = await(admin.listTopics().names()).contains(name);
    return exists ? Optional.of(describe(name)) : Optional.empty();
  }

  private TopicDescription describe(String name) throws InterruptedException {
    var described = await(admin.describeTopics(List.of(name)).allTopicNames());
    return Objects.requireNonNull(described.get(name));
  }

  private static List<Integer> holdersOf(TopicDescription topic) {
    return topic.partitions().getFirst().replicas().stream().map(Node::id).toList();
  }
}
