package obligo.storage.disk;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * A set of epochs in bounded room. If it has too many ranges, it closes the narrowest gaps between
 * them. So it may have epochs that were never added, but lacks none that were.
 */
final class EpochRanges {
  private static final int MOST_RANGES = 1024;

  private record Range(long from, long through) {}

  private List<Range> ranges = new ArrayList<>();

  void add(long from, long through) {
    if (ranges.isEmpty() || from < ranges.getLast().from || through > ranges.getLast().through) {
      ranges.add(new Range(from, through));
    }
    if (ranges.size() > 8 * MOST_RANGES) {
      compact();
    }
  }

  void addAll(EpochRanges other) {
    other.ranges.forEach(range -> add(range.from, range.through));
  }

  boolean overlaps(long from, long through) {
    return ranges.stream().anyMatch(range -> range.from <= through && range.through >= from);
  }

  private void compact() {
    ranges.sort(Comparator.comparingLong(Range::from));
    join(1);
    if (ranges.size() > MOST_RANGES) {
      long[] steps =
          IntStream.range(1, ranges.size())
              .mapToLong(at -> ranges.get(at).from - ranges.get(at - 1).through)
              .sorted()
              .toArray();
      join(steps[steps.length - MOST_RANGES]);
    }
  }

  private void join(long longestStep) {
    List<Range> joined = new ArrayList<>();
    for (Range range : ranges) {
      if (joined.isEmpty() || range.from - joined.getLast().through > longestStep) {
        joined.add(range);
      } else if (range.through > joined.getLast().through) {
        joined.add(new Range(joined.removeLast().from, range.through));
      }
    }
    ranges = joined;
  }

  void write(ByteWriter out) {
    compact();
    out.writeVarint(ranges.size());
    long last = 0;
    for (Range range : ranges) {
      out.writeVarint(range.from - last);
      out.writeVarint(range.through - range.from);
      last = range.through;
    }
  }

  void read(ByteReader in) {
    long last = 0;
    for (int left = in.readCount(); left > 0; left--) {
      long from = last + in.readVarint();
      last = from + in.readVarint();
      add(from, last);
    }
  }
}
