package obligo.node.http;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import obligo.formats.ClockHeaders;
import obligo.formats.Json;
import obligo.model.BadInput;
import obligo.node.host.Host;
import obligo.node.host.JournalReplica;
import obligo.node.host.NodeSource;
import obligo.node.report.ReportJson;
import obligo.node.security.Grant;
import obligo.node.security.Tokens;
import obligo.sources.LiveSource;
import obligo.sources.batches.RecordCounts;
import obligo.sources.records.Gzip;
import obligo.sources.records.RecordJson;
import obligo.sources.records.RefusedPost;
import obligo.sources.records.SourceRecord;
import obligo.sources.settings.Source;
import obligo.sources.settings.SourceSettings;
import obligo.sources.settings.Sources;
import obligo.sources.writers.WriterPosition;
import obligo.storage.Outcome;
import tools.jackson.core.JsonGenerator;

/** {@code POST /v1/nodes/NODE/events}: plain records, from any number of writers. */
final class EventPosts {
  static final String PATH = "/v1/nodes/([^/]+)/events";
  static final String WRITER_PATH = "/v1/nodes/([^/]+)/writers/([^/]+)";

  /** The header by which a post whose records have no ids is known when it is sent again. */
  static final String KEY = "Idempotency-Key";

  static final String OVERTAKES = "Obligo-Overtakes-Ms";

  /** How long the start of a refused post is waited for. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** So much is unpacked of a refused post for which no memory is reserved. */
  private static final int UNPACKED_START_BYTES = 64 << 10;

  private static final Pattern CODINGS = Pattern.compile("(?i)identity|(x-)?gzip");
  private static final Pattern TARGET = Pattern.compile(PATH + "(\\?.*)?");
  private static final String TOO_LARGE =
      "a request holds at most "
          + (Ingest.MAX_BODY_BYTES >> 20)
          + " MiB; send fewer lines at a time";

  private final Host host;
  private final Ingest ingest;
  private final RecordFormats formats;
  private final SourceLeaders leaders;
  private final RefusalNotices notices;
  private final Metrics metrics;

  EventPosts(
      Host host,
      Ingest ingest,
      RecordFormats formats,
      SourceLeaders leaders,
      RefusalNotices notices,
      Metrics metrics) {
    this.host = host;
    this.ingest = ingest;
    this.formats = formats;
    this.leaders = leaders;
    this.notices = notices;
    this.metrics = metrics;
  }

  void post(Request request, String name) throws IOException {
    int node = nodeWithSource(request.grant(), name);
    if (RefusalNotices.isOne(request)) {
      send(notices.hear(request, sourceOf(ingest.requireLead(request, node))), request);
      return;
    }
    try {
      saveOrForward(request, node);
    } catch (IOException | RuntimeException refusal) {
      if (isUnknownToTheLeader(request, refusal)) {
        var _ = tellOfRefusal(request, node, refusal);
      }
      throw refusal;
    }
  }

  /**
   * A leader notes what it refuses for good reason. But whoever has said 503 may have had no
   * leader, or lost it, and it is the process that answers the writer which knows of all those.
   */
  private static boolean isUnknownToTheLeader(Request request, Exception refusal) {
    int status = statusOf(refusal);
    return !request.answered()
        && (request.rawBody().hasFailed() || (status >= 500 && !request.relayed()));
  }

  private static int statusOf(Exception refusal) {
    return switch (refusal) {
      case Problem problem -> problem.status();
      case BadInput _ -> 400;
      default -> 500;
    };
  }

  private CompletableFuture<Boolean> tellOfRefusal(Request request, int node, Exception refusal) {
    return notices.tell(node, reasonOf(refusal), salvage(request, node, refusal), request.token());
  }

