package obligo.node.http;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import obligo.formats.BatchRequest;
import obligo.formats.ClockHeaders;
import obligo.formats.NodeBatch;
import obligo.model.BadInput;
import obligo.model.Position;
import obligo.model.Schema;
import obligo.node.deployment.Directory;
import obligo.node.host.Host;
import obligo.node.host.JournalReplica;
import obligo.node.host.LedgerRefusals;
import obligo.node.security.Grant;
import obligo.storage.Outcome;
import org.jspecify.annotations.Nullable;

/** What a ledger asks: to save batches, and where the next one begins. */
final class Ingest {
  static final int MAX_BODY_BYTES = 16 << 20;
  static final String TOO_LARGE =
      "a request holds at most "
          + (MAX_BODY_BYTES >> 20)
          + " MiB; split the epoch with \"end\": \"more\"";

  private static final Pattern NUMBER = Pattern.compile("-?[0-9]{1,18}");

  /** How much of a body is searched for its node before the rest is read. */
  private static final int PREFIX_BYTES = 4096;

  private static final Duration WAIT_FOR_A_TURN = Duration.ofSeconds(1);

  /** A request's batches, and the schema that numbers their events. */
  private record Parsed(List<NodeBatch> batches, Schema schema) {}

  private final Host host;
  private final Directory directory;
  private final Metrics metrics;
  private final Schemas schemas;
  private final Map<Integer, RequestOrder> orders = new ConcurrentHashMap<>();

  Ingest(Host host, Directory directory, Schemas schemas, Metrics metrics) {
    this.host = host;
    this.directory = directory;
    this.metrics = metrics;
    this.schemas = schemas;
  }

  void append(Request request) throws IOException {
    long startNanos = System.nanoTime();
    Grant grant = request.grant();
    if (grant instanceof Grant.Reader) {
      throw Problem.forbidden("the role reader may not send batches");
    }
    LedgerRefusals refusals = null;
    try {
      JournalReplica journal = destination(request, grant);
      refusals = journal.refusals();
      journal.ledgersClock().note(number(request, ClockHeaders.LEAD).orElse(0));
      byte[] bytes = request.body(MAX_BODY_BYTES, TOO_LARGE);
      Outcome outcome = journal.whileReading(() -> save(request, bytes, journal));
      answer(request, outcome);
      refusals.clear();
      metrics.acknowledged(System.nanoTime() - startNanos);
    } catch (BadInput bad) {
      noteRefusal(400, bad, refusals);
      throw bad;
    } catch (Problem refusal) {
      // It is sent again by itself, and only the answer to that says what is wrong.
      noteRefusal(refusal.status(), refusal, isPipelined(request) ? null : refusals);
      throw refusal;
    }
  }

  static OptionalLong number(Request request, String header) {
    Optional<String> text = request.header(header);
    if (text.isPresent() && !NUMBER.matcher(text.get()).matches()) {
      throw Problem.badRequest(header + " must be a whole number");
    }
    return text.stream().mapToLong(Long::parseLong).findAny();
  }

  private void noteRefusal(int status, RuntimeException why, @Nullable LedgerRefusals ofItsNode) {
    metrics.refused(status);
    if (ofItsNode != null) {
      ofItsNode.refused(status, String.valueOf(why.getMessage()));
    }
  }

  void position(Request request, String name) throws IOException {
    Grant grant = request.grant();
    if (!grant.mayRead() && !grant.mayWriteAs(name)) {
      throw Problem.forbidden("the role " + grant.text() + " may ask only about its own node");
    }
    int node =
        host.cluster()
            .seats()
            .names()
            .number(name)
            .orElseThrow(() -> Problem.notFound("there is no node " + name));
    answer(request, journal(request, node).position().join());
  }

  /**
   * Finds the journal that a request is for, and refuses the request unless its token may write
   * there and this process leads it. It decodes no event, and reads as little as it can.
   */
  private JournalReplica destination(Request request, Grant grant) throws IOException {
    if (!request.header("Content-Encoding").orElse("identity").equalsIgnoreCase("identity")) {
      throw Problem.badRequest(
          "compressed bodies are not taken; the binary form is the compact one");
    }
    request.requireBodyAtMost(MAX_BODY_BYTES, TOO_LARGE);
    // A small body is looked at first, so that a token of the wrong node gets 403 and not 307.
    if (grant instanceof Grant.Ledger(String name) && !request.bodyIsAtMost(PREFIX_BYTES)) {
      host.cluster().seats().names().number(name).ifPresent(node -> requireLead(request, node));
    }
    byte[] prefix = request.bodyPrefix(PREFIX_BYTES);
    int node;
    if (isBinary(request)) {
      node = schemas.read(request, readers -> readers.binary().nodeOf(prefix));
    } else {
      OptionalInt named = schemas.read(request, readers -> readers.json().nodeInPrefix(prefix));
      if (named.isPresent()) {
        node = named.getAsInt();
      } else {
        byte[] body = request.body(MAX_BODY_BYTES, TOO_LARGE);
        node = schemas.read(request, readers -> readers.json().nodeOf(body));
      }
    }
    requireGrant(grant, node);
    // Asked first, since what it has heard only grows.
    boolean isUnheardOf = host.cluster().mayGainASource(node);
    if (host.cluster().sources().at(node).isPresent()) {
      String name = host.cluster().nameOf(node);
      throw Problem.badRequest(
          "%s keeps its own epochs, since sources.json names it; post its events to /v1/nodes/%s/events"
              .formatted(name, name));
    }
    JournalReplica journal = requireLead(request, node);
    if (isUnheardOf) {
      throw notHeardOf(journal);
    }
    return journal;
  }

