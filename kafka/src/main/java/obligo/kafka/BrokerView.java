package obligo.kafka;

import static java.util.stream.Collectors.toMap;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * What one broker believes of some topics. One that has lost touch with Kafka's controller goes on
 * believing what it last heard.
 *
 * @param listed by id, the brokers that are in service
 */
record BrokerView(int broker, Map<Integer, Node> listed, Map<TopicPartition, Replicas> partitions) {
  private static final int NO_LEADER = -1;

  /** Within one topic, a later leadership of a partition has a greater epoch. */
  record Leadership(Uuid topicId, int epoch, int leader) {}

  record Replicas(Leadership leadership, List<Integer> all, List<Integer> inSync) {
    boolean takesRecords(int leastInSync) {
      return leadership.leader != NO_LEADER && inSync.size() >= Math.min(leastInSync, all.size());
    }
  }

  static BrokerView of(int broker, MetadataResponse answer) {
    var refused = answer.topicsByError(Errors.TOPIC_AUTHORIZATION_FAILED);
    if (!refused.isEmpty()) {
      throw new TopicAuthorizationException(refused);
    }
    Map<TopicPartition, Replicas> partitions = new HashMap<>();
    for (var topic : answer.topicMetadata()) {
      for (var it : topic.partitionMetadata()) {
        var leadership =
            new Leadership(
                topic.topicId(), it.leaderEpoch.orElse(0), it.leaderId.orElse(NO_LEADER));
        partitions.put(
            it.topicPartition, new Replicas(leadership, it.replicaIds, it.inSyncReplicaIds));
      }
    }
    return new BrokerView(broker, answer.brokersById(), partitions);
  }

  Map<TopicPartition, Leadership> leaderships() {
    return partitions.entrySet().stream()
        .collect(toMap(Map.Entry::getKey, it -> it.getValue().leadership));
  }

  /** Epochs begin again if a topic is made again. Then only being put out of service tells. */
  boolean isBehind(BrokerView other) {
    boolean isPutOut = !other.listed.containsKey(broker) && listed.containsKey(other.broker);
    return (isPutOut && !leaderships().equals(other.leaderships()) && !knowsALaterEpochThan(other))
        || other.knowsALaterEpochThan(this);
  }

  private boolean knowsALaterEpochThan(BrokerView other) {
    return partitions.entrySet().stream()
        .anyMatch(
            it -> {
              Leadership mine = it.getValue().leadership;
              Replicas theirs = other.partitions.get(it.getKey());
              return theirs != null
                  && theirs.leadership.topicId.equals(mine.topicId)
                  && theirs.leadership.epoch < mine.epoch;
            });
  }

  /** Whether it takes itself for the leader of a partition that has another one, or is gone. */
  boolean isDeposedBy(BrokerView newer) {
    return partitions.entrySet().stream()
        .filter(it -> it.getValue().leadership.leader == broker)
        .anyMatch(
            it -> {
              Replicas now = newer.partitions.get(it.getKey());
              return now == null || !now.leadership.equals(it.getValue().leadership);
            });
  }
}
