package obligo.sources;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import obligo.model.BadInput;

/**
 * The records of a part's messages, as far as they can be read.
 *
 * @param records one for each of the first messages
 * @param flaw what is wrong with the message after those, if there is one
 */
public record TopicRecords(TopicPost.Part part, List<SourceRecord> records, Optional<String> flaw) {
  /** {@code memory} is told of the heap that they take, and may throw. */
  public static TopicRecords read(
      TopicPost.Part part, RecordJson json, long nowMs, LongConsumer memory) {
    List<SourceRecord> records = new ArrayList<>(part.messages().size());
    long bytes = 0;
    Optional<String> flaw = Optional.empty();
    try {
      for (TopicPost.Message message : part.messages()) {
        records.add(json.read(message, nowMs));
        bytes += RecordJson.heapOf(records.getLast());
      }
    } catch (BadInput e) {
      flaw = Optional.of(String.valueOf(e.getMessage()));
    }
    memory.accept(bytes);
    return new TopicRecords(part, records, flaw);
  }

  /** Where the partition goes on once so many of the records are saved. */
  long offsetAfter(int count) {
    return count < part.messages().size() ? part.messages().get(count).offset() : part.next();
  }
}
