package obligo.node.http;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import obligo.model.Epochs;
import obligo.model.VerdictSink;
import obligo.node.deployment.Cluster;
import obligo.node.inquiry.Investigation;
import obligo.node.report.ReportJson;
import obligo.storage.LogPartition;

/**
 * Answers {@code GET /v1/explain}. The leader of the instance's partition does the work, because it
 * has the rule's version and the logged verdict at hand; any other process passes the request on.
 */
final class Explanations {
  private static final int AT_ONCE = 4;
  private static final int STORY_MS = 25_000;

  private final Cluster cluster;
  private final Leaders leaders;
  private final Records records;
  private final AnswerLimit telling =
      new AnswerLimit(AT_ONCE, Duration.ZERO, "too many instances are being explained");

  Explanations(Cluster cluster, Leaders leaders, Records records) {
    this.cluster = cluster;
    this.leaders = leaders;
    this.records = records;
  }

  void explain(Request request) throws IOException {

    Query query = new Query(request, "rule", "node", "epoch", "index");
    Investigation.Wanted wanted = wanted(query);
    int owner = wanted.owner(cluster.layout());
    Optional<LogPartition> log = records.logOf(owner);
    if (log.isEmpty()) {
      leaders.passOn(request, cluster.layout().hubOf(owner), null, STORY_MS);
      return;
    }
    var sources = new ClusterSources(cluster, leaders, records, log.get(), request);
    telling.json(request, () -> ReportJson.write(new Investigation(sources, wanted).explain()));
  }

  private Investigation.Wanted wanted(Query query) {
    String rule = query.text("rule").orElseThrow(() -> Query.missing("rule"));
    Optional<Long> epoch = query.number("epoch", cluster.offset().firstEpoch(), Epochs.MAX);
    Optional<Long> index = query.number("index", 0, Integer.MAX_VALUE);
    if (query.text("node").isEmpty() && index.isEmpty()) {
      return new Investigation.Wanted(rule, VerdictSink.NONE, epoch, VerdictSink.NONE);
    }
    int node =
        Records.numberOf(cluster, query.text("node").orElseThrow(() -> Query.missing("node")));
    return new Investigation.Wanted(
        rule, node, epoch, index.orElseThrow(() -> Query.missing("index")).intValue());
  }
}
