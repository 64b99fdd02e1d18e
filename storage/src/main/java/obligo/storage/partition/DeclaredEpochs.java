package obligo.storage.partition;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Format;

/**
 * How far each owner had declared its epochs at some places in the log. No verdict comes before its
 * epoch is declared, so this shows of which epochs retention has dropped none.
 *
 * <pre>
 * marks = header count (verdicts owners (owner next-epoch)*)*      nothing if there are none
 * </pre>
 */
final class DeclaredEpochs {
  private static final int MOST_MARKS = 64;

  /** By the number of verdicts before it. */
  private final NavigableMap<Long, Map<Integer, Long>> marks = new TreeMap<>();

  /**
   * Notes each owner's first undeclared epoch at the log's end, and thins out the earlier marks.
   */
  void mark(long first, long end, Map<Integer, Long> nextEpochs) {
    marks.headMap(first).clear();
    if (!nextEpochs.isEmpty()) {
      marks.putIfAbsent(end, new TreeMap<>(nextEpochs));
    }
    if (marks.size() > MOST_MARKS) {
      List<Long> places = List.copyOf(marks.keySet());
      int densest = 1;
      for (int at = 2; at < places.size() - 1; at++) {
        densest = gapWithout(at, places) < gapWithout(densest, places) ? at : densest;
      }
      marks.remove(places.get(densest));
    }
  }

  private static long gapWithout(int at, List<Long> places) {
    return places.get(at + 1) - places.get(at - 1);
  }

  /** Whether no verdict of an owner's epoch can lie before the one with this number. */
  boolean areAllFrom(long first, int owner, long epoch) {
    var mark = marks.ceilingEntry(first);
    return first == 0 || (mark != null && mark.getValue().getOrDefault(owner, 0L) <= epoch);
  }

  byte[] toBytes() {
    var out = new ByteWriter();
    if (!marks.isEmpty()) {
      Format.DECLARED_EPOCHS.writeHeader(out);
      out.writeVarint(marks.size());
    }
    marks.forEach(
        (verdicts, nextEpochs) -> {
          out.writeVarint(verdicts);
          out.writeVarint(nextEpochs.size());
          nextEpochs.forEach(
              (owner, next) -> {
                out.writeVarint(owner);
                out.writeVarint(next);
              });
        });
    return out.toByteArray();
  }

  /** Reads the rest of a snapshot. */
  void load(ByteReader in) {
    if (!in.hasMore()) {
      return;
    }
    Format.DECLARED_EPOCHS.readHeader(in);
    for (int left = in.readCount(); left > 0; left--) {
      Map<Integer, Long> nextEpochs = new TreeMap<>();
      marks.put(in.readVarint(), nextEpochs);
      for (int owners = in.readCount(); owners > 0; owners--) {
        nextEpochs.put(in.readInt(), in.readVarint());
      }
    }
  }
}
