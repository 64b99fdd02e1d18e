package obligo.cli.alert;

import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import obligo.formats.Excerpts;
import obligo.formats.Json;
import obligo.model.BadInput;
import tools.jackson.core.JsonGenerator;

/** The replicas of one Alertmanager, by its API v2. Each is told everything, as it expects. */
final class Alertmanagers implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** An alert has a few KiB at most, and a proxy often takes no more than a MiB. */
  private static final int MOST_IN_A_POST = 200;

  private final InstantSource clock;

  /**
   * How far each replica's clock is ahead of ours. It takes an alert that has ended by its own
   * clock, and tells nobody.
   */
  private final Map<URI, Long> leadsMs = new ConcurrentHashMap<>();

  private final List<URI> urls;
  private final Map<String, String> commonLabels;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(PATIENCE).build();

  /** The common labels go on every alert that has no label of that name. */
  Alertmanagers(List<String> urls, Map<String, String> commonLabels) {
    this(urls, commonLabels, InstantSource.system());
  }

  /** The same, with the clock by which alerts are timed. */
  Alertmanagers(List<String> urls, Map<String, String> commonLabels, InstantSource clock) {
    this.clock = clock;
    this.urls = urls.stream().map(Alertmanagers::endpoint).toList();
    this.commonLabels = commonLabels;
  }

  /** Returns once at least one replica has taken the alerts. */
  void send(List<Alert> alerts) throws IOException {
    var answers = urls.stream().map(url -> postInParts(url, alerts)).toList();
    List<String> failures = answers.stream().flatMap(answer -> answer.join().stream()).toList();
    if (failures.size() == urls.size()) {
      throw new IOException(String.join("; ", failures));
    }
  }

  /** Gives what went wrong, if anything did. */
  private CompletableFuture<Optional<String>> postInParts(URI url, List<Alert> alerts) {
    int count = Math.min(alerts.size(), MOST_IN_A_POST);
    return post(url, alerts.subList(0, count))
        .thenCompose(
            failure ->
                failure.isPresent() || count == alerts.size()
                    ? CompletableFuture.completedFuture(failure)
                    : postInParts(url, alerts.subList(count, alerts.size())));
  }

  private CompletableFuture<Optional<String>> post(URI url, List<Alert> alerts) {
    long leadMs = leadsMs.getOrDefault(url, 0L);
    return postOnce(url, alerts)
        .thenCompose(
            answer ->
                leadsMs.getOrDefault(url, 0L) == leadMs
                    ? CompletableFuture.completedFuture(answer)
                    : postOnce(url, alerts))
        .thenApply(
            answer ->
                answer.statusCode() == 200
                    ? Optional.<String>empty()
                    : Optional.of(
                        "%s answers %d: %s"
                            .formatted(
                                url, answer.statusCode(), Excerpts.of(answer.body().strip(), 200))))
        .exceptionally(_ -> Optional.of(url + " does not answer"));
  }

  private CompletableFuture<HttpResponse<String>> postOnce(URI url, List<Alert> alerts) {
    long leadMs = leadsMs.getOrDefault(url, 0L);
    String body =
        Json.write(
            out -> {
              out.writeStartArray();
              alerts.forEach(alert -> write(alert, leadMs, out));
              out.writeEndArray();
            });
    HttpRequest request =
        HttpRequest.newBuilder(url)
            .timeout(PATIENCE)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    return http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .orTimeout(2 * PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
        .thenApply(
            answer -> {
              answer
                  .headers()
                  .firstValue("Date")
                  .map(
                      date ->
                          RFC_1123_DATE_TIME.parse(date, Instant::from).toEpochMilli()
                              - clock.millis())
                  .filter(seenMs -> Math.abs(seenMs - leadMs) > 2 * PATIENCE.toMillis())
                  .ifPresent(seenMs -> leadsMs.put(url, seenMs));
              return answer;
            });
  }

  private void write(Alert alert, long leadMs, JsonGenerator out) {
    Map<String, String> labels = renamed(commonLabels);
    labels.putAll(renamed(alert.labels()));
    Map<String, String> annotations = new TreeMap<>(alert.annotations());
    annotations.put("runbook", Runbook.sectionFor(labels.getOrDefault("alertname", "")));
    out.writeStartObject();
    write("labels", labels, out);
    write("annotations", annotations, out);
    if (alert.annotations().containsKey(Episode.LINK)) {
      out.writeStringProperty("generatorURL", alert.annotations().get(Episode.LINK));
    }
    // The clock may have been set back since, and an alert that ends before it starts is refused.
    long startsMs = Math.min(alert.startsMs(), Math.min(clock.millis(), alert.endsMs()));
    out.writeStringProperty("startsAt", Instant.ofEpochMilli(startsMs + leadMs).toString());
    out.writeStringProperty("endsAt", Instant.ofEpochMilli(alert.endsMs() + leadMs).toString());
    out.writeEndObject();
  }

  /** A rule's label may have a hyphen in its name, and Alertmanager's may not. */
  private static Map<String, String> renamed(Map<String, String> pairs) {
    Map<String, String> renamed = new TreeMap<>();
    new TreeMap<>(pairs).forEach((name, value) -> renamed.put(name.replace('-', '_'), value));
    return renamed;
  }

  private static void write(String property, Map<String, String> pairs, JsonGenerator out) {
    out.writeObjectPropertyStart(property);
    pairs.forEach(out::writeStringProperty);
    out.writeEndObject();
  }

  private static URI endpoint(String url) {
    try {
      URI endpoint = URI.create(url.replaceFirst("/*$", "") + "/api/v2/alerts");
      var _ = HttpRequest.newBuilder(endpoint);
      return endpoint;
    } catch (IllegalArgumentException e) {
      throw new BadInput(Json.quote(url) + " is not a URL such as http://localhost:9093");
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
