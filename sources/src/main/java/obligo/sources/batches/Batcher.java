package obligo.sources.batches;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import obligo.formats.BatchBytes;
import obligo.formats.BatchLimits;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Batch;
import obligo.model.EpochTimes;
import obligo.model.EventType;
import obligo.sources.LiveSource;
import obligo.sources.SettingsByTime;
import obligo.sources.SourceContext;
import obligo.sources.batches.EpochLimits.Usage;
import obligo.sources.batches.EpochPart.Content;
import obligo.sources.batches.EpochPart.Timed;
import obligo.sources.batches.NoRoomForRecords.Kind;
import obligo.sources.records.MemberDigests;
import obligo.sources.records.RefusedPost;
import obligo.sources.records.SourceRecord;
import obligo.sources.settings.Durations;
import obligo.sources.settings.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * The function from one node's records to its batches. It drops repeats, puts each event in the
 * epoch of its time or else in the first open one, and orders an epoch's events by time, writer and
 * arrival. Its caller says when to seal.
 *
 * <p>All that it knows of open epochs and ids comes from <b>entries</b>, one for each call of
 * {@link #place}. So another instance that is given the saved entries makes the same batches.
 *
 * <pre>
 * entry = count part* ids        see {@link EpochPart} and {@link EntryIds}
 * </pre>
 */
public final class Batcher {
  /** One call of {@link #batchesBefore} stops at an epoch's end once it has passed one of these. */
  private static final int ENOUGH_BATCHES = 256;

  private static final int ENOUGH_BYTES = 1 << 20;

  /** Posts that were read before a type was declared may still bring records so much newer. */
  private static final long POSTS_UNDER_WAY_MS = 1000;

  /**
   * Some records that have been given their epochs.
   *
   * @param fromEpoch with {@code throughEpoch}, bounds the epochs that they went to
   */
  @SuppressWarnings("ArrayRecordComponent") // These are never compared.
  public record Placed(byte[] entry, long fromEpoch, long throughEpoch, RecordCounts counts) {}

  private final SourceContext context;
  private final EpochTimes times;
  private final BatchBytes codec;
  private final OpenEpochs open;
  private final RecentIds ids;
  private final EarlierRecords earlier;
  private final KnownTypes knownTypes;
  private final PassedOverTypes passedOverTypes = new PassedOverTypes();
  private boolean hasNotedTypes;

  /** The last stamp and the last epoch of the entries whose ids lack their members' paths. */
  private long oldIdsStampMs = -1;

  private long oldIdsEpoch = -1;
  private long nextEpoch;

  /** A post with events in the epochs before this one may have lost its answer. */
  private long unansweredBefore;

  private List<LateEvent> lateInLastBatches = new ArrayList<>();

  /** For a node whose epochs before {@code nextEpoch} have ended. */
  public Batcher(SourceContext context, long nextEpoch) {
    this.context = context;
    this.times = context.source().times();
    this.codec = BatchBytes.stored(context.first());
    this.open = new OpenEpochs(context.journal(), context::roomForEvents);
    this.ids = new RecentIds(new SettingsByTime(context)::repeatsWithinMs);
    this.earlier = new EarlierRecords(ids, context.journal());
    this.knownTypes = new KnownTypes(context.first().types().size());
    this.nextEpoch = nextEpoch;
  }

  /** The first open epoch. */
  public long nextEpoch() {
    return nextEpoch;
  }

  /** No record has been placed in this epoch or a later one. */
  public long firstEmptyEpoch() {
    return Math.max(nextEpoch, open.end());
  }

  /** Any post that it has taken may have lost its answer. See {@link LostAnswers}. */
  public void doubtAnswers() {
    unansweredBefore = Math.max(firstEmptyEpoch(), nextEpoch + 1);
  }

  public KnownTypes knownTypes() {
    return knownTypes;
  }

  /**
   * Vouches for a new type only after the open epochs, which so need not be gaps if they have
   * passed it over. But an earlier leader may have vouched for the types that this one begins with.
   */
  public void noteDeclaredTypes(boolean hasPassedOver) {
    long afterOpen = Math.max(nextEpoch, open.end() + POSTS_UNDER_WAY_MS / times.epochMs());
    long from = hasNotedTypes ? afterOpen : nextEpoch;
    knownTypes.note(context.newest().get().types().size(), hasPassedOver ? from : 0);
    hasNotedTypes = true;
    addedTypes().forEach(type -> passedOverTypes.noteDeclared(type.name()));
  }

  /**
   * For a new leader. No entry need be left of what was passed over in the epochs that have ended,
   * and a rule can start among those if the node is ahead of the verdict log.
   */
  public void noteForgottenEntries() {
    // By arrival, a record that is older than the first open epoch belongs to that.
    long through = context.source().isByArrival() ? nextEpoch : nextEpoch - 1;
    for (EventType type : addedTypes().toList()) {
      passedOverTypes.noteDeclared(type.name());
      passedOverTypes.note(
          type.name().hashCode(), Math.min(through, knownTypes.firstEpochOf(type.id()) - 1));
    }
    passedOverTypes.noteUnknownThrough(through);
  }

  private Stream<EventType> addedTypes() {
    return context.newest().get().types().stream().skip(context.first().types().size());
  }

  public PassedOverTypes passedOverTypes() {
    return passedOverTypes;
  }

  public long unsealedEvents() {
    return open.events();
  }

  /** How much of the room for open epochs is used. */
  public long percentOfOpenEpochs() {
    return 100L * open.size() / context.mostOpenEpochs();
  }

  /** Unlike {@link #isRepeat}, it also knows the ids that did not fit in the heap. */
  public Predicate<SourceRecord> repeatsAmong(List<SourceRecord> records) {
    return earlier.repeatsAmong(records);
  }

  public boolean isRepeat(SourceRecord.@Nullable Id id) {
    return id != null && ids.contains(id);
  }

  /** Whether the heap has this id from an earlier second than that stamp's. */
  public boolean wasSavedBefore(SourceRecord.@Nullable Id id, long stampMs) {
    return id != null && ids.contains(id) && ids.stampMsOf(id) + 1000 <= stampMs;
  }

  /** See {@code SourceStatus#hasOldIds}. */
  public boolean hasOldIds() {
    return context.source().tellsRecordsApartByFields()
        && (oldIdsStampMs >= ids.oldestStampMs() || oldIdsEpoch >= nextEpoch);
  }

  /** The {@linkplain RefusedPost#markOf marks} of the records that an open epoch holds. */
  public Set<Long> marksIn(long epoch) {
    var content = new Content();
    open.parts(epoch).forEach(part -> content.addEncoded(part, codec));
    Set<Long> marks = new HashSet<>();
    for (Timed each : content.events) {
      long timeNs = startNs(epoch) + each.sinceStartNs();
      marks.add(RefusedPost.markOf(timeNs, each.restates() ? null : each.event()));
    }
    return marks;
  }

  /** Forgets the ids that have expired by a stamp, and gives the oldest stamp that is left. */
  public long expireIds(long stampMs) {
    earlier.advanceTo(stampMs);
    return ids.oldestStampMs();
  }

  /**
   * Takes all of the records, or throws {@link NoRoomForRecords} and takes none.
   *
   * @param stampMs the time by which ids expire. It never goes back
   * @param onFresh is told of each record that matters and is no repeat
   */
  public Placed place(
      List<SourceRecord> records, int writer, long stampMs, Consumer<SourceRecord> onFresh) {
    earlier.advanceTo(stampMs);
    return place(records, null, null, _ -> writer, stampMs, onFresh);
  }

  /**
   * The same for a post, whose writer has a rank in each epoch. If one with its key has been saved,
   * all its records are repeats.
   */
  public Placed place(
      LiveSource.Post post,
      LongToIntFunction writer,
      long stampMs,
      long nowMs,
      Consumer<SourceRecord> onFresh) {
    earlier.advanceTo(stampMs);
    if (!mayRepeatExpiredIds(post, nowMs)) {
      return place(post.records(), post.key(), null, writer, stampMs, onFresh);
    }
    EarlierRecords.Found expired = expiredIdsOfOpenEpochs(post);
    return post.key() != null && expired.has(post.key())
        ? placeRepeats(post, stampMs)
        : place(post.records(), post.key(), expired, writer, stampMs, onFresh);
  }

  /** A topic's record that leaps ahead is saved early, so its id may expire before its time. */
  private boolean mayRepeatExpiredIds(LiveSource.Post post, long nowMs) {
    if (context.source().isOfATopic()) {
      return post.records().stream()
          .anyMatch(
              it ->
                  it.id() != null
                      && open.hasIdsBefore(times.epochAt(it.timeMs()), ids.oldestStampMs()));
    }
    long oldMs = nowMs - context.source().timing().repeatsWithinMs() / 2;
    return context.source().guessesAboutPosts()
        && SourceRecord.oldestMs(post.records(), oldMs) < oldMs;
  }

  /** An entry without events, for a post that is saved already. */
  public Placed placeRepeats(LiveSource.Post post, long stampMs) {
    SourceRecord.Id key = post.key();
    return take(
        List.of(),
        stampMs,
        key != null && needsRenewal(key, stampMs) ? Map.of(key, MemberDigests.NONE) : Map.of(),
        new RecordCounts(0, 0, post.records().size(), 0));
  }

  public Placed placeNothing(long stampMs) {
    return take(List.of(), stampMs, Map.of(), RecordCounts.NONE);
  }

  /** Whoever sends a post again has had no answer, and may go on for longer than its ids last. */
  private boolean needsRenewal(SourceRecord.Id id, long stampMs) {
    return wasSavedBefore(id, stampMs - context.source().timing().repeatsWithinMs() / 4);
  }

  /**
   * Those of a post's ids that the heap has forgotten, though the entry that saved them has a part
   * in one of the post's epochs that is still open.
   */
  private EarlierRecords.Found expiredIdsOfOpenEpochs(LiveSource.Post post) {
    LongSummaryStatistics epochs =
        post.records().stream()
            .mapToLong(record -> times.epochAt(record.timeMs()))
            .filter(epoch -> open.hasIdsBefore(epoch, ids.oldestStampMs()))
            .summaryStatistics();
    EarlierRecords.Found found = earlier.searchFor(post.records(), post.key());
    if (epochs.getCount() > 0) {
      context
          .journal()
          .read(
              epochs.getMin(),
              epochs.getMax(),
              entry -> {
                var in = new ByteReader(entry);
                var _ = EpochPart.readAll(in);
                found.add(EntryIds.read(in));
              });
    }
    return found;
  }

  /** {@code expired} is null unless the records are old enough for their ids to run out. */
  private Placed place(
      List<SourceRecord> records,
      SourceRecord.@Nullable Id key,
      EarlierRecords.@Nullable Found expired,
      LongToIntFunction writer,
      long stampMs,
      Consumer<SourceRecord> onFresh) {
    Predicate<SourceRecord> isSaved = earlier.repeatsAmong(records);
    Map<SourceRecord.Id, MemberDigests> freshIds = LinkedHashMap.newLinkedHashMap(records.size());
    if (key != null) {
      freshIds.put(key, MemberDigests.NONE);
    }
    Map<SourceRecord.Id, MemberDigests> renewed = new LinkedHashMap<>();
    SortedMap<Long, Content> onTime = new TreeMap<>();
    SortedMap<Long, Content> ifRestated = new TreeMap<>();
    List<SourceRecord> unplaced = new ArrayList<>();
    boolean isByArrival = happensOnArrival(writer.applyAsInt(nextEpoch));
    Predicate<SourceRecord.Id> isFresh = freshIds::containsKey;
    long repeated = 0;
    long passedOver = 0;
    for (SourceRecord record : records) {
      if (isSaved.test(record)
          || record.hasAnOriginalThat(isFresh)
          || (expired != null && expired.hasAnOriginalOf(record))) {
        repeated += record.flaw() == null ? 1 : 0;
        if (expired != null && record.id() != null && needsRenewal(record.id(), stampMs)) {
          renewed.put(record.id(), record.earlierIds().members());
        }
        if (mayBeRestated(record)) {
          addTo(ifRestated, record, writer);
        }
        continue;
      } else if (record.id() != null) {
        freshIds.put(record.id(), record.earlierIds().members());
        for (SourceRecord.Id mark : record.earlierIds().toSave()) {
          freshIds.put(mark, MemberDigests.NONE);
        }
      }
      if (record.matters()) {
        onFresh.accept(record);
      } else if (record.flaw() == null) {
        passedOver++;
        passedOverTypes.noteName(record.type());
      }
      long epoch = times.epochAt(record.timeMs());
      if (record.matters() && (isByArrival || epoch < nextEpoch)) {
        unplaced.add(record);
      } else if (epoch >= nextEpoch) {
        addTo(onTime, record, writer);
      } else if (record.flaw() == null && record.timeNs() != SourceRecord.NO_TIME) {
        passedOverTypes.note(record.type().hashCode(), isByArrival ? nextEpoch : epoch);
      }
    }
    requireRoomForIds(freshIds.size(), repeated > 0);
    freshIds.putAll(renewed);

    List<EpochPart> parts = new ArrayList<>();
    onTime.forEach((epoch, content) -> parts.add(part(epoch, content, writer.applyAsInt(epoch))));
    parts.forEach(part -> requireRoom(part, open.usage(part.epoch())));
    long late = 0;
    if (!unplaced.isEmpty()) {
      parts.add(inFirstEpochWithRoom(unplaced, writer, parts));
      late =
          isByArrival
              ? 0
              : parts.getLast().usage().events()
                  + unplaced.stream().filter(it -> it.flaw() != null).count();
    }
    long saved = parts.stream().mapToLong(part -> part.usage().events()).sum();
    ifRestated.forEach(
        (epoch, content) ->
            parts.add(partIfRestated(epoch, content, writer.applyAsInt(epoch), parts)));
    return take(
        parts,
        stampMs,
        freshIds,
        new RecordCounts(saved, late, repeated, passedOver, RecordCounts.Bad.among(records)));
  }

  private void addTo(
      SortedMap<Long, Content> contents, SourceRecord record, LongToIntFunction writer) {
    long epoch = times.epochAt(record.timeMs());
    contents
        .computeIfAbsent(epoch, _ -> new Content())
        .add(record, writer.applyAsInt(epoch), startNs(epoch), false);
  }

  private boolean mayBeRestated(SourceRecord repeat) {
    return repeat.changesState()
        && !repeat.restates()
        && context.source().shape().restatingType() != null
        && !context.source().isByArrival()
        && times.epochAt(repeat.timeMs()) >= nextEpoch;
  }

  /** A repeat is never refused. If there is no room to keep it in case, its epoch is a gap. */
  private EpochPart partIfRestated(
      long epoch, Content content, int writer, List<EpochPart> beside) {
    Usage usage = context.limits().measure(epoch, content.bareEvents());
    if (context.limits().excess(usageOf(epoch, beside).plus(usage)).isEmpty()) {
      return new EpochPart(epoch, usage, content.encode(writer, true, codec));
    }
    var gap = new Content();
    gap.isGap = true;
    return part(epoch, gap, writer);
  }

  /** What an epoch would hold with those of these parts that are its own. */
  private Usage usageOf(long epoch, List<EpochPart> parts) {
    return parts.stream()
        .filter(part -> part.epoch() == epoch)
        .map(EpochPart::usage)
        .reduce(open.usage(epoch), Usage::plus);
  }

  private Placed take(
      List<EpochPart> parts,
      long stampMs,
      Map<SourceRecord.Id, MemberDigests> freshIds,
      RecordCounts counts) {
    var out = new ByteWriter(64 + 48 * (int) counts.saved());
    EpochPart.writeAll(parts, out);
    EntryIds.of(stampMs, freshIds).write(out);
    byte[] entry = out.toByteArray();
    add(new ByteReader(entry));
    long through = parts.stream().mapToLong(EpochPart::epoch).max().orElse(0);
    long from = parts.stream().mapToLong(EpochPart::epoch).min().orElse(nextEpoch);
    return new Placed(entry, from, through, counts);
  }

  /** Takes in an entry, and leaves the reader at its end. */
  public void add(ByteReader entry) {
    List<EpochPart> parts = EpochPart.readAll(entry);
    EntryIds fresh = EntryIds.read(entry);
    if (!fresh.hasPaths() && !fresh.ids().isEmpty()) {
      oldIdsStampMs = Math.max(oldIdsStampMs, fresh.stampMs());
      oldIdsEpoch = parts.stream().mapToLong(EpochPart::epoch).reduce(oldIdsEpoch, Math::max);
    }
    for (EpochPart part : parts) {
      part.passedOver().forEach(type -> passedOverTypes.note(type, part.epoch()));
      if (context.source().shape().isMapped()) {
        passedOverTypes.noteAnyUndeclared(part.epoch());
      }
      if (part.epoch() >= nextEpoch) {
        open.add(part, fresh);
      }
    }
    earlier.advanceTo(fresh.stampMs());
    earlier.add(parts, fresh, !context.source().isOfATopic() || ids.size() < context.mostIds());
  }

  /**
   * Ids go on expiring while records are refused for them. So a post that repeats something gets a
   * little more room: were it refused until those ids had gone, its events would be saved twice.
   */
  private void requireRoomForIds(int fresh, boolean isRetry) {
    long most = context.mostIds();
    if (fresh > 0
        && !context.source().isOfATopic()
        && ids.size() >= most + (isRetry ? most / 4 : 0)) {
      throw new NoRoomForRecords(
          Kind.IDS,
          "the source has room for %d ids, and keeps each for %s. Send more slowly, shorten the source's \"repeats_within\", or restart the processes with a larger -Xmx"
              .formatted(most, Durations.text(context.source().timing().repeatsWithinMs())));
    }
  }

  private boolean happensOnArrival(int writer) {
    return context.source().isByArrival() && !StrandedEvents.isRescued(writer);
  }

  /** For records that have no epoch of their own: late ones, and those that happen on arrival. */
  private EpochPart inFirstEpochWithRoom(
      List<SourceRecord> records, LongToIntFunction ranks, List<EpochPart> beside) {
    for (long epoch = Math.max(nextEpoch, times.epochAt(records.getFirst().timeMs())); ; epoch++) {
      var content = new Content();
      long startNs = startNs(epoch);
      int writer = ranks.applyAsInt(epoch);
      for (SourceRecord record : records) {
        if (happensOnArrival(writer)) {
          content.add(record.at(Math.max(startNs, record.timeNs())), writer, startNs, false);
        } else {
          content.add(record, writer, startNs, true);
        }
      }
      EpochPart part = part(epoch, content, writer);
      requireRoom(part, Usage.NONE);
      Usage all = usageOf(epoch, beside).plus(part.usage());
      // Late events leave half of the room to the epoch's own, which can go nowhere else.
      boolean mayFill = happensOnArrival(writer) || all.events() == part.usage().events();
      if (context.limits().excess(mayFill ? all : all.plus(all)).isEmpty()) {
        return part;
      }
    }
  }

  private EpochPart part(long epoch, Content content, int writer) {
    return new EpochPart(
        epoch,
        context.limits().measure(epoch, content.bareEvents()),
        content.encode(writer, false, codec));
  }

  private void requireRoom(EpochPart part, Usage before) {
    Optional<String> excess = context.limits().excess(before.plus(part.usage()));
    if (excess.isPresent() && part.usage().events() > 0) {
      throw new NoRoomForRecords(
          Kind.EPOCH,
          "the epoch that begins at %s %s. Nothing of this request is saved. If the times are rounded, give them more digits; or raise the limit, and the processes' heaps with it"
              .formatted(times.start(part.epoch()), excess.get()));
    }
  }

  private long startNs(long epoch) {
    return times.startMs(epoch) * Timestamps.NANOS_IN_MS;
  }

  /**
   * The next batches, which end some or all of the epochs before one. Nothing changes until {@link
   * #sealed} is called.
   *
   * @param firstWatched earlier epochs are gaps too, but keep states from the first epoch on
   * @param gapsBefore the epochs before this one may lack events, and end as gaps
   */
  public List<Batch> batchesBefore(long before, long firstWatched, long gapsBefore) {
    return batchesBefore(
        before, withGaps(firstWatched, gapsBefore, Coverage.Epochs.NONE, Long.MIN_VALUE));
  }

  private Coverage withGaps(
      long firstWatched, long gapsBefore, Coverage.Epochs delayed, long forgottenBefore) {
    return new Coverage(
        context.firstEpoch(),
        firstWatched,
        gapsBefore,
        Long.MAX_VALUE,
        List.of(),
        delayed,
        forgottenBefore,
        _ -> Long.MAX_VALUE);
  }

  public List<Batch> batchesBefore(long before, Coverage seen) {
    List<Batch> batches = new ArrayList<>();
    lateInLastBatches = new ArrayList<>();
    long bytes = 0;
    long epoch = nextEpoch;
    while (epoch < before && batches.size() < ENOUGH_BATCHES && bytes < ENOUGH_BYTES) {
      var content = new Content();
      var lostAnswers = new LostAnswers(epoch < unansweredBefore && open.hasEventsWithNoIds(epoch));
      for (byte[] part : open.parts(epoch)) {
        int ofEarlierPosts = content.events.size();
        content.addEncoded(part, codec);
        lostAnswers.add(content.events.subList(ofEarlierPosts, content.events.size()));
        bytes += part.length;
      }
      content.sort();
      List<Batch.Delay> delays = delaysIn(epoch, content, seen, lostAnswers);
      batches.add(batch(epoch, content, delays, Math.min(before, open.nextAfter(epoch)), seen));
      epoch = batches.getLast().through() + 1;
    }
    return batches;
  }

  /** The same for all epochs up to the last that holds anything. Empty once there is none. */
  public List<Batch> batchesOfAllAsGaps(Coverage.Epochs delayed, long forgottenBefore) {
    return batchesBefore(open.end(), withGaps(open.end(), open.end(), delayed, forgottenBefore));
  }

  /** See {@link Batch.Marks#delays}. It adds to the {@link #lateEvents}. */
  private List<Batch.Delay> delaysIn(
      long epoch, Content sorted, Coverage seen, LostAnswers lostAnswers) {
    List<Batch.Delay> delays = new ArrayList<>();
    int index = 0;
    for (Timed timed : sorted.events) {
      if (timed.sinceStartNs() < 0) {
        long timeMs = Timestamps.toMs(startNs(epoch) + timed.sinceStartNs());
        long epochs = epoch - times.epochAt(timeMs);
        lateInLastBatches.add(new LateEvent(epoch, delays.size(), timeMs));
        delays.add(
            lostAnswers.mayRepeat(timed)
                ? new Batch.Delay(epochs, epochs, true)
                : seen.exactDelay(epoch, epochs));
      } else if (seen.delayed().contains(epoch) && !timed.restates()) {
        delays.add(seen.delayOnArrival(epoch));
      } else if (lostAnswers.mayRepeat(timed)) {
        delays.addAll(Collections.nCopies(index - delays.size(), Batch.Delay.NONE));
        delays.add(Batch.Delay.OF_A_TWIN);
      }
      index += timed.restates() ? 0 : 1;
    }
    return delays;
  }

  /** An epoch, with as many of the empty ones that follow it as end in the same way. */
  private Batch batch(
      long epoch, Content content, List<Batch.Delay> delays, long emptyBefore, Coverage seen) {
    boolean isFlawed = content.isGap || mayRulesLookFor(content.passedOver, epoch);
    boolean isGap = isFlawed || !seen.covers(epoch);
    int restatedAt = content.eventsBeforeItRestates();
    boolean outlastsLosses =
        isGap
            && restatedAt >= 0
            && seen.lacksNothingFrom(epoch, startNs(epoch) + content.lastRestatedNs());
    long alikeBefore = isFlawed || outlastsLosses ? epoch + 1 : seen.nextChangeAfter(epoch);
    return new Batch(
        epoch,
        0,
        content.bareEvents(),
        isGap ? Batch.End.GAP : Batch.End.SEAL,
        Math.min(Math.min(emptyBefore, alikeBefore) - 1, epoch + BatchLimits.MAX_THROUGH_EPOCHS),
        restatedAt >= 0 || turnsStatesOff(epoch, seen),
        false,
        new Batch.Marks(
            delays,
            Math.max(0, restatedAt),
            isGap && !isFlawed && (seen.coversStates(epoch) || outlastsLosses)));
  }

  /** States begin off only at a true first start, and not where one may have been forgotten. */
  private boolean turnsStatesOff(long epoch, Coverage seen) {
    return epoch == seen.statesFrom()
        && context.source().statesBeginOff()
        && !seen.mayHaveLostPostsSince(context.firstEpoch());
  }

  /** A seal would then prove the absence of events that were only passed over. */
  private boolean mayRulesLookFor(Set<Integer> passedOver, long epoch) {
    return !passedOver.isEmpty()
        && addedTypes()
            .filter(type -> knownTypes.vouchesFor(type.id(), epoch))
            .anyMatch(type -> passedOver.contains(type.name().hashCode()));
  }

  /** Those in the batches that {@link #batchesBefore} has last returned. */
  public List<LateEvent> lateEvents() {
    return lateInLastBatches;
  }

  /** It is an error to {@link #place} anything between {@link #batchesBefore} and this. */
  public void sealed(List<Batch> batches) {
    nextEpoch = batches.getLast().next().epoch();
    open.dropBefore(nextEpoch);
  }
}