  static Problem notHeardOf(JournalReplica journal) {
    return Problem.unavailable(
        journal.name() + " has yet to hear whether it takes batches or has a source");
  }

  JournalReplica requireLead(Request request, int node) {
    JournalReplica journal = journal(request, node);
    if (!journal.leading()) {
      // This throws the redirect or the refusal, unless the replica has only just come to lead.
      var _ = positionIn(request, journal.position().join());
    }
    return journal;
  }

  private Outcome save(Request request, byte[] bytes, JournalReplica journal) {
    Parsed parsed = parseWhole(request, bytes, journal);
    List<NodeBatch> batches = parsed.batches();
    requireOneNode(batches, request.grant());
    RequestOrder order = orders.computeIfAbsent(batches.getFirst().node(), _ -> new RequestOrder());
    if (isPipelined(request)) {
      order.awaitTurnOf(batches.getFirst().batch().start(), WAIT_FOR_A_TURN);
    }
    var saving = journal.append(batches.stream().map(NodeBatch::batch).toList(), parsed.schema());
    order.pass(batches.getLast().batch().next());
    Outcome outcome = saving.join();
    if (outcome instanceof Outcome.Saved && !isBinary(request) && hasEvents(batches)) {
      journal.sample(bytes);
    }
    return outcome;
  }

  /** Parses a request so that it loses no field that a rule may read at the journal, or throws. */
  private Parsed parseWhole(Request request, byte[] body, JournalReplica journal) {
    OptionalLong keptBySender = number(request, BatchRequest.FIELDS_KEPT);
    if (keptBySender.isPresent() || !isBinary(request)) {
      schemas.requireFieldsOf(
          journal, request, () -> keptBySender.isPresent() || hasPayload(request, body));
    }
    Parsed parsed = parse(request, body);
    if (keptBySender.orElse(Long.MAX_VALUE) < parsed.schema().addedFields()) {
      throw Problem.badRequest(
          "a field has been declared that the sender of these batches drops; see GET /v1/schema");
    }
    return parsed;
  }

  private boolean hasPayload(Request request, byte[] body) {
    RequestMemory memory = request.memory();
    long undecoded = memory.reserved();
    return schemas.read(
        request,
        readers -> {
          try {
            return readers.json().hasPayload(body, memory::reserve);
          } finally {
            memory.shrinkTo(undecoded);
          }
        });
  }

  private Parsed parse(Request request, byte[] body) {
    RequestMemory memory = request.memory();
    long undecoded = memory.reserved();
    return schemas.read(
        request,
        readers -> {
          // An attempt under an older schema may have come first.
          memory.shrinkTo(undecoded);
          return new Parsed(
              isBinary(request)
                  ? readers.binary().read(body, memory::reserve)
                  : readers.json().read(body, memory::reserve),
              readers.schema());
        });
  }

  private static boolean isPipelined(Request request) {
    return request.header(BatchRequest.PIPELINED).isPresent();
  }

  private static boolean isBinary(Request request) {
    return MediaTypes.names(request.header("Content-Type").orElse(""), BatchRequest.CONTENT_TYPE);
  }

  private static boolean hasEvents(List<NodeBatch> batches) {
    return batches.stream().anyMatch(each -> !each.batch().events().isEmpty());
  }

  private void requireGrant(Grant grant, int node) {
    String name = host.cluster().nameOf(node);
    if (!grant.mayWriteAs(name)) {
      throw Problem.forbidden("the role " + grant.text() + " may not send batches of " + name);
    }
  }

  private void requireOneNode(List<NodeBatch> batches, Grant grant) {
    int node = batches.getFirst().node();
    for (NodeBatch batch : batches) {
      if (batch.node() != node) {
        requireGrant(grant, batch.node());
        throw Problem.badRequest(
            "a request holds one node's batches, but this has "
                + host.cluster().nameOf(node)
                + " and "
                + host.cluster().nameOf(batch.node()));
      }
    }
  }

  private JournalReplica journal(Request request, int node) {
    JournalReplica journal =
        host.journal(node)
            .orElseThrow(() -> moved(request, host.cluster().seats().of(node).getFirst()));
    requireLease(host.whyLedgersMustWait());
    return journal;
  }

  private static void requireLease(Optional<String> why) {
    if (why.isPresent()) {
      throw Problem.unavailable(why.get());
    }
  }

  private void answer(Request request, Outcome outcome) throws IOException {
    // The lease may have ended while the body was read, or the batch saved.
    requireLease(host.whyAnAnswerIsVoid());
    Position next = positionIn(request, outcome);
    request.setHeader(ClockHeaders.TIME, Long.toString(host.clock().nowMs()));
    request.json("{\"epoch\":" + next.epoch() + ",\"offset\":" + next.offset() + "}");
  }

  /** The position of a success. Any other outcome is thrown. */
  private Position positionIn(Request request, Outcome outcome) {
    if (outcome instanceof Outcome.Saved(Position position)) {
      return position;
    }
    throw problemOf(request, outcome);
  }

  Problem problemOf(Request request, Outcome outcome) {
    return switch (outcome) {
      case Outcome.Saved _ -> throw new IllegalArgumentException("all is saved");
      case Outcome.Refused(String reason, Position position) -> Problem.conflict(reason, position);
      case Outcome.OverLimit(String limit, String reason, Position position) ->
          Problem.overLimit(limit, reason, position);
      case Outcome.TooLarge(String reason) -> Problem.tooLarge(reason);
      case Outcome.Busy(String reason) -> Problem.busy(reason);
      case Outcome.Unavailable(String reason) -> Problem.unavailable(reason);
      case Outcome.Moved(String process) -> moved(request, process);
    };
  }

  private Problem moved(Request request, String process) {
    return Problem.moved(
        process + " serves this node", directory.url(process).resolve(request.target()));
  }
}
