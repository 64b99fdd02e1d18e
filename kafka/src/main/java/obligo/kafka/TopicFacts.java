package obligo.kafka;

import static java.util.stream.Collectors.toMap;
import static obligo.kafka.Clients.await;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import obligo.model.BadInput;
import obligo.sources.topics.TopicPost;
import obligo.sources.topics.TopicPost.Part;
import obligo.sources.topics.TopicPost.Trouble;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.utils.Utils;

/** Asks the brokers about a topic that a source reads. */
final class TopicFacts implements AutoCloseable {
  /**
   * @param isSound whether only true leaders can have answered since the last description
   * @param problem for an operator, or empty
   */
  record State(
      TopicPost.Description topic, boolean isSound, TopicPost.Brokers brokers, String problem) {}

  /** Replicas that count as in sync do not copy, so no producer gets an answer. */
  static final class Uncopied extends KafkaException {
    private Uncopied(List<Integer> partitions) {
      super(
          "the partitions %s hold records that their replicas in sync do not copy. Check the links between the brokers"
              .formatted(partitions));
    }
  }

  private static final long LONGEST_MS_BETWEEN_LOOKS = 100;

  private final String topic;
  private final TrustedBrokers brokers;
  private final Admin admin;
  private final LeaderCalls calls;

  TopicFacts(Clients anywhere) throws InterruptedException {
    topic = anywhere.topic().name();
    brokers = new TrustedBrokers(anywhere, List.of(topic));
    LeaderCalls made = null;
    try {
      made = brokers.clients().leaderCalls(brokers::leaders);
      admin = brokers.clients().admin();
    } catch (RuntimeException e) {
      Utils.closeQuietly(made, "the calls to leaders");
      brokers.close();
      throw e;
    }
    calls = made;
  }

  /** {@link #describe} vouches for what these learn, too. */
  Clients clients() {
    return brokers.clients();
  }

  /** Its settings may change at any time, so they are asked for each time. */
  State describe() throws InterruptedException {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    var configured = admin.describeConfigs(List.of(resource)).all();
    boolean isSound = brokers.check();
    try {
      if (!brokers.leaders().newest().partitions().isEmpty()) {
        return stateOf(isSound, Objects.requireNonNull(await(configured).get(resource)));
      }
    } catch (UnknownTopicOrPartitionException _) {
      // It has just been deleted, or one broker has yet to hear of it.
    }
    throw new BadInput(TopicPost.aboutAMissingTopic(topic));
  }

  private State stateOf(boolean isSound, Config settings) {
    Leaders leaders = brokers.leaders();
    var partitions = leaders.newest().partitions();
    ConfigEntry policy = settings.get(TopicConfig.CLEANUP_POLICY_CONFIG);
    ConfigEntry inSync = settings.get(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG);
    int needed = inSync == null ? 1 : Integer.parseInt(inSync.value());
    List<Integer> unwritable =
        partitions.entrySet().stream()
            .filter(it -> !it.getValue().takesRecords(needed))
            .map(it -> it.getKey().partition())
            .sorted()
            .toList();
    Trouble trouble =
        !unwritable.isEmpty()
            ? Trouble.UNWRITABLE
            : !leaders.deposed().isEmpty()
                ? Trouble.DEPOSED_LEADER
                : leaders.isSure() ? Trouble.NONE : Trouble.SILENCE;
    return new State(
        new TopicPost.Description(
            topic,
            partitions.values().iterator().next().leadership().topicId().toString(),
            partitions.size(),
            policy != null && policy.value().contains(TopicConfig.CLEANUP_POLICY_COMPACT)),
        isSound,
        new TopicPost.Brokers(trouble, leaders.sumOfEpochs(), leaders.isAnyAway(), 0, 0),
        unwritable.isEmpty()
            ? brokers.doubt()
            : "too few replicas are in sync for producers to write to the partitions "
                + unwritable);
  }

  /** Asks the leaders of the last description. */
  void lookForRemovedRecords(List<RemovedRecords.Search> searches) {
    new RemovedRecords(calls, topic).run(searches);
  }

