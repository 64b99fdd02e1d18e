package obligo.monitor.settler;

import java.util.ArrayList;
import java.util.List;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.SavedEpochs;

/**
 * The low watermarks of the epochs that a journal retains. A copy of the log has instances that
 * read from the low watermark of its time, which can be far behind the present one.
 *
 * <pre>
 * past = count (heardAt lowWatermark)...
 * </pre>
 */
final class PastLowWatermarks {
  /** About so many are kept. A newer one takes the place of one that is too near its neighbour. */
  private static final int IN_RETENTION = 16;

  private record Heard(long at, long lowWatermark) {}

  private final SavedEpochs journal;
  private final List<Heard> recent = new ArrayList<>();
  private long oldest;

  PastLowWatermarks(SavedEpochs journal) {
    this.journal = journal;
  }

  /**
   * Takes the present one, and returns that from before the retention. A full disk cannot wait so
   * long, since it takes no more epochs.
   */
  long delay(long lowWatermark) {
    int size = recent.size();
    if (lowWatermark > (size == 0 ? oldest : recent.getLast().lowWatermark)) {
      long spacing = journal.retention() / IN_RETENTION;
      if (size > 1 && recent.getLast().at - recent.get(size - 2).at <= spacing) {
        recent.removeLast();
      }
      recent.add(new Heard(journal.next(), lowWatermark));
    }
    while (!recent.isEmpty()
        && (journal.next() - recent.getFirst().at >= journal.retention()
            || journal.isShortOfRoom())) {
      oldest = recent.removeFirst().lowWatermark;
    }
    return oldest;
  }

  void save(ByteWriter out) {
    out.writeVarint(recent.size());
    for (Heard each : recent) {
      out.writeVarint(each.at);
      out.writeVarint(each.lowWatermark);
    }
  }

  void load(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      recent.add(new Heard(in.readVarint(), in.readVarint()));
    }
    // A local journal may have gone back, and those were the low watermarks of other epochs.
    recent.removeIf(each -> each.at > journal.next());
  }
}
