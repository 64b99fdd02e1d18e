package obligo.kafka;

import static java.util.stream.Collectors.groupingBy;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/**
 * Asks the leaders where their logs end. A consumer is told only of what every replica in sync has
 * copied, which stands still while one of them cannot copy. A request in the name of the debugging
 * replica is told of all that has been appended, and needs only the right to describe the topic.
 */
record LogEnds(LeaderCalls calls, String topic) {
  /** By partition. Empty unless the leader of each could say so just now. */
  Optional<Map<Integer, Long>> of(Collection<Integer> partitions) {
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
