package obligo.verdicts;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.BadInput;
import obligo.model.Epochs;
import obligo.model.Layout;
import obligo.verdicts.Message.Envelope;
import org.jspecify.annotations.Nullable;

/**
 * Serves one partition of the verdict log at its hub. It batches what producers send into commands
 * for the {@link VerdictStateMachine}, passes on the replies, and distributes new versions of the
 * rules. It has no durable state, so producers keep their leases when the hub moves.
 */
public final class VerdictLogServer {
  /** What a log server needs of its hub. */
  public interface Listener {
    /** A message that is not urgent may wait up to 300 ms to share a packet. */
    void send(int owner, int replica, byte[] message, boolean urgent);

    /** Sends a message, at once, to a node or to another hub, wherever that runs. */
    void sendToEveryReplica(int to, byte[] message);

    /** Called on each grant, and at the start for every lease that exists. */
    void leased(int owner, int replica, long fencingToken);
  }

  /** The least time between commands. To wait so long for each could cost a busy hub a step. */
  private static final int GATHER_MS = 12;

  /** A partition that has had no record for so long is idle, and needs no margin. */
  static final int IDLE_MS = 1_000;

  /** How long a partition that seems idle waits for its owners to say that they are. */
  private static final int POLL_MS = 150;

  /** A poll that partition 0 has asked for serves a prepare that comes within this time. */
  private static final int POLL_SERVES_MS = 2 * POLL_MS;

  /** How long a request for prompt acknowledgements lasts. */
  private static final int PROMPT_MS = 2_000;

  /** How long a partition that has told the others nothing new waits to tell them again. */
  private static final int REMIND_MS = 5_000;

  private static final int FULL_COMMAND_BYTES = 1 << 19;
  private static final int BULK_BYTES = 1 << 16;
  private static final int MAX_MESSAGE_BYTES = 1 << 20;
  private static final int CHUNK_BYTES = 3 << 18;

  /** With less room than one owner's window, a lone burst would have to be sent twice. */
  private static final long LEAST_ROOM_BYTES = 4 << 20;

  private static final long MOST_ROOM_BYTES = 16 << 20;

  private final Layout layout;
  private final int partition;
  private final long roomBytes;
  private final Partition log;
  private final Listener listener;

  /** The versions after the first, as the state machine has reported them. */
  private final List<Message.Version> versions = new ArrayList<>();

  private final VersionDistributor distributor;
  private final RuleChangeCoordinator coordinator;
  private final VersionComparison comparison;
  private final Horizon horizon;
  private final LeaseAudit audit;
  private Message.@Nullable ChangeStatus status;

  /** While it is not known whether the partition has lost versions. It then takes no records. */
  private @Nullable ColdStart cold;

  private final HeldRequests held = new HeldRequests();

  /** By owner: the request that is on its way through the log. */
  private final Map<Integer, Message.Request> asked = new HashMap<>();

  /** By owner: a grant with the whole pending set, until a record shows that it has arrived. */
  private final Map<Integer, Message.Grant> transfers = new HashMap<>();

  private final Backoff chunks = new Backoff();

  /** By owner: how many bytes of records it has been told are committed. */
  private final Map<Integer, Long> acknowledged = new HashMap<>();

  /** By owner: until when it wants its acknowledgements at once. */
  private final Map<Integer, Long> promptUntilMs = new HashMap<>();

  /** By owner: the last of its leases that was found to be ahead of the log. */
  private final Map<Integer, Long> aheadOfTheLog = new HashMap<>();

  private final ByteWriter command = new ByteWriter();
  private long dueMs = Long.MIN_VALUE;
  private long uncommittedBytes;
  private long lastMs;
  private long proposedMs = Long.MIN_VALUE;
  private long lastRecordMs = Long.MIN_VALUE;
  private long remindAtMs = Long.MAX_VALUE;
  private Message.@Nullable Prepare polled;
  private long polledAtMs = Long.MIN_VALUE;

  /**
   * While about {@code roomBytes} wait for a slow log, more is dropped. Its owners will send it
   * again.
   */
  public VerdictLogServer(
      Layout layout, int partition, int epochMs, long roomBytes, Partition log, Listener listener) {
    this.roomBytes = Math.clamp(roomBytes, LEAST_ROOM_BYTES, MOST_ROOM_BYTES);
    this.layout = layout;
    this.partition = partition;
    this.log = log;
    this.listener = listener;
    distributor = new VersionDistributor(versions, listener);
    coordinator = new RuleChangeCoordinator(layout.partitions(), epochMs, versions, this::move);
    comparison = new VersionComparison(partition, versions, this::move);
    horizon = new Horizon(layout, partition, epochMs, this::proposeAtOnce, listener);
    audit = new LeaseAudit(layout.nodesOf(layout.hub(partition)), listener);
    new Envelope(0, 0, new Message.ListLeases()).write(command);
  }

