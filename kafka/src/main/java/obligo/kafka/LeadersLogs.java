package obligo.kafka;

import static java.util.stream.Collectors.groupingBy;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;

/** Asks the leaders about their logs. Each question needs only the right to describe the topic. */
record LeadersLogs(LeaderCalls calls, String topic) {
  /**
   * By partition, the end of all that has been appended. Empty unless the leader of each could say
   * so just now. A consumer is told only of what every replica in sync has copied, which stands
   * still while one of them cannot copy. So this asks in the name of the debugging replica.
   */
  Optional<Map<Integer, Long>> ends(Collection<Integer> partitions) {
    Map<Integer, Long> ends = new HashMap<>();
    partitions.stream()
        .collect(groupingBy(it -> calls.leaderOf(new TopicPartition(topic, it))))
        .forEach(
            (leader, its) ->
                leader
                    .flatMap(it -> calls.ask(it, request(its)))
                    .ifPresent(it -> addTo(ends, (ListOffsetsResponse) it)));
    return Optional.of(ends).filter(it -> it.size() == partitions.size());
  }

  /** Where a leadership of a partition began, if Kafka has kept that. Throws if it cannot say. */
  OptionalLong startOf(int partition, int leaderEpoch) {
    if (leaderEpoch < 1) {
      return OptionalLong.empty();
    }
    var before =
        new OffsetForLeaderPartition().setPartition(partition).setLeaderEpoch(leaderEpoch - 1);
    var topics = new OffsetForLeaderTopicCollection();
    topics.add(new OffsetForLeaderTopic().setTopic(topic).setPartitions(List.of(before)));
    var answer =
        (OffsetsForLeaderEpochResponse)
            calls
                .leaderOf(new TopicPartition(topic, partition))
                .flatMap(
                    it -> calls.ask(it, OffsetsForLeaderEpochRequest.Builder.forConsumer(topics)))
                .orElseThrow(
                    () ->
                        new KafkaException(
                            "partition " + partition + " has no leader that answers"));
    var end = answer.data().topics().iterator().next().partitions().getFirst();
    Errors.forCode(end.errorCode()).maybeThrow();
    return end.endOffset() < 0 ? OptionalLong.empty() : OptionalLong.of(end.endOffset());
  }

  private ListOffsetsRequest.Builder request(List<Integer> partitions) {
    List<ListOffsetsPartition> questions =
        partitions.stream()
            .map(
                it ->
                    new ListOffsetsPartition()
                        .setPartitionIndex(it)
                        .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP))
            .toList();
    return ListOffsetsRequest.Builder.forReplica(
            ApiKeys.LIST_OFFSETS.latestVersion(false), ListOffsetsRequest.DEBUGGING_REPLICA_ID)
        .setTargetTimes(List.of(new ListOffsetsTopic().setName(topic).setPartitions(questions)));
  }

  private static void addTo(Map<Integer, Long> ends, ListOffsetsResponse answer) {
    for (var it : answer.topics().stream().flatMap(one -> one.partitions().stream()).toList()) {
      Errors error = Errors.forCode(it.errorCode());
      if (!(error.exception() instanceof RetriableException)) {
        error.maybeThrow();
        ends.put(it.partitionIndex(), it.offset());
      }
    }
  }
}
