package obligo.cli.trace;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import obligo.sources.records.SourceRecord;

/**
 * The bad records of one file. One with no time may have had any between those of its neighbours.
 */
final class BadLines {
  /** From one millisecond through another. */
  record Span(long fromMs, long untilMs) {}

  /** It is in 9999. */
  private static final long NEVER_MS = 253_400_000_000_000L;

  private final Path file;
  private final List<Span> untimed = new ArrayList<>();
  private Optional<String> first = Optional.empty();
  private long count;

  /** The times of its first record that has one, and of its last so far, or 0. */
  private long firstMs;

  private long lastMs;
  private long greatestMs;
  private boolean beginsUntimed;
  private boolean endsUntimed;

  BadLines(Path file) {
    this.file = file;
  }

  /** It must be given every record, in order. */
  void add(SourceRecord record) {
    if (record.flaw() != null) {
      count++;
      first = first.or(() -> Optional.of(file + ": " + record.flaw()));
    }
    if (record.isBadAndUntimed()) {
      beginsUntimed |= firstMs == 0;
      endsUntimed = firstMs != 0;
    } else if (record.timeNs() != SourceRecord.NO_TIME) {
      greatestMs = Math.max(greatestMs, record.timeMs());
      if (endsUntimed) {
        untimed.add(new Span(Math.min(lastMs, record.timeMs()), greatestMs));
        endsUntimed = false;
      }
      lastMs = record.timeMs();
      firstMs = firstMs == 0 ? lastMs : firstMs;
    }
  }

  long count() {
    return count;
  }

  Optional<String> first() {
    return first;
  }

  /**
   * The times that those with none may have had, if records are out of order by so much.
   *
   * @param earlierMs where the file before this one ends, if there is one
   * @param laterMs where the one after it begins
   */
  Stream<Span> spans(OptionalLong earlierMs, OptionalLong laterMs, long disorderMs) {
    List<Span> spans = new ArrayList<>(untimed);
    long fromMs = Math.min(earlierMs.orElse(0), Math.min(firstMs, lastMs));
    long untilMs = Math.max(laterMs.orElse(NEVER_MS), greatestMs);
    if (lastMs < firstMs && (beginsUntimed || endsUntimed)) {
      // Its newest record may come first, so either edge may be either end of its time.
      spans.add(new Span(fromMs, untilMs));
    }
    if (beginsUntimed) {
      spans.add(new Span(fromMs, firstMs));
    }
    if (endsUntimed) {
      spans.add(new Span(lastMs, untilMs));
    }
    return spans.stream()
        .map(it -> new Span(Math.max(0, it.fromMs - disorderMs), it.untilMs + disorderMs));
  }
}
