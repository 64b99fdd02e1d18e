package obligo.sources.topics;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import obligo.formats.NotDeclared;
import obligo.model.BadInput;
import obligo.sources.records.RecordJson;
import obligo.sources.records.SourceRecord;

/**
 * The records of a part's messages, as far as they can be read.
 *
 * @param records one for each of the first messages, which has the time of all that it gives
 * @param given all that each of those messages gives
 * @param flaw what is wrong with the message after those, if there is one
 * @param namesAnUnknownNode whether that is the flaw, which it may be only here
 */
public record TopicRecords(
    TopicPost.Part part,
    List<SourceRecord> records,
    List<List<SourceRecord>> given,
    Optional<String> flaw,
    boolean namesAnUnknownNode,
    RecordJson json,
    long readMs) {
  /** Once small messages have given events of so many times their size, the rest must wait. */
  private static final long MOST_GROWTH = 32;

  /** {@code memory} is told of the heap that they take, and may throw. */
  public static TopicRecords read(
      TopicPost.Part part, RecordJson json, long nowMs, LongConsumer memory) {
    List<List<SourceRecord>> given = new ArrayList<>(part.messages().size());
    long mostBytes = MOST_GROWTH * part.messages().stream().mapToLong(TopicRecords::sizeOf).sum();
    long bytes = 0;
    Optional<String> flaw = Optional.empty();
    boolean namesAnUnknownNode = false;
    try {
      for (int i = 0; i < part.messages().size() && (i < 2 || bytes < mostBytes); i++) {
        given.add(named(json.read(part.messages().get(i), nowMs), part, i));
        for (SourceRecord record : given.getLast()) {
          bytes += RecordJson.heapOf(record);
        }
      }
    } catch (BadInput e) {
      flaw = Optional.of(String.valueOf(e.getMessage()));
      namesAnUnknownNode = e instanceof NotDeclared;
    }
    memory.accept(bytes);
    List<SourceRecord> records = given.stream().map(List::getFirst).toList();
    return new TopicRecords(part, records, given, flaw, namesAnUnknownNode, json, nowMs);
  }

  /** A bad record says which message it was. */
  private static List<SourceRecord> named(
      List<SourceRecord> given, TopicPost.Part part, int index) {
    SourceRecord first = given.getFirst();
    if (first.flaw() == null) {
      return given;
    }
    String flaw =
        "partition %d, offset %d: %s"
            .formatted(part.partition(), part.messages().get(index).offset(), first.flaw());
    return List.of(SourceRecord.bad(flaw, first.timeNs(), first.id(), first.node()));
  }

  private static long sizeOf(TopicPost.Message message) {
    byte[] value = message.value();
    return 64L + (value == null ? 0 : value.length);
  }

  /** Whether good messages follow its records, for which there was no room. */
  boolean isCutShort() {
    return flaw.isEmpty() && records.size() < part.messages().size();
  }

  /** What any message gives, also beyond a flaw. One with a flaw has no event and no time. */
  List<SourceRecord> givenOrNothing(int index) {
    try {
      return index < given.size()
          ? given.get(index)
          : json.read(part.messages().get(index), readMs);
    } catch (BadInput _) {
      // Its partition will halt there, and say why.
      return List.of(SourceRecord.nothingAt(SourceRecord.NO_TIME));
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
