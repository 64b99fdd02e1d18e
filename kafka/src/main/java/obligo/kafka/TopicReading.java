package obligo.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import obligo.sources.settings.Source;
import obligo.sources.topics.ReadMessages;
import obligo.sources.topics.TopicPosition;
import obligo.sources.topics.TopicPost;
import obligo.sources.topics.TopicPost.Part;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A consumer, and what it has fetched. It makes the post that should follow each position. */
final class TopicReading implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TopicReading.class);
  private static final long POST_BYTES = 3 << 20;
  private static final long BUFFER_BYTES = 8 << 20;

  private static final long LEAST_BYTES_OF_ALL_BUFFERS = 32 << 20;
  private static final long USUAL_BYTES_OF_A_SHARE = 64 << 10;
  private static final int MOST_SHARES_IN_A_BUFFER = 3;
  private static final int POSTS_OF_A_REHEARSAL = 10;
  private static final Duration POLL = Duration.ofMillis(50);

  /** A post costs the node a sync, so a few messages wait this long for more. */
  private static final long LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A partition that waits is offered again this often, since its flaw may have been mended. */
  private static final long OFFER_AGAIN_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** By older ends, a partition could seem to be read while another brings much newer messages. */
  private static final long ENDS_ARE_OLD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** {@code ends} is empty unless the leader of every partition has just answered. */
  private record Fetched(List<Part> parts, List<Long> ends) {
    static final Fetched NOTHING = new Fetched(List.of(), List.of());
  }

  private final Clients clients;
  private final String topic;
  private final boolean cutsIdle;
  private final TopicFacts facts;
  private final BrokerWatch watch;
  private final FirstOffsets firstOffsets;
  private final RationedValues values = new RationedValues();
  private final Consumer<byte[], byte[]> consumer;
  private final Map<Integer, PartitionBuffer> buffers = new TreeMap<>();

  /** How many the consumer has made. A broker that was replaced is reached only by a new one. */
  private final Metric connections;

  private Object knownConnections = 0.0;

  /** Whether the brokers were seen to hold what was read, since the last connection was made. */
  private boolean isChecked;

  private String id = "";
  private boolean isCompacted;
  private long postedNanos = System.nanoTime();
  private long offeredAllNanos = System.nanoTime();
  private boolean isSpent;

  TopicReading(Clients anywhere, Source source, long beginningMs, BrokerWatch watch)
      throws InterruptedException {
    this.watch = watch;
    topic = anywhere.topic().name();
    cutsIdle = source.requireKafka().cutsIdle();
    facts = new TopicFacts(anywhere);
    clients = facts.clients();
    try {
      consumer = clients.consumer(values);
    } catch (RuntimeException e) {
      facts.close();
      throw e;
    }
    connections =
        consumer.metrics().values().stream()
            .filter(it -> it.metricName().name().equals("connection-creation-total"))
            .findAny()
            .orElseThrow();
    firstOffsets = new FirstOffsets(clients, facts, source, beginningMs);
  }

  TopicPost next(TopicPosition saved, String problem) throws InterruptedException {
    List<Integer> unbegun = new ArrayList<>();
    for (int number = 0; number < saved.partitions().size(); number++) {
      if (saved.partitions().get(number).offset() == TopicPost.NO_OFFSET) {
        unbegun.add(number);
      }
    }
    Fetched fetched;
    if (isCompacted) {
      TimeUnit.NANOSECONDS.sleep(OFFER_AGAIN_NANOS);
      fetched = Fetched.NOTHING;
    } else if (!saved.id().equals(id) || id.isEmpty()) {
      fetched = Fetched.NOTHING;
    } else if (!unbegun.isEmpty()) {
      fetched = new Fetched(firstOffsets.of(id, unbegun), List.of());
    } else {
      fetched = fetch(saved);
    }
    // This comes last, so that it knows every partition that was written to before those messages,
    // and any setting under which some were removed from among them.
    TopicFacts.State state = facts.describe();
    TopicPost.Description now = state.topic();
    isCompacted = now.isCompacted();
    if (!state.isSound()) {
      // A deposed leader's old end would pass for an idle partition's, or for a loss.
      fetched = Fetched.NOTHING;
      now = new TopicPost.Description(topic, "", 0, false);
    } else if (!now.id().equals(id)) {
      id = now.id();
      forgetWhatIsFetched();
      connect(now.partitions());
      fetched = Fetched.NOTHING;
    }
    fetched.parts.stream().filter(Part::followsLoss).forEach(this::logLoss);
    int partitions =
        Math.max(now.partitions(), now.id().equals(saved.id()) ? saved.partitions().size() : 0);
    boolean isWritable = state.brokers().trouble() != TopicPost.Trouble.UNWRITABLE;
    return new TopicPost(
        state.problem().isEmpty() ? problem : state.problem(),
        saved.id(),
        new TopicPost.Description(topic, now.id(), partitions, isCompacted),
        state.brokers(),
        !fetched.ends.isEmpty() && isWritable ? saved.nowMs() : 0,
        watch.watchedForMs(),
        firstOffsets.keptFromMs(),
        fetched.ends,
        fetched.parts);
  }

  /** Reads the topic's end for nobody, so that a takeover need not wait for classes to load. */
  void rehearse() throws InterruptedException {
    int partitions = next(new TopicPosition(0, "", List.of()), "").topic().partitions();
    List<TopicPosition.Partition> ends =
        facts
            .firstsAfter(
                IntStream.range(0, partitions).boxed().toList(), System.currentTimeMillis())
            .values()
            .stream()
            .map(
                end ->
                    new TopicPosition.Partition(
                        end, TopicPost.NO_LEADER_EPOCH, ReadMessages.unknownBefore(end), false, 0))
            .toList();
    for (int post = 0; post < POSTS_OF_A_REHEARSAL; post++) {
      var _ = next(new TopicPosition(0, id, ends), "").toBytes();
    }
  }

  private Fetched fetch(TopicPosition saved) throws InterruptedException {
    follow(saved);
    boolean offersAll = System.nanoTime() - offeredAllNanos > OFFER_AGAIN_NANOS;
    offeredAllNanos = offersAll ? System.nanoTime() : offeredAllNanos;
    List<Integer> wanted = new ArrayList<>(buffers.keySet());
    wanted.removeIf(number -> saved.partitions().get(number).waits() && !offersAll);
    wanted.sort(slowestFirst(saved));
    if (!hasMuch(wanted)) {
      TimeUnit.NANOSECONDS.sleep(postedNanos + LINGER_NANOS - System.nanoTime());
    }
    postedNanos = System.nanoTime();
    var copied = facts.copiedEnds(buffers.keySet());
    if (copied.isEmpty()) {
      return Fetched.NOTHING;
    }
    Map<Integer, ListOffsetsResultInfo> ends = new TreeMap<>(copied.get());
    List<Part> parts = nextParts(saved, wanted, ends);
    return new Fetched(parts, ends.values().stream().map(ListOffsetsResultInfo::offset).toList());
  }

  /** It renews {@code ends} if they have grown old, as in a pause. */
  private List<Part> nextParts(
      TopicPosition saved, List<Integer> wanted, Map<Integer, ListOffsetsResultInfo> ends)
      throws InterruptedException {
    List<Part> losses = setBack(saved, ends);
    try {
      poll(makeRoom(saved, wanted, ends));
    } catch (OffsetOutOfRangeException gone) {
      losses = losses.isEmpty() ? losses(gone, saved) : losses;
    }
    if (System.nanoTime() - postedNanos > ENDS_ARE_OLD_NANOS) {
      ends.putAll(facts.ends(ends.keySet()));
    }
    var replaced = new ReplacedMessages(clients, facts, saved);
    if (hasConnected()) {
      forgetWhatIsFetched();
    } else if (!isChecked && losses.isEmpty()) {
      losses = replaced.losses();
      isChecked = losses.isEmpty();
    }
    if (!losses.isEmpty()) {
      losses.forEach(it -> buffers.remove(it.partition()));
      return replaced.backToTheUnread(losses);
    }
    return isChecked ? partsOf(saved, wanted, ends) : List.of();
  }

  /** Else the first fetches would be dropped, for the connections that they make. */
  private void connect(int partitions) {
    var _ = consumer.endOffsets(partitionsUpTo(partitions));
    knownConnections = connections.metricValue();
  }

  private List<TopicPartition> partitionsUpTo(int count) {
    return IntStream.range(0, count).mapToObj(number -> new TopicPartition(topic, number)).toList();
  }

  private boolean hasConnected() {
    Object before = knownConnections;
    knownConnections = connections.metricValue();
    return !knownConnections.equals(before);
  }

  private void forgetWhatIsFetched() {
    buffers.clear();
    consumer.unsubscribe();
    isChecked = false;
  }

  private void logLoss(Part it) {
    LOG.warn(
        "{}-{} has lost offset {}. It goes on at {}, after a gap",
        topic,
        it.partition(),
        it.from(),
        it.next());
  }

  /**
   * The losses of partitions whose leader is older than what was read, as after a restore of the
   * brokers. The consumer would wait for a newer one for ever.
   */
  private List<Part> setBack(TopicPosition saved, Map<Integer, ListOffsetsResultInfo> ends) {
    List<Part> losses = new ArrayList<>();
    ends.forEach(
        (number, end) -> {
          TopicPosition.Partition at = saved.partitions().get(number);
          if (end.leaderEpoch().filter(epoch -> epoch < at.leaderEpoch()).isPresent()) {
            losses.add(Part.leap(number, at.offset(), at.offset(), true));
          }
        });
    isSpent |= !losses.isEmpty();
    return losses;
  }

  /**
   * Whether another reading must follow, since this one's consumer knows of leaders that are gone.
   */
  boolean isSpent() {
    return isSpent;
  }

  private boolean hasMuch(List<Integer> partitions) {
    return bufferedBytes(partitions) > POST_BYTES / 4;
  }

  long bufferedBytes(Collection<Integer> partitions) {
    return partitions.stream()
        .filter(buffers::containsKey)
        .mapToLong(number -> buffer(number).bytes())
        .sum();
  }

  private static Comparator<Integer> slowestFirst(TopicPosition saved) {
    return Comparator.comparing((Integer number) -> saved.partitions().get(number).waits())
        .thenComparingLong(number -> saved.partitions().get(number).reachedMs());
  }

  /**
   * Partitions that are ahead must not keep out the messages that they wait for. Returns those to
   * fetch for.
   */
  private List<Integer> makeRoom(
      TopicPosition saved, List<Integer> wanted, Map<Integer, ListOffsetsResultInfo> ends) {
    Optional<Integer> slowest =
        wanted.stream().filter(it -> buffer(it).hasNews() || !isFetched(it, ends)).findFirst();
    long excess = bufferedBytes(buffers.keySet()) - mostBytes();
    if (excess < 0 || slowest.filter(it -> !buffer(it).hasNews()).isEmpty()) {
      return wanted;
    }
    for (int number : buffers.keySet().stream().sorted(slowestFirst(saved).reversed()).toList()) {
      if (excess + POST_BYTES > 0 && buffer(number).bytes() > 0) {
        excess -= buffer(number).bytes();
        seek(number, saved.partitions().get(number));
      }
    }
    return List.of(slowest.orElseThrow());
  }

  private boolean isFetched(int partition, Map<Integer, ListOffsetsResultInfo> ends) {
    return buffer(partition).position().offset() >= endOf(partition, ends);
  }

  private static long endOf(int partition, Map<Integer, ListOffsetsResultInfo> ends) {
    return Objects.requireNonNull(ends.get(partition)).offset();
  }

  /** Of all buffers together, since each may exceed its share by a large message. */
  private long mostBytes() {
    long ofTheirShares =
        POST_BYTES + MOST_SHARES_IN_A_BUFFER * USUAL_BYTES_OF_A_SHARE * buffers.size();
    return Math.max(
        LEAST_BYTES_OF_ALL_BUFFERS, Math.min(ofTheirShares, Runtime.getRuntime().maxMemory() / 8));
  }

  private void follow(TopicPosition saved) {
    if (buffers.size() != saved.partitions().size()) {
      buffers.clear();
      consumer.assign(partitionsUpTo(saved.partitions().size()));
    }
    for (int number = 0; number < saved.partitions().size(); number++) {
      TopicPosition.Partition at = saved.partitions().get(number);
      PartitionBuffer buffer = buffers.get(number);
      if (buffer == null || !buffer.dropBefore(at.offset())) {
        // The node may have looked ahead, and passed over a loss that it has yet to save.
        isChecked = false;
        seek(number, at);
      }
    }
  }

  private void seek(int partition, TopicPosition.Partition at) {
    buffers.put(partition, new PartitionBuffer(partition, at.offset(), at.leaderEpoch()));
    consumer.seek(new TopicPartition(topic, partition), buffer(partition).position());
  }

  /** What is fetched for a partition stays packed in the consumer while that is paused. */
  private void poll(List<Integer> wanted) {
    Duration wait =
        wanted.stream().anyMatch(number -> buffer(number).hasNews()) ? Duration.ZERO : POLL;
    long share =
        Math.min(
            Math.max(USUAL_BYTES_OF_A_SHARE, BUFFER_BYTES / buffers.size()),
            mostBytes() / MOST_SHARES_IN_A_BUFFER / buffers.size());
    Collection<TopicPartition> grown =
        wanted.stream().map(number -> new TopicPartition(topic, number)).toList();
    consumer.pause(consumer.assignment());
    consumer.resume(grown);
    for (int count = -1; count != 0 && bufferedBytes(buffers.keySet()) < mostBytes(); ) {
      consumer.pause(
          grown.stream().filter(it -> !buffer(it.partition()).takesMore(share)).toList());
      values.renew();
      var records = consumer.poll(count < 0 ? wait : Duration.ZERO);
      records.nextOffsets().forEach((of, next) -> keep(of, records.records(of), next, share));
      grown = records.partitions();
      count = records.count();
    }
  }

  /** Messages that would take a buffer far beyond its share are fetched again later. */
  private void keep(
      TopicPartition partition,
      List<ConsumerRecord<byte[], byte[]>> messages,
      OffsetAndMetadata next,
      long share) {
    PartitionBuffer buffer = buffer(partition.partition());
    for (ConsumerRecord<byte[], byte[]> it : messages) {
      if (buffer.bytes() > buffer.shareOfAtLeast(share) + (MOST_SHARES_IN_A_BUFFER - 1) * share) {
        consumer.seek(partition, buffer.position());
        return;
      }
      buffer.add(PartitionBuffer.messageOf(it));
    }
    buffer.reached(next.offset(), next.leaderEpoch().orElse(TopicPost.NO_LEADER_EPOCH));
  }

  /** A partition whose buffer has messages from before its loss sends those first. */
  private List<Part> losses(OffsetOutOfRangeException gone, TopicPosition saved)
      throws InterruptedException {
    Map<Integer, Long> asked = new HashMap<>();
    gone.offsetOutOfRangePartitions().forEach((of, offset) -> asked.put(of.partition(), offset));
    asked.keySet().forEach(number -> buffer(number).noteLossAhead());
    asked.entrySet().removeIf(it -> saved.partitions().get(it.getKey()).offset() != it.getValue());
    return facts.afterLosses(asked, gone);
  }

  /**
   * The node waits for a partition that has more to read and no part, so the room is shared among
   * all. Where large messages leave none for some, the slowest come first.
   */
  private List<Part> partsOf(
      TopicPosition saved, List<Integer> wanted, Map<Integer, ListOffsetsResultInfo> ends) {
    long endedAtMs = cutsIdle ? saved.nowMs() : 0;
    wanted.removeIf(it -> !buffer(it).hasNews() && !(cutsIdle && isFetched(it, ends)));
    searchTheHoles(wanted);
    long least = POST_BYTES / 2 / Math.max(1, wanted.size());
    ToLongFunction<Integer> demand =
        it -> Math.min(buffer(it).bytes(), buffer(it).shareOfAtLeast(least));
    long allDemands = Math.max(POST_BYTES, wanted.stream().mapToLong(demand).sum());
    long room = POST_BYTES;
    List<Part> parts = new ArrayList<>();
    for (int number : wanted) {
      long most = demand.applyAsLong(number) * POST_BYTES / allDemands;
      Part part = buffer(number).part(most, endOf(number, ends), endedAtMs);
      long bytes = part.messages().stream().mapToLong(PartitionBuffer::bytesOf).sum();
      // Beside others, one large message could make a post that the node refuses.
      if (bytes == 0 || bytes <= room || room == POST_BYTES) {
        parts.add(part);
        room -= bytes;
      }
    }
    return parts;
  }

  /** Takes out the partitions whose holes cannot be explained just now. */
  private void searchTheHoles(List<Integer> wanted) {
    List<RemovedRecords.Search> searches =
        wanted.stream().flatMap(it -> buffer(it).searchOfItsHoles().stream()).toList();
    facts.lookForRemovedRecords(searches);
    for (RemovedRecords.Search search : searches) {
      if (search.hasFoundSome()) {
        LOG.warn("{}-{} was compacted. All that is unsealed is a gap", topic, search.partition());
      }
      if (search.isOver()) {
        buffer(search.partition()).noteSearch(search.hasFoundSome());
      } else {
        wanted.remove(Integer.valueOf(search.partition()));
      }
    }
  }

  private PartitionBuffer buffer(int partition) {
    return Objects.requireNonNull(buffers.get(partition));
  }

  @Override
  public void close() {
    facts.close();
    consumer.close(CloseOptions.timeout(Clients.TIME_TO_CLOSE));
  }
}
