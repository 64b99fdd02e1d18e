package obligo.sources;

import java.util.List;
import java.util.Optional;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.sources.batches.Batcher;
import obligo.sources.batches.LateEvent;
import obligo.sources.batches.RecordCounts;
import obligo.sources.settings.Source;
import obligo.sources.settings.SourceSettings;
import obligo.sources.topics.Offsets;
import obligo.sources.topics.Sighting;
import obligo.sources.writers.ArrivalWriters;
import obligo.sources.writers.Doubts;
import obligo.sources.writers.ExactWriters;
import obligo.sources.writers.Frontiers;
import obligo.sources.writers.Hold;
import obligo.sources.writers.Holes;
import obligo.sources.writers.SteadyWriters;
import obligo.sources.writers.TokenWatch;
import obligo.sources.writers.WriterOrder;
import obligo.sources.writers.WritersClock;

/**
 * All that a source's next leader needs, and how that is stored. Every entry and every seal carries
 * a <b>position</b>, from which a successor goes on. A seal's has every writer, and an entry's only
 * those that the post moved. A source may change its kind, so each position has the parts of all.
 *
 * <p>Only a topic's source has {@link Offsets}. Journals before version 5 lack the {@link
 * WritersClock}, and an empty {@code more}. Those before version 6 lack {@code unwatched} and
 * {@code change}, and those before version 9 {@code item}.
 *
 * <pre>
 * entry    = (see {@link Batcher}) position writersClock unwatched? item* change*   see {@link SteadyWriters}
 * seal     = count (epoch index time)* position more writersClock unwatched? item* lost*   see {@link LateEvent}
 * position = count (writer greatest alive)* number clock stamp lateness counts lastLate lostUntil offsets?
 * more     = count (writer first last)* count (types epoch)*
 * unwatched = 0 until (0 0 statesFrom)?      see {@link FirstWatch}
 * item     = see {@link SavedMap}, of {@link ExactWriters}, {@link Doubts} or locked-out writers.
 *            From version 10 also of {@link Holes}, the {@link TokenWatch} or the {@link WritersClock},
 *            and from version 11 of the {@link ForgottenTime}, the {@link SourceSettings.Note},
 *            {@link RecordCounts.Bad}, a {@link Sighting} or the {@link Widenings},
 *            and from version 12 of the {@link ExpectedTypes},
 *            and from version 13 of the {@link WriterOrder}
 * lost     = from until                      no such time is as small as a tag
 * </pre>
 */
public final class SourceState {
  /** As the end of a wait that only an operator or a writer can bring. It is in 9999. */
  public static final long UNTIL_TOLD_MS = 253_400_000_000_000L;

  public static final long SLIGHT_LEAP_MS = 1000;

  /** Two of the hold, four each of the lateness and the counts, and two times. */
  private static final int FIELDS_AFTER_THE_NUMBER = 12;

  public final SourceContext context;
  public final Source source;
  public final Batcher batcher;
  public final Frontiers frontiers;
  public final Lateness lateness;
  public final Hold hold;
  public final SteadyWriters steady;
  public final WritersClock writersClock;
  public final FirstWatch firstWatch;
  public final Doubts doubts;
  public final LostTimes lost = new LostTimes();
  public final Offsets offsets = new Offsets();
  public final SavedMap<ExactWriters.Writer> exactWriters =
      new SavedMap<>(ExactWriters.TAG, ExactWriters.Writer::write, ExactWriters.Writer::read);

  /** By arrival, the writers whose tokens were revoked, and when. */
  public final SavedMap<Long> lockedOut =
      new SavedMap<>(
          ArrivalWriters.TAG, (timeMs, out) -> out.writeVarint(timeMs), ByteReader::readVarint);

  public final SavedMap<Holes.Habit> habits =
      new SavedMap<>(Holes.TAG, Holes.Habit::write, Holes.Habit::read);
  final SavedMap<SourceSettings.Note> settings =
      new SavedMap<>(
          SourceSettings.Note.TAG, SourceSettings.Note::write, SourceSettings.Note::read);

