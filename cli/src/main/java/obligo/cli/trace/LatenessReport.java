package obligo.cli.trace;

import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import obligo.cli.Words;
import obligo.formats.Json;
import obligo.sources.batches.RecordCounts;
import obligo.sources.records.SourceRecord;
import obligo.sources.settings.Durations;
import obligo.sources.settings.Source;

/** Says what some files held, and what lateness their events would have needed. */
final class LatenessReport {
  private static final int MOST_TYPES = 10;

  private final Source source;
  private final List<RecordFile> files;
  private final List<RecordFile> endingEarly;
  private final List<MissingFile> missing;
  private final Set<String> undeclared = new LinkedHashSet<>();
  private final Set<String> neverGiven = new LinkedHashSet<>();
  private final long coveredFrom;
  private final long coveredBefore;
  private RecordCounts counts = RecordCounts.NONE;
  private long leftOut;
  private long outOfOrder;
  private long tooLate;
  private long worstMs;

  /** All its writers' files cover all its nodes from one epoch up to another. */
  LatenessReport(
      CoveredEpochs covered, Source source, List<MissingFile> missing, long coveredBefore) {
    this.missing = missing;
    this.endingEarly = covered.endingEarly();
    this.coveredFrom = covered.firstWhole();
    this.coveredBefore = coveredBefore;
    this.source = source;
    this.files = covered.files();
    source.shape().events().forEach(entry -> neverGiven.add(entry.type()));
  }

  void add(RecordCounts more) {
    counts = counts.plus(more);
  }

  /**
   * A misspelt type or condition would make its events count as absent, so the report names some.
   */
  void read(SourceRecord record) {
    if (source.shape().isMapped()) {
      neverGiven.remove(record.type());
    } else if (record.event() == null
        && !record.type().isEmpty()
        && !record.restates()
        && record.flaw() == null
        && undeclared.size() < MOST_TYPES) {
      undeclared.add(record.type());
    }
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

  private Instant startOf(long epoch) {
    return Instant.ofEpochMilli(source.times().startMs(epoch));
  }

  private String whyTimeIsUnknown() {
    var lines = new StringBuilder();
    for (RecordFile file : endingEarly) {
      lines.append(
          "  %s ends at %s, before other writers' files. If its writer stopped then, add a later record of any type%n"
              .formatted(file.path(), Instant.ofEpochMilli(file.latestMs())));
    }
    for (MissingFile each : missing) {
      lines.append(
          "  a gap from %s to %s, since a file may be missing between %s and %s. If none is, join them%n"
              .formatted(
                  Instant.ofEpochMilli(each.earlier().latestMs()),
                  Instant.ofEpochMilli(each.later().begunMs()),
                  each.earlier().path(),
                  each.later().path()));
    }
    return lines.toString();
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
    summary +=
        coveredFrom < coveredBefore
            ? "  covered from %s to %s; at other times its events are unknown%n"
                .formatted(startOf(coveredFrom), startOf(coveredBefore))
            : "  no whole epoch is covered for every writer and node, so some events are unknown throughout\n";
    summary += whyTimeIsUnknown();
    if (!undeclared.isEmpty()) {
      summary +=
          "  passed over, since the rules declare no such events: %s%s%n"
              .formatted(
                  undeclared.stream().map(Json::quote).collect(Collectors.joining(", ")),
                  undeclared.size() == MOST_TYPES ? ", and perhaps more" : "");
    }
    long bad = files.stream().mapToLong(file -> file.bad().count()).sum();
    if (bad > 0) {
      summary +=
          "  %s left gaps; the first: %s%n"
              .formatted(
                  Words.counted(bad, "bad record"),
                  files.stream()
                      .flatMap(file -> file.bad().first().stream())
                      .findFirst()
                      .orElseThrow());
    }
    if (!neverGiven.isEmpty()) {
      summary +=
          "  no record gave these events, so check their \"when\" and \"each\": %s%n"
              .formatted(String.join(", ", neverGiven));
    }
    if (outOfOrder == 0) {
      return files.isEmpty()
          ? source.at() + ": no record with a time, so its events are unknown\n"
          : summary + "  each file is in order\n";
    } else if (source.isExact()) {
      return summary
          + "  %,d out of order, by up to %s: a writer's until= must stay that far behind%n"
              .formatted(outOfOrder, Durations.text(worstMs));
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
