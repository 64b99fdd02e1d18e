package obligo.kafka;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import obligo.model.BadInput;
import obligo.sources.records.MessageTimes;
import obligo.sources.settings.Source;
import obligo.sources.topics.OffsetsAtBirth;
import obligo.sources.topics.ReadMessages;
import obligo.sources.topics.TopicPost;
import obligo.sources.topics.TopicPost.Part;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import tools.jackson.core.JsonPointer;

/**
 * Finds where a cluster begins in partitions that it has never read. Kafka's index of timestamps
 * gives a first guess. A timestamp may be far older than the time in its message, so the messages
 * before the guess are read too, backwards, until a long run of them is old by both.
 */
final class FirstOffsets {
  private static final long OFFSETS_OF_A_RUN = 1000;

  /** The other partitions follow in later posts, so that the node hears from its reader. */
  private static final Duration LONGEST_SEARCH = Duration.ofSeconds(2);

  private final Clients clients;
  private final TopicFacts facts;
  private final Source source;
  private final long beginningMs;

  /** No event of the cluster's lies before a message that is older than this. */
  private final long oldBeforeMs;

  private long keptFromMs;

  FirstOffsets(Clients clients, TopicFacts facts, Source source, long beginningMs) {
    this.clients = clients;
    this.facts = facts;
    this.source = source;
    this.beginningMs = beginningMs;
    oldBeforeMs = ReadMessages.olderThanTheCluster(source, beginningMs).newestMs() + 1;
  }

  /** For some of the partitions, a part without messages that says where it begins. */
  List<Part> of(String topicId, List<Integer> partitions) throws InterruptedException {
    OffsetsAtBirth birth = offsetsAtBirth();
    Map<Integer, Long> guesses = facts.firstsAfter(partitions, oldBeforeMs - 1);
    Map<Integer, Long> oldest = facts.offsets(partitions, OffsetSpec.earliest());
    long beganNanos = System.nanoTime();
    List<Part> parts = new ArrayList<>();
    try (var consumer = clients.searcher(IsolationLevel.READ_UNCOMMITTED)) {
      for (int number : partitions) {
        long guess = Objects.requireNonNull(guesses.get(number));
        long kept = Objects.requireNonNull(oldest.get(number));
        long start = searchBack(consumer, number, kept, guess);
        // With no old message left before the start, only the birth shows the deleted ones old.
        boolean followsLoss = kept > birth.oldBefore(topicId, number) && start <= kept;
        long unknownFrom = Math.max(kept, birth.oldBefore(topicId, number));
        var before =
            new RemovedRecords.Search(
                number, Math.max(unknownFrom, start - OFFSETS_OF_A_RUN), start, _ -> true, 0);
        facts.lookForRemovedRecords(List.of(before));
        if (kept > 0 && start <= kept) {
          keptFromMs = birth.askedMs();
        }
        if (before.isOver()) {
          parts.add(
              Part.leap(number, TopicPost.NO_OFFSET, start, followsLoss || before.hasFoundSome()));
        }
        if (System.nanoTime() - beganNanos > LONGEST_SEARCH.toNanos()) {
          break;
        }
      }
    }
    return parts;
  }

  /** See {@link TopicPost#keptFromMs}. */
  long keptFromMs() {
    return keptFromMs;
  }

  private OffsetsAtBirth offsetsAtBirth() {
    try {
      OffsetsAtBirth birth = OffsetsAtBirth.in(clients.folder());
      return birth.askedMs() < beginningMs + source.times().epochMs()
          ? birth
          : OffsetsAtBirth.UNKNOWN;
    } catch (IOException | BadInput e) {
      throw new BadInput(
          "%s cannot be read. Copy it from another machine, or delete it, which may leave a gap"
              .formatted(clients.folder().resolve(OffsetsAtBirth.FILE)),
          e);
    }
  }

  private long searchBack(Consumer<byte[], byte[]> consumer, int number, long kept, long guess) {
    JsonPointer pointer = source.shape().time();
    if (pointer == null) {
      return guess;
    }
    var times = new MessageTimes(pointer, source.shape());
    var partition = new TopicPartition(clients.topic().name(), number);
    var start = new AtomicLong(guess);
    for (long readFrom = guess; readFrom > Math.max(kept, start.get() - OFFSETS_OF_A_RUN); ) {
      long end = readFrom;
      readFrom = Math.max(kept, end - Math.max(OFFSETS_OF_A_RUN, guess - end));
      new OffsetRange(partition, readFrom, end)
          .read(
              consumer,
              message -> {
                if (message.offset() < start.get()
                    && times.isAtOrAfter(message.value(), oldBeforeMs)) {
                  start.set(message.offset());
                }
              });
    }
    return start.get();
  }
}
