package obligo.sources.batches;

import java.util.List;
import java.util.function.Consumer;
import obligo.formats.BatchBytes;
import obligo.formats.ByteReader;
import obligo.sources.LiveSource;
import obligo.sources.batches.EpochPart.Timed;
import obligo.sources.records.EarlierIds;
import obligo.sources.records.SourceRecord;
import obligo.sources.settings.Timestamps;

/**
 * Saves events again, as late ones, whose epochs a stand-in has ended before their source could
 * seal them. A copy of the journal that outlives its site has their ids and offsets, so they would
 * come in no other way.
 *
 * <p>Every saved entry must be given to {@link #survey}, and then in the same order to {@link
 * #rescue}, before the source's first seal. A successor leaves out as many as were saved again.
 */
public final class StrandedEvents {
  /** Is added to the rank of their writers, which marks them. */
  private static final int RESCUED = 1 << 20;

  private final LiveSource live;
  private final long fromEpoch;
  private final Consumer<Batcher.Placed> journal;
  private final BatchBytes codec;
  private final long firstOpenEpoch;
  private long rescuedAlready;

  /**
   * For a source that has begun. The epochs before {@code fromEpoch} were sealed or judged. {@code
   * journal} must save each entry, in order.
   */
  public StrandedEvents(LiveSource live, long fromEpoch, Consumer<Batcher.Placed> journal) {
    this.live = live;
    this.fromEpoch = fromEpoch;
    this.journal = journal;
    codec = BatchBytes.stored(live.context().first());
    firstOpenEpoch = live.context().source().times().epochAt(live.sealedUntilMs());
  }

  /** Whether that rank is of events that are saved again, which have happened already. */
  static boolean isRescued(int writer) {
    return writer >= RESCUED;
  }

  public void survey(byte[] entry) {
    for (EpochPart part : EpochPart.readAll(new ByteReader(entry))) {
      if (part.epoch() >= firstOpenEpoch) {
        rescuedAlready += eventsOf(part).stream().filter(it -> isRescued(it.writer())).count();
      }
    }
  }

  public void rescue(byte[] entry, long nowMs) {
    for (EpochPart part : EpochPart.readAll(new ByteReader(entry))) {
      if (part.epoch() < firstOpenEpoch && part.epoch() >= fromEpoch) {
        List<Timed> events = eventsOf(part);
        int done = (int) Math.min(rescuedAlready, events.size());
        rescuedAlready -= done;
        save(part.epoch(), events.subList(done, events.size()), nowMs);
      }
    }
  }

  /** They may no longer fit in one epoch, since rules may have been added. */
  private void save(long epoch, List<Timed> events, long nowMs) {
    if (events.isEmpty()) {
      return;
    }
    List<SourceRecord> records = events.stream().map(it -> recordOf(epoch, it)).toList();
    try {
      journal.accept(live.takeAgain(records, RESCUED + events.getFirst().writer(), nowMs));
    } catch (NoRoomForRecords tooMany) {
      if (events.size() == 1) {
        throw tooMany;
      }
      save(epoch, events.subList(0, events.size() / 2), nowMs);
      save(epoch, events.subList(events.size() / 2, events.size()), nowMs);
    }
  }

  /** No entry says whether an event changes a state, so each is taken to. */
  private SourceRecord recordOf(long epoch, Timed timed) {
    long startNs = live.context().source().times().startMs(epoch) * Timestamps.NANOS_IN_MS;
    return new SourceRecord(
        startNs + timed.sinceStartNs(),
        "",
        timed.event(),
        null,
        EarlierIds.NONE,
        true,
        false,
        SourceRecord.NO_NODE);
  }

  /** Restatements are left out, since the gap undoes them. */
  private List<Timed> eventsOf(EpochPart part) {
    var content = new EpochPart.Content();
    content.addEncoded(part.content(), codec);
    return content.events.stream().filter(it -> it.event().type() >= 0).toList();
  }
}
