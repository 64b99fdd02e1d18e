package obligo.storage.disk;

import java.util.TreeMap;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.LogPosition;

/**
 * The {@linkplain LogPosition position} at the end of each sealed chunk, and of the last one that
 * was dropped.
 */
public final class Histories {
  private final TreeMap<Long, Integer> byEnd = new TreeMap<>();

  public static Histories read(ByteReader in) {
    Histories histories = new Histories();
    for (int left = in.readCount(); left > 0; left--) {
      histories.note(new LogPosition(in.readVarint(), in.readInt()));
    }
    return histories;
  }

  public synchronized void write(ByteWriter out) {
    out.writeVarint(byEnd.size());
    byEnd.forEach(
        (end, history) -> {
          out.writeVarint(end);
          out.writeVarint(history);
        });
  }

  synchronized void note(LogPosition end) {
    byEnd.put(end.count(), end.history());
  }

  /** Where the chunk begins that holds this verdict, or would. */
  synchronized LogPosition startOfChunk(long verdict) {
    var entry = byEnd.floorEntry(verdict);
    return entry == null ? LogPosition.START : new LogPosition(entry.getKey(), entry.getValue());
  }

  synchronized void forgetBefore(long verdict) {
    byEnd.headMap(verdict).clear();
  }
}
