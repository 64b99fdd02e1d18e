package obligo.node.http;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Directory;
import obligo.node.host.Depth;
import obligo.node.host.Host;
import obligo.node.report.Census;
import obligo.node.report.ClusterStatus;
import obligo.node.report.Muster;
import obligo.node.report.ProcessReport;
import obligo.node.report.ReportJson;

/** What an operator asks about this process and its cluster. */
final class Status {
  private static final int PEERS_AT_ONCE = 64;
  private static final int TURN_MS = 200;

  private final Host host;
  private final Directory directory;
  private final Peers peers;
  private final Semaphore asking = new Semaphore(PEERS_AT_ONCE, true);
  private final Semaphore censuses = new Semaphore(8);

  Status(Host host, Directory directory, Peers peers) {
    this.host = host;
    this.directory = directory;
    this.peers = peers;
  }

  void health(Request request) throws IOException {
    if (!host.serving()) {
      throw Problem.unavailable(host.name() + " is waiting for its replicas, or catching up");
    }
    request.send(200, "text/plain", "ok\n");
  }

  void process(Request request) throws IOException {
    Map<String, String> asked = request.parameters();
    Depth depth = "true".equals(asked.get("glance")) ? Depth.GLANCE : Depth.PROOF;
    request.json(
        ReportJson.write(
            host.report("true".equals(asked.get("counters")) ? Depth.COUNTERS : depth)));
  }

  void squad(Request request) throws IOException {
    Map<String, String> asked = request.parameters();
    List<String> names = List.of(asked.getOrDefault("names", "").split(",", -1));
    if (names.size() > Muster.SQUAD) {
      throw Problem.badRequest("name at most " + Muster.SQUAD + " processes");
    }
    names.forEach(directory::url);
    Depth depth = "true".equals(asked.get("glance")) ? Depth.GLANCE : Depth.PROOF;
    request.json(ReportJson.write(muster(depth, request.token()).asDeputy(names)));
  }

  void cluster(Request request) throws IOException {
    if (!censuses.tryAcquire()) {
      throw Problem.busy("too many requests for the status are under way");
    }
    try {
      Deployment deployment = directory.deployment();
      request.json(
          ReportJson.write(of(deployment, reports(deployment, Depth.PROOF, request.token()))));
    } finally {
      censuses.release();
    }
  }

  void lost(Request request, String process) throws IOException {
    host.giveUpOn(directory.deployment().process(process).name());
    request.json("{}");
  }

  ClusterStatus of(Deployment deployment, List<ProcessReport> reports) {
    return new Census(deployment, reports).status();
  }

  List<ProcessReport> reports(Deployment deployment, Depth depth, String token) {
    return muster(depth, token).of(deployment.processes());
  }

  private Muster muster(Depth depth, String token) {
    return new Muster(
        new Muster.Caller() {
          @Override
          public Optional<ProcessReport> report(String process) {
            return Status.this.report(process, depth, token);
          }

          @Override
          public Optional<Muster.Squad> squad(String deputy, List<String> members) {
            return peers.squad(deputy, members, depth, token);
          }
        });
  }

  private Optional<ProcessReport> report(String process, Depth depth, String token) {
    if (process.equals(host.name())) {
      return Optional.of(host.report(depth));
    }
    asking.acquireUninterruptibly();
    // Silent processes soon give up their turn, or the others would be asked seconds apart, and
    // the first to answer would seem to be behind.
    var turn = new CompletableFuture<Boolean>();
    var _ = turn.completeOnTimeout(false, TURN_MS, TimeUnit.MILLISECONDS).thenRun(asking::release);
    try {
      return peers.report(process, depth, token);
    } finally {
      turn.complete(true);
    }
  }
}
