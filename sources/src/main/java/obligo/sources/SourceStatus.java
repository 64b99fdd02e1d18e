package obligo.sources;

import java.util.List;
import java.util.Map;
import obligo.sources.batches.KnownTypes;
import obligo.sources.batches.PassedOverTypes;
import obligo.sources.batches.RecordCounts;
import obligo.sources.settings.Assumption;
import org.jspecify.annotations.Nullable;

/**
 * How a node's source is doing. Times are ISO 8601, in UTC.
 *
 * @param sealedUntil when its first open epoch begins
 * @param waitedEpochs how far that is behind the clock by design, which is no sign of trouble
 * @param latenessMs how long it waits before sealing, which is more than {@code statedLatenessMs}
 *     while it has widened that
 * @param records all since the cluster's start
 * @param late what to say if events have been late in the last minutes
 * @param refused why it refused a post, if it has just done so
 * @param waiting why it seals nothing or lags, if that is so
 * @param stalled whether it has waited for longer than a failover explains
 * @param silentWriters how many it waits for
 * @param fastClock what to say if a writer's times have just been ahead of the node's clock
 * @param knownTypes in ascending order
 * @param lost see {@link LostTimes}
 * @param lastPassedOver see {@link PassedOverTypes}
 * @param hasOldIds whether it still knows ids from before format level 8, which could not tell two
 *     records apart by a field that was declared now
 * @param settingsVersion the version of the rules that gave it its settings
 * @param widenedFrom see {@link Widenings}
 * @param assumes what its seals rest on
 * @param firstEmptyEpoch it has taken no record for this epoch or a later one. A process of an
 *     earlier release does not say
 * @param passedOverTypes the last few that this leader has passed over. Nor does it say these
 */
public record SourceStatus(
    String sealedUntil,
    long waitedEpochs,
    long latenessMs,
    long statedLatenessMs,
    long unsealedEvents,
    RecordCounts records,
    @Nullable String late,
    @Nullable String refused,
    @Nullable String waiting,
    boolean stalled,
    int silentWriters,
    @Nullable String fastClock,
    List<KnownTypes.Step> knownTypes,
    List<LostTimes.Span> lost,
    Map<Integer, Long> lastPassedOver,
    boolean hasOldIds,
    int settingsVersion,
    Map<Long, Long> widenedFrom,
    List<Assumption> assumes,
    @Nullable Long firstEmptyEpoch,
    @Nullable List<String> passedOverTypes) {
  /** The last epoch that lacks an event of this type because that was not declared, or -1. */
  public long lastEpochWithout(String type) {
    return PassedOverTypes.lastEpochOf(type, lastPassedOver);
  }

  /** The same, once it has taken a record for that epoch. */
  public SourceStatus withRecordsIn(long epoch) {
    return firstEmptyEpoch == null || epoch < firstEmptyEpoch
        ? this
        : with(stalled, silentWriters, epoch + 1);
  }

  public SourceStatus withSilent(int partitions, boolean hasHalted) {
    return with(stalled || hasHalted, partitions, firstEmptyEpoch);
  }

  private SourceStatus with(boolean isStalled, int silent, @Nullable Long firstEmpty) {
    return new SourceStatus(
        sealedUntil,
        waitedEpochs,
        latenessMs,
        statedLatenessMs,
        unsealedEvents,
        records,
        late,
        refused,
        waiting,
        isStalled,
        silent,
        fastClock,
        knownTypes,
        lost,
        lastPassedOver,
        hasOldIds,
        settingsVersion,
        widenedFrom,
        assumes,
        firstEmpty,
        passedOverTypes);
  }
}