  /**
   * Says that the partition may have been restored. A hub does so before the first {@link #step}.
   */
  public void start(ColdStart start) {
    cold = start;
    comparison.begin(layout.partitions(), start.nonce());
    new Envelope(0, 0, new Message.SkipTokens(start.nonce())).write(command);
  }

  /** Why this partition cannot go on beside the others, for an operator. */
  public Optional<String> conflict() {
    return comparison.conflict();
  }

  /** See {@link Horizon#awaited}. */
  public List<Integer> awaitedPartitions(long nowMs) {
    return horizon.awaited(nowMs);
  }

  /** Whether each of its nodes has shown that the log has all that it takes to be logged. */
  public boolean hasCheckedEveryNode() {
    return audit.isDone();
  }

  /**
   * Takes a message from an owner's {@link VerdictProducer}, or from another hub's log server. Call
   * {@link #step} afterwards.
   *
   * @throws BadInput if it is malformed
   */
  public void receive(int owner, int replica, byte[] message, long nowMs) {
    if (owner < 0 || owner >= layout.participants() || replica < 0) {
      throw new BadInput("Partition " + partition + " knows no participant " + owner);
    }
    if (message.length > MAX_MESSAGE_BYTES) {
      throw new BadInput("Participant " + owner + " sent a message that is too long");
    }
    lastMs = nowMs;
    int sender = layout.partitionOf(owner);
    boolean fromOtherHub = layout.isHub(owner) && sender != partition;
    switch (Message.parse(message)) {
      case Message.Commit commit when fromOtherHub && sender == 0 && isOfALostAttempt(commit) ->
          checkAgain(commit.attempt());
      case Message.ChangeRequest change when fromOtherHub && sender == 0 -> {
        if (change instanceof Message.Finish finish) {
          noteVersionElsewhere(finish.version());
        }
        move(partition, change);
      }
      case Message.ChangeStatus theirs when fromOtherHub && partition == 0 -> {
        noteVersionElsewhere(theirs.version());
        coordinator.receive(sender, theirs, nowMs);
      }
      case Message.VersionQuery _ when fromOtherHub && sender == 0 -> pollIfIdle();
      case Message.Promise theirs when fromOtherHub -> {
        noteVersionElsewhere(theirs.version().version());
        if (horizon.contradicts(theirs.version())) {
          checkAgain(theirs.version().id());
        }
        horizon.receive(sender, replica, theirs, nowMs);
      }
      case Message.Reach(long end) -> horizon.reach(end, nowMs);
      case Message.Compare compare when fromOtherHub -> {
        if (hasRoom()) {
          gather(new Envelope(owner, replica, compare));
        }
      }
      case Message.Comparison answer when fromOtherHub -> {
        comparison.receive(sender, answer);
        if (partition == 0) {
          coordinator.receive(sender, answer.status(), nowMs);
        }
      }
      case Message.Request request when cold != null ->
          held.holdForCurrent(owner, replica, request);
      case Message.Request request when needsComparison(owner, request) ->
          held.holdForNext(owner, replica, request);
      case Message.LeaseCheck check -> {
        if (hasRoom()) {
          gather(new Envelope(owner, replica, check));
        }
      }
      case Message.Superseded notice -> {
        if (hasRoom()) {
          gather(new Envelope(owner, replica, notice));
        }
      }
      case Message.VersionAck knows -> distributor.receive(owner, replica, knows, nowMs);
      case Message.Request request -> {
        if (hasRoom() && needsTheLog(owner, replica, request)) {
          gather(new Envelope(owner, replica, request));
        }
      }
      case Message.AckRequest _ -> promptUntilMs.put(owner, nowMs + PROMPT_MS);
      case Message.Segment segment -> {
        lastRecordMs = nowMs;
        if (cold == null && hasRoom()) {
          gather(new Envelope(owner, replica, segment));
        }
      }
      default -> throw new BadInput("Participant " + owner + " sent what is not its to say");
    }
  }

