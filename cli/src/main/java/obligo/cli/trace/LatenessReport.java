package obligo.cli.trace;

import java.time.Instant;
import java.util.List;
import obligo.cli.Words;
import obligo.sources.Durations;
import obligo.sources.RecordCounts;
import obligo.sources.Source;

/** Says what some files held, and what lateness their events would have needed. */
final class LatenessReport {
  private final Source source;
  private final List<RecordFile> files;
  private RecordCounts counts = RecordCounts.NONE;
  private long leftOut;
  private long outOfOrder;
  private long tooLate;
  private long worstMs;

  LatenessReport(Source source, List<RecordFile> files) {
    this.source = source;
    this.files = files;
  }

  void add(RecordCounts more) {
    counts = counts.plus(more);
  }

  void leftOut() {
    leftOut++;
  }

  /** An event is so far behind the latest one before it in its file. */
  void delayed(long ms) {
    outOfOrder += ms > 0 ? 1 : 0;
    tooLate += ms > source.timing().latenessMs() ? 1 : 0;
    worstMs = Math.max(worstMs, ms);
  }

  String text() {
    String summary =
        "%s: %s from %s to %s, %,d repeated, %,d passed over%s%n"
            .formatted(
                source.at(),
                Words.counted(counts.saved(), "event"),
                Instant.ofEpochMilli(
                    files.stream().mapToLong(RecordFile::earliestMs).min().orElse(0)),
                Instant.ofEpochMilli(
                    files.stream().mapToLong(RecordFile::latestMs).max().orElse(0)),
                counts.repeated(),
                counts.passedOver(),
                leftOut == 0 ? "" : ", " + leftOut + " left out as before the first epoch");
    if (outOfOrder == 0) {
      return files.isEmpty()
          ? source.at() + ": no events\n"
          : summary + "  each file is in order\n";
    }
    return summary
        + "  %,d out of order, by up to %s: that is the least lateness for this sample. The source has %s, so %,d could be late%n"
            .formatted(
                outOfOrder,
                Durations.text(worstMs),
                Durations.text(source.timing().latenessMs()),
                tooLate);
  }
}
