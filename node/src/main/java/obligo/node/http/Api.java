package obligo.node.http;

import static obligo.node.http.Operation.Access.ANYONE;
import static obligo.node.http.Operation.Access.ANY_TOKEN;
import static obligo.node.http.Operation.Access.OPERATOR;
import static obligo.node.http.Operation.Access.READER;
import static obligo.node.http.Operation.get;
import static obligo.node.http.Operation.post;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import obligo.formats.CursorRefused;
import obligo.formats.Json;
import obligo.model.BadInput;
import obligo.node.deployment.Directory;
import obligo.node.host.Host;
import obligo.node.inquiry.Inquiry;
import obligo.node.inquiry.NoSuchInstance;
import obligo.node.report.RouterSetting;
import obligo.node.report.RuleHistory;
import obligo.node.security.Keyring;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Every request that a process answers, and who may make it. */
public final class Api {
  private static final Logger LOG = LoggerFactory.getLogger(Api.class);

  private final List<Operation> routes;
  private final Forwarding forwarding;
  private final EventPosts events;
  private final PostPaths paths;
  private final RefusedTokens refusedTokens;

  public Api(Host host, Directory directory, Keyring keyring) {
    Peers peers = new Peers(host.name(), directory, keyring);
    Metrics metrics = new Metrics(host);
    Leaders leaders = new Leaders(host.cluster(), peers);
    Schemas schemas = new Schemas(host, leaders);
    Ingest ingest = new Ingest(host, directory, schemas, metrics);
    forwarding = new Forwarding(peers);
    var formats = new RecordFormats(host, directory, schemas);
    var topics = new Topics(host, leaders, formats);
    paths = new PostPaths(host, directory);
    refusedTokens = new RefusedTokens(host);
    events =
        new EventPosts(
            host,
            ingest,
            formats,
            new SourceLeaders(host, directory, peers, forwarding),
            new RefusalNotices(host, peers),
            metrics);
    Status status = new Status(host, directory, peers);
    var losses = new LossRequests(host, directory, status);
    Overviews overviews = new Overviews(host, directory, peers, leaders, status);
    var ruleNames = new RuleNames(host, overviews);
    Verdicts verdicts = new Verdicts(host, peers, ruleNames, directory.deployment().settings());
    var failures = new FailureLists(host.cluster(), leaders, ruleNames);
    Records records = new Records(host, leaders, schemas);
    Explanations explanations = new Explanations(host.cluster(), leaders, records);
    Finder finder = new Finder(host.cluster(), leaders);
    var promises = new SourcePromises(host, leaders);
    var journalPromises = new JournalPromises(host, leaders);
    Rulebooks rules = new Rulebooks(host, peers, status, promises, journalPromises);
    var routers = new Routers(host, rules);
    BackupRequests backups = new BackupRequests(host);
    routes =
        List.of(
            post("/v1/batches", ANY_TOKEN, (request, _) -> ingest.append(request)),
            post(
                EventPosts.PATH, ANY_TOKEN, (request, path) -> events.post(request, path.group(1))),
            get(
                EventPosts.WRITER_PATH,
                ANY_TOKEN,
                (request, path) -> events.position(request, path.group(1), path.group(2))),
            post(Topics.PATH, ANY_TOKEN, (request, path) -> topics.post(request, path.group(1))),
            post(Topics.SKIP, OPERATOR, (request, path) -> topics.skip(request, path.group(1))),
            post(
                Topics.SINK, READER, (request, path) -> topics.sinkReports(request, path.group(1))),
            get(
                "/v1/nodes/([^/]+)/position",
                ANY_TOKEN,
                (request, path) -> ingest.position(request, path.group(1))),
            get("/v1/schema", ANY_TOKEN, (request, _) -> schemas.show(request)),
            get("/v1/verdicts", READER, (request, _) -> verdicts.read(request)),
            get("/v1/rules", READER, (request, _) -> rules.list(request)),
            get(
                "/v1/rules/([0-9]{1,9})",
                READER,
                (request, path) -> rules.show(request, Integer.parseInt(path.group(1)))),
            get(RuleHistory.PATH, OPERATOR, (request, _) -> rules.history(request)),
            post("/v1/rules", OPERATOR, (request, _) -> rules.change(request)),
            get(RouterSetting.PATH, READER, (request, _) -> routers.show(request)),
            post(RouterSetting.PATH, OPERATOR, (request, _) -> routers.change(request)),
            get("/v1/process", READER, (request, _) -> status.process(request)),
            get("/v1/processes", READER, (request, _) -> status.squad(request)),
            get("/v1/status", READER, (request, _) -> status.cluster(request)),
            post(
                "/v1/processes/([^/]+)/lost",
                OPERATOR,
                (request, path) -> status.lost(request, path.group(1))),
            post("/v1/process/moving", OPERATOR, (request, _) -> status.standAside(request)),
            post(
                "/v1/sites/([^/]+)/lost",
                OPERATOR,
                (request, path) -> status.loseSite(request, path.group(1))),
            post("/v1/deployment", OPERATOR, (request, _) -> status.adoptDeployment(request)),
            post("/v1/accepted-loss", OPERATOR, (request, _) -> losses.accept(request)),
            post(BackupRequests.PATH, OPERATOR, backups::handle),
            post("/v1/alerter", READER, (request, _) -> status.alerterDelivers(request)),
            get("/v1/overview", READER, (request, _) -> overviews.overview(request)),
            get("/v1/catalog", READER, (request, _) -> overviews.catalog(request)),
            get("/v1/counts", READER, (request, _) -> overviews.counts(request)),
            post(
                Inquiry.Counts.PATH, READER, (request, _) -> overviews.countsOfAPartition(request)),
            get("/v1/explain", READER, (request, _) -> explanations.explain(request)),
            get("/v1/instances", READER, (request, _) -> finder.find(request)),
            get("/v1/failures", READER, (request, _) -> failures.list(request)),
            post(Inquiry.Unmet.PATH, READER, (request, _) -> records.unmet(request)),
            post(Inquiry.Event.PATH, READER, (request, _) -> records.event(request)),
            post(Inquiry.Key.PATH, READER, (request, _) -> records.key(request)),
            post(Inquiry.Matches.PATH, READER, (request, _) -> records.matches(request)),
            post(Inquiry.Late.PATH, READER, (request, _) -> records.late(request)),
            post(Inquiry.Open.PATH, READER, (request, _) -> records.open(request)),
            post(Inquiry.Stored.PATH, READER, (request, _) -> records.stored(request)),
            post(Inquiry.Evidence.PATH, READER, (request, _) -> records.evidence(request)),
            post(Inquiry.Instances.PATH, READER, (request, _) -> records.instances(request)),
            post(SourcePromises.PATH, OPERATOR, (request, _) -> promises.give(request)),
            post(JournalPromises.PATH, OPERATOR, (request, _) -> journalPromises.give(request)),
            get("/v1/role", ANY_TOKEN, (request, _) -> role(request)),
            get("/openapi\\.yaml", ANYONE, (request, _) -> Pages.send(request, "openapi.yaml")),
            get("/", ANYONE, (request, _) -> Pages.send(request, "console/index.html")),
            get(
                Pages.FILE,
                ANYONE,
                (request, path) -> Pages.send(request, "console/" + path.group(1))),
            get("/metrics", READER, (request, _) -> metrics.scrape(request)),
            get("/healthz", ANYONE, (request, _) -> status.health(request)));
  }

