package obligo.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import obligo.formats.Json;
import obligo.node.host.Host;
import obligo.node.host.JournalReplica;
import obligo.node.host.NodeSource;
import obligo.node.report.ReportJson;
import obligo.node.security.Tokens;
import obligo.sources.LiveSource;
import obligo.sources.settings.Source;
import obligo.sources.settings.SourceSettings;
import obligo.sources.topics.TopicPosition;
import obligo.sources.topics.TopicPost;
import obligo.sources.topics.TopicRecords;
import obligo.storage.journal.Frontier;

/** The requests of the process that reads and writes Kafka, and an operator's about a topic. */
record Topics(Host host, Leaders leaders, RecordFormats formats) {
  static final String PATH = "/v1/nodes/([^/]+)/topic";
  static final String SKIP = "/v1/nodes/([^/]+)/skip";
  static final String SINK = "/v1/sinks/([^/]+)";

  private static final int MOST_JSON_BYTES = 1 << 16;
  private static final int SKIP_MS = 20_000;

  /** Only the leader answers. The reader on any other machine stands by. */
  void post(Request request, String name) throws IOException {
    if (!request.grant().mayWriteAs(name)) {
      throw Problem.forbidden(
          "the role " + request.grant().text() + " may not post events of " + name);
    }
    int node = nodeWithTopic(name);
    requireOpen(node);
    NodeSource source =
        host.journal(node)
            .filter(JournalReplica::leading)
            .flatMap(JournalReplica::source)
            .filter(it -> it.source().isOfATopic())
            .orElseThrow(() -> Problem.unavailable("this process does not lead " + name));
    byte[] body = request.body(Ingest.MAX_BODY_BYTES, "a message may have at most 15 MiB");
    TopicPost post = TopicPost.parse(body, request.memory()::reserve);
    long nowMs = host.clock().nowMs();
    SourceSettings settings = source.settings();
    Optional<TopicPosition> position =
        formats.readAndSave(
            request,
            node,
            settings,
            json ->
                post.parts().stream()
                    .map(part -> TopicRecords.read(part, json, nowMs, request.memory()::reserve))
                    .toList(),
            all ->
                all.stream()
                    .anyMatch(
                        it ->
                            it.namesAnUnknownNode()
                                || it.given().stream().anyMatch(RecordFormats::anyIsPassedOver)),
            (parts, schema) -> {
              DisputedClocks.requireBlameless(parts, settings.source(), host.clock());
              return source.feed(post, parts, settings, schema);
            });
    answer(request, position);
  }

  void skip(Request request, String name) throws IOException {
    int node =
        host.cluster().seats().names().number(name).stream()
            .filter(
                it ->
                    host.cluster().mayGainASource(it)
                        || host.cluster().sources().at(it).isPresent())
            .findAny()
            .orElseThrow(() -> Problem.notFound("no node with a source is called " + name));
    String text = text(request);
    Json body = Json.parse(text);
    String as = body.get("as").text();
    boolean closes = as.equals("closed");
    if (!closes) {
      requireOpen(node);
    }
    boolean isOfARecord = body.find("partition").or(() -> body.find("offset")).isPresent();
    if (!as.equals("gap") && !(isOfARecord ? as.equals("irrelevant") : closes)) {
      throw body.get("as")
          .bad(
              "must be \"gap\", or \"irrelevant\" with a partition and an offset, or \"closed\" without");
    }
    int partition =
        isOfARecord ? Math.clamp(body.get("partition").integer(), -1, Integer.MAX_VALUE) : 0;
    long offset = isOfARecord ? body.get("offset").integer() : 0;
    var source = host.journal(node).filter(JournalReplica::leading).flatMap(JournalReplica::source);
    if (source.isEmpty()) {
      leaders.passOn(request, node, text, SKIP_MS);
    } else if (closes) {
      close(host.journal(node).orElseThrow(), source.get());
      request.json("{}");
    } else if (!source.get().source().isOfATopic()) {
      if (isOfARecord) {
        throw Problem.badRequest(name + " reads no topic, so give no partition or offset");
      }
      declareGap(request, source.get());
    } else if (isOfARecord) {
      answer(
          request,
          source
              .get()
              .change((topic, nowMs) -> topic.skip(partition, offset, as.equals("gap"), nowMs)));
    } else {
      answer(request, source.get().change((topic, nowMs) -> topic.declareGap(nowMs)));
    }
  }

  /** Throws until the close is saved, so that the operator's client asks again. */
  private static void close(JournalReplica journal, NodeSource source) {
    if (journal.savedHere().closed()) {
      return;
    } else if (!journal.knowsTheRules()) {
      throw Problem.unavailable(journal.name() + " has yet to hear whether it is retired");
    } else if (!journal.isRetired()) {
      throw Problem.badRequest(
          journal.name()
              + " has not heard that it is retired. Take it out of topology.json, and apply");
    }
    source.closeNode();
    throw Problem.unavailable(journal.name() + " is closing");
  }

  private void requireOpen(int node) {
    Optional<Frontier> end =
        host.journal(node).map(JournalReplica::savedHere).filter(Frontier::closed);
    if (end.isPresent()) {
      throw Problem.conflict(NodeSource.CLOSED, end.get().next());
    }
  }

  private static void declareGap(Request request, NodeSource source) throws IOException {
    try (NodeSource.Arrival arrival = source.arrive()) {
      var gap = new LiveSource.Post(LiveSource.NO_WRITER, List.of(), arrival.arrivedMs(), 0, true);
      if (arrival.save(
              gap, Tokens.fingerprint(request.token()), source.settings(), Optional.empty())
          instanceof NodeSource.NotSaved) {
        throw Problem.unavailable("this process has lost the lead, or its journal is slow");
      }
    }
    request.json("{}");
  }

  /** The sinks run beside the leader of the log's first partition, so that there is one of each. */
  void sinkReports(Request request, String topic) throws IOException {
    if (host.cluster().sources().sinks().stream()
        .noneMatch(it -> it.topic().name().equals(topic))) {
      throw Problem.notFound("sources.json has no sink for the topic " + Json.quote(topic));
    }
    String problem = Json.parse(text(request)).get("problem").text();
    if (!host.watchesTheSinks()) {
      throw Problem.unavailable("this process does not lead the log's first partition");
    }
    host.sinks().note(topic, problem);
    request.json("{}");
  }

  private static String text(Request request) throws IOException {
    return new String(request.body(MOST_JSON_BYTES, "this request has at most 64 KiB"), UTF_8);
  }

  private static void answer(Request request, Optional<TopicPosition> position) throws IOException {
    request.json(
        ReportJson.write(
            position.orElseThrow(
                () ->
                    Problem.unavailable(
                        "this process has lost the lead, or its journal is slow"))));
  }

  private int nodeWithTopic(String name) {
    return host.cluster().seats().names().number(name).stream()
        .filter(
            it ->
                host.cluster().mayGainASource(it)
                    || host.cluster().sources().at(it).filter(Source::isOfATopic).isPresent())
        .findAny()
        .orElseThrow(() -> Problem.notFound("no node that reads a topic is called " + name));
  }
}
