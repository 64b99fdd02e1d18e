package obligo.sources;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.EpochTimes;

/**
 * When a source began to watch: when it first served, or at the earliest time that a writer has
 * stated since, if that is history. Its first epoch was fixed before that, perhaps by hours, and
 * the time in between is as unknown as the time before.
 */
public final class FirstWatch {
  static final int TAG = 0;

  private final SourceContext context;
  private final EpochTimes times;

  /** 0 if it has watched from its first epoch. */
  private long fromMs;

  FirstWatch(SourceContext context) {
    this.context = context;
    times = context.source().times();
  }

  void beginsBy(long timeMs) {
    fromMs = fromMs == 0 ? timeMs : Math.min(fromMs, timeMs);
  }

  /** Only named writers send history in order, so another's late record vouches for no time. */
  void saw(SourceRecord record, long nextEpoch) {
    Source source = context.source();
    boolean isStray = source.isByClock() && record.timeMs() < times.startMs(nextEpoch);
    if (!isStray || needsItsEpoch(record, source)) {
      stated(shownBy(record, source), nextEpoch);
    }
  }

  /** The time from which a source has watched, if this is its earliest record. */
  public static long shownBy(SourceRecord record, Source source) {
    long timeMs = record.timeMs();
    return needsItsEpoch(record, source)
        ? source.times().startMs(source.times().epochAt(timeMs))
        : timeMs;
  }

  /** States begin off only with an epoch, which must not undo a change that came before it. */
  private static boolean needsItsEpoch(SourceRecord record, Source source) {
    return record.changesState() && source.statesBeginOff();
  }

  /** A writer has all its events from this time on. */
  void stated(long timeMs, long nextEpoch) {
    if (fromMs > 0 && timeMs > 0) {
      beginsBy(Math.max(timeMs, times.startMs(nextEpoch)));
    }
  }

  long firstWholeEpoch() {
    return Math.max(context.firstEpoch(), times.epochAt(fromMs - 1) + 1);
  }

  void write(ByteWriter out) {
    if (fromMs > 0) {
      out.writeVarint(TAG);
      out.writeVarint(fromMs);
    }
  }

  /** Reads the spans that end a position. The one from 0 is this, and the others are losses. */
  void read(ByteReader in, LostTimes lost) {
    while (in.hasMore()) {
      long startMs = in.readVarint();
      if (startMs == TAG) {
        beginsBy(in.readVarint());
      } else {
        lost.add(startMs, in.readVarint());
      }
    }
  }
}