  /**
   * The {@link #ends}, once they include all that the leaders had appended before this call. Only
   * then do they show that producers could write. Empty if a leader could not say just now.
   *
   * @throws Uncopied if that takes too long
   */
  Optional<Map<Integer, ListOffsetsResultInfo>> copiedEnds(Collection<Integer> partitions)
      throws InterruptedException {
    Map<Integer, Long> appended = new TreeMap<>();
    // Counting only its own sleep, a process that is paused does not blame the brokers.
    for (long sleptMs = 0; ; ) {
      Optional<Map<Integer, Long>> now = logs().ends(partitions);
      if (now.isEmpty()) {
        return Optional.empty();
      }
      // A leader that is replaced cuts its log.
      now.get().forEach((number, end) -> appended.merge(number, end, Math::min));
      Map<Integer, ListOffsetsResultInfo> ends = ends(partitions);
      List<Integer> behind =
          appended.entrySet().stream()
              .filter(it -> Objects.requireNonNull(ends.get(it.getKey())).offset() < it.getValue())
              .map(Map.Entry::getKey)
              .toList();
      if (behind.isEmpty()) {
        return Optional.of(ends);
      } else if (sleptMs > clients().patience().toMillis() / 2) {
        throw new Uncopied(behind);
      }
      long pauseMs = Math.clamp(sleptMs, 2, LONGEST_MS_BETWEEN_LOOKS);
      TimeUnit.MILLISECONDS.sleep(pauseMs);
      sleptMs += pauseMs;
    }
  }

  LeadersLogs logs() {
    return new LeadersLogs(calls, topic);
  }

  /** Past any transaction that is open, so a consumer that has come so far waits for none. */
  Map<Integer, ListOffsetsResultInfo> ends(Collection<Integer> partitions)
      throws InterruptedException {
    return ask(partitions, _ -> OffsetSpec.latest());
  }

  /**
   * Where partitions go on whose offsets are gone: to retention, or because a broker that lacked
   * them became the leader.
   */
  List<Part> afterLosses(Map<Integer, Long> asked, OffsetOutOfRangeException why)
      throws InterruptedException {
    Map<Integer, Long> oldest = offsets(asked.keySet(), OffsetSpec.earliest());
    Map<Integer, Long> ends = offsets(asked.keySet(), OffsetSpec.latest());
    List<Part> parts = new ArrayList<>();
    asked.forEach(
        (number, offset) -> {
          long end = Objects.requireNonNull(ends.get(number));
          if (why instanceof LogTruncationException cut) {
            var divergent = cut.divergentOffsets().get(new TopicPartition(topic, number));
            end = divergent == null ? end : divergent.offset();
          }
          long next = Math.max(Objects.requireNonNull(oldest.get(number)), Math.min(offset, end));
          if (next != offset || why instanceof LogTruncationException) {
            parts.add(Part.leap(number, offset, next, true));
          }
        });
    return parts;
  }

  /** For each partition, its first offset with a later timestamp, or else its end. */
  SortedMap<Integer, Long> firstsAfter(List<Integer> partitions, long timeMs)
      throws InterruptedException {
    // In this order, no message is missed that comes between the questions.
    var firsts = new TreeMap<>(offsets(partitions, OffsetSpec.latest()));
    Map<Integer, Long> later = offsets(partitions, OffsetSpec.forTimestamp(timeMs + 1));
    later.values().removeIf(offset -> offset < 0);
    firsts.putAll(later);
    return firsts;
  }

  Map<Integer, Long> offsets(Collection<Integer> partitions, OffsetSpec spec)
      throws InterruptedException {
    return offsets(partitions, _ -> spec);
  }

  Map<Integer, Long> offsets(Collection<Integer> partitions, Function<Integer, OffsetSpec> spec)
      throws InterruptedException {
    return ask(partitions, spec).entrySet().stream()
        .collect(toMap(Map.Entry::getKey, it -> it.getValue().offset()));
  }

  private Map<Integer, ListOffsetsResultInfo> ask(
      Collection<Integer> partitions, Function<Integer, OffsetSpec> spec)
      throws InterruptedException {
    var questions = partitions.stream().collect(toMap(it -> new TopicPartition(topic, it), spec));
    return await(admin.listOffsets(questions).all()).entrySet().stream()
        .collect(toMap(it -> it.getKey().partition(), Map.Entry::getValue));
  }

  @Override
  public void close() {
    calls.close();
    admin.close(Clients.TIME_TO_CLOSE);
    brokers.close();
  }
}
