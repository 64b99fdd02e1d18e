package obligo.backtest;

import java.lang.ref.WeakReference;
import java.util.AbstractList;
import java.util.List;
import obligo.formats.BatchBytes;
import obligo.model.Batch;
import obligo.model.Event;

/** A batch's events as the bytes that a disk would hold. They are decoded when they are read. */
final class PackedEvents extends AbstractList<Event> {
  private final BatchBytes codec;
  private final byte[] bytes;
  private final int size;
  private WeakReference<List<Event>> decoded = new WeakReference<>(null);

  private PackedEvents(Batch batch, BatchBytes codec) {
    this.codec = codec;
    this.bytes = codec.encode(batch);
    this.size = batch.events().size();
  }

  static Batch pack(Batch b, BatchBytes codec) {
    return new Batch(
        b.epoch(),
        b.offset(),
        new PackedEvents(b, codec),
        b.end(),
        b.through(),
        b.restate(),
        b.close(),
        b.marks());
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Event get(int index) {
    List<Event> events = decoded.get();
    if (events == null) {
      events = codec.decode(bytes).events();
      decoded = new WeakReference<>(events);
    }
    return events.get(index);
  }
}
