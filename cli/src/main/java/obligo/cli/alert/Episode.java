package obligo.cli.alert;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.net.URLEncoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import obligo.client.LoggedVerdict;
import obligo.formats.Excerpts;
import obligo.node.watch.RuleCatalog;
import org.jspecify.annotations.Nullable;

/**
 * A rule's broken verdicts since it was last quiet. They are one alert.
 *
 * @param version the newest version of the rules that any of them belongs to
 * @param latest a line for each of the last few, newest first
 * @param endsMs absent until Alertmanager has heard of them all, so that none expires unheard
 * @param newest the query that names its newest instance. Cursor files of version 1 lack it
 * @param first the same of the break that names its alert. Alertmanager may still think that it has
 *     told of an alert that has ended, so no later break may come under that alert's labels. It is
 *     absent from when the alert may have ended until the next break
 * @param lapsesMs the last end that Alertmanager has taken, until that has passed
 */
record Episode(
    String rule,
    int version,
    long broken,
    List<String> latest,
    long startsMs,
    @Nullable Long endsMs,
    @Nullable String newest,
    @Nullable String first,
    @Nullable Long lapsesMs) {
  /** The annotation with the address of the newest one's story. */
  static final String LINK = "link";

  private static final int LINES = 3;

  static Episode of(LoggedVerdict verdict, long nowMs) {
    String query = query(verdict);
    return new Episode(
        verdict.rule(),
        verdict.version(),
        1,
        List.of(line(verdict)),
        nowMs,
        null,
        query,
        query,
        null);
  }

  Episode followedBy(Episode next) {
    return new Episode(
        rule,
        Math.max(version, next.version),
        broken + next.broken,
        Stream.concat(next.latest.stream(), latest.stream()).limit(LINES).toList(),
        startsMs,
        null,
        next.newest,
        first != null ? first : next.first,
        lapsesMs);
  }

  Episode endingAt(@Nullable Long atMs) {
    return new Episode(
        rule,
        version,
        broken,
        latest,
        startsMs,
        atMs,
        newest,
        first,
        atMs != null ? atMs : lapsesMs);
  }

  /** It loses its name once its alert may have ended. */
  Episode at(long nowMs) {
    return lapsesMs == null || lapsesMs > nowMs
        ? this
        : new Episode(rule, version, broken, latest, startsMs, endsMs, newest, null, null);
  }

  boolean unheard() {
    return endsMs == null;
  }

  boolean over(long nowMs) {
    return endsMs != null && endsMs <= nowMs;
  }

  /** The end is for an episode that has none yet. */
  Alert alert(RuleCatalog.Entry entry, long orEndsMs, String consoleUrl) {
    Map<String, String> labels = new HashMap<>(entry.labels());
    labels.put("alertname", "ObligoRuleBroken");
    labels.put("rule", rule);
    String named = first != null ? first : newest;
    if (named != null) {
      labels.put("first_break", named);
    }
    Map<String, String> annotations =
        new HashMap<>(
            Map.of(
                "summary",
                    "Broken: " + (entry.description().isEmpty() ? rule : entry.description()),
                "broken", String.valueOf(broken),
                "description", String.join("\n", latest)));
    if (newest != null) {
      annotations.put(LINK, consoleUrl + "/#/instance/" + URLEncoder.encode(newest, UTF_8));
    }
    return new Alert(labels, annotations, startsMs, endsMs != null ? endsMs : orEndsMs);
  }

  /** Names of rules and nodes have nothing that a query must escape. */
  private static String query(LoggedVerdict verdict) {
    return "rule="
        + verdict.rule()
        + verdict.node().map(node -> "&node=" + node).orElse("")
        + "&epoch="
        + verdict.epoch()
        + (verdict.index().isPresent() ? "&index=" + verdict.index().getAsInt() : "");
  }

  private static String line(LoggedVerdict verdict) {
    String instance =
        verdict.time().map(time -> time + ", ").orElse("")
            + verdict.node().map(node -> node + ", ").orElse("")
            + "epoch "
            + verdict.epoch()
            + (verdict.index().isPresent() ? ", index " + verdict.index().getAsInt() : "");
    String trigger =
        verdict.trigger().entrySet().stream()
            .map(field -> field.getKey() + "=" + Excerpts.of(String.valueOf(field.getValue()), 64))
            .collect(joining(" "));
    return instance
        + verdict.reason().map(reason -> ": " + reason).orElse("")
        + (trigger.isEmpty() ? "" : " (" + trigger + ")");
  }
}
