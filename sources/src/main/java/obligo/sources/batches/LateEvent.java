package obligo.sources.batches;

import java.util.ArrayList;
import java.util.List;
import obligo.formats.BatchBytes;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.UnsealedEvents;
import obligo.model.DelayedEvent;
import obligo.model.EpochTimes;
import obligo.model.Event;
import obligo.sources.SourceContext;
import obligo.sources.settings.Timestamps;

/** The flag of an event that came after its own epoch was sealed: where it is, and its own time. */
public record LateEvent(long epoch, int index, long timeMs) {
  /**
   * Those in the batches that a {@linkplain obligo.sources.LiveSource.Seal#position position} was
   * saved with.
   */
  public static List<LateEvent> allIn(byte[] position) {
    return readAll(new ByteReader(position));
  }

  /**
   * A post's late events, as monitors need them until their epoch is sealed.
   *
   * @param delayed its events in these epochs may have happened in the first of them
   */
  public static List<DelayedEvent> allOf(
      Batcher.Placed post, Coverage.Epochs delayed, SourceContext context) {
    if (post.counts().late() == 0 && !delayed.contains(post.fromEpoch())) {
      return List.of();
    }
    EpochTimes times = context.source().times();
    var late = new UnsealedEvents();
    for (EpochPart part : EpochPart.readAll(new ByteReader(post.entry()))) {
      var content = new EpochPart.Content();
      content.addEncoded(part.content(), BatchBytes.stored(context.first()));
      long startNs = times.startMs(part.epoch()) * Timestamps.NANOS_IN_MS;
      for (EpochPart.Timed each : content.events) {
        long own = times.epochAt(Timestamps.toMs(startNs + each.sinceStartNs()));
        own = delayed.contains(own) && !each.restates() ? delayed.from() : own;
        if (own < part.epoch()) {
          Event event = each.event().type() < 0 ? null : each.event();
          late.addAll(List.of(new DelayedEvent(own, part.epoch(), event)));
        }
      }
    }
    return late.after(0);
  }

  public static List<LateEvent> readAll(ByteReader in) {
    List<LateEvent> all = new ArrayList<>();
    for (int count = in.readCount(); count > 0; count--) {
      all.add(new LateEvent(in.readVarint(), in.readInt(), in.readVarint()));
    }
    return all;
  }

  public static void writeAll(List<LateEvent> all, ByteWriter out) {
    out.writeVarint(all.size());
    for (LateEvent late : all) {
      out.writeVarint(late.epoch);
      out.writeVarint(late.index);
      out.writeVarint(late.timeMs);
    }
  }
}