  /**
   * Tries to change the rules. Only the log server of partition 0 can. Call {@link #step}
   * afterwards. If the lead is lost first, {@code done} may never be called; making the same
   * proposal again then tells what became of it.
   */
  public void amend(Proposal proposal, long nowMs, Consumer<Proposal.Outcome> done) {
    if (partition != 0) {
      throw new IllegalStateException("Partition " + partition + " cannot change the rules");
    }
    lastMs = nowMs;
    coordinator.propose(proposal, nowMs, done);
  }

  /**
   * Whether this is the last version, and no later one can be committed without this partition's
   * vote.
   */
  public boolean isSettledAt(int version) {
    return cold == null && status != null && !status.isOpen() && status.version() == version;
  }

  /**
   * The first epoch that may belong to a later version than this one, as far as the partition has
   * heard, or else {@code FOREVER}.
   */
  public long limitAt(int version) {
    if (version <= versions.size()) {
      return versions.get(version - 1).notice();
    }
    return status == null ? Epochs.FOREVER : status.limit();
  }

  /** Proposes what has waited long enough. Returns when to call again, or Long.MAX_VALUE. */
  public long step(long nowMs) {
    lastMs = nowMs;
    if (polled != null && (distributor.haveAllAnswered() || nowMs >= polledAtMs + POLL_MS)) {
      endPoll(polled);
    }
    long horizonMs = horizon.step(nowMs);
    if (nowMs >= dueMs) {
      propose();
    }
    long restoreMs = status == null ? Long.MAX_VALUE : checkForRestore(status, nowMs);
    long nextMs = Math.min(distributor.step(nowMs), coordinator.step(nowMs));
    long pollEndsMs = polled == null ? Long.MAX_VALUE : polledAtMs + POLL_MS;
    return LongStream.of(nextMs, restoreMs, horizonMs, dueMs, pollEndsMs).min().orElseThrow();
  }

  /** Returns when to call again. */
  private long checkForRestore(Message.ChangeStatus own, long nowMs) {
    if (nowMs >= remindAtMs) {
      remindAtMs = nowMs + REMIND_MS;
      remindOthers(own);
    }
    if (comparison.isDone() && (cold == null || cold.mayGoOn().getAsBoolean())) {
      if (cold != null) {
        cold.whenChecked().run();
        cold = null;
        stand(own);
      }
      held.release(this::gather).ifPresent(nonce -> comparison.begin(layout.partitions(), nonce));
    }
    long nextMs = Math.min(comparison.step(nowMs), remindAtMs);
    return cold == null ? Math.min(nextMs, audit.step(nowMs)) : nextMs;
  }

  /**
   * A partition that is put back with its memory and all its nodes has no reason to ask for the
   * versions that it has lost. If it is back in an attempt, partition 0 takes that to be over.
   */
  private void remindOthers(Message.ChangeStatus own) {
    if (!versions.isEmpty()) {
      horizon.repeat();
    }
    if (partition != 0 && own.isOpen()) {
      move(0, own);
    }
  }

  /**
   * A node's new monitor remembers nothing, so it cannot show that the partition was put back with
   * its memory. The other partitions can.
   */
  private boolean needsComparison(int owner, Message.Request request) {
    return layout.partitions() > 1 && !layout.isHub(owner) && !held.hasReleased(owner, request);
  }

  /** Partition 0 speaks for all, so it waits until it has compared, and no change is half made. */
  private void answer(int hub, Message.Compare compare) {
    noteVersionElsewhere(compare.version());
    if (status != null && (partition != 0 || (cold == null && !status.isOpen()))) {
      comparison.answer(layout.partitionOf(hub), compare, status, lastMs);
    }
  }

  /**
   * Partition 0 has each version first, and any other is in the attempt that made a version until
   * it has that. One that lacks a version otherwise has lost it.
   */
  private void noteVersionElsewhere(int version) {
    if (status != null && version > status.version() && (partition == 0 || !status.isOpen())) {
      checkAgain(version);
    }
  }

  /** A version whose notice is below the limit here was made in an attempt that a restore undid. */
  private boolean isOfALostAttempt(Message.Commit commit) {
    return status != null
        && status.isOpen()
        && commit.version().number() > status.version()
        && commit.version().notice() < status.limit();
  }

  private boolean hasRoom() {
    return uncommittedBytes <= roomBytes;
  }

  private void gather(Envelope envelope) {
    envelope.write(command);
    // Idle owners wait for each step of a change of rules in turn.
    boolean isUrgent = envelope.message() instanceof Message.ChangeRequest;
    dueMs = Math.min(dueMs, isUrgent ? lastMs : Math.max(lastMs, proposedMs + GATHER_MS));
    if (command.size() >= FULL_COMMAND_BYTES) {
      propose();
    }
  }

