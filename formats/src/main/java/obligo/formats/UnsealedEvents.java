package obligo.formats;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.model.DelayedEvent;
import org.jspecify.annotations.Nullable;

/**
 * The late events that one node has acknowledged, while the epochs that hold them are open. They
 * may come in any order, and more than once. Those that outgrow their room are joined into one that
 * has no fields. Threads may share an instance.
 */
public final class UnsealedEvents {
  private record Entry(long number, DelayedEvent event) {}

  private final Map<ByteBuffer, Entry> byBytes = new LinkedHashMap<>();
  private @Nullable DelayedEvent joined;
  private long sealedThrough = Long.MIN_VALUE;
  private long bytes;
  private volatile long additions;

  public synchronized void addAll(List<DelayedEvent> events) {
    for (DelayedEvent each : events) {
      boolean isCovered =
          joined != null && joined.earliest() <= each.earliest() && each.saved() <= joined.saved();
      if (each.saved() > sealedThrough && !isCovered) {
        add(DelayedEvents.bounded(each));
        if (bytes > DelayedEvents.MOST_BYTES) {
          join();
        }
      }
    }
  }

  /** How many it has ever taken. This needs no lock. */
  public long additions() {
    return additions;
  }

  /** Those that it still has, of the ones that came after so many {@link #additions}. */
  public synchronized List<DelayedEvent> after(long earlier) {
    return earlier == additions
        ? List.of()
        : byBytes.values().stream().filter(it -> it.number > earlier).map(Entry::event).toList();
  }

  /** Drops those of the epochs up to this one, for good. Returns whether it had any. */
  public synchronized boolean dropThrough(long epoch) {
    if (epoch <= sealedThrough) {
      return false;
    }
    sealedThrough = epoch;
    boolean hadAny = byBytes.values().removeIf(it -> it.event.saved() <= epoch);
    bytes = byBytes.values().stream().mapToLong(it -> DelayedEvents.bytesOf(it.event)).sum();
    return hadAny;
  }

  public synchronized long bytes() {
    return bytes;
  }

  /** Replaces them all by one. It is an error if there are none. */
  public synchronized void join() {
    List<DelayedEvent> all = after(0);
    joined =
        new DelayedEvent(
            all.stream().mapToLong(DelayedEvent::earliest).min().orElseThrow(),
            all.stream().mapToLong(DelayedEvent::saved).max().orElseThrow(),
            null);
    byBytes.clear();
    bytes = 0;
    add(joined);
  }

  private void add(DelayedEvent event) {
    var out = new ByteWriter();
    DelayedEvents.write(List.of(event), out);
    long number = additions + 1;
    if (byBytes.putIfAbsent(ByteBuffer.wrap(out.toByteArray()), new Entry(number, event)) == null) {
      bytes += DelayedEvents.bytesOf(event);
      additions = number;
    }
  }
}
