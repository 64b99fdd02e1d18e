package obligo.cli.trace;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import obligo.sources.SourceRecord;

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
  private long greatestMs;
  private boolean awaitsATime;

  BadLines(Path file) {
    this.file = file;
  }

  /** It must be given every record, in order. */
  void add(SourceRecord record) {
    if (record.flaw() != null) {
      count++;
      first = first.or(() -> Optional.of(file + ": " + record.flaw()));
    }
    if (record.isBadAndUntimed() && !awaitsATime) {
      untimed.add(new Span(greatestMs, NEVER_MS));
      awaitsATime = true;
    } else if (record.timeNs() != SourceRecord.NO_TIME) {
      greatestMs = Math.max(greatestMs, record.timeMs());
      if (awaitsATime) {
        untimed.add(new Span(untimed.removeLast().fromMs, greatestMs));
        awaitsATime = false;
      }
    }
  }

  long count() {
    return count;
  }

  Optional<String> first() {
    return first;
  }

  /** The times that those with none may have had, if records are out of order by so much. */
  List<Span> spans(long disorderMs) {
    return untimed.stream()
        .map(it -> new Span(Math.max(0, it.fromMs - disorderMs), it.untilMs + disorderMs))
        .toList();
  }
}
