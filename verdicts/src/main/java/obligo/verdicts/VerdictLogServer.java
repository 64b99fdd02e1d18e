package obligo.verdicts;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.LongStream;
import obligo.control.Backoff;
import obligo.control.ChainMark;
import obligo.control.ControlLink;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.BadInput;
import obligo.model.Layout;
import obligo.verdicts.Message.Envelope;
import org.jspecify.annotations.Nullable;

/**
 * Serves one partition of the verdict log at its hub. It batches what producers send into commands
 * for the {@link VerdictStateMachine}, passes on the replies, and distributes new versions of the
 * rules. It has no durable state, so producers keep their leases when the hub moves.
 *
 * <p>Nothing can overtake in the log, so that is given only a second's work at a time. A backlog of
 * records waits here, where requests for leases and the control log's grants pass it.
 */
public final class VerdictLogServer {
  /** What a log server needs of its hub. */
  public interface Listener {
    /** A message that is not urgent may wait up to 300 ms to share a packet. */
    void send(int owner, int replica, byte[] message, boolean urgent);

    /** Sends a message, at once, to a node, wherever that runs. */
    void sendToEveryReplica(int to, byte[] message);

    /** Called on each grant, and at the start for every lease that exists. */
    void leased(int owner, int replica, long fencingToken);
  }

  private record Waiting(ByteWriter bytes, boolean isRecords) {}

  /** The least time between commands. To wait so long for each could cost a busy hub a step. */
  private static final int GATHER_MS = 12;

  private static final int EMPTY_COMMAND_MS = 25;

  /** A partition that has had no record for so long is idle. */
  static final int IDLE_MS = 1_000;

  /** How long a partition that seems idle waits for its owners to say that they are. */
  private static final int POLL_MS = 150;

  /** How long a request for prompt acknowledgements lasts. */
  private static final int PROMPT_MS = 2_000;

  private static final int FULL_COMMAND_BYTES = 1 << 19;
  private static final int BULK_BYTES = 1 << 16;
  private static final int MAX_MESSAGE_BYTES = 1 << 20;
  private static final int CHUNK_BYTES = 3 << 18;

  /** With less room than one owner's window, a lone burst would have to be sent twice. */
  private static final long LEAST_ROOM_BYTES = 4 << 20;

  private static final long MOST_ROOM_BYTES = 16 << 20;

  /**
   * Only logged verdicts let journals be trimmed, which may share the disks. So records may use up
   * nearly all of the reserve, but so slowly that they can be stopped in time. Their verdicts count
   * too, since those can be many times as large.
   */
  private static final int BYTES_A_SECOND_ON_THE_RESERVE = 2 << 20;

  /** That pace makes up for a step that comes so late. */
  private static final int PACE_SLACK_MS = 100;

  private static final String OUT_OF_DISK =
      "its disks are nearly full, so verdicts wait. Make room, or lower verdict_retention_mib";

  private final Layout layout;
  private final int partition;
  private final long roomBytes;
  private final Partition log;
  private final Listener listener;

  /** The versions after the first, as the state machine has reported them. */
  private final List<Message.Version> versions = new ArrayList<>();

  private final VersionDistributor distributor;
  private final ControlSession control;
  private final LeaseAudit audit;
  private final HistoryCheck history;
  private final DiskWarning diskWarning;
  private boolean hasBegun;
  private boolean hasServed;
  private boolean hasALeaseGotOn;
  private @Nullable ColdStart cold;
  private String haltReason = "";

  /** By owner: the request that is on its way through the log. */
  private final Map<Integer, Message.Request> asked = new HashMap<>();

  /** By owner: a grant with the whole pending set, until a record shows that it has arrived. */
  private final Map<Integer, Message.Grant> transfers = new HashMap<>();

  private final Backoff chunks = new Backoff();
  private final Map<Integer, EarlySegments> early = new HashMap<>();

  /** By owner: how many bytes of records it has been told are committed. */
  private final Map<Integer, Long> acknowledged = new HashMap<>();

  /** By owner: until when it wants its acknowledgements at once. */
  private final Map<Integer, Long> promptUntilMs = new HashMap<>();

  private final Queue<Waiting> backlog = new ArrayDeque<>();
  private long backlogBytes;
  private long archivedBytes;
  private double pacedUntilMs = Long.MIN_VALUE;

