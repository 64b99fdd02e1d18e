package obligo.sources.settings;

import com.dynatrace.hash4j.hashing.Hashing;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import obligo.formats.Json;
import obligo.model.BadInput;
import obligo.model.EpochTimes;
import obligo.model.Topology;
import obligo.sources.records.RecordMaker;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;

/**
 * One member of {@code sources.json}. Each of its nodes keeps its own epochs.
 *
 * @param at the name of the node or the group
 * @param times the deployment's one timetable, which all its sources share
 * @param statesBeginOff whether every state is off when the first epoch begins
 * @param isExact whether its writers number their posts, and state their own watermarks
 * @param badIsGap whether a bad record leaves a gap, instead of being refused
 * @param kafka null if its records are posted
 */
public record Source(
    String at,
    List<Integer> nodes,
    Shape shape,
    Timing timing,
    EpochTimes times,
    boolean statesBeginOff,
    boolean isExact,
    boolean badIsGap,
    @Nullable Kafka kafka) {
  /** What a writer may be called. */
  public static final Pattern WRITER = Pattern.compile("[A-Za-z0-9_.-]{1,253}");

  /**
   * Where its records come from.
   *
   * @param cutsIdle whether a partition that has been read to its end counts as up to date
   * @param maxOutageMs the longest outage of the brokers in which producers drop nothing
   * @param statesMaxOutage whether that is the user's word, and not the default
   */
  public record Kafka(
      Topic topic, boolean cutsIdle, long maxOutageMs, boolean statesMaxOutage, Ticks ticks) {
    /**
     * For how long producers keep their records even if their times have a hole. Ticks would fill
     * that hole, so only the user's word excuses it: some clients drop records within a second.
     */
    public long surelyKeptMs() {
      return ticks == Ticks.WRITTEN && !statesMaxOutage ? 0 : maxOutageMs;
    }
  }

  /** Whether a topic's producers write to each partition all the time, and so never pause. */
  public enum Ticks {
    WRITTEN,
    NONE,
    UNSTATED
  }

  /**
   * Where a record has its parts.
   *
   * @param time null if an event happens when it arrives, or at Kafka's timestamp
   * @param unit of Unix time, or null for ISO 8601
   * @param zone of the times that name none, or null if those are refused
   * @param restatingType the type of the records that restate the states
   * @param events empty if each record names its own type
   */
  public record Shape(
      JsonPointer type,
      JsonPointer fields,
      @Nullable JsonPointer time,
      @Nullable TimeUnit unit,
      @Nullable ZoneId zone,
      @Nullable Identity id,
      @Nullable JsonPointer node,
      @Nullable String restatingType,
      List<EventMapping> events) {
    /** Whether its events are made by {@link #events}, so that {@link #type} means nothing. */
    public boolean isMapped() {
      return !events.isEmpty();
    }

    /** Whether it may make an event of a type from a record that the other passes over. */
    public boolean mayFindMoreThan(Shape other, String event) {
      if (!isMapped()) {
        return other.isMapped() || !type.equals(other.type);
      }
      return events.stream()
          .filter(entry -> entry.type().equals(event))
          .anyMatch(entry -> other.events.stream().noneMatch(entry::selectsAs));
    }

    /** The pointers to what every record with an event must have. */
    public List<JsonPointer> partPointers() {
      return Stream.of(
              Stream.of(type).filter(_ -> !isMapped()),
              Stream.ofNullable(time),
              idPointers().stream(),
              Stream.ofNullable(node))
          .flatMap(it -> it)
          .toList();
    }

    /** The pointers to the parts of a record's id, if it has one. */
    public List<JsonPointer> idPointers() {
      return id == null ? List.of() : id.pointers;
    }
  }

  /**
   * What two records of one type must share for the second to be a repeat.
   *
   * @param andFields whether they must share their declared fields as well
   */
  public record Identity(List<JsonPointer> pointers, boolean andFields) {}

  /**
   * Whom a node waits for, and how long.
   *
   * @param writers empty if anybody may write, and the node's clock seals
   * @param maxLatenessMs how far the lateness may be widened
   * @param retryMs the longest that a writer waits before it sends again
   * @param repeatsWithinMs how long an id is remembered
   * @param maxAheadMs how far a record's time may be ahead of the node's clock
   * @param lostUntilMs epochs that begin before this time, and are still open, end as gaps
   * @param forgetAfterMs a writer of "any" that is silent for longer is given up. {@code
   *     Long.MAX_VALUE} if none is
   * @param maxPauseMs a writer that is silent for no longer has dropped nothing
   */
  public record Timing(
      List<String> writers,
      long latenessMs,
      long maxLatenessMs,
      long retryMs,
      long repeatsWithinMs,
      long maxAheadMs,
      long lostUntilMs,
      long forgetAfterMs,
      long maxPauseMs) {
    /** How far beyond its lateness a failover, the hold after it and the backlog may set a node. */
    public long recoveryMs() {
      return 2 * retryMs + 10_000;
    }
  }

  /** What a writer that gives any name is known as: a {@link #WRITER} that is its alone. */
  public static String writerCalled(String name) {
    return WRITER.matcher(name).matches()
        ? name
        : "%.200s-%x"
            .formatted(
                name.replaceAll("[^A-Za-z0-9_.-]", "_"), Hashing.xxh3_64().hashCharsToLong(name));
  }

  /** The same source, for just one of its nodes. */
  public Source narrowedTo(int node, Topology topology) {
    return with(topology.nodes().get(node), List.of(node));
  }

  private Source with(String place, List<Integer> members) {
    return new Source(
        place, members, shape, timing, times, statesBeginOff, isExact, badIsGap, kafka);
  }

  /** The same source, whose records may also name these nodes. */
  Source servingAlso(List<Integer> others) {
    List<Integer> all = Stream.concat(nodes.stream(), others.stream()).distinct().sorted().toList();
    return with(at, all);
  }

  /** Reads a post's {@code ?until=}, which is ISO 8601, or a number in the records' unit. */
  public long parseUntilNs(String text, long nowMs) {
    long ns;
    try {
      ns = new Timestamps(Timestamps.isNumber(text) ? shape.unit : null).parseNs(text);
    } catch (BadInput e) {
      throw new BadInput(
          "?until= must be %sISO 8601 with a zone, such as 2030-01-31T14:00:00Z, with any + written as %%2B, but is %s"
              .formatted(shape.unit == null ? "" : "in the source's unit, or ", Json.quote(text)),
          e);
    }
    return RecordMaker.requireNotFarAhead(this, ns, nowMs);
  }

  /** Whether two records with one id are different events if a declared field differs. */
  public boolean tellsRecordsApartByFields() {
    Identity id = shape.id();
    return id != null && id.andFields();
  }

  /** Whether it takes posts, and goes by guesses that a post which is held up can make wrong. */
  public boolean guessesAboutPosts() {
    return !isExact && !isOfATopic();
  }

  /** Whether its writers are {@code "any"}, and give their records' times. */
  public boolean isByClock() {
    return timing.writers.isEmpty() && shape.time != null && !isOfATopic();
  }

  /**
   * Whether it has no list of its writers, and so cannot tell that all are back after a restore.
   */
  public boolean hasUnnamedWriters() {
    return isByClock() || isByArrival();
  }

  /** Whether time passes while its writers say nothing, though they give their records' times. */
  public boolean takesSilenceForIdleness() {
    return isByClock() || (kafka != null && kafka.cutsIdle);
  }

  public boolean isByArrival() {
    return shape.time == null && !isOfATopic();
  }

  /** It is an error to ask unless it is {@linkplain #isOfATopic of a topic}. */
  public Kafka requireKafka() {
    return Objects.requireNonNull(kafka);
  }

  public boolean isOfATopic() {
    return kafka != null;
  }
}
