package obligo.node.http;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import obligo.formats.BatchRequest;
import obligo.formats.NodeBatch;
import obligo.formats.Vocabulary;
import obligo.model.BadInput;
import obligo.model.Position;
import obligo.node.deployment.Directory;
import obligo.node.host.Host;
import obligo.node.host.JournalReplica;
import obligo.node.security.Grant;
import obligo.storage.Outcome;

/** What a ledger asks: to save batches, and where the next one begins. */
final class Ingest {
  static final int MAX_BODY_BYTES = 16 << 20;
  private static final int PIECE_BYTES = 32 << 10;

  private final Host host;
  private final Directory directory;
  private final Metrics metrics;
  private final Vocabulary vocabulary;
  private final Schemas schemas;

  /** Bytes of bodies in hand. They grow several times over as they become events. */
  private final AtomicLong room =
      new AtomicLong(
          Math.clamp(Runtime.getRuntime().maxMemory() / 16, 2 * MAX_BODY_BYTES, 256 << 20));

  Ingest(Host host, Directory directory, Schemas schemas, Metrics metrics) {
    this.host = host;
    this.directory = directory;
    this.metrics = metrics;
    this.vocabulary = host.cluster().vocabulary();
    this.schemas = schemas;
  }

  void append(Request request) throws IOException {
    long startNanos = System.nanoTime();
    Grant grant = request.grant();
    if (grant instanceof Grant.Reader) {
      throw Problem.forbidden("the role reader may not send batches");
    }
    try (Body body = new Body()) {
      byte[] bytes = body.read(request);
      List<NodeBatch> batches = parse(request, bytes);
      JournalReplica journal = journal(request, nodeOf(batches, grant));
      Outcome outcome = journal.append(batches.stream().map(NodeBatch::batch).toList()).join();
      if (outcome instanceof Outcome.Saved && !isBinary(request) && hasEvents(batches)) {
        journal.sample(bytes);
      }
      answer(request, outcome);
      metrics.acknowledged(System.nanoTime() - startNanos);
    } catch (Problem refusal) {
      metrics.refused(refusal.status());
      throw refusal;
    }
  }

  void position(Request request, String name) throws IOException {
    Grant grant = request.grant();
    if (!grant.mayRead() && !grant.mayWriteAs(name)) {
      throw Problem.forbidden("the role " + grant.text() + " may ask only about its own node");
    }
    int node =
        vocabulary
            .topology()
            .number(name)
            .orElseThrow(() -> Problem.notFound("there is no node " + name));
    answer(request, journal(request, node).position().join());
  }

  private List<NodeBatch> parse(Request request, byte[] body) {
    if (!request.header("Content-Encoding").orElse("identity").equalsIgnoreCase("identity")) {
      throw Problem.badRequest(
          "compressed bodies are not taken; the binary form is the compact one");
    }
    try {
      return schemas.read(
          request,
          readers -> isBinary(request) ? readers.binary().read(body) : readers.json().read(body));
    } catch (BadInput bad) {
      throw Problem.badRequest(String.valueOf(bad.getMessage()));
    }
  }

  private static boolean isBinary(Request request) {
    return request.header("Content-Type").orElse("").startsWith(BatchRequest.CONTENT_TYPE);
  }

  private static boolean hasEvents(List<NodeBatch> batches) {
    return batches.stream().anyMatch(each -> !each.batch().events().isEmpty());
  }

  private int nodeOf(List<NodeBatch> batches, Grant grant) {
    int node = batches.getFirst().node();
    for (NodeBatch batch : batches) {
      String name = vocabulary.nodeName(batch.node());
      if (!grant.mayWriteAs(name)) {
        throw Problem.forbidden("the role " + grant.text() + " may not send batches of " + name);
      }
      if (batch.node() != node) {
        throw Problem.badRequest(
            "a request holds one node's batches, but this has "
                + vocabulary.nodeName(node)
                + " and "
                + name);
      }
    }
    return node;
  }

  private JournalReplica journal(Request request, int node) {
    return host.journal(node)
        .orElseThrow(() -> moved(request, host.cluster().seats().of(node).getFirst()));
  }

  private void answer(Request request, Outcome outcome) throws IOException {
    Position next =
        switch (outcome) {
          case Outcome.Saved(Position position) -> position;
          case Outcome.Refused(String reason, Position position) ->
              throw Problem.conflict(reason, position);
          case Outcome.TooLarge(String reason) -> throw Problem.tooLarge(reason);
          case Outcome.Busy(String reason) -> throw Problem.busy(reason);
          case Outcome.Unavailable(String reason) -> throw Problem.unavailable(reason);
          case Outcome.Moved(String process) -> throw moved(request, process);
        };
    request.json("{\"epoch\":" + next.epoch() + ",\"offset\":" + next.offset() + "}");
  }

  private Problem moved(Request request, String process) {
    return Problem.moved(
        process + " serves this node", directory.url(process).resolve(request.path()));
  }

  /** Reads a body a piece at a time, and holds the room for it until it is closed. */
  private final class Body implements AutoCloseable {
    private int held;

    byte[] read(Request request) throws IOException {
      long declared = request.header("Content-Length").map(Long::parseLong).orElse(0L);
      requireSmall(declared);
      var body = new ByteArrayOutputStream();
      byte[] piece;
      do {
        // Room is taken as bytes come, so a sender that stalls holds only what it has sent.
        // One that is refused gives its room up in the same step, or two could refuse each other.
        if (room.getAndUpdate(free -> free + (free < PIECE_BYTES ? held : -PIECE_BYTES))
            < PIECE_BYTES) {
          held = 0;
          throw Problem.busy("too many batches are in hand");
        }
        held += PIECE_BYTES;
        piece = request.body().readNBytes(PIECE_BYTES);
        body.writeBytes(piece);
        requireSmall(body.size());
      } while (piece.length == PIECE_BYTES);
      return body.toByteArray();
    }

    private void requireSmall(long bytes) {
      if (bytes > MAX_BODY_BYTES) {
        throw Problem.tooLarge(
            "a request holds at most "
                + (MAX_BODY_BYTES >> 20)
                + " MiB; split the epoch with \"end\": \"more\"");
      }
    }

    @Override
    public void close() {
      room.addAndGet(held);
    }
  }
}