  private final ByteWriter command = new ByteWriter();
  private long dueMs = Long.MIN_VALUE;
  private long uncommittedBytes;
  private long lastMs;
  private long proposedMs = Long.MIN_VALUE;
  private long lastRecordMs = Long.MIN_VALUE;

  /** The grant that it held when it last heard of a change. */
  private ChainMark grantAtChange = ChainMark.NONE;

  /** When it logs that at the latest, or Long.MAX_VALUE once it has. */
  private long expectAtMs = Long.MAX_VALUE;

  /**
   * While about {@code roomBytes} wait for a slow log, more is dropped. Its owners will send it
   * again.
   */
  public VerdictLogServer(
      Layout layout,
      int partition,
      int epochMs,
      long roomBytes,
      Partition log,
      ControlLink link,
      Listener listener) {
    this.roomBytes = Math.clamp(roomBytes, LEAST_ROOM_BYTES, MOST_ROOM_BYTES);
    this.layout = layout;
    this.partition = partition;
    this.log = log;
    archivedBytes = log.archivedBytes();
    this.listener = listener;
    distributor = new VersionDistributor(versions, listener);
    control = new ControlSession(partition, epochMs, link, versions, this::proposeAtOnce);
    history = new HistoryCheck(link, control);
    diskWarning = new DiskWarning(listener);
    audit = new LeaseAudit(layout.nodesOf(layout.hub(partition)), listener);
    new Envelope(0, 0, new Message.Begin()).write(command);
  }

  /**
   * Makes this a {@link ColdStart}. A hub does so before the first {@link #step}.
   *
   * @param whenChecked runs, on the hub's thread, once the partition may serve
   */
  public void startCold(Runnable whenChecked) {
    cold = new ColdStart(whenChecked);
  }

  /** Throws {@link PartitionHalted} if the partition has. A hub calls this before each step. */
  public void requireSound() {
    if (!haltReason.isEmpty() && (hasServed || !control.expectsACut(lastMs))) {
      throw new PartitionHalted(haltReason);
    }
  }

  /** Why it logs nothing, if it lacks the control log or room on its disks, for an operator. */
  public Optional<String> whyWaiting(long nowMs) {
    return log.isOutOfDisk() ? Optional.of(OUT_OF_DISK) : control.whyWaiting(nowMs);
  }

  /** Has a node that was added to the cluster checked too. */
  public void admit(int node) {
    audit.include(node);
  }

  /** Whether each of its nodes has shown that the log has all that it takes to be logged. */
  public boolean hasCheckedEveryNode() {
    return audit.isDone();
  }

  /**
   * Takes a message from an owner's {@link VerdictProducer}. Call {@link #step} afterwards.
   *
   * @throws BadInput if it is malformed
   */
  public void receive(int owner, int replica, byte[] message, long nowMs) {
    if (owner < 0 || owner >= layout.capacity() || replica < 0) {
      throw new BadInput("Partition " + partition + " knows no participant " + owner);
    }
    if (message.length > MAX_MESSAGE_BYTES) {
      throw new BadInput("Participant " + owner + " sent a message that is too long");
    }
    lastMs = nowMs;
    switch (Message.parse(message)) {
      case Message.Reach(long end) -> control.reach(end);
      case Message.Request request when cold != null ->
          cold.hold(new Envelope(owner, replica, request));
      case Message.LeaseCheck check -> {
        if (hasRoom()) {
          enqueue(new Envelope(owner, replica, check));
        }
      }
      case Message.Superseded notice -> {
        if (hasRoom()) {
          enqueue(new Envelope(owner, replica, notice));
        }
      }
      case Message.ShelfQuery query -> {
        if (cold == null && hasRoom()) {
          enqueue(new Envelope(owner, replica, query));
        }
      }
      case Message.VersionAck knows -> distributor.receive(owner, replica, knows, nowMs);
      case Message.Request request -> {
        if (needsTheLog(owner, replica, request)) {
          askForALease(new Envelope(owner, replica, request));
        }
      }
      case Message.AckRequest _ -> promptUntilMs.put(owner, nowMs + PROMPT_MS);
      case Message.Segment segment -> {
        lastRecordMs = nowMs;
        if (cold == null && hasRoom() && !log.isOutOfDisk()) {
          enqueue(new Envelope(owner, replica, segment));
          early
              .computeIfAbsent(owner, _ -> new EarlySegments())
              .follow(segment, again -> enqueue(new Envelope(owner, replica, again)));
        }
      }
      default -> throw new BadInput("Participant " + owner + " sent what is not its to say");
    }
  }

