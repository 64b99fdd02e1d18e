package obligo.monitor.settler;

import java.util.ArrayList;
import java.util.List;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.SavedEpochs;
import org.jspecify.annotations.Nullable;

/**
 * The low watermarks of the epochs that a journal retains. A copy of the log has instances that
 * read from the low watermark of its time, which can be far behind the present one.
 *
 * <p>A retention must pass both in epochs and in time, since a ledger that catches up runs through
 * many in moments. Time runs faster while this node keeps up with a cluster that outruns the clock,
 * as one that is fed its history does.
 *
 * <pre>
 * past = count (heardAt lowWatermark)...
 * </pre>
 */
final class PastLowWatermarks {
  /** About so many are kept. A newer one takes the place of one that is too near its neighbour. */
  private static final int IN_RETENTION = 16;

  private record Heard(long at, long atMs, long lowWatermark) {}

  private final SavedEpochs journal;
  private final int epochMs;
  private final List<Heard> recent = new ArrayList<>();
  private long oldest;

  /** The time since it was first told any, as of the last, with all that the cluster has gained. */
  private long elapsedMs;

  private @Nullable Long lastMs;

  /** When epoch 0 began, if the newest epoch that it has heard of was on time. */
  private @Nullable Long originMs;

  /** The same for the cluster's low watermark. That moves in hops, which must cancel out. */
  private long slowestOriginMs;

  /** What it has gained before the low watermark has, which follows a checkpoint later. */
  private long ownGainMs;

  /** A successor goes by the clock alone. It cannot know how far behind all ledgers have fallen. */
  private boolean isSuccessor;

  PastLowWatermarks(SavedEpochs journal, int epochMs) {
    this.epochMs = epochMs;
    this.journal = journal;
  }

  /**
   * Takes the present one, and returns that from before the retention. A full disk cannot wait so
   * long, since it takes no more epochs.
   */
  long delay(long lowWatermark, long nowMs) {
    elapsedMs += lastMs == null ? 0 : nowMs - lastMs;
    lastMs = nowMs;
    int size = recent.size();
    if (lowWatermark > (size == 0 ? oldest : recent.getLast().lowWatermark)) {
      long spacing = journal.retention() / IN_RETENTION;
      if (size > 1 && ageOf(recent.get(size - 2)) - ageOf(recent.getLast()) <= spacing) {
        recent.removeLast();
      }
      recent.add(new Heard(journal.next(), elapsedMs, lowWatermark));
    }
    while (!recent.isEmpty()
        && (ageOf(recent.getFirst()) >= journal.retention() || journal.isShortOfRoom())) {
      oldest = recent.removeFirst().lowWatermark;
    }
    return oldest;
  }

  /** Takes the cluster's low watermark, and the last epoch that any node has ended, or -1. */
  void noteCluster(long lowWatermark, long ended, long nowMs) {
    // If it has gone back, a restore may have opened old instances, which a new copy then has.
    recent.removeIf(each -> each.lowWatermark > lowWatermark);
    oldest = Math.min(oldest, lowWatermark);
    if (!isSuccessor && ended >= 0) {
      gainOnTheClock(lowWatermark, ended, nowMs);
    }
  }

  /**
   * Epochs count as time if they are beyond all that the clock and the other nodes had reached, and
   * the slowest node has outrun the clock as much. The first news may be as old as the others'
   * checkpoints, so a margin is added to it.
   */
  private void gainOnTheClock(long lowWatermark, long ended, long nowMs) {
    long slowestOrigin = nowMs - Math.min(lowWatermark, ended) * epochMs;
    long marginMs = SavedEpochs.retentionMarginOf(journal) * epochMs;
    if (originMs == null) {
      originMs = nowMs - ended * epochMs - marginMs;
      slowestOriginMs = slowestOrigin - marginMs;
    }
    ownGainMs += Math.max(0, originMs + Math.min(ended, journal.next()) * epochMs - nowMs);
    long gainMs = Math.clamp(slowestOriginMs - slowestOrigin, 0, ownGainMs);
    elapsedMs += gainMs;
    ownGainMs = Math.min(ownGainMs - gainMs, marginMs);
    originMs = Math.min(originMs, nowMs - ended * epochMs);
    slowestOriginMs = Math.min(slowestOriginMs, slowestOrigin);
  }

  void save(ByteWriter out) {
    out.writeVarint(recent.size());
    for (Heard each : recent) {
      out.writeVarint(journal.next() - ageOf(each));
      out.writeVarint(each.lowWatermark);
    }
  }

  /**
   * No time counts as having passed since the checkpoint, whatever the journal has taken since.
   *
   * @param reached an epoch that the journal had got to when it was saved
   */
  void load(ByteReader in, long reached) {
    isSuccessor = true;
    for (int left = in.readCount(); left > 0; left--) {
      long at = in.readVarint();
      recent.add(new Heard(at, Math.min(0, at - reached) * epochMs, in.readVarint()));
    }
    // A local journal may have gone back, and those were the low watermarks of other epochs.
    recent.removeIf(each -> each.at > journal.next());
  }

  private long ageOf(Heard heard) {
    return Math.min(journal.next() - heard.at, (elapsedMs - heard.atMs) / epochMs);
  }
}
