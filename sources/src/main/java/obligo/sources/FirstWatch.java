package obligo.sources;

import java.util.List;
import java.util.stream.LongStream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.EpochTimes;
import obligo.sources.records.SourceRecord;

/**
 * When a source began to watch: when it first served. If it expects history, that is at the
 * earliest time that a named writer has stated since, for only those send theirs in order. Its
 * first epoch was fixed before that, perhaps by hours, and the time in between is as unknown as the
 * time before. Exact writers each say when they begin, and the last of them counts. So does the
 * last partition to get its first tick.
 *
 * <pre>
 * bytes = (0 from)? (0 0 statesFrom)? (0 0 0 ticksFrom)?
 * </pre>
 */
public final class FirstWatch {
  static final int TAG = 0;

  private final SourceContext context;
  private final EpochTimes times;

  /** 0 if it has watched from its first epoch. */
  private long fromMs;

  /** 0 if states begin with the first whole epoch. */
  private long statesFromMs;

  /** 0 unless the first tick that some partition ever had came long after the first epoch. */
  private long ticksFromMs;

  private boolean mayHaveMissedTicks;

  FirstWatch(SourceContext context) {
    this.context = context;
    times = context.source().times();
  }

  public void beginsBy(long timeMs) {
    fromMs = fromMs == 0 ? timeMs : Math.min(fromMs, timeMs);
  }

  /** Producers may have run before their topic had a record. */
  void noteThatProducersMayHaveRun() {
    mayHaveMissedTicks = true;
  }

  /** No epoch has ended yet, and some partition's producers are known to be heard from then on. */
  public void ticksBeginAt(long timeMs) {
    if (mayHaveMissedTicks) {
      ticksFromMs = Math.max(ticksFromMs, timeMs);
    }
  }

  /** Whether it waits for some exact writer to say when that begins. */
  public boolean isUndecided() {
    return fromMs == SourceState.UNTIL_TOLD_MS;
  }

  /** When it began to watch, or 0 if that was with its first epoch. */
  long fromMs() {
    return Math.max(fromMs, ticksFromMs);
  }

  public boolean hasAnUnknownPast() {
    return fromMs > 0;
  }

  /** A post has been saved, whose writer had nothing more to send until then, or 0. */
  public void saw(List<SourceRecord> records, long untilMs, long nextEpoch) {
    records.forEach(record -> saw(record, nextEpoch));
    stated(untilMs, nextEpoch);
  }

  void saw(SourceRecord record, long nextEpoch) {
    stated(record.timeMs(), nextEpoch);
    long timeMs = Math.max(record.timeMs(), times.startMs(nextEpoch));
    boolean counts =
        context.source().statesBeginOff() && (record.changesState() || record.flaw() != null);
    // A partition that is read later may yet put off the first whole epoch.
    boolean mayProveEarly =
        mayHaveMissedTicks
            && nextEpoch == context.firstEpoch()
            && (statesFromMs == 0 || timeMs < statesFromMs);
    if (counts && (mayProveEarly || times.epochAt(timeMs) < firstEpochOfStates())) {
      statesFromMs = timeMs;
    }
  }

  void stated(long timeMs, long nextEpoch) {
    if (fromMs > 0
        && timeMs > 0
        && context.expectsHistory()
        && !context.source().isExact()
        && !context.source().timing().writers().isEmpty()) {
      beginsBy(Math.max(timeMs, times.startMs(nextEpoch)));
    }
  }

  /** A gap begins then, which states must not hide by beginning off after it. */
  public void mayHaveMissedChangesFrom(long timeMs) {
    boolean mayProveEarly = mayHaveMissedTicks && (statesFromMs == 0 || timeMs < statesFromMs);
    if (context.source().statesBeginOff()
        && (mayProveEarly || times.epochAt(timeMs) < firstEpochOfStates())) {
      statesFromMs = Math.max(1, timeMs);
    }
  }

  /** A change before the first whole epoch must not be undone there. */
  long firstEpochOfStates() {
    long whole = firstWholeEpoch();
    return statesFromMs == 0
        ? whole
        : Math.clamp(times.epochAt(statesFromMs), context.firstEpoch(), whole);
  }

  long firstWholeEpoch() {
    return Math.max(context.firstEpoch(), times.epochAt(fromMs() - 1) + 1);
  }

  void write(ByteWriter out) {
    if (fromMs > 0) {
      out.writeVarint(TAG);
      out.writeVarint(fromMs);
    }
    if (statesFromMs > 0) {
      out.writeVarint(TAG);
      out.writeVarint(0);
      out.writeVarint(statesFromMs);
    }
    if (ticksFromMs > 0) {
      LongStream.of(TAG, 0, 0, ticksFromMs).forEach(out::writeVarint);
    }
  }

  void readAfterTag(ByteReader in) {
    long timeMs = in.readVarint();
    if (timeMs > 0) {
      beginsBy(timeMs);
      return;
    }
    long ofStatesMs = in.readVarint();
    if (ofStatesMs > 0) {
      statesFromMs = Math.min(ofStatesMs, statesFromMs == 0 ? Long.MAX_VALUE : statesFromMs);
    } else {
      ticksFromMs = Math.max(ticksFromMs, in.readVarint());
    }
  }
}
