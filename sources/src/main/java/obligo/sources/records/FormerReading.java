package obligo.sources.records;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import obligo.formats.JsonLines;
import obligo.model.BadInput;
import obligo.sources.settings.EventMapping;
import obligo.sources.settings.Source;
import obligo.sources.topics.TopicPost;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonPointer;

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
record FormerReading(RecordJson json, RecordMaker maker, long untilMs) {
  private static final String UNCLEAR =
      "it is from before a change of the source, and the two settings read it differently";

  /** What a message gives, where {@code later} reads it by the settings after the change. */
  List<SourceRecord> read(
      TopicPost.Message message,
      Source.Shape next,
      Supplier<List<SourceRecord>> later,
      long nowMs) {
    List<SourceRecord> byLater;
    try {
      byLater = later.get();
    } catch (BadInput flaw) {
      return inPlaceOfAFlaw(message, next, nowMs).orElseThrow(() -> flaw);
    }
    SourceRecord first = byLater.getFirst();
    if (first.flaw() != null) {
      return inPlaceOfAFlaw(message, next, nowMs).orElse(byLater);
    }
    // Settings such as the zone move a record's time, so the later ones alone cannot say that.
    boolean seemsLater = timeMs(first, message) >= untilMs;
    if (seemsLater && isWrittenLater(message)) {
      return byLater;
    }
    List<SourceRecord> byFormer = orBad(message, first, nowMs);
    if (byFormer.getFirst().flaw() != null) {
      // The change may be to mend this. But to pass a bad record over would hide it.
      return first.matters() || seemsLater || isWrittenLater(message) ? byLater : byFormer;
    } else if (timeMs(byFormer.getFirst(), message) >= untilMs) {
      return byLater;
    }
    return first.matters() ? choose(byFormer, byLater, message) : byFormer;
  }

  /** Empty if the flaw that the later settings have found stands. */
  private Optional<List<SourceRecord>> inPlaceOfAFlaw(
      TopicPost.Message message, Source.Shape next, long nowMs) {
    List<SourceRecord> byFormer =
        orBad(message, SourceRecord.nothingAt(SourceRecord.NO_TIME), nowMs);
    SourceRecord first = byFormer.getFirst();
    boolean isOfItsTime = first.flaw() == null && timeMs(first, message) < untilMs;
    if (!isOfItsTime || first.matters()) {
      return Optional.of(byFormer).filter(_ -> isOfItsTime);
    } else if (isWrittenLater(message)) {
      return Optional.empty();
    }
    // It was passed over in its time, or is a bad record of a producer that lags.
    return Optional.of(
        mayBeOfAnOldType(message, next)
            ? List.of(SourceRecord.bad(UNCLEAR, first.timeNs(), null, first.node()))
            : byFormer);
  }

  /**
   * With "events", only a record that an entry selects has a flaw. Otherwise any without a type
   * has.
   */
  private boolean mayBeOfAnOldType(TopicPost.Message message, Source.Shape next) {
    return next.isMapped()
        ? next.events().stream()
            .map(EventMapping::type)
            .anyMatch(type -> hadType(type) && next.mayFindMoreThan(maker.shape(), type))
        : next.mayFindMoreThan(maker.shape(), "") && hasAValueAt(next.type(), message.value());
  }

  private static boolean hasAValueAt(JsonPointer pointer, byte @Nullable [] value) {
    if (value == null) {
      return false;
    }
    var wanted = new JsonTree.Wanted();
    wanted.add(null, pointer);
    try (JsonParser in = JsonLines.parser(Gzip.plainValue(value))) {
      in.nextToken();
      return wanted.read(in).at(pointer) != null;
    } catch (BadInput | JacksonException _) {
      // It may have one, as when that member is given twice.
      return true;
    }
  }

  /** Both readings are good and are from before the change, and the later one makes events. */
  private List<SourceRecord> choose(
      List<SourceRecord> byFormer, List<SourceRecord> byLater, TopicPost.Message message) {
    boolean hadEvents = byFormer.getFirst().matters();
    List<SourceRecord> ofOldTypes = byLater.stream().filter(this::hadItsType).toList();
    if (hadEvents ? haveAllOf(ofOldTypes, byFormer) : isWrittenLater(message)) {
      return byLater;
    } else if (hadEvents ? haveAllOf(byFormer, ofOldTypes) : ofOldTypes.isEmpty()) {
      // No rule reads a type that the change has brought from before its Widenings.
      return byFormer;
    }
    // It was read otherwise in its time, or its producer had gone over to the new form.
    List<SourceRecord> withAGap =
        new ArrayList<>(hadEvents && !isWrittenLater(message) ? byFormer : byLater);
    SourceRecord first = withAGap.getFirst();
    withAGap.add(SourceRecord.bad(UNCLEAR, first.timeNs(), null, first.node()));
    return withAGap;
  }

  /** Whether they are the same events, but for optional fields that the others lack. */
  private boolean haveAllOf(List<SourceRecord> these, List<SourceRecord> others) {
    return these.size() == others.size()
        && IntStream.range(0, these.size()).allMatch(it -> hasAllOf(these.get(it), others.get(it)));
  }

  private boolean hasAllOf(SourceRecord one, SourceRecord other) {
    return one.timeNs() == other.timeNs()
        && one.node() == other.node()
        && one.restates() == other.restates()
        && (Objects.equals(one.event(), other.event())
            || includes(maker.membersOf(one), maker.membersOf(other)));
  }

  private static boolean includes(@Nullable Object value, @Nullable Object other) {
    return (value instanceof Map<?, ?> members && other instanceof Map<?, ?> others)
        ? others.entrySet().stream()
            .allMatch(it -> includes(members.get(it.getKey()), it.getValue()))
        : other == null || other.equals(value);
  }

  private boolean hadItsType(SourceRecord record) {
    return record.restates() || hadType(record.type());
  }

  private boolean hadType(String type) {
    return !maker.shape().isMapped()
        || maker.shape().events().stream().anyMatch(entry -> entry.type().equals(type));
  }

  /** The former settings halt no partition any more, so their flaw is a gap at the other's time. */
  private List<SourceRecord> orBad(TopicPost.Message message, SourceRecord other, long nowMs) {
    try {
      return json.read(message, nowMs);
    } catch (BadInput _) {
      // The bad record says that, and its caller names the message.
      return List.of(SourceRecord.bad(UNCLEAR, other.timeNs(), null, SourceRecord.NO_NODE));
    }
  }

  private boolean isWrittenLater(TopicPost.Message message) {
    return message.timestampMs() >= untilMs;
  }

  private static long timeMs(SourceRecord record, TopicPost.Message message) {
    return record.timeNs() == SourceRecord.NO_TIME ? message.timestampMs() : record.timeMs();
  }
}
