package obligo.node.http;

import java.io.IOException;
import java.net.URI;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import obligo.formats.Json;
import obligo.formats.Vocabulary;
import obligo.language.RuleSet;
import obligo.language.State;
import obligo.model.BadInput;
import obligo.model.Schema;
import obligo.node.deployment.Directory;
import obligo.node.host.Host;
import obligo.node.host.HttpSource;
import obligo.node.report.ReportJson;
import obligo.node.security.Grant;
import obligo.sources.LiveSource;
import obligo.sources.RecordCounts;
import obligo.sources.RecordJson;
import obligo.sources.RecordMaker;
import obligo.sources.Source;
import obligo.sources.SourceRecord;
import obligo.sources.Sources;
import obligo.storage.Outcome;

/** {@code POST /v1/nodes/NODE/events}: plain records, from any number of writers. */
final class EventPosts {
  static final String PATH = "/v1/nodes/([^/]+)/events";

  private static final Pattern TARGET = Pattern.compile(PATH + "(\\?.*)?");
  private static final String TOO_LARGE =
      "a request holds at most "
          + (Ingest.MAX_BODY_BYTES >> 20)
          + " MiB; send fewer lines at a time";

  /** The means to read a node's records, and what they were made from. */
  private record Format(Schema schema, List<State> states, RecordJson json) {}

  private final Host host;
  private final Ingest ingest;
  private final Schemas schemas;
  private final SourceLeaders leaders;
  private final Metrics metrics;
  private final long secret;
  private final Map<Integer, Format> formats = new ConcurrentHashMap<>();

  EventPosts(
      Host host,
      Directory directory,
      Ingest ingest,
      Schemas schemas,
      SourceLeaders leaders,
      Metrics metrics) {
    this.host = host;
    this.ingest = ingest;
    this.schemas = schemas;
    this.leaders = leaders;
    this.metrics = metrics;
    this.secret = HexFormat.fromHexDigitsToLong(directory.deployment().digestSecret());
    if (!host.cluster().sources().isEmpty()) {
      var _ = PauseDetector.shared();
    }
  }

  void post(Request request, String name) throws IOException {
    long beganMs = System.currentTimeMillis();
    int node = nodeWithSource(request.grant(), name);
    try {
      saveHere(request, node, beganMs);
    } catch (BadInput bad) {
      metrics.refused(400);
      throw bad;
    } catch (Problem problem) {
      if (problem.location().isEmpty() || request.relayed()) {
        metrics.refused(problem.status());
        throw problem;
      }
      forward(request, node, problem.location().orElseThrow(), beganMs);
    }
  }

  private void forward(Request request, int node, URI redirect, long beganMs) throws IOException {
    try {
      byte[] body = request.body(Ingest.MAX_BODY_BYTES, TOO_LARGE);
      boolean saysAlive =
          request.parameters().containsKey("writer")
              && IntStream.range(0, body.length).noneMatch(at -> body[at] == '{');
      leaders.forward(request, node, redirect, saysAlive ? () -> requireFresh(beganMs) : () -> {});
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
      host.cluster().vocabulary().topology().number(path.group(1)).stream()
          .filter(node -> host.cluster().sources().at(node).isPresent())
          .forEach(node -> leaders.tellOfRefusal(node, reasonOf(problem), sender.token()));
    }
  }

  private int nodeWithSource(Grant grant, String name) {
    if (!grant.mayWriteAs(name)) {
      throw Problem.forbidden("the role " + grant.text() + " may not post events of " + name);
    }
    int node =
        host.cluster()
            .vocabulary()
            .topology()
            .number(name)
            .orElseThrow(() -> Problem.notFound("there is no node " + name));
    if (host.cluster().sources().at(node).isEmpty()) {
      throw Problem.notFound(
          "%s takes batches, at /v1/batches, since %s did not name it when the cluster began"
              .formatted(name, Sources.FILE));
    }
    return node;
  }

  private void saveHere(Request request, int node, long beganMs) throws IOException {
    long startNanos = System.nanoTime();
    HttpSource source = ingest.requireLead(request, node).source().orElseThrow();
    HttpSource.Answer answer;
    try (HttpSource.Arrival arrival = source.arrive()) {
      try {
        Map<String, String> query = query(request);
        boolean declaresGap = query.containsKey("gap");
        List<SourceRecord> records = read(request, source.source(), node);
        boolean needsWriter = !declaresGap || !records.isEmpty();
        String writer =
            needsWriter ? writer(source.source(), query, request) : LiveSource.NO_WRITER;
        if (records.isEmpty() && source.source().timing().writers().contains(writer)) {
          requireFresh(beganMs);
        }
        answer = arrival.save(writer, records, declaresGap);
      } catch (IOException | RuntimeException refusal) {
        source.refused(reasonOf(refusal));
        throw refusal;
      }
    }
    switch (answer) {
      case HttpSource.Saved(RecordCounts counts) -> request.json(ReportJson.write(counts));
      case HttpSource.NotSaved(Outcome why) -> throw ingest.problemOf(request, why);
    }
    metrics.acknowledged(System.nanoTime() - startNanos);
  }

  private static Map<String, String> query(Request request) {
    Map<String, String> query = request.parameters();
    String refusedElsewhere = query.get(SourceLeaders.REFUSED);
    if (refusedElsewhere != null && request.relayed()) {
      throw Problem.badRequest(refusedElsewhere);
    }
    query.forEach(
        (name, value) -> {
          if (!name.equals("writer") && !(name.equals("gap") && value.equals("true"))) {
            throw Problem.badRequest(
                "the query may have writer=NAME and gap=true, but not "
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
    return Source.WRITER.matcher(given).matches() ? given : request.origin();
  }

  private List<SourceRecord> read(Request request, Source source, int node) throws IOException {
    if (!request.header("Content-Encoding").orElse("identity").equalsIgnoreCase("identity")) {
      throw Problem.badRequest("compressed bodies are not taken");
    }
    byte[] body = request.body(Ingest.MAX_BODY_BYTES, TOO_LARGE);
    RequestMemory memory = request.memory();
    long undecoded = memory.reserved();
    Vocabulary known = schemas.heardOf().vocabulary();
    while (true) {
      List<SourceRecord> records =
          format(source, node, known).read(body, node, host.clock().nowMs(), memory::reserve);
      if (records.stream().allMatch(record -> record.event() != null)) {
        return records;
      }
      Vocabulary confirmed = schemas.lately(request.token()).vocabulary();
      host.journal(node).orElseThrow().noteDeclared(confirmed.schema());
      if (confirmed.schema().types().size() == known.schema().types().size()) {
        return records;
      }
      known = confirmed;
      memory.shrinkTo(undecoded);
    }
  }

  /** An empty post speaks of the moment when it was sent, and does not say when that was. */
  private static void requireFresh(long beganMs) {
    if (PauseDetector.shared().mayBeStale(beganMs, System.currentTimeMillis())) {
      throw Problem.unavailable(
          "this empty post may have waited long for a process that stood still");
    }
  }

  @SuppressWarnings("ReferenceEquality") // To compare them is to read every declaration.
  private RecordJson format(Source source, int node, Vocabulary known) {
    RuleSet rules = host.newestRules();
    Format format = formats.get(node);
    if (format == null || format.schema != known.schema() || format.states != rules.states()) {
      Vocabulary first = host.cluster().vocabulary();
      var maker = new RecordMaker(source, known, rules.states(), first.schema(), secret);
      format = new Format(known.schema(), rules.states(), new RecordJson(maker));
      formats.put(node, format);
    }
    return format.json;
  }
}
