package obligo.sources;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import obligo.formats.NotDeclared;
import obligo.model.BadInput;

/**
 * The records of a part's messages, as far as they can be read.
 *
 * @param records one for each of the first messages
 * @param flaw what is wrong with the message after those, if there is one
 * @param namesAnUnknownNode whether that is the flaw, which it may be only here
 */
public record TopicRecords(
    TopicPost.Part part,
    List<SourceRecord> records,
    Optional<String> flaw,
    boolean namesAnUnknownNode,
    RecordJson json,
    long readMs) {
  /** {@code memory} is told of the heap that they take, and may throw. */
  public static TopicRecords read(
      TopicPost.Part part, RecordJson json, long nowMs, LongConsumer memory) {
    List<SourceRecord> records = new ArrayList<>(part.messages().size());
    long bytes = 0;
    Optional<String> flaw = Optional.empty();
    boolean namesAnUnknownNode = false;
    try {
      for (TopicPost.Message message : part.messages()) {
        records.add(recordOf(message, json, nowMs));
        bytes += RecordJson.heapOf(records.getLast());
      }
    } catch (BadInput e) {
      flaw = Optional.of(String.valueOf(e.getMessage()));
      namesAnUnknownNode = e instanceof NotDeclared;
    }
    memory.accept(bytes);
    return new TopicRecords(part, records, flaw, namesAnUnknownNode, json, nowMs);
  }

  private static SourceRecord recordOf(TopicPost.Message message, RecordJson json, long nowMs) {
    if (message.isTooLarge()) {
      throw new BadInput(
          "a message may have at most %d MiB".formatted(TopicPost.MOST_BYTES_OF_A_VALUE >> 20));
    }
    return json.read(message, nowMs);
  }

  /** That of any message, also beyond a flaw. A message with a flaw has no event and no time. */
  SourceRecord recordOrNothing(int index) {
    try {
      return index < records.size()
          ? records.get(index)
          : recordOf(part.messages().get(index), json, readMs);
    } catch (BadInput _) {
      // Its partition will halt there, and say why.
      return SourceRecord.nothingAt(SourceRecord.NO_TIME);
    }
  }

  /** Where the partition goes on once so many of the records are saved. */
  long offsetAfter(int count) {
    return count < part.messages().size() ? part.messages().get(count).offset() : part.next();
  }

  /** The leader epoch that goes with {@link #offsetAfter}. */
  int leaderEpochAfter(int count) {
    return count < part.messages().size()
        ? part.messages().get(count).leaderEpoch()
        : part.leaderEpoch();
  }
}