  /** These are few and small, and all partitions may be waiting, so they need no room. */
  private void proposeAtOnce(Message message) {
    gather(new Envelope(layout.hub(partition), 0, message));
    dueMs = Math.min(dueMs, lastMs);
  }

  private void move(int to, Message change) {
    if (to != partition) {
      listener.sendToEveryReplica(layout.hub(to), change.toBytes());
    } else if (partition == 0 || hasRoom()) {
      if (change instanceof Message.Prepare prepare && isIdle()) {
        pollBefore(prepare);
      } else {
        gather(new Envelope(layout.hub(partition), 0, change));
      }
    }
  }

  private boolean isIdle() {
    return lastMs - IDLE_MS >= lastRecordMs;
  }

  /**
   * An owner whose ledger has just begun sends its first record with its answer, and then the
   * partition takes a margin after all. The others wait for the version: see {@link IdlePause}.
   */
  private void pollBefore(Message.Prepare prepare) {
    pollIfIdle();
    polled = prepare;
  }

  /** Owners wait from their poll until the version comes, so all partitions poll at one time. */
  private void pollIfIdle() {
    if (isIdle() && polled == null && lastMs - POLL_SERVES_MS >= polledAtMs) {
      polledAtMs = lastMs;
      distributor.poll();
      for (int other = 1; partition == 0 && other < layout.partitions(); other++) {
        move(other, new Message.VersionQuery());
      }
    }
  }

  private void endPoll(Message.Prepare prepare) {
    int margin = isIdle() ? 0 : prepare.margin();
    polled = null;
    polledAtMs = Long.MIN_VALUE;
    var own = new Message.Prepare(prepare.attempt(), prepare.version(), margin, prepare.abandons());
    gather(new Envelope(layout.hub(partition), 0, own));
  }

  private void stand(Message.ChangeStatus taken) {
    if (status == null) {
      lastRecordMs = lastMs; // The owners may not have found this hub yet.
    }
    status = taken;
    // A restored partition 0 must not abort an attempt that others have seen it commit.
    if (partition == 0 && cold == null) {
      coordinator.receive(0, taken, lastMs);
    } else if (partition != 0 && taken.attempt() > 0) {
      listener.sendToEveryReplica(layout.hub(0), taken.toBytes());
    }
  }

  private void leased(int owner, int replica, long fencingToken) {
    listener.leased(owner, replica, fencingToken);
    distributor.leased(owner, replica, fencingToken);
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
      case Message.ChangeStatus taken -> stand(taken);
      case Message.Version version -> {
        if (version.number() == versions.size() + 2) {
          versions.add(version);
          distributor.announce();
          comparison.hurry();
        }
      }
      case Message.Compare compare -> answer(owner, compare);
      case Message.Promise own -> {
        remindAtMs = lastMs + REMIND_MS;
        horizon.stand(own, lastMs);
      }
      case Message.CannotAdopt(int version) -> comparison.cannotAdopt(version);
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
        if (message instanceof Message.Fenced(long fencingToken, String reason)
            && reason.equals(OwnerState.RESTORED)) {
          noteAheadOfTheLog(owner, fencingToken);
        }
        asked.remove(owner);
        listener.send(owner, replica, message.toBytes(), true);
      }
    }
  }

  private void noteAheadOfTheLog(int owner, long fencingToken) {
    Long before = aheadOfTheLog.put(owner, fencingToken);
    if (before == null || before != fencingToken) {
      checkAgain(fencingToken);
    }
  }

  /** A partition that is put back with its memory has no cold start, but others are ahead of it. */
  private void checkAgain(long salt) {
    if (cold == null) {
      start(new ColdStart(HashCommon.mix(salt + lastMs), () -> {}));
      audit.beginAgain();
      dueMs = Math.min(dueMs, lastMs);
    }
  }

  private void sendChunk(int owner, int replica, Message.Grant whole, int offset) {
    int from = offset <= whole.total() ? offset : 0;
    int to = from + Math.min(CHUNK_BYTES, whole.total() - from);
    if (!chunks.allows(owner, whole.nonce() + from, to - from, lastMs)) {
      return;
    }
    byte[] bytes = Arrays.copyOfRange(whole.bytes(), from, to);
    var chunk =
        new Message.Grant(
            whole.nonce(), whole.fencingToken(), whole.version(), whole.total(), from, bytes);
    listener.send(owner, replica, chunk.toBytes(), true);
  }
}
