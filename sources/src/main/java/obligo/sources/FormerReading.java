package obligo.sources;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import obligo.model.BadInput;

/**
 * Reads a topic's messages from before a change of its source by the settings of their time. A node
 * comes to such messages if it had a backlog at the change, and after a restore or a lost site.
 *
 * <p>Producers send records that fit both settings while the change is made, so its exact moment
 * does not matter. But one that lags may send old records in the new form afterwards.
 *
 * @param json reads by the settings before the change, and by earlier ones in turn
 * @param untilMs when the change was made
 */
record FormerReading(RecordJson json, Source.Shape shape, long untilMs) {
  private static final String UNCLEAR =
      "it is from before a change of the source, and only the later settings make an event of it";

  /** What a message gives, where {@code later} reads it by the settings after the change. */
  List<SourceRecord> read(
      TopicPost.Message message, Supplier<List<SourceRecord>> later, long nowMs) {
    List<SourceRecord> byLater;
    try {
      byLater = later.get();
    } catch (BadInput flaw) {
      List<SourceRecord> byFormer = goodAndOfItsTime(message, nowMs);
      if (byFormer.isEmpty()) {
        throw flaw;
      }
      return byFormer;
    }
    SourceRecord first = byLater.getFirst();
    if (first.flaw() == null && timeMs(first, message) >= untilMs) {
      return byLater;
    }
    List<SourceRecord> byFormer = goodAndOfItsTime(message, nowMs);
    return byFormer.isEmpty() ? byLater : choose(byFormer, byLater, message);
  }

  private List<SourceRecord> choose(
      List<SourceRecord> byFormer, List<SourceRecord> byLater, TopicPost.Message message) {
    SourceRecord first = byLater.getFirst();
    if (first.flaw() != null || !first.matters()) {
      return byFormer;
    } else if (message.timestampMs() >= untilMs) {
      return byLater;
    } else if (byFormer.getFirst().matters() || byLater.stream().noneMatch(this::hadItsType)) {
      // No rule reads a type that the change has brought from before its Widenings.
      return byFormer;
    }
    // It was passed over in its time, or its producer lags and gives Kafka the records' own times.
    List<SourceRecord> withAGap = new ArrayList<>(byLater);
    withAGap.add(SourceRecord.bad(UNCLEAR, first.timeNs(), null, first.node()));
    return withAGap;
  }

  private boolean hadItsType(SourceRecord record) {
    return !shape.isMapped()
        || record.restates()
        || shape.events().stream().anyMatch(entry -> entry.type().equals(record.type()));
  }

  /** Empty unless the former settings can read it, and find that it is from before the change. */
  private List<SourceRecord> goodAndOfItsTime(TopicPost.Message message, long nowMs) {
    try {
      List<SourceRecord> records = json.read(message, nowMs);
      SourceRecord first = records.getFirst();
      return first.flaw() == null && timeMs(first, message) < untilMs ? records : List.of();
    } catch (BadInput _) {
      // The later settings decide then. They may have been applied to mend just this.
      return List.of();
    }
  }

  private static long timeMs(SourceRecord record, TopicPost.Message message) {
    return record.timeNs() == SourceRecord.NO_TIME ? message.timestampMs() : record.timeMs();
  }
}
