package obligo.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import obligo.formats.Json;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Directory;
import obligo.node.host.Depth;
import obligo.node.host.Host;
import obligo.node.report.Census;
import obligo.node.report.ClusterStatus;
import obligo.node.report.ProcessReport;
import obligo.node.report.ReportJson;
import obligo.node.report.StatusCollector;
import obligo.node.report.Stragglers;
import obligo.node.report.Turns;

/** What an operator asks about this process and its cluster. */
final class Status {
  private static final int PEERS_AT_ONCE = 64;
  private static final int TURN_MS = 200;

  /** Even if all are silent, all have been asked after so many turns. */
  private static final int MOST_TURNS = 12;

  private static final int MOST_DEPLOYMENT_BYTES = 4 << 20;

  /** Stands for the thread that asks one process, and so bounds their number. */
  private static final long BYTES_TO_ASK = 32 << 10;

  private final Host host;
  private final Directory directory;
  private final Peers peers;
  private final Turns turns;
  private final AnswerLimit censuses =
      new AnswerLimit(8, Duration.ZERO, "too many requests for the status are under way");

  Status(Host host, Directory directory, Peers peers) {
    this.host = host;
    this.directory = directory;
    this.peers = peers;
    int processes = directory.deployment().processes().size();
    turns = new Turns(Math.max(PEERS_AT_ONCE, processes / MOST_TURNS), TURN_MS);
  }

  void health(Request request) throws IOException {
    if (!host.serving(System.nanoTime())) {
      throw Problem.unavailable(
          host.replicas().stream()
              .flatMap(
                  replica -> replica.whyStopped().map(why -> replica.name() + ": " + why).stream())
              .findFirst()
              .orElse(host.name() + " is waiting for its replicas or the log, or catching up"));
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
    if (names.size() > StatusCollector.SQUAD) {
      throw Problem.badRequest("name at most " + StatusCollector.SQUAD + " processes");
    }
    List<String> members = names.stream().distinct().toList();
    members.forEach(directory::url);
    request.memory().reserve(members.size() * BYTES_TO_ASK);
    Depth depth = "true".equals(asked.get("glance")) ? Depth.GLANCE : Depth.PROOF;
    StatusCollector proxy = collector(depth, request.token(), StatusCollector.PROXY_MS);
    request.json(ReportJson.write(proxy.asProxy(members)));
  }

  void cluster(Request request) throws IOException {
    Deployment deployment = directory.deployment();
    censuses.json(
        request,
        () -> ReportJson.write(of(deployment, reports(deployment, Depth.PROOF, request.token()))));
  }

  ClusterStatus glance(String token) {
    Deployment deployment = directory.deployment();
    return of(deployment, reports(deployment, Depth.GLANCE, token));
  }

  Stragglers stragglers(String token) {
    Deployment deployment = directory.deployment();
    List<ProcessReport> reports = reports(deployment, Depth.GLANCE, token);
    return new Stragglers(of(deployment, reports), reports);
  }

  void alerterDelivers(Request request) throws IOException {
    host.alerter().note();
    request.json("{}");
  }

  void lost(Request request, String process) throws IOException {
    host.giveUpOn(directory.deployment().process(process).name());
    request.json("{}");
  }

  void standAside(Request request) throws IOException {
    String body = new String(request.body(100, "this takes only {\"moving\": true}"), UTF_8);
    boolean isMoving = Json.parse(body).get("moving").bool();
    try {
      if (!isMoving) {
        host.moving().cancel();
      } else if (!host.moving().begin()) {
        throw Problem.conflict("its other replicas did not both go on without it", null);
      }
    } catch (IOException e) {
      throw Problem.conflict("it cannot note that on its disk: " + e, null);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw Problem.unavailable("it is stopping");
    }
    request.json("{}");
  }

  void adoptDeployment(Request request) throws IOException {
    byte[] body = request.body(MOST_DEPLOYMENT_BYTES, "a deployment has at most 4 MiB");
    try {
      directory.adopt(new String(body, UTF_8));
    } catch (IOException e) {
      throw Problem.unavailable("cannot write the deployment file: " + e);
    }
    request.json("{}");
  }

  void loseSite(Request request, String site) throws IOException {
    Optional<String> refusal = host.loseSite(site);
    if (refusal.isEmpty()) {
      request.json("{}");
      return;
    }
    String leader =
        host.controlLeader()
            .filter(process -> !request.relayed() && !process.equals(host.name()))
            .filter(process -> !directory.process(process).site().equals(site))
            .orElseThrow(() -> Problem.unavailable(refusal.get()));
    new Forwarding(peers).forward(request, directory.url(leader).resolve(request.target()));
  }

  ClusterStatus of(Deployment deployment, List<ProcessReport> reports) {
    return new Census(deployment, reports).status(host.verdictsMissingBefore());
  }

  List<ProcessReport> reports(Deployment deployment, Depth depth, String token) {
    return collector(depth, token, Long.MAX_VALUE).of(deployment.processes());
  }

  /** A process whose turn has not come within {@code patienceMs} is not asked. */
  private StatusCollector collector(Depth depth, String token, long patienceMs) {
    return new StatusCollector(
        new StatusCollector.Caller() {
          @Override
          public Optional<ProcessReport> report(String process) {
            return process.equals(host.name())
                ? Optional.of(host.report(depth))
                : turns.take(patienceMs, () -> peers.report(process, depth, token));
          }

          @Override
          public Optional<StatusCollector.Squad> squad(String proxy, List<String> members) {
            return peers.squad(proxy, members, depth, token);
          }
        });
  }
}