  final SavedMap<Sighting> sighting = new SavedMap<>(Sighting.TAG, Sighting::write, Sighting::read);
  public final WriterOrder writerOrder = new WriterOrder();
  final Widenings widenings = new Widenings();
  final ExpectedTypes expectedTypes = new ExpectedTypes();
  public final TokenWatch tokens = new TokenWatch();
  public final ForgottenTime forgotten = new ForgottenTime();

  /** It has one value at most: that of {@link #counts}. */
  private final SavedMap<RecordCounts.Bad> bad =
      new SavedMap<>(RecordCounts.Bad.TAG, RecordCounts.Bad::write, RecordCounts.Bad::read);

  private final List<SavedMap<?>> maps;

  public RecordCounts counts = RecordCounts.NONE;
  long lastLateMs;

  /** The open epochs before this time end as gaps. */
  public long lostUntilMs;

  /** By arrival, events until then may have been put off. A successor assumes that of any loss. */
  public long delayedUntilMs;

  /** A journal that is lost was judged up to this time, or 0. Each leader is told anew. */
  public long judgedUntilMs;

  private long positions;

  SourceState(SourceContext context, long nextEpoch) {
    this.context = context;
    source = context.source();
    batcher = new Batcher(context, nextEpoch);
    frontiers = new Frontiers(source);
    lateness = new Lateness(source.timing());
    hold = new Hold(source);
    steady = new SteadyWriters(source.timing());
    writersClock = new WritersClock(source);
    firstWatch = new FirstWatch(context);
    doubts = new Doubts(source);
    maps =
        List.of(
            exactWriters,
            doubts.open,
            lockedOut,
            habits,
            tokens.byWriter,
            writersClock.anchors,
            forgotten.saved,
            widenings.saved,
            settings,
            sighting,
            bad,
            expectedTypes.saved,
            writerOrder.saved);
  }

  public SourceSettings.Note notedSettings() {
    return settings.view().getOrDefault("", SourceSettings.Note.FIRST);
  }

  public long sealedUntilMs() {
    return source.times().startMs(batcher.nextEpoch());
  }

  /** What the writers' clocks had reached when the nodes' said so. */
  public long writersTimeMs(long clockMs) {
    return clockMs - writersClock.lagMs();
  }

  public void noteLoss(long untilMs) {
    lostUntilMs = Math.max(lostUntilMs, untilMs);
    delayedUntilMs = Math.max(delayedUntilMs, untilMs);
  }

  void count(RecordCounts more) {
    counts = counts.plus(more);
    if (counts.bad() != null) {
      bad.put("", counts.bad());
    }
  }

  boolean awaitsTheOperator() {
    return lostUntilMs == UNTIL_TOLD_MS;
  }

  void advanceTo(long nowMs) {
    hold.advanceTo(nowMs);
    frontiers.backlogs.advanceTo(nowMs);
    doubts.awaited.advanceTo(nowMs);
  }

  void clockLeapt(long ms) {
    if (ms < -SLIGHT_LEAP_MS) {
      hold.clockWasSetBack(-ms);
      frontiers.backlogs.clockWasSetBack(-ms);
      doubts.awaited.clockWasSetBack(-ms);
    }
    if (source.takesSilenceForIdleness()) {
      writersClock.leapt(ms);
    }
  }

  /** The entry that saves some placed records, and how far these writers have come. */
  Batcher.Placed entryOf(Batcher.Placed placed, List<String> moved) {
    var out = new ByteWriter(placed.entry().length + 128);
    out.writeRaw(placed.entry(), 0, placed.entry().length);
    writePosition(moved, out);
    writersClock.write(out);
    firstWatch.write(out);
    maps.forEach(map -> map.writeChanges(out));
    steady.writeChanges(out);
    return new Batcher.Placed(
        out.toByteArray(), placed.fromEpoch(), placed.throughEpoch(), placed.counts());
  }