  private void saveOrForward(Request request, int node) throws IOException {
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
    } catch (Problem noRoom) {
      // Its writer's next post must not overtake the news.
      if (!request.rawBody().hasFailed()
          && !tellOfRefusal(request, node, noRoom).join()
          && needsASavedDoubt(node, noRoom)) {
        throw notYet(noRoom);
      }
      throw noRoom;
    }
    if (host.hasJustStoodStill()) {
      // Its writer may have saved it elsewhere. The leader would take it for a new attempt, or
      // even for a new post.
      throw Problem.unavailable("this process has stood still, so the post may be an old one");
    }
    leaders.forward(request, node, redirect);
  }

  /**
   * A writer may drop a post that is refused for good, and the news could die with this process.
   */
  private boolean needsASavedDoubt(int node, Exception refusal) {
    int status = statusOf(refusal);
    return (status == 400 || status == 413) && goesByTimes(node);
  }

  private static Problem notYet(Exception refusal) {
    return Problem.unavailable(
        "the node has yet to save that this post is refused: " + reasonOf(refusal));
  }

  private static String reasonOf(Exception refusal) {
    return Objects.requireNonNullElse(refusal.getMessage(), "it was cut short");
  }

  /** Hears of any request that was refused before it could be routed, for want of memory. */
  void refusedUnread(String target, Request.Sender sender, RequestBody body, Problem problem) {
    Matcher path = TARGET.matcher(target);
    if (path.matches()
        && !RefusalNotices.isTargetOfOne(target)
        && sender.grant().mayWriteAs(path.group(1))) {
      nodeThatTakesPosts(path.group(1))
          .ifPresent(
              node -> {
                body.keepStart();
                Thread.startVirtualThread(
                    () -> {
                      RefusedPost post = salvageStart(body::start, node);
                      var _ = notices.tell(node, reasonOf(problem), post, sender.token());
                    });
              });
    }
  }

  /** Hears of any request whose token cannot be checked, through a fault of this process. */
  void refusedUnchecked(Request request, String token) {
    Matcher path = TARGET.matcher(request.path());
    if (path.matches() && !RefusalNotices.isOne(request)) {
      nodeThatTakesPosts(path.group(1))
          .ifPresent(
              node ->
                  notices.tellUnchecked(
                      node,
                      "a process cannot read its file of tokens",
                      salvageStart(request::bodyStart, node),
                      token));
    }
  }

  private OptionalInt nodeThatTakesPosts(String name) {
    return host.cluster().seats().names().number(name).stream()
        .filter(this::mayTakePosts)
        .findAny();
  }

  /** A post for a node that this process has not heard of is left to that node's leader. */
  private boolean mayTakePosts(int node) {
    return host.cluster().mayGainASource(node)
        || host.cluster().sources().at(node).filter(it -> !it.isOfATopic()).isPresent();
  }

  private static NodeSource sourceOf(JournalReplica journal) {
    return journal
        .source()
        .filter(it -> !it.source().isOfATopic())
        .orElseThrow(() -> Ingest.notHeardOf(journal));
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
    if (mayTakePosts(node)) {
      return node;
    } else if (host.cluster().sources().at(node).isEmpty()) {
      throw Problem.notFound(
          "%s takes batches, at /v1/batches, since %s did not name it when it began"
              .formatted(name, Sources.FILE));
    }
    throw Problem.notFound(name + " reads a topic of Kafka; write its events there");
  }

  private void saveHere(Request request, int node) throws IOException {
    long startNanos = System.nanoTime();
    JournalReplica journal = ingest.requireLead(request, node);
    NodeSource source = sourceOf(journal);
    SourceSettings settings = source.settings();
    NodeSource.Answer answer;
    try (NodeSource.Arrival arrival = source.arrive()) {
      String sender = LiveSource.NO_WRITER;
      try {
        var query = PostQuery.of(request, settings.source());
        sender = query.sender();
        byte[] body = plainBody(request);
        long digest =
            ContentDigest.checked(request, request.body(Ingest.MAX_BODY_BYTES, TOO_LARGE));
        answer =
            formats.readAndSave(
                request,
                node,
                settings,
                json -> json.read(body, node, host.clock().laterMs(), request.memory()::reserve),
                RecordFormats::anyIsPassedOver,
                (records, schema) -> {
                  SourceRecord.Id key = key(request, body, settings.source(), records).orElse(null);
                  LiveSource.Post post =
                      query
                          .post(records, key, arrival.arrivedMs(), host.clock().laterMs())
                          .overtaking(Ingest.number(request, OVERTAKES).orElse(0))
                          .withDigest(digest);
                  DisputedClocks.requireTimely(post, settings.source(), host.clock());
                  return arrival.save(post, Tokens.fingerprint(request.token()), settings, schema);
                });
      } catch (IOException | RuntimeException refusal) {
        // A post that was cut short may be an old attempt, and gets a notice.
        boolean isCutShort = request.rawBody().hasFailed();
        RefusedPost known = isCutShort ? RefusedPost.unread() : salvage(request, node, refusal);
        if (isCutShort || !needsASavedDoubt(node, refusal)) {
          source.refused(sender, reasonOf(refusal), known);
        } else if (!source.refusedForGood(sender, reasonOf(refusal), known)) {
          requireInForce(source, settings);
          throw notYet(refusal);
        }
        if (refusal instanceof Problem problem && problem.status() == 503) {
          // A journal that takes nothing is the deeper cause, which the writer should hear.
          throw journal.whyRefusing().map(Problem::unavailable).orElse(problem);
        }
        if (statusOf(refusal) == 400) {
          requireInForce(source, settings);
        }
        throw refusal;
      }
    }
    send(answer, request);
    metrics.acknowledged(System.nanoTime() - startNanos);
  }

  /** A writer drops or mends what is refused, so only the settings in force may refuse it. */
  private static void requireInForce(NodeSource source, SourceSettings settings) {
    if (source.areOutdated(settings)) {
      throw Problem.unavailable("the source has been changed; send the request again");
    }
  }

  private void send(NodeSource.Answer answer, Request request) throws IOException {
    request.setHeader(ClockHeaders.TIME, Long.toString(host.clock().nowMs()));
    switch (answer) {
      case NodeSource.Saved(RecordCounts counts) -> request.json(ReportJson.write(counts));
      case NodeSource.NotSaved(Outcome why) -> throw ingest.problemOf(request, why);
      case NodeSource.WriterIsAt(WriterPosition position, String refusal) -> {
        Consumer<JsonGenerator> members =
            out ->
                out.writeNumberProperty("next", position.next())
                    .writeStringProperty("until", position.until().orElse(null))
                    .writeBooleanProperty("ended", position.hasEnded());
        if (refusal != null) {
          throw Problem.outOfTurn(refusal, members);
        }
        request.json(
            Json.write(
                out -> {
                  members.accept(out.writeStartObject());
                  out.writeEndObject();
                }));
      }
    }
  }

  /** {@code GET /v1/nodes/NODE/writers/NAME}: where an exact writer goes on. */
  void position(Request request, String name, String writer) throws IOException {
    int node = nodeWithSource(request.grant(), name);
    try {
      NodeSource source = sourceOf(ingest.requireLead(request, node));
      SourceSettings settings = source.settings();
      if (!settings.source().isExact() || !settings.source().timing().writers().contains(writer)) {
        requireInForce(source, settings);
        throw Problem.notFound(
            "%s gives %s no exact writer %s".formatted(Sources.FILE, name, Json.quote(writer)));
      }
      send(source.positionOf(writer), request);
    } catch (Problem problem) {
      if (problem.location().isEmpty() || request.relayed()) {
        throw problem;
      }
      leaders.forward(request, node, problem.location().orElseThrow());
    }
  }

  private Optional<SourceRecord.Id> key(
      Request request, byte[] body, Source source, List<SourceRecord> records) {
    Optional<String> key =
        source.isExact()
            ? Optional.of("")
            : request.header(KEY).filter(_ -> source.shape().id() == null && !records.isEmpty());
    return key.map(it -> formats.idOfPost(it, body));
  }

  /** A shipper may drop a refused post, so the source must know which times it held. */
  private RefusedPost salvage(Request request, int node, Exception refusal) {
    int status = statusOf(refusal);
    Optional<byte[]> body =
        status == 413 || status == 429 || !goesByTimes(node)
            ? Optional.empty()
            : bodyIfThereIsRoom(request);
    RefusedPost post =
        body.map(it -> salvage(node, new RequestBody.Start(it, true)))
            .orElseGet(() -> salvageStart(request::bodyStart, node));
    if (body.isEmpty()) {
      post.statedDigest(ContentDigest.stated(request));
    }
    return post;
  }

  private RefusedPost salvageStart(Function<Duration, RequestBody.Start> start, int node) {
    if (!goesByTimes(node)) {
      return RefusedPost.unread();
    }
    return salvage(node, start.apply(PATIENCE));
  }

  private RefusedPost salvage(int node, RequestBody.Start sent) {
    RequestBody.Start start = sent;
    if (Gzip.isPacked(sent.bytes())) {
      Gzip unpacked = Gzip.unpack(sent.bytes(), UNPACKED_START_BYTES, _ -> {});
      start = new RequestBody.Start(unpacked.bytes(), sent.isWhole() && unpacked.isWhole());
    }
    RefusedPost post = formats.salvage(node, start.bytes());
    if (!start.isWhole()) {
      post.wasCutShort();
    }
    return post;
  }

  private boolean goesByTimes(int node) {
    return host.cluster()
        .sources()
        .at(node)
        .filter(it -> !it.isExact() && !it.isByArrival())
        .isPresent();
  }

  private static Optional<byte[]> bodyIfThereIsRoom(Request request) {
    try {
      byte[] body = plainBody(request);
      request.memory().reserve(RecordJson.heapOfParsers(body));
      return Optional.of(body);
    } catch (IOException | Problem | BadInput _) {
      // Its start will do, and its writer is told of the first refusal.
      return Optional.empty();
    }
  }

  /** A packed body is known by its first bytes, so a forwarded one needs no header. */
  private static byte[] plainBody(Request request) throws IOException {
    String coding = request.header("Content-Encoding").orElse("identity");
    if (!CODINGS.matcher(coding).matches()) {
      throw Problem.badRequest(
          "a body may be compressed only with gzip, and not " + Json.quote(coding));
    }
    byte[] body = request.body(Ingest.MAX_BODY_BYTES, TOO_LARGE);
    if (!Gzip.isPacked(body)) {
      return body;
    }
    Gzip unpacked = Gzip.unpack(body, Ingest.MAX_BODY_BYTES, request.memory()::reserve);
    if (unpacked.isTooLarge()) {
      throw Problem.tooLarge("once it is unpacked, " + TOO_LARGE);
    }
    return unpacked.requireSound();
  }
}
