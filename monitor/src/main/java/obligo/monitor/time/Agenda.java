package obligo.monitor.time;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Entries by the epoch at which they fall due. Removing one costs the same however far off that is.
 */
public final class Agenda<T extends Agenda.Entry> {

  /** Something that can be on one agenda at a time. It is a link in a ring for its epoch. */
  public static class Entry {
    private Entry previous = this;
    private Entry next = this;
    private @Nullable Ring ring;

    public final boolean isScheduled() {
      return ring != null;
    }

    /** Its epoch; later than {@code FOREVER} if it is on no agenda. */
    public final long due() {
      return ring == null ? Long.MAX_VALUE : ring.epoch;
    }
  }

  private static final class Ring {
    final Entry head = new Entry();
    final long epoch;
    int size;

    Ring(long epoch) {
      this.epoch = epoch;
    }
  }

  private final Long2ObjectSortedMap<Ring> rings = new Long2ObjectRBTreeMap<>();

  public boolean isEmpty() {
    return rings.isEmpty();
  }

  /** The first epoch at which something is due, or {@code FOREVER}. */
  public long first() {
    return rings.isEmpty() ? FOREVER : rings.firstLongKey();
  }

  /** The last epoch before {@code limit} at which something is due. There must be one. */
  public long lastBefore(long limit) {
    return rings.headMap(limit).lastLongKey();
  }

  public void schedule(T scheduled, long epoch) {
    Entry entry = scheduled;
    if (entry.due() == epoch) {
      return;
    }
    cancel(scheduled);
    Ring ring = rings.get(epoch);
    if (ring == null) {
      ring = new Ring(epoch);
      rings.put(epoch, ring);
    }
    entry.ring = ring;
    entry.next = ring.head;
    entry.previous = ring.head.previous;
    entry.previous.next = entry;
    ring.head.previous = entry;
    ring.size++;
  }

  public void cancel(T cancelled) {
    Entry entry = cancelled;
    Ring ring = entry.ring;
    if (ring == null) {
      return;
    }
    entry.previous.next = entry.next;
    entry.next.previous = entry.previous;
    entry.previous = entry;
    entry.next = entry;
    entry.ring = null;
    if (--ring.size == 0) {
      rings.remove(ring.epoch);
    }
  }

  /** Visits what is due by this epoch, earliest first. The visitor may cancel what it is given. */
  @SuppressWarnings("unchecked") // Apart from its head, a ring holds only what was scheduled.
  public void forEachDueBy(long epoch, Consumer<T> visitor) {
    if (rings.isEmpty() || rings.firstLongKey() > epoch) {
      return;
    }
    List<Ring> due = new ArrayList<>(rings.headMap(epoch + 1).values());
    for (Ring ring : due) {
      Entry entry = ring.head.next;
      for (int left = ring.size; left > 0; left--) {
        Entry following = entry.next;
        visitor.accept((T) entry);
        entry = following;
      }
    }
  }
}
