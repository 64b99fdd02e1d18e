package obligo.node.http;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import obligo.formats.Json;
import obligo.sources.LiveSource;
import obligo.sources.records.SourceRecord;
import obligo.sources.settings.Source;
import org.jspecify.annotations.Nullable;

/**
 * What the query of a post of records says. Whatever is wrong with it is thrown as status 400.
 *
 * @param sender the name that it gives, or else its address
 */
record PostQuery(Source source, Map<String, String> query, String sender) {
  private static final Pattern LINE_OF_A_FLAW = Pattern.compile("^line (\\d+)");

  static PostQuery of(Request request, Source source) {
    Map<String, String> query = request.parameters();
    if (query.containsKey("seq") && !source.isExact()) {
      throw Problem.badRequest(
          "only exact writers number their posts. Leave seq= out, or give the source \"exact\": true");
    }
    query.forEach(
        (name, value) -> {
          if (!List.of("writer", "seq", "until").contains(name)
              && !(List.of("gap", "last").contains(name) && value.equals("true"))
              && !(name.equals("bad") && value.equals("refuse"))) {
            throw Problem.badRequest(
                "the query may have writer=NAME, %suntil=TIME, last=true, gap=true and bad=refuse, but not %s"
                    .formatted(source.isExact() ? "seq=N, " : "", Json.quote(name + "=" + value)));
          }
        });
    String given = query.getOrDefault("writer", LiveSource.NO_WRITER);
    return new PostQuery(
        source, query, given.isEmpty() ? request.origin() : Source.writerCalled(given));
  }

  LiveSource.Post post(
      List<SourceRecord> records, SourceRecord.@Nullable Id key, long arrivedMs, long nowMs) {
    if (query.containsKey("bad")) {
      refuseAnyBad(records);
    }
    boolean declaresGap = query.containsKey("gap");
    boolean isASkip = declaresGap && records.isEmpty() && !(source.isExact() && query.size() > 1);
    String writer = isASkip ? LiveSource.NO_WRITER : writer();
    long untilNs = untilNs(records.isEmpty() && !declaresGap, nowMs);
    return new LiveSource.Post(
        writer,
        records,
        arrivedMs,
        TimeUnit.NANOSECONDS.toMillis(untilNs),
        declaresGap,
        query.containsKey("last"),
        isASkip ? null : key,
        source.isExact() && !isASkip ? new LiveSource.Numbered(seq(), untilNs) : null);
  }

  /** Names every bad line at once, so that a burst of them costs its writer one request. */
  private static void refuseAnyBad(List<SourceRecord> records) {
    List<String> flaws = records.stream().map(SourceRecord::flaw).filter(Objects::nonNull).toList();
    if (!flaws.isEmpty()) {
      throw Problem.badLines(
          flaws.getFirst(),
          flaws.stream()
              .flatMap(flaw -> LINE_OF_A_FLAW.matcher(flaw).results())
              .mapToInt(line -> Integer.parseInt(line.group(1)))
              .toArray());
    }
  }

  private String writer() {
    List<String> writers = source.timing().writers();
    if (!writers.isEmpty() && !writers.contains(query.getOrDefault("writer", ""))) {
      throw Problem.badRequest(
          "?writer= must name one of this source's writers: " + String.join(", ", writers));
    }
    return sender;
  }

  private long seq() {
    String seq = query.getOrDefault("seq", "");
    if (!seq.matches("[1-9][0-9]{0,17}")) {
      throw Problem.badRequest(
          "an exact writer numbers its posts. Add seq=1 to its first, seq=2 to its second, and so on");
    }
    return Long.parseLong(seq);
  }

  /** A network may hold a post for any time, so only its writer can say when it was sent. */
  private long untilNs(boolean saysNothingElse, long nowMs) {
    String until = query.get("until");
    if (until != null) {
      return source.parseUntilNs(until, nowMs);
    } else if (saysNothingElse && !source.isExact() && !source.timing().writers().isEmpty()) {
      throw Problem.badRequest(
          "an empty post must say until when its writer has sent everything. Add until= and the writer's present time, such as until=2030-01-31T14:00:00Z");
    }
    return 0;
  }
}
