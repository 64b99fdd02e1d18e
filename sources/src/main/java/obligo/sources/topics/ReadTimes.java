package obligo.sources.topics;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** By partition, a time of the node's before which all that was written is known to be read. */
final class ReadTimes {
  /** The partition ended at that offset after that time. */
  private record End(long offset, long afterMs) {}

  private final Map<Integer, End> ahead = new HashMap<>();
  private final Map<Integer, Long> readUntilMs = new HashMap<>();

  /** The partitions had these ends after that time. */
  void note(List<Long> ends, Offsets offsets, long afterMs) {
    for (int number = 0; number < Math.min(ends.size(), offsets.partitions()); number++) {
      var newest = new End(ends.get(number), afterMs);
      long offset = offsets.of(number).offset();
      End next = offset >= newest.offset ? newest : ahead.getOrDefault(number, newest);
      if (offset >= next.offset) {
        readUntilMs.put(number, next.afterMs);
        next = newest;
      }
      ahead.put(number, next);
    }
  }

  /** 0 if none is known. */
  long of(int partition) {
    return readUntilMs.getOrDefault(partition, 0L);
  }

  void clear() {
    ahead.clear();
    readUntilMs.clear();
  }
}
