package obligo.node.http;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import obligo.formats.TimeRange;
import obligo.model.EpochTimes;
import obligo.node.deployment.Cluster;
import obligo.node.inquiry.Failures;
import obligo.node.inquiry.Inquiry;
import obligo.node.report.ReportJson;

/** Answers {@code GET /v1/failures}, from the leaders of all partitions. */
final class FailureLists {
  private static final int AT_ONCE = 4;
  private static final long USUAL_LIMIT = 50;

  private final Cluster cluster;
  private final Leaders leaders;
  private final RuleNames ruleNames;
  private final AnswerLimit listing =
      new AnswerLimit(AT_ONCE, Duration.ZERO, "too many searches are under way");

  FailureLists(Cluster cluster, Leaders leaders, RuleNames ruleNames) {
    this.cluster = cluster;
    this.leaders = leaders;
    this.ruleNames = ruleNames;
  }

  void list(Request request) throws IOException {
    var query = new Query(request, "since", "until", "by", "rule", "limit", "before");
    TimeRange times = query.times();
    Optional<EpochTimes> timetable = cluster.vocabulary().timetable();
    long from = times.firstEpoch(timetable);
    long to = times.lastEpoch(timetable);
    int limit = query.number("limit", 1, Records.MOST_HITS).orElse(USUAL_LIMIT).intValue();
    String by = query.text("by").orElse("event");
    if (!by.equals("event") && !by.equals("log")) {
      throw Problem.badRequest("by must be event or log");
    }
    String rule = query.text("rule").orElse("");
    ruleNames.requireKnown(rule.isEmpty() ? Set.of() : Set.of(rule), request);
    var before = query.text("before").map(Failures.Place::parse).orElse(Failures.Place.AFTER_ALL);
    List<Inquiry.Unmet> inquiries =
        IntStream.range(0, cluster.layout().partitions())
            .mapToObj(
                partition ->
                    new Inquiry.Unmet(partition, rule, from, to, by.equals("log"), limit, before))
            .toList();
    listing.json(request, () -> ReportJson.write(gather(inquiries, limit, request)));
  }

  private Failures gather(List<Inquiry.Unmet> inquiries, int limit, Request request) {
    Map<Inquiry.Unmet, Failures> answers =
        leaders.askEach(
            inquiries,
            each ->
                leaders.ask(
                    cluster.layout().hub(each.partition()),
                    Inquiry.Unmet.PATH,
                    each,
                    request.token(),
                    Failures.class));
    Failures all = Failures.NONE;
    for (Inquiry.Unmet each : inquiries) {
      String silent =
          "No answer came from partition %d of the verdict log, so its verdicts are missing."
              .formatted(each.partition());
      all =
          all.plus(
              answers.getOrDefault(each, new Failures(List.of(), List.of(), List.of(silent))),
              limit);
    }
    return all;
  }
}