  /** A pattern for the method, a space and the path of each request. */
  public List<String> requests() {
    return routes.stream().map(route -> route.method() + " " + route.path()).toList();
  }

  /** Answers one request. If this throws, the answer is cut short. */
  void handle(Request request) throws IOException, InterruptedException {
    try {
      route(request);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (RuntimeException | LinkageError e) {
      Problem problem = problemOf(e, request);
      if (request.answered()) {
        throw new IOException("the answer had begun", problem);
      }
      if (problem.status() == 401) {
        refusedTokens.note(request);
      }
      request.problem(problem);
    }
  }

  HttpPort.Handler handler() {
    return new HttpPort.Handler() {
      @Override
      public void handle(Request request) throws IOException, InterruptedException {
        Api.this.handle(request);
      }

      @Override
      public void refusedUnread(
          String target, Request.Sender sender, RequestBody body, Problem problem) {
        events.refusedUnread(target, sender, body, problem);
      }
    };
  }

  private static void role(Request request) throws IOException {
    String role = request.grant().text();
    request.json(
        Json.write(
            out -> out.writeStartObject().writeStringProperty("role", role).writeEndObject()));
  }

  private void route(Request request) throws IOException, InterruptedException {
    // Netty's codec leaves the body out of the answer to a HEAD.
    String method = request.isHead() ? "GET" : request.method();
    List<String> allowed = new ArrayList<>();
    for (Operation route : routes) {
      Matcher path = route.path().matcher(request.path());
      if (path.matches() && route.method().equals(method)) {
        request.tokenInDoubt().ifPresent(token -> events.refusedUnchecked(request, token));
        route.access().check(request);
        paths.note(request);
        try {
          route.handler().handle(request, path);
        } catch (Problem problem) {
          forwarding.forwardOrThrow(request, problem);
        }
        return;
      } else if (path.matches()) {
        allowed.addAll(route.methods());
      }
    }
    throw allowed.isEmpty()
        ? Problem.notFound("nothing is served at this path")
        : Problem.wrongMethod(allowed);
  }

  private static Problem problemOf(Throwable failure, Request request) {
    return switch (failure) {
      case Problem problem -> problem;
      case CursorRefused refused -> Problem.gone(String.valueOf(refused.getMessage()));
      case NoSuchInstance none -> Problem.notFound(String.valueOf(none.getMessage()));
      case BadInput bad -> Problem.badRequest(String.valueOf(bad.getMessage()));
      default -> {
        LOG.error("{} {} failed", request.method(), request.path(), failure);
        yield Problem.internal();
      }
    };
  }
}
