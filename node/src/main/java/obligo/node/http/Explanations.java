package obligo.node.http;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import obligo.model.Epochs;
import obligo.model.VerdictSink;
import obligo.node.deployment.Cluster;
import obligo.node.host.Host;
import obligo.node.report.ReportJson;
import obligo.storage.LogPartition;

/**
 * Answers {@code GET /v1/explain}. The leader of the instance's partition does the work, because it
 * has the rule's edition and the logged verdict at hand; any other process passes the request on.
 */
final class Explanations {
  private static final int AT_ONCE = 4;
  private static final int STORY_MS = 25_000;

  private final Cluster cluster;
  private final Leaders leaders;
  private final Records records;
  private final Semaphore telling = new Semaphore(AT_ONCE);

  Explanations(Host host, Leaders leaders, Records records) {
    this.cluster = host.cluster();
    this.leaders = leaders;
    this.records = records;
  }

  void explain(Request request) throws IOException {
    Query query = new Query(request, "rule", "node", "epoch", "index");
    Investigation.Wanted wanted = wanted(query);
    Optional<LogPartition> log = records.logOf(wanted.owner());
    if (log.isEmpty()) {
      passOn(request, query, cluster.layout().hubOf(wanted.owner()));
      return;
    }
    if (!telling.tryAcquire()) {
      throw Problem.busy("too many instances are being explained");
    }
    try {
      var investigation =
          new Investigation(cluster, leaders, records, log.get(), request.token(), wanted);
      request.json(ReportJson.write(investigation.explain()));
    } finally {
      telling.release();
    }
  }

  private Investigation.Wanted wanted(Query query) {
    String rule = query.text("rule").orElseThrow(() -> Query.missing("rule"));
    Optional<Long> epoch = query.number("epoch", 0, Epochs.MAX);
    Optional<Long> index = query.number("index", 0, Integer.MAX_VALUE);
    if (query.text("node").isEmpty() && index.isEmpty()) {
      int hub = cluster.layout().ownerOfGlobalRule(rule);
      return new Investigation.Wanted(rule, hub, VerdictSink.NONE, epoch, VerdictSink.NONE);
    }
    int node =
        Records.numberOf(cluster, query.text("node").orElseThrow(() -> Query.missing("node")));
    return new Investigation.Wanted(
        rule, node, node, epoch, index.orElseThrow(() -> Query.missing("index")).intValue());
  }

  private void passOn(Request request, Query query, int hub) throws IOException {
    if (request.header(Peers.RELAYED).isPresent()) {
      throw Records.notLeading();
    }
    Peers.Answer answer =
        leaders
            .call(hub, request.path() + "?" + query.encoded(), null, request.token(), STORY_MS)
            .orElseThrow(
                () -> Problem.unavailable("no leader of " + cluster.nameOf(hub) + " answers"));
    if (answer.status() == 429) {
      throw Problem.busy("too many instances are being explained");
    }
    request.send(
        answer.status(),
        answer.status() == 200 ? "application/json" : "application/problem+json",
        answer.body());
  }
}
