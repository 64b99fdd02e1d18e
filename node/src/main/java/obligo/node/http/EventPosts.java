package obligo.node.http;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import obligo.formats.Json;
import obligo.model.BadInput;
import obligo.node.host.Host;
import obligo.node.host.NodeSource;
import obligo.node.report.ReportJson;
import obligo.node.security.Grant;
import obligo.sources.LiveSource;
import obligo.sources.RecordCounts;
import obligo.sources.Source;
import obligo.sources.SourceRecord;
import obligo.sources.Sources;
import obligo.storage.Outcome;

/** {@code POST /v1/nodes/NODE/events}: plain records, from any number of writers. */
final class EventPosts {
  static final String PATH = "/v1/nodes/([^/]+)/events";

  /** The header by which a post whose records have no ids is known when it is sent again. */
  static final String KEY = "Idempotency-Key";

  private static final Pattern TARGET = Pattern.compile(PATH + "(\\?.*)?");
  private static final String TOO_LARGE =
      "a request holds at most "
          + (Ingest.MAX_BODY_BYTES >> 20)
          + " MiB; send fewer lines at a time";

  private final Host host;
  private final Ingest ingest;
  private final RecordFormats formats;
  private final SourceLeaders leaders;
  private final Metrics metrics;

  EventPosts(
      Host host, Ingest ingest, RecordFormats formats, SourceLeaders leaders, Metrics metrics) {
    this.host = host;
    this.ingest = ingest;
    this.formats = formats;
    this.leaders = leaders;
    this.metrics = metrics;
  }

  void post(Request request, String name) throws IOException {
    int node = nodeWithSource(request.grant(), name);
    try {
      saveHere(request, node);
    } catch (BadInput bad) {
      metrics.refused(400);
      throw bad;
    } catch (Problem problem) {
      if (problem.location().isEmpty() || request.relayed()) {
        metrics.refused(problem.status());
        throw problem;
      }
      forward(request, node, problem.location().orElseThrow());
    }
  }

  private void forward(Request request, int node, URI redirect) throws IOException {
    try {
      var _ = request.body(Ingest.MAX_BODY_BYTES, TOO_LARGE);
      if (host.clock().hasJustStoodStill()) {
        // Its writer may have saved it elsewhere so long ago that the leader has forgotten its ids.
        throw Problem.unavailable("this process has stood still, so the post may be an old one");
      }
      leaders.forward(request, node, redirect);
    } catch (IOException | RuntimeException refusal) {
      leaders.tellOfRefusal(node, reasonOf(refusal), request.token());
      throw refusal;
    }
  }

  private static String reasonOf(Exception refusal) {
    return Objects.requireNonNullElse(refusal.getMessage(), "it was cut short");
  }

  /** Hears of any request that was refused before it could be routed, for want of memory. */
  void refusedUnread(String target, Request.Sender sender, Problem problem) {
    Matcher path = TARGET.matcher(target);
    if (path.matches() && sender.grant().mayWriteAs(path.group(1))) {
      tellOfRefusal(path.group(1), reasonOf(problem), sender.token());
    }
  }

  /** Hears of any request whose token cannot be checked, through a fault of this process. */
  void refusedUnchecked(String target, String token) {
    Matcher path = TARGET.matcher(target);
    if (path.matches()) {
      tellOfRefusal(path.group(1), "a process cannot read its file of tokens", token);
    }
  }

  private void tellOfRefusal(String name, String why, String token) {
    host.cluster().vocabulary().topology().number(name).stream()
        .filter(
            node -> host.cluster().sources().at(node).filter(it -> !it.isOfATopic()).isPresent())
        .forEach(node -> leaders.tellOfRefusal(node, why, token));
  }

  private int nodeWithSource(Grant grant, String name) {
    if (!grant.mayWriteAs(name)) {
      throw Problem.forbidden("the role " + grant.text() + " may not post events of " + name);
    }
    int node =
        host.cluster()
            .seats()
            .names()
            .number(name)
            .orElseThrow(() -> Problem.notFound("there is no node " + name));
    if (host.cluster().sources().at(node).isEmpty()) {
      throw Problem.notFound(
          "%s takes batches, at /v1/batches, since %s did not name it when the cluster began"
              .formatted(name, Sources.FILE));
    } else if (host.cluster().sources().at(node).orElseThrow().isOfATopic()) {
      throw Problem.notFound(name + " reads a topic of Kafka; write its events there");
    }
    return node;
  }

