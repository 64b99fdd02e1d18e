package obligo.kafka;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Tells the holes that compaction leaves in a partition's offsets from those of transactions. A
 * consumer hides both. But markers and aborted records are still in the log, so this fetches the
 * batches as they are stored, and reads only their headers.
 */
final class RemovedRecords {
  /** The last version of the request that takes a topic's name. */
  private static final short FETCH_VERSION = 12;

  private static final int LEAST_BYTES = 16 << 10;
  private static final int MOST_BYTES = 8 << 20;

  /** A look at a partition's offsets from one to before another. */
  static final class Search {
    private final int partition;
    private final long end;
    private final LongPredicate wasRead;
    private long next;
    private long bytes;
    private boolean hasFoundSome;

    /**
     * @param wasRead whether a consumer gave the message at an offset. It may have asked another
     *     replica, and each replica is compacted by itself
     * @param bytes a guess at the size of those batches
     */
    Search(int partition, long from, long end, LongPredicate wasRead, long bytes) {
      this.partition = partition;
      this.end = end;
      this.wasRead = wasRead;
      this.bytes = Math.clamp(bytes, LEAST_BYTES, MOST_BYTES);
      next = from;
    }

    int partition() {
      return partition;
    }

    /** It is not, if the partition's leader could not say just now. */
    boolean isOver() {
      return hasFoundSome || next >= end;
    }

    boolean hasFoundSome() {
      return hasFoundSome;
    }

    private void take(PartitionData answer) {
      Errors error = Errors.forCode(answer.errorCode());
      if (!(error.exception() instanceof RetriableException)) {
        error.maybeThrow();
      }
      for (RecordBatch batch : FetchResponse.recordsOrFail(answer).batches()) {
        if (!isOver()) {
          hasFoundSome = batch.baseOffset() > next || !isWhole(batch) || isMissed(batch, answer);
          next = batch.nextOffset();
        }
      }
      bytes = Math.min(2 * bytes, MOST_BYTES);
    }

    /** A compacted batch keeps its first and last offsets. The oldest formats have no count. */
    private static boolean isWhole(RecordBatch batch) {
      Integer count = batch.countOrNull();
      return count == null || count == batch.nextOffset() - batch.baseOffset();
    }

    private boolean isMissed(RecordBatch batch, PartitionData answer) {
      return !batch.isControlBatch()
          && !LongStream.range(next, Math.min(end, batch.nextOffset())).allMatch(wasRead)
          && !mayBeAborted(batch, answer);
    }

    private static boolean mayBeAborted(RecordBatch batch, PartitionData answer) {
      return answer.abortedTransactions() != null
          && answer.abortedTransactions().stream()
              .anyMatch(
                  it ->
                      it.producerId() == batch.producerId()
                          && it.firstOffset() <= batch.lastOffset());
    }
  }

  private final String topic;
  private final LeaderCalls calls;

  RemovedRecords(LeaderCalls calls, String topic) {
    this.topic = topic;
    this.calls = calls;
  }

  /** Takes each search as far as the brokers allow now. There is at most one for a partition. */
  void run(List<Search> searches) {
    searches.stream()
        .filter(it -> !it.isOver())
        .collect(groupingBy(it -> calls.leaderOf(new TopicPartition(topic, it.partition))))
        .forEach((leader, its) -> leader.ifPresent(broker -> runAt(broker, new ArrayList<>(its))));
  }

  private void runAt(Node broker, List<Search> open) {
    for (boolean hasMoved = true; hasMoved && !open.isEmpty(); open.removeIf(Search::isOver)) {
      Map<Integer, PartitionData> answers = fetch(broker, open);
      hasMoved = false;
      for (Search search : open) {
        long before = search.next;
        Optional.ofNullable(answers.get(search.partition)).ifPresent(search::take);
        hasMoved |= search.next > before;
      }
    }
  }

  private Map<Integer, PartitionData> fetch(Node broker, List<Search> searches) {
    Map<TopicPartition, FetchRequest.PartitionData> wanted = new LinkedHashMap<>();
    for (Search it : searches) {
      wanted.put(
          new TopicPartition(topic, it.partition),
          new FetchRequest.PartitionData(
              Uuid.ZERO_UUID,
              it.next,
              FetchRequest.INVALID_LOG_START_OFFSET,
              (int) it.bytes,
              Optional.empty()));
    }
    var request =
        FetchRequest.Builder.forConsumer(FETCH_VERSION, 0, 0, wanted)
            .isolationLevel(IsolationLevel.READ_COMMITTED)
            .setMaxBytes(MOST_BYTES);
    Map<Integer, PartitionData> answers = new HashMap<>();
    calls.ask(broker, request).stream()
        .flatMap(it -> ((FetchResponse) it).data().responses().stream())
        .flatMap(it -> it.partitions().stream())
        .forEach(it -> answers.put(it.partitionIndex(), it));
    return answers;
  }
}
