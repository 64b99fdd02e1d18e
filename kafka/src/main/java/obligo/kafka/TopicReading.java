package obligo.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import obligo.sources.Source;
import obligo.sources.TopicPosition;
import obligo.sources.TopicPost;
import obligo.sources.TopicPost.Part;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;

/** A consumer, and what it has fetched. It makes the post that should follow each position. */
final class TopicReading implements AutoCloseable {
  private static final long POST_BYTES = 3 << 20;
  private static final long BUFFER_BYTES = 8 << 20;
  private static final long LEAST_BYTES_OF_A_PART = 64 << 10;
  private static final Duration POLL = Duration.ofMillis(50);

  /** A post costs the node a sync, so a few messages wait this long for more. */
  private static final long LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A partition that waits is offered again this often, since its flaw may have been mended. */
  private static final long OFFER_AGAIN_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final String topic;
  private final boolean cutsIdle;
  private final TopicFacts facts;
  private final Consumer<byte[], byte[]> consumer;
  private final Map<Integer, PartitionBuffer> buffers = new TreeMap<>();
  private String id = "";
  private long postedNanos = System.nanoTime();
  private long offeredAllNanos = System.nanoTime();
  private int turn;

  TopicReading(Clients clients, Source source, long beginningMs) {
    topic = clients.topic().name();
    cutsIdle = Objects.requireNonNull(source.kafka()).cutsIdle();
    consumer = clients.consumer();
    try {
      facts = new TopicFacts(clients, source, beginningMs);
    } catch (RuntimeException e) {
      consumer.close();
      throw e;
    }
  }

  TopicPost next(TopicPosition saved, String problem) throws InterruptedException {
    List<Integer> unbegun = new ArrayList<>();
    for (int number = 0; number < saved.partitions().size(); number++) {
      if (saved.partitions().get(number).offset() == TopicPost.NO_OFFSET) {
        unbegun.add(number);
      }
    }
    List<Part> parts;
    if (!saved.id().equals(id) || id.isEmpty()) {
      parts = List.of();
    } else if (!unbegun.isEmpty()) {
      parts = facts.beginnings(unbegun);
    } else {
      parts = fetch(saved);
    }
    // This comes last, so that it knows every partition that was written to before those messages.
    TopicFacts.Description now = facts.describe();
    if (!now.id().equals(id)) {
      id = now.id();
      buffers.clear();
      consumer.unsubscribe();
      parts = List.of();
    }
    int partitions =
        Math.max(now.partitions(), id.equals(saved.id()) ? saved.partitions().size() : 0);
    return new TopicPost(problem, saved.id(), id, partitions, parts);
  }

  private List<Part> fetch(TopicPosition saved) throws InterruptedException {
    follow(saved);
    boolean offersAll = System.nanoTime() - offeredAllNanos > OFFER_AGAIN_NANOS;
    offeredAllNanos = offersAll ? System.nanoTime() : offeredAllNanos;
    List<Integer> wanted = new ArrayList<>(buffers.keySet());
    wanted.removeIf(number -> saved.partitions().get(number).waits() && !offersAll);
    if (!hasMuch(wanted)) {
      TimeUnit.NANOSECONDS.sleep(postedNanos + LINGER_NANOS - System.nanoTime());
    }
    postedNanos = System.nanoTime();
    Map<Integer, Long> ends = cutsIdle ? facts.ends(buffers.keySet()) : Map.of();
    try {
      poll(wanted.stream().anyMatch(number -> buffer(number).hasNews()) ? Duration.ZERO : POLL);
    } catch (OffsetOutOfRangeException gone) {
      List<Part> losses = losses(gone, saved);
      if (!losses.isEmpty()) {
        return losses;
      }
    }
    return partsOf(wanted, ends, saved.nowMs());
  }

  private boolean hasMuch(List<Integer> partitions) {
    return partitions.stream().mapToLong(number -> buffer(number).bytes()).sum() > POST_BYTES / 4;
  }

  private void follow(TopicPosition saved) {
    if (buffers.size() != saved.partitions().size()) {
      buffers.clear();
      List<TopicPartition> all = new ArrayList<>();
      for (int number = 0; number < saved.partitions().size(); number++) {
        all.add(new TopicPartition(topic, number));
      }
      consumer.assign(all);
    }
    for (int number = 0; number < saved.partitions().size(); number++) {
      long offset = saved.partitions().get(number).offset();
      PartitionBuffer buffer = buffers.get(number);
      if (buffer == null || !buffer.dropBefore(offset)) {
        buffers.put(number, new PartitionBuffer(number, offset));
        consumer.seek(new TopicPartition(topic, number), offset);
      }
    }
  }

  private void poll(Duration wait) {
    long share = Math.max(LEAST_BYTES_OF_A_PART, BUFFER_BYTES / buffers.size());
    for (int count = -1; count != 0; ) {
      List<TopicPartition> full = new ArrayList<>(consumer.assignment());
      consumer.resume(full);
      full.removeIf(it -> buffer(it.partition()).takesMore(share));
      consumer.pause(full);
      var records = consumer.poll(count < 0 ? wait : Duration.ZERO);
      records.forEach(
          it ->
              buffer(it.partition())
                  .add(new TopicPost.Message(it.offset(), it.timestamp(), it.value())));
      records.nextOffsets().forEach((of, next) -> buffer(of.partition()).reached(next.offset()));
      count = records.count();
    }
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

  private List<Part> partsOf(List<Integer> wanted, Map<Integer, Long> ends, long endedAtMs) {
    wanted.removeIf(number -> !cutsIdle && !buffer(number).hasNews());
    Collections.rotate(wanted, turn++);
    long share = Math.max(LEAST_BYTES_OF_A_PART, POST_BYTES / Math.max(1, wanted.size()));
    long room = POST_BYTES;
    wanted.sort(Comparator.comparing(number -> buffer(number).bytes() > share));
    List<Part> parts = new ArrayList<>();
    for (int i = 0; i < wanted.size() && room > 0; i++) {
      int number = wanted.get(i);
      long most = Math.max(LEAST_BYTES_OF_A_PART, room / (wanted.size() - i));
      parts.add(buffer(number).part(most, ends.getOrDefault(number, Long.MAX_VALUE), endedAtMs));
      room -= parts.getLast().messages().stream().mapToLong(PartitionBuffer::bytesOf).sum();
    }
    return parts;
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