  private void saveHere(Request request, int node) throws IOException {
    long startNanos = System.nanoTime();
    NodeSource source = ingest.requireLead(request, node).source().orElseThrow();
    NodeSource.Answer answer;
    try (NodeSource.Arrival arrival = source.arrive()) {
      String sender = LiveSource.NO_WRITER;
      try {
        Map<String, String> query = query(request);
        sender = sender(query, request);
        boolean declaresGap = query.containsKey("gap");
        List<SourceRecord> records = read(request, node);
        boolean needsWriter = !declaresGap || !records.isEmpty();
        String writer =
            needsWriter ? writer(source.source(), query, request) : LiveSource.NO_WRITER;
        long untilMs = untilMs(source.source(), query, records.isEmpty() && !declaresGap);
        boolean needsKey = source.source().shape().id() == null && !records.isEmpty();
        answer =
            arrival.save(
                new LiveSource.Post(
                    writer,
                    records,
                    arrival.arrivedMs(),
                    untilMs,
                    declaresGap,
                    query.containsKey("last"),
                    needsKey ? key(request).orElse(null) : null));
      } catch (IOException | RuntimeException refusal) {
        source.refused(sender, reasonOf(refusal));
        throw refusal;
      }
    }
    switch (answer) {
      case NodeSource.Saved(RecordCounts counts) -> request.json(ReportJson.write(counts));
      case NodeSource.NotSaved(Outcome why) -> throw ingest.problemOf(request, why);
    }
    metrics.acknowledged(System.nanoTime() - startNanos);
  }

  private Optional<SourceRecord.Id> key(Request request) throws IOException {
    byte[] body = request.body(Ingest.MAX_BODY_BYTES, TOO_LARGE);
    return request.header(KEY).map(key -> formats.idOfPost(key, body));
  }

  private static Map<String, String> query(Request request) {
    Map<String, String> query = request.parameters();
    String refusedElsewhere = query.get(SourceLeaders.REFUSED);
    if (refusedElsewhere != null && request.relayed()) {
      throw Problem.badRequest(refusedElsewhere);
    }
    query.forEach(
        (name, value) -> {
          if (!name.equals("writer")
              && !name.equals("until")
              && !(List.of("gap", "last").contains(name) && value.equals("true"))) {
            throw Problem.badRequest(
                "the query may have writer=NAME, until=TIME, last=true and gap=true, but not "
                    + Json.quote(name + "=" + value));
          }
        });
    return query;
  }

  private static String writer(Source source, Map<String, String> query, Request request) {
    List<String> writers = source.timing().writers();
    String given = query.getOrDefault("writer", LiveSource.NO_WRITER);
    if (!writers.isEmpty() && !writers.contains(given)) {
      throw Problem.badRequest(
          "?writer= must name one of this source's writers: " + String.join(", ", writers));
    }
    return sender(query, request);
  }

  private static String sender(Map<String, String> query, Request request) {
    String given = query.getOrDefault("writer", LiveSource.NO_WRITER);
    return given.isEmpty() ? request.origin() : Source.writerCalled(given);
  }

  private List<SourceRecord> read(Request request, int node) throws IOException {
    if (!request.header("Content-Encoding").orElse("identity").equalsIgnoreCase("identity")) {
      throw Problem.badRequest("compressed bodies are not taken");
    }
    byte[] body = request.body(Ingest.MAX_BODY_BYTES, TOO_LARGE);
    return formats.read(
        request,
        node,
        json -> json.read(body, node, host.clock().nowMs(), request.memory()::reserve),
        RecordFormats::anyIsPassedOver);
  }

  /** A network may hold a post for any time, so only its writer can say when it was sent. */
  private long untilMs(Source source, Map<String, String> query, boolean saysNothingElse) {
    String until = query.get("until");
    if (until != null) {
      return source.parseUntilMs(until, host.clock().nowMs());
    } else if (saysNothingElse && !source.timing().writers().isEmpty()) {
      throw Problem.badRequest(
          "an empty post must say until when its writer has sent everything. Add until= and the writer's present time, such as until=2030-01-31T14:00:00Z");
    }
    return 0;
  }
}
