package obligo.verdicts;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.BadInput;
import obligo.model.Layout;
import obligo.verdicts.Message.Envelope;

/**
 * The hub's end: it gathers what owners send into commands for the {@link Register}, and passes on
 * the replies. It keeps nothing that matters, so owners keep their leases when the hub moves.
 */
public final class Registrar {
  /** What a registrar needs of its hub. */
  public interface Listener {
    /** A message that is not urgent may wait up to 300 ms for company. */
    void send(int owner, int seat, byte[] message, boolean urgent);

    /** Called on each grant, and at the start for every lease that exists. */
    void leased(int owner, int seat, int incarnation);
  }

  private static final int GATHER_MS = 12;
  private static final int FULL_COMMAND_BYTES = 1 << 19;
  private static final int BULK_BYTES = 1 << 16;
  private static final int MAX_MESSAGE_BYTES = 1 << 20;
  private static final int CHUNK_BYTES = 3 << 18;

  /** While this much waits for a slow log, more is dropped. Its owners will send it again. */
  private static final long MAX_UNCOMMITTED_BYTES = 16 << 20;

  private final Layout layout;
  private final int partition;
  private final Partition log;
  private final Listener listener;

  /** By owner: the request that is on its way through the log. */
  private final Map<Integer, Message.Request> asked = new HashMap<>();

  /** By owner: a grant with the whole docket, until a record shows that it has arrived. */
  private final Map<Integer, Message.Grant> transfers = new HashMap<>();

  private final Backoff chunks = new Backoff();

  /** By owner: how many bytes of records it has been told are committed. */
  private final Map<Integer, Long> acknowledged = new HashMap<>();

  private final ByteWriter command = new ByteWriter();
  private long dueMs = Long.MIN_VALUE;
  private long uncommittedBytes;
  private long lastMs;

  public Registrar(Layout layout, int partition, Partition log, Listener listener) {
    this.layout = layout;
    this.partition = partition;
    this.log = log;
    this.listener = listener;
    new Envelope(0, 0, new Message.RollCall()).write(command);
  }

  /**
   * Takes a message from an owner's {@link Reporter}. Call {@link #step} afterwards.
   *
   * @throws BadInput if it is malformed
   */
  public void receive(int owner, int seat, byte[] message, long nowMs) {
    if (owner < 0 || owner >= layout.participants() || seat < 0) {
      throw new BadInput("Partition " + partition + " knows no participant " + owner);
    }
    if (message.length > MAX_MESSAGE_BYTES
        || !(Message.parse(message) instanceof Message.FromOwner parsed)) {
      throw new BadInput("Participant " + owner + " sent what only the verdict log may say");
    }
    lastMs = nowMs;
    if (uncommittedBytes > MAX_UNCOMMITTED_BYTES
        || (parsed instanceof Message.Request request && !needsTheLog(owner, seat, request))) {
      return;
    }
    new Envelope(owner, seat, parsed).write(command);
    dueMs = Math.min(dueMs, nowMs + GATHER_MS);
    if (command.size() >= FULL_COMMAND_BYTES) {
      propose();
    }
  }

  /** Proposes what has waited long enough. Returns when to call again, or Long.MAX_VALUE. */
  public long step(long nowMs) {
    lastMs = nowMs;
    if (nowMs >= dueMs) {
      propose();
    }
    return dueMs;
  }

  private boolean needsTheLog(int owner, int seat, Message.Request request) {
    Message.Grant grant = transfers.get(owner);
    if (grant != null && grant.nonce() == request.nonce()) {
      sendChunk(owner, seat, grant, request.offset());
      return false;
    }
    Message.Request before = asked.put(owner, request);
    return before == null || before.nonce() != request.nonce();
  }

  private void propose() {
    byte[] bytes = command.toByteArray();
    command.clear();
    dueMs = Long.MAX_VALUE;
    uncommittedBytes += bytes.length;
    int length = bytes.length;
    log.propose(
        bytes,
        reply -> {
          uncommittedBytes -= length;
          for (var in = new ByteReader(reply); in.hasMore(); ) {
            pass(Envelope.read(in));
          }
        });
  }

  private void pass(Envelope envelope) {
    int owner = envelope.owner();
    int seat = envelope.seat();
    Message message = envelope.message();
    switch (message) {
      case Message.Holder(int incarnation) -> listener.leased(owner, seat, incarnation);
      case Message.Grant grant -> {
        listener.leased(owner, seat, grant.incarnation());
        transfers.put(owner, grant);
        Message.Request request = asked.remove(owner);
        int offset = request != null && request.nonce() == grant.nonce() ? request.offset() : 0;
        sendChunk(owner, seat, grant, offset);
      }
      case Message.Ack ack -> {
        transfers.remove(owner);
        // An owner with much to report may be waiting for room in its window.
        Long before = acknowledged.put(owner, ack.offset());
        listener.send(
            owner, seat, message.toBytes(), before != null && ack.offset() - before >= BULK_BYTES);
      }
      default -> {
        asked.remove(owner);
        listener.send(owner, seat, message.toBytes(), true);
      }
    }
  }

  private void sendChunk(int owner, int seat, Message.Grant whole, int offset) {
    int from = offset < whole.total() ? offset : 0;
    int to = from + Math.min(CHUNK_BYTES, whole.total() - from);
    if (!chunks.allows(owner, whole.nonce() + from, to - from, lastMs)) {
      return;
    }
    byte[] bytes = Arrays.copyOfRange(whole.bytes(), from, to);
    var chunk = new Message.Grant(whole.nonce(), whole.incarnation(), whole.total(), from, bytes);
    listener.send(owner, seat, chunk.toBytes(), true);
  }
}