  /**
   * Whether this is the last version, and the partition has not heard of one that is being made.
   */
  public boolean isSettledAt(int version) {
    return cold == null && control.isSettledAt(version);
  }

  /**
   * The first epoch that may belong to a later version than this one, as far as the partition has
   * heard, or else {@code FOREVER}.
   */
  public long limitAt(int version) {
    if (version <= versions.size()) {
      return versions.get(version - 1).notice();
    }
    return control.limitOfChange();
  }

  /** Whether a lease waits for the next {@link #step}, or for what was sent since the last. */
  public boolean holdsUpALease() {
    return hasALeaseGotOn || history.hasPassedAny();
  }

  /** Proposes what has waited long enough. Returns when to call again, or Long.MAX_VALUE. */
  public long step(long nowMs) {
    lastMs = nowMs;
    long controlMs = control.step(nowMs, cold != null);
    if (cold != null && hasBegun && !cold.awaitsNodes(audit, nowMs) && control.isVouchedFor()) {
      cold.finish(this::gather);
      cold = null;
    }
    if (cold == null) {
      expectChangeIfDue(nowMs);
    }
    long historyMs = hasBegun ? history.step(nowMs, this::gatherAtOnce) : Long.MAX_VALUE;
    feedTheLog();
    if (nowMs >= dueMs) {
      propose();
    }
    if (hasBegun && log.isShortOfDisk()) {
      diskWarning.repeat(nowMs);
      // A retention is applied only every so many entries, and the owners may now write none.
      dueMs = Math.min(dueMs, proposedMs + EMPTY_COMMAND_MS);
    }
    hasALeaseGotOn = false;
    long auditMs = hasBegun ? audit.step(nowMs) : Long.MAX_VALUE;
    long paceMs =
        backlog.isEmpty() || pacedUntilMs <= nowMs ? Long.MAX_VALUE : (long) pacedUntilMs + 1;
    return LongStream.of(
            distributor.step(nowMs), auditMs, controlMs, historyMs, dueMs, expectAtMs, paceMs)
        .min()
        .orElseThrow();
  }

  /**
   * A partition that seems idle first polls its owners. One whose ledger has just begun sends its
   * first record with its answer, and then the partition asks for its first epochs. The others wait
   * for the version: see {@link IdlePause}.
   */
  private void expectChangeIfDue(long nowMs) {
    ChainMark wanted = control.grantAtChange().orElse(grantAtChange);
    if (!wanted.equals(grantAtChange)) {
      grantAtChange = wanted;
      expectAtMs = nowMs;
      if (isIdle()) {
        distributor.poll();
        expectAtMs += POLL_MS;
      }
    }
    if (expectAtMs != Long.MAX_VALUE && (nowMs >= expectAtMs || distributor.haveAllAnswered())) {
      expectAtMs = Long.MAX_VALUE;
      // It must not overtake records, or it would end the grant before the epochs that they have.
      var expectation = new Message.ExpectChange(grantAtChange, control.reached());
      enqueue(new Envelope(layout.hub(partition), 0, expectation));
      dueMs = Math.min(dueMs, backlog.isEmpty() ? nowMs : Long.MAX_VALUE);
    }
  }

  private boolean hasRoom() {
    return uncommittedBytes + backlogBytes <= (log.isShortOfDisk() ? LEAST_ROOM_BYTES : roomBytes);
  }

  private void enqueue(Envelope envelope) {
    if (backlog.isEmpty() && !log.isShortOfDisk() && logWantsMore()) {
      gather(envelope);
    } else {
      var bytes = new ByteWriter();
      envelope.write(bytes);
      backlog.add(new Waiting(bytes, envelope.message() instanceof Message.Segment));
      backlogBytes += bytes.size();
    }
  }

  private boolean logWantsMore() {
    return uncommittedBytes + command.size() <= log.bytesASecond();
  }

  private void feedTheLog() {
    long archived = log.archivedBytes();
    pace(archived - archivedBytes);
    archivedBytes = archived;
    while (!backlog.isEmpty() && lastMs >= pacedUntilMs && logWantsMore()) {
      Waiting next = backlog.remove();
      backlogBytes -= next.bytes().size();
      // Their owner sends them again, and what is behind them need not wait for room.
      if (!(next.isRecords() && log.isOutOfDisk())) {
        pace(next.bytes().size());
        command.writeRaw(next.bytes());
        noteGathered();
      }
    }
  }

