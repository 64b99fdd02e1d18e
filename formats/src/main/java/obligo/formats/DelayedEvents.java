package obligo.formats;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import obligo.model.DelayedEvent;
import obligo.model.Event;

/**
 * All the late events that one node has ever had, in the order in which they were saved. When they
 * outgrow their room, the oldest lose their fields and are joined. So it may come to say more than
 * happened, but never less. Threads may share an instance.
 *
 * <pre>
 * list = count (earliest (saved - earliest) kind fields?)*
 * kind = type + 1, or 0 for no event; plus 2^31 if it is exact, and 2^32 if it may be a repeat
 * </pre>
 */
public final class DelayedEvents {
  /** Room for about 16,000 small events. */
  public static final long MOST_BYTES = 4 << 20;

  private static final int MOST_BYTES_OF_ONE = 16 << 10;

  /** With its places in a monitor's index. */
  private static final int OBJECT_BYTES = 224;

  private static final int TEXT_BYTES = 40;

  /** Lists from before level 9 never have it. */
  private static final long EXACT = 1L << 31;

  /** Nor those from before level 10 this. */
  private static final long MAY_REPEAT = 1L << 32;

  private static final int FIRST_JOURNAL_WITH_REPEATS = 11;

  private List<DelayedEvent> all = new ArrayList<>();
  private long bytes;
  private volatile long lastSaved = Long.MIN_VALUE;

  /** Adds those that were saved after all that it has. An epoch's must come together. */
  public synchronized void addAll(List<DelayedEvent> events) {
    long known = lastSaved;
    for (DelayedEvent each : events) {
      if (each.saved() > known) {
        all.add(bounded(each));
        bytes += bytesOf(all.get(all.size() - 1));
        lastSaved = each.saved();
        if (bytes > MOST_BYTES) {
          shrink();
        }
      }
    }
  }

  /** This takes no lock if there are none. */
  public List<DelayedEvent> savedAfter(long epoch) {
    return lastSaved <= epoch ? List.of() : copyAfter(epoch);
  }

  private synchronized List<DelayedEvent> copyAfter(long epoch) {
    int first = all.size();
    while (first > 0 && all.get(first - 1).saved() > epoch) {
      first--;
    }
    return List.copyOf(all.subList(first, all.size()));
  }

  public long lastSaved() {
    return lastSaved;
  }

  public synchronized int size() {
    return all.size();
  }

  public synchronized long bytes() {
    return bytes;
  }

  /** Joins the older half into half as many or fewer, those that lie closest first. */
  public synchronized void shrink() {
    int half = (all.size() + 1) / 2;
    List<DelayedEvent> apart = joined(all.subList(0, half), 0);
    long widest =
        IntStream.range(1, apart.size())
            .mapToLong(i -> apart.get(i).earliest() - apart.get(i - 1).saved())
            .sorted()
            .limit(Math.max(0, apart.size() - half / 2))
            .max()
            .orElse(0);
    List<DelayedEvent> kept = joined(apart, widest);
    kept.addAll(all.subList(half, all.size()));
    all = kept;
    bytes = all.stream().mapToLong(DelayedEvents::bytesOf).sum();
  }

  private static List<DelayedEvent> joined(List<DelayedEvent> events, long mostApart) {
    List<DelayedEvent> spans = new ArrayList<>();
    for (DelayedEvent each : events) {
      long earliest = each.earliest();
      boolean mayRepeat = each.mayRepeat();
      while (!spans.isEmpty() && earliest - spans.get(spans.size() - 1).saved() <= mostApart) {
        DelayedEvent before = spans.remove(spans.size() - 1);
        earliest = Math.min(earliest, before.earliest());
        mayRepeat |= before.mayRepeat();
      }
      spans.add(new DelayedEvent(earliest, each.saved(), null, false, mayRepeat));
    }
    return spans;
  }

  static DelayedEvent bounded(DelayedEvent late) {
    return bytesOf(late) > MOST_BYTES_OF_ONE ? late.with(null) : late;
  }

  static long bytesOf(DelayedEvent late) {
    Event event = late.event();
    return event == null
        ? OBJECT_BYTES
        : OBJECT_BYTES
            + (long) Long.BYTES * event.words().length
            + Arrays.stream(event.texts()).mapToLong(it -> TEXT_BYTES + 2L * it.length()).sum();
  }

  public static void write(List<DelayedEvent> events, ByteWriter out) {
    out.writeVarint(events.size());
    for (DelayedEvent each : events) {
      Event event = each.event();
      out.writeZigzag(each.earliest());
      out.writeVarint(each.saved() - each.earliest());
      out.writeVarint(
          (event == null ? 0 : event.type() + 1L)
              + (each.isExact() ? EXACT : 0)
              + (each.mayRepeat() ? MAY_REPEAT : 0));
      if (event != null) {
        BatchBytes.writeWithLengths(event, out);
      }
    }
  }

  /** Whether that version of the journal says which late events may be repeats. If not, all may. */
  public static boolean marksRepeats(int journalVersion) {
    return journalVersion >= FIRST_JOURNAL_WITH_REPEATS;
  }

  /** Reads a stored list. If its writer marked no repeats, then each event may be one. */
  public static List<DelayedEvent> readStored(boolean marksRepeats, ByteReader in) {
    return read(in).stream().map(it -> marksRepeats ? it : it.asAPossibleRepeat()).toList();
  }

  public static List<DelayedEvent> read(ByteReader in) {
    List<DelayedEvent> events = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      long earliest = in.readZigzag();
      long saved = earliest + in.readVarint();
      long kind = in.readAtMost(2 * MAY_REPEAT - 1);
      int type = (int) (kind % EXACT) - 1;
      events.add(
          new DelayedEvent(
              earliest,
              saved,
              type < 0 ? null : BatchBytes.readWithLengths(type, in),
              (kind & EXACT) != 0,
              (kind & MAY_REPEAT) != 0));
    }
    return events;
  }
}
