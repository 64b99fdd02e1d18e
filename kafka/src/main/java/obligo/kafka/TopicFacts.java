package obligo.kafka;

import static java.util.stream.Collectors.toMap;
import static obligo.kafka.Clients.await;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import obligo.model.BadInput;
import obligo.sources.Source;
import obligo.sources.TopicPost;
import obligo.sources.TopicPost.Part;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the brokers about a topic that a source reads. */
final class TopicFacts implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TopicFacts.class);

  record Description(String id, int partitions) {}

  private final String topic;
  private final Admin admin;

  /** A message may have been stamped a little before the time in it. */
  private final long firstTimestampMs;

  private long retentionMs = -1;
  private String checkedId = "";

  TopicFacts(Clients clients, Source source, long beginningMs) {
    topic = clients.topic().name();
    admin = clients.admin();
    firstTimestampMs = Math.max(0, beginningMs - source.timing().maxAheadMs());
  }

  Description describe() throws InterruptedException {
    TopicDescription description;
    try {
      description = await(admin.describeTopics(List.of(topic)).allTopicNames()).get(topic);
    } catch (UnknownTopicOrPartitionException _) {
      throw new BadInput("there is no topic " + topic);
    }
    String id = Objects.requireNonNull(description).topicId().toString();
    if (!id.equals(checkedId)) {
      checkSettings();
      checkedId = id;
    }
    return new Description(id, description.partitions().size());
  }

  private void checkSettings() throws InterruptedException {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    var settings =
        Objects.requireNonNull(await(admin.describeConfigs(List.of(resource)).all()).get(resource));
    ConfigEntry policy = settings.get("cleanup.policy");
    if (policy != null && policy.value().contains("compact")) {
      throw new BadInput(
          topic
              + " is compacted, so events could vanish from it unnoticed. Use a topic that is not");
    }
    ConfigEntry retention = settings.get("retention.ms");
    retentionMs = retention == null ? -1 : Long.parseLong(retention.value());
  }

  /** Past any transaction that is open, so a consumer that has come so far waits for none. */
  Map<Integer, Long> ends(Collection<Integer> partitions) throws InterruptedException {
    return offsets(partitions, OffsetSpec.latest());
  }

  /** Where partitions that have never been read begin, for this cluster. */
  List<Part> beginnings(List<Integer> partitions) throws InterruptedException {
    // In this order, no message is missed that comes between the questions.
    Map<Integer, Long> ends = ends(partitions);
    Map<Integer, Long> firsts = offsets(partitions, OffsetSpec.forTimestamp(firstTimestampMs));
    Map<Integer, Long> oldest = offsets(partitions, OffsetSpec.earliest());
    long ageMs = System.currentTimeMillis() - firstTimestampMs;
    boolean mayHaveExpired = ageMs > 300_000 || (retentionMs >= 0 && ageMs > retentionMs);
    List<Part> parts = new ArrayList<>();
    for (int number : partitions) {
      long first = Objects.requireNonNull(firsts.get(number));
      long start = first >= 0 ? first : Objects.requireNonNull(ends.get(number));
      long kept = Objects.requireNonNull(oldest.get(number));
      boolean followsLoss = mayHaveExpired && kept > 0 && start <= kept;
      parts.add(new Part(number, TopicPost.NO_OFFSET, start, followsLoss, 0, List.of()));
    }
    return parts;
  }

  /**
   * Where partitions go on whose offsets are gone: to retention, or because a broker that lacked
   * them became the leader.
   */
  List<Part> afterLosses(Map<Integer, Long> asked, OffsetOutOfRangeException why)
      throws InterruptedException {
    Map<Integer, Long> oldest = offsets(asked.keySet(), OffsetSpec.earliest());
    Map<Integer, Long> ends = ends(asked.keySet());
    List<Part> parts = new ArrayList<>();
    asked.forEach(
        (number, offset) -> {
          long end = Objects.requireNonNull(ends.get(number));
          if (why instanceof LogTruncationException cut) {
            var divergent = cut.divergentOffsets().get(new TopicPartition(topic, number));
            end = divergent == null ? end : divergent.offset();
          }
          long next = Math.max(Objects.requireNonNull(oldest.get(number)), Math.min(offset, end));
          if (next != offset) {
            LOG.warn(
                "{}-{} has lost offset {}. It goes on at {}, after a gap",
                topic,
                number,
                offset,
                next);
            parts.add(new Part(number, offset, next, true, 0, List.of()));
          }
        });
    return parts;
  }

  private Map<Integer, Long> offsets(Collection<Integer> partitions, OffsetSpec spec)
      throws InterruptedException {
    var questions =
        partitions.stream().collect(toMap(it -> new TopicPartition(topic, it), _ -> spec));
    return await(admin.listOffsets(questions).all()).entrySet().stream()
        .collect(toMap(it -> it.getKey().partition(), it -> it.getValue().offset()));
  }

  @Override
  public void close() {
    admin.close(Clients.TIME_TO_CLOSE);
  }
}