  private void pace(long bytes) {
    if (bytes > 0 && log.isShortOfDisk()) {
      pacedUntilMs =
          Math.max(pacedUntilMs, (double) (lastMs - PACE_SLACK_MS))
              + 1000.0 * bytes / BYTES_A_SECOND_ON_THE_RESERVE;
    }
  }

  private void gather(Envelope envelope) {
    envelope.write(command);
    noteGathered();
  }

  private void noteGathered() {
    dueMs = Math.min(dueMs, Math.max(lastMs, proposedMs + GATHER_MS));
    if (command.size() >= FULL_COMMAND_BYTES) {
      propose();
    }
  }

  /** These are few, and all owners may be waiting, so they need no room. */
  private void proposeAtOnce(Message message) {
    gatherAtOnce(new Envelope(layout.hub(partition), 0, message));
  }

  private void gatherAtOnce(Envelope envelope) {
    gather(envelope);
    dueMs = Math.min(dueMs, lastMs);
  }

  private boolean isIdle() {
    return lastMs - IDLE_MS >= lastRecordMs;
  }

  private void stand(Message.Standing committed) {
    if (!hasBegun) {
      hasBegun = true;
      lastRecordMs = lastMs; // The owners may not have found this hub yet.
    }
    haltReason = committed.haltReason();
    hasServed |= haltReason.isEmpty();
    control.stand(committed.standing());
  }

  private void leased(int owner, int replica, long fencingToken) {
    listener.leased(owner, replica, fencingToken);
    distributor.leased(owner, replica, fencingToken);
    diskWarning.leased(owner, replica);
  }

  /** The hub shares its partition's history, so its failover need not wait for the control log. */
  private void askForALease(Envelope request) {
    hasALeaseGotOn = true;
    if (layout.isHub(request.owner())) {
      gather(request);
    } else {
      history.hold(request);
    }
  }

  private boolean needsTheLog(int owner, int replica, Message.Request request) {
    Message.Grant grant = transfers.get(owner);
    if (grant != null && grant.nonce() == request.nonce()) {
      sendChunk(owner, replica, grant, request.offset());
      return false;
    }
    Message.Request before = asked.put(owner, request);
    return before == null || before.nonce() != request.nonce();
  }

  private void propose() {
    byte[] bytes = command.toByteArray();
    command.clear();
    proposedMs = lastMs;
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
    int replica = envelope.replica();
    Message message = envelope.message();
    switch (message) {
      case Message.Holder(long fencingToken) -> leased(owner, replica, fencingToken);
      case Message.Standing committed -> stand(committed);
      case Message.Version version -> {
        if (version.number() == versions.size() + 2) {
          versions.add(version);
          distributor.announce();
        }
      }
      case Message.LeaseStands _ -> audit.passed(owner);
      case Message.Grant grant -> {
        leased(owner, replica, grant.fencingToken());
        audit.passed(owner);
        transfers.put(owner, grant);
        Message.Request request = asked.remove(owner);
        int offset = request != null && request.nonce() == grant.nonce() ? request.offset() : 0;
        sendChunk(owner, replica, grant, offset);
      }
      case Message.Ack ack -> {
        transfers.remove(owner);
        // An owner with much to report may be waiting for room in its window.
        Long before = acknowledged.put(owner, ack.offset());
        boolean isAwaited =
            (before != null && ack.offset() - before >= BULK_BYTES)
                || promptUntilMs.getOrDefault(owner, Long.MIN_VALUE) > lastMs;
        listener.send(owner, replica, message.toBytes(), isAwaited);
      }
      default -> {
        asked.remove(owner);
        listener.send(owner, replica, message.toBytes(), true);
      }
    }
  }

  private void sendChunk(int owner, int replica, Message.Grant whole, int offset) {
    int from = offset <= whole.total() ? offset : 0;
    int to = from + Math.min(CHUNK_BYTES, whole.total() - from);
    if (!chunks.allows(owner, whole.nonce() + from, to - from, lastMs)) {
      return;
    }
    hasALeaseGotOn = true;
    byte[] bytes = Arrays.copyOfRange(whole.bytes(), from, to);
    var chunk =
        new Message.Grant(
            whole.nonce(), whole.fencingToken(), whole.version(), whole.total(), from, bytes);
    listener.send(owner, replica, chunk.toBytes(), true);
  }
}
