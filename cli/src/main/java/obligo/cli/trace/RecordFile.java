package obligo.cli.trace;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import obligo.language.FolderListing;
import obligo.model.BadInput;
import obligo.sources.records.RecordCsv;
import obligo.sources.records.RecordJson;
import obligo.sources.records.RecordMaker;
import obligo.sources.records.RecordReader;
import obligo.sources.records.SourceRecord;
import obligo.sources.settings.Source;
import org.jspecify.annotations.Nullable;

/**
 * One writer's records, of which a first reading has found the times.
 *
 * @param writer its name without the endings, and outside a folder without its source's name
 * @param begunMs that of its first line if only a few stragglers are earlier, and else the
 *     earliest. That is so too if a quarter of its records are far behind, as in an export by key
 * @param latestMsByNode lacks the nodes of which it says nothing
 * @param disorderMs how far any record is behind the latest one before it
 * @param latenessMs the disorder that its source expects of a log
 */
record RecordFile(
    Path path,
    String writer,
    RecordMaker maker,
    long earliestMs,
    long begunMs,
    long latestMs,
    Map<Integer, Long> latestMsByNode,
    Map<YearMonth, Long> firstLineByMonth,
    long disorderMs,
    long latenessMs,
    BadLines bad) {
  private static final String ROTATION = "(^(19|20)\\d\\d-\\d\\d|[-._][0-9]).*";
  private static final String DATE_OR_COUNT = "[-._]?(19|20)\\d\\d\\D?\\d\\d.*|\\.\\d+$";
  private static final String DATE = "[-._]?(19|20)\\d\\d\\D?\\d\\d([-._T]?\\d)*";
  static final Pattern NAME =
      Pattern.compile("(.*)\\.(jsonl|ndjson|json|csv|tsv)(\\.gz)?", Pattern.CASE_INSENSITIVE);

  private static final int HEADER_CHARS = 1 << 16;

  /** Empty if no record of it has a time. */
  static Optional<RecordFile> survey(
      Path path, boolean isInFolder, Source source, RecordMaker maker) {
    if (Files.exists(path.resolveSibling(path.getFileName() + ".gz"))) {
      throw new BadInput(
          path
              + " is there packed as well, and would count twice; move one away, or rename it if they differ");
    }
    long earliestMs = Long.MAX_VALUE;
    long latestMs = 0;
    long firstMs = 0;
    long timed = 0;
    long beforeTheFirst = 0;
    long farBehind = 0;
    long latenessMs = source.timing().latenessMs();
    Map<Integer, Long> latestMsByNode = new HashMap<>();
    Map<YearMonth, Long> firstLineByMonth = new HashMap<>();
    long disorderMs = 0;
    var bad = new BadLines(path);
    try (RecordReader records = open(path, maker)) {
      for (SourceRecord each = next(records, path); each != null; each = next(records, path)) {
        bad.add(each);
        if (each.timeNs() != SourceRecord.NO_TIME) {
          firstMs = timed++ == 0 ? each.timeMs() : firstMs;
          beforeTheFirst += each.timeMs() < firstMs ? 1 : 0;
          earliestMs = Math.min(earliestMs, each.timeMs());
          latestMs = Math.max(latestMs, each.timeMs());
          farBehind +=
              latestMs - each.timeMs() > Math.max(latenessMs, (latestMs - firstMs) / 2) ? 1 : 0;
          int node = source.nodes().size() == 1 ? source.nodes().getFirst() : each.node();
          latestMsByNode.merge(node, each.timeMs(), Math::max);
          firstLineByMonth.putIfAbsent(monthOf(each.timeMs()), records.line());
          disorderMs = Math.max(disorderMs, latestMs - each.timeMs());
        }
      }
    }
    if (latestMs == 0 && bad.first().isPresent()) {
      throw new BadInput(bad.first().get());
    }
    return latestMs == 0
        ? Optional.empty()
        : Optional.of(
            new RecordFile(
                path,
                isInFolder ? withoutEndings(path) : withoutEndings(path).replaceFirst("[^.]*", ""),
                maker,
                earliestMs,
                10 * beforeTheFirst < timed && 4 * farBehind < timed ? firstMs : earliestMs,
                latestMs,
                latestMsByNode,
                firstLineByMonth,
                disorderMs,
                latenessMs,
                bad));
  }

  /**
   * For so long at either end, some records may lie in the log's neighbouring file. One that is out
   * of order by half its length, and by more than the lateness, was not written as time passed, and
   * so was not cut from a log.
   */
  long frayedMs() {
    return canShow(disorderMs) || disorderMs <= latenessMs ? disorderMs : 0;
  }

  /** A straggler does not show that the file has the rest of its time. */
  long wholeFromMs(long frayedMs) {
    return Math.max(begunMs, earliestMs + frayedMs);
  }

  boolean canShow(long someDisorderMs) {
    return 2 * someDisorderMs < latestMs - earliestMs;
  }

  /** A record that names no node shows how far the writer has come with them all. */
  long latestMsOf(int node) {
    return Math.max(
        latestMsByNode.getOrDefault(node, 0L),
        latestMsByNode.getOrDefault(SourceRecord.NO_NODE, 0L));
  }

  static YearMonth monthOf(long timeMs) {
    return YearMonth.from(Instant.ofEpochMilli(timeMs).atOffset(ZoneOffset.UTC));
  }

  private static String withoutEndings(Path path) {
    return NAME.matcher(String.valueOf(path.getFileName())).replaceFirst("$1");
  }

  static @Nullable SourceRecord next(RecordReader records, Path path) {
    try {
      return records.next();
    } catch (BadInput e) {
      throw new BadInput(path + ": " + e.getMessage(), e);
    }
  }

  static RecordReader open(Path path, RecordMaker maker) {
    Matcher name = NAME.matcher(String.valueOf(path.getFileName()));
    if (!name.matches() || Files.isDirectory(path)) {
      throw new BadInput(
          path
              + " would not be read; end its name with .jsonl, .csv or .tsv, and .gz if it is packed, or move it away");
    } else if (name.group(2).toLowerCase(Locale.ROOT).contains("json")) {
      return new RecordJson(maker).open(() -> FolderListing.open(path));
    }
    return new RecordCsv(maker, FolderListing.open(path), separatorOf(path));
  }

  /**
   * Spreadsheets in many countries write semicolons. The first that the header has is the file's.
   */
  private static char separatorOf(Path path) {
    try (InputStream bytes = FolderListing.open(path)) {
      return (char)
          new String(bytes.readNBytes(HEADER_CHARS), UTF_8)
              .chars()
              .filter(c -> ",;\t|".indexOf(c) >= 0)
              .findFirst()
              .orElse(',');
    } catch (IOException e) {
      throw new BadInput("cannot read " + path + ": " + e.getMessage(), e);
    }
  }

  /** The one that it is named after, in any case, and perhaps with more, as a rotated log is. */
  Optional<String> writerAmong(List<String> writers) {
    return writers.stream()
        .filter(name -> writer().matches("(?i)" + Pattern.quote(name) + "([-._].*)?"))
        .max(Comparator.comparingInt(String::length).thenComparing(it -> writer().startsWith(it)));
  }

  /** What it shares with the files that it is rotated with: its writer, or else its name's stem. */
  String seriesAmong(List<String> writers) {
    return writerAmong(writers).orElseGet(() -> writer().replaceFirst(ROTATION, ""));
  }

  /** The same if a number in its stem is a host's, as in {@code web-1.2}. */
  String hostAmong(List<String> writers) {
    return writerAmong(writers).orElseGet(() -> writer().replaceFirst(DATE_OR_COUNT, ""));
  }

  /** Its name up to any date, or number after a separator. */
  String stem() {
    return hostAmong(List.of()).replaceFirst(ROTATION, "");
  }

  /** A host may be named after the date too. */
  String undatedName() {
    return writer().replaceFirst(DATE, "");
  }
}