  byte[] positionOfASeal() {
    writerOrder.dropBefore(batcher.nextEpoch());
    var out = new ByteWriter();
    LateEvent.writeAll(batcher.lateEvents(), out);
    writePosition(frontiers.names(), out);
    steady.write(out);
    batcher.knownTypes().write(out);
    writersClock.write(out);
    firstWatch.write(out);
    maps.forEach(map -> map.writeAll(out));
    lost.write(out);
    return out.toByteArray();
  }

  void readEntry(byte[] entry) {
    var in = new ByteReader(entry);
    batcher.add(in);
    long number = readPosition(in);
    if (number == positions && in.hasMore()) {
      writersClock.read(in);
      while (in.hasMore()) {
        long tag = in.readVarint();
        if (!readTagged(tag, in, number)) {
          steady.readChange(tag, in, number);
        }
      }
    }
  }

  /** Reads the position of the last seal, after all entries. */
  void readSeal(Optional<byte[]> position, long nowMs) {
    long number = position.map(ByteReader::new).map(this::readSeal).orElse(0L);
    maps.forEach(map -> map.endReading(number));
    writerOrder.follow(source.timing().writers(), batcher);
    counts = counts.withBad(bad.view().get(""));
    if (counts.passedOver() > 0) {
      batcher.noteForgottenEntries();
    }
    lostUntilMs = Math.max(lostUntilMs, source.timing().lostUntilMs());
    delayedUntilMs = lostUntilMs;
    forgotten.extendTo(source.timing().lostUntilMs());
    // sources.json may have changed, and nothing would bring these up to date.
    if (!source.isExact() && firstWatch.isUndecided()) {
      firstWatch.beginsBy(nowMs);
    }
    if (!source.guessesAboutPosts() || source.isByArrival()) {
      habits.removeIf(_ -> true);
    }
    if (!source.isByArrival()) {
      tokens.byWriter.removeIf(_ -> true);
    }
    if (!source.isOfATopic()) {
      sighting.removeIf(_ -> true);
    }
    if (!source.isByClock()) {
      steady.giveUpAll();
    }
    if (!source.takesSilenceForIdleness()) {
      writersClock.startAgain();
    }
  }

  private long readSeal(ByteReader in) {
    var _ = LateEvent.readAll(in);
    long number = readPosition(in);
    if (in.hasMore()) {
      steady.read(in, number);
      batcher.knownTypes().read(in);
    }
    if (in.hasMore()) {
      (number == positions ? writersClock : new WritersClock(source)).read(in);
    }
    while (in.hasMore()) {
      long tagOrTime = in.readVarint();
      if (!readTagged(tagOrTime, in, number)) {
        lost.add(tagOrTime, in.readVarint());
      }
    }
    return number;
  }

  /** Returns false unless it is a part that entries and seals have alike. */
  private boolean readTagged(long tag, ByteReader in, long number) {
    if (tag == FirstWatch.TAG) {
      firstWatch.readAfterTag(in);
      return true;
    }
    Optional<SavedMap<?>> map = maps.stream().filter(it -> it.hasTag(tag)).findAny();
    map.ifPresent(it -> it.readAfterTag(in, number));
    return map.isPresent();
  }

  private void writePosition(List<String> writers, ByteWriter out) {
    frontiers.write(writers, out);
    out.writeVarint(++positions);
    hold.write(out);
    lateness.write(out);
    counts.write(out);
    out.writeVarint(lastLateMs);
    out.writeVarint(lostUntilMs);
    if (source.isOfATopic()) {
      offsets.write(writers, out);
    }
  }

  /** Returns its number. Only the newest that has been read counts in full. */
  private long readPosition(ByteReader in) {
    frontiers.read(in);
    long number = in.readVarint();
    if (number > positions) {
      positions = number;
      hold.read(in);
      lateness.read(in);
      counts = RecordCounts.read(in);
      lastLateMs = in.readVarint();
      lostUntilMs = in.readVarint();
    } else {
      for (int field = 0; field < FIELDS_AFTER_THE_NUMBER; field++) {
        var _ = in.readVarint();
      }
    }
    if (source.isOfATopic()) {
      offsets.read(in, number);
    }
    return number;
  }
}
