package obligo.storage.disk;

import java.util.TreeMap;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.LogPosition;

/**
 * The {@linkplain LogPosition history id} of each of a partition's verdicts. It has one entry for
 * each leader that logged any.
 */
public final class Histories {
  private final TreeMap<Long, Integer> byFirstVerdict = new TreeMap<>();

  public static Histories read(ByteReader in) {
    Histories histories = new Histories();
    for (int left = in.readCount(); left > 0; left--) {
      histories.note(in.readVarint(), in.readInt());
    }
    return histories;
  }

  public synchronized void write(ByteWriter out) {
    out.writeVarint(byFirstVerdict.size());
    byFirstVerdict.forEach(
        (first, history) -> {
          out.writeVarint(first);
          out.writeVarint(history);
        });
  }

  /** The verdicts from this one on, which is the newest, have that id. */
  synchronized void note(long verdict, int history) {
    if (!has(verdict, history)) {
      byFirstVerdict.put(verdict, history);
    }
  }

  synchronized int of(long verdict) {
    return byFirstVerdict.floorEntry(verdict).getValue();
  }

  synchronized boolean has(long verdict, int history) {
    return byFirstVerdict.floorKey(verdict) != null && of(verdict) == history;
  }

  /** Keeps what is needed for this verdict and those after it. */
  synchronized void forgetBefore(long verdict) {
    Long needed = byFirstVerdict.floorKey(verdict);
    if (needed != null) {
      byFirstVerdict.headMap(needed).clear();
    }
  }
}
