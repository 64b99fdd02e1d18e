package obligo.engine;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import obligo.engine.late.LateMatches;
import obligo.engine.session.Sessions;
import obligo.language.Rulebook;
import obligo.model.BadInput;
import obligo.protocol.Answerer;
import obligo.protocol.Answers;
import obligo.protocol.Fingerprints;
import obligo.protocol.Notice;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import obligo.transport.Address;
import obligo.transport.Gossip;

/**
 * A thread that has a lane's sessions with some of the nodes, under the hub's fencing token. It
 * decodes what they send for the {@link RouterMonitor}, and encodes what that has for them.
 *
 * <p>The methods without a modifier are for tasks that run on this thread.
 */
final class NetworkMonitor extends LaneMonitor {
  /** It reads nothing while the router has yet to take so many rows from it. */
  private static final int MOST_HANDED_ROWS = 1 << 17;

  /**
   * A key that a message waits for may be spelt to another thread, which does not wake this one.
   */
  private static final int LOOK_FOR_KEYS_MS = 5;

  final Handover toRouter;
  final Handover fromRouter;

  private final MonitorContext context;
  private final RouterMonitor router;
  private final Sessions sessions;
  private final Gossip lateEvents;
  private final Queue<Notice.Lease> leases = new ArrayDeque<>();

  /** The nodes that have been answered in this step, and those that lacked credit in the last. */
  private final BitSet answered = new BitSet();

  private final BitSet withoutCredit = new BitSet();
  private boolean isSpelling;
  private long rowsHanded;
  private long rowsInThisStep;
  private long tasks;

  NetworkMonitor(
      MonitorContext context,
      LaneThread thread,
      long fencingToken,
      Fingerprints keys,
      RouterMonitor router,
      LaneHost host) {
    super(thread, host);
    this.context = context;
    this.router = router;
    toRouter = new Handover(host, thread, router.thread);
    fromRouter = new Handover(host, router.thread, thread);
    lateEvents = LateMatches.passingThrough(thread.lane());
    sessions =
        new Sessions(
            context.layout(),
            thread.lane(),
            host.wireOf(thread),
            new Host(),
            keys,
            context.meter());
    sessions.transport().spread(new SharedGossip());
    // It has no connection yet, so the time does not matter.
    sessions.transport().open(fencingToken, 0);
  }

  /** Learns which monitor serves a node, so as to notice a restart of one that only feeds it. */
  void meet(Notice.Lease lease) {
    leases.add(lease);
  }

  void addVocabularyOf(Rulebook.Version version) {
    sessions.add(() -> context.planCache().vocabularyOf(version));
  }

  void hear(byte[] gossip) {
    lateEvents.hear(gossip);
  }

  void noteAge(long epochs) {
    sessions.noteAge(epochs);
  }

  Peers.Inquiry ask(int node, Obligations batch, Peers.Listener listener) {
    return sessions.ask(node, batch, listener);
  }

  void answer(int node, Answerer.Reply reply, Answers answers) {
    answered.set(node);
    reply.send(answers);
  }

  /** Gives the router a task that holds so many rows. */
  void hand(int rows, Runnable task) {
    rowsInThisStep += 1L + rows;
    toRouter.add(task);
  }

  /** Takes a packet that came by way of the hub, before this thread had started. */
  void offer(Address from, byte[] packet) {
    try {
      receive(from, packet);
    } catch (BadInput malformed) {
      // It is dropped, as the host would drop it. A stream sends again what it needs.
    }
  }

  @Override
  public void receive(Address from, byte[] packet) {
    sessions.transport().receive(from, packet);
  }

  @Override
  public long step(long nowMs) {
    for (Notice.Lease lease = leases.poll(); lease != null; lease = leases.poll()) {
      sessions.transport().meet(lease.participant(), lease.fencingToken(), lease.replica(), nowMs);
    }
    sessions.deliver(nowMs);
    boolean wasFull = !hasRoom();
    tasks += fromRouter.run();
    long nextMs = Math.min(sessions.flush(), wasFull && hasRoom() ? nowMs : Long.MAX_VALUE);
    tellTheRouter();
    var report =
        new Report(
            0, sessions.transport().addressedAs(), sessions.hasHadABacklogLately(), spoiled());
    nextMs = Math.min(nextMs, report(report, nowMs));
    return isSpelling ? Math.min(nextMs, nowMs + LOOK_FOR_KEYS_MS) : nextMs;
  }

  private boolean hasRoom() {
    return rowsHanded + rowsInThisStep < MOST_HANDED_ROWS;
  }

  private void tellTheRouter() {
    answered.or(withoutCredit);
    answered.stream().forEach(this::tellOfCredit);
    answered.clear();
    boolean isMoreComing = sessions.isMoreComing();
    if (isMoreComing != isSpelling) {
      isSpelling = isMoreComing;
      toRouter.add(() -> router.setSpelling(thread, isMoreComing));
    }
    long rows = rowsInThisStep;
    if (rows > 0) {
      rowsHanded += rows;
      rowsInThisStep = 0;
      toRouter.add(() -> fromRouter.add(() -> rowsHanded -= rows));
    }
    toRouter.send();
  }

  private void tellOfCredit(int node) {
    boolean hasCredit = sessions.hasCredit(node);
    if (hasCredit == withoutCredit.get(node)) {
      withoutCredit.flip(node);
      toRouter.add(() -> router.setCredit(node, hasCredit));
    }
  }

  /** Its packets and their bytes are counted by whoever carries them. */
  @Override
  public long workDone() {
    return tasks / TASKS_A_UNIT;
  }

  @Override
  public Map<Integer, String> spoiled() {
    return sessions.transport().spoiled();
  }

  /** What this thread hears reaches the others ahead of any answer that follows from it. */
  private final class SharedGossip implements Gossip {
    @Override
    public Optional<byte[]> takeNewsFor(int peer) {
      return lateEvents.takeNewsFor(peer);
    }

    @Override
    public boolean takeIsFresh() {
      return lateEvents.takeIsFresh();
    }

    @Override
    public void hear(byte[] news) {
      lateEvents.hear(news);
      toRouter.add(() -> router.spread(news, NetworkMonitor.this));
    }

    @Override
    public void restarted(int peer) {
      lateEvents.restarted(peer);
    }
  }

  /** Where the sessions reach this thread. */
  private final class Host implements Sessions.Host {
    @Override
    public void accept(Obligations batch, long answeredThrough, Reply reply) {
      router.accept(NetworkMonitor.this, sessions.askerOf(reply), batch, reply);
    }

    @Override
    public boolean hasRoom() {
      return NetworkMonitor.this.hasRoom();
    }

    @Override
    public void notice(int peer, Notice notice) {
      throw new BadInput("A lane takes no notices");
    }

    @Override
    public void restarted(int peer) {}

    @Override
    public void logMessage(Address from, byte[] message) {
      throw new BadInput("A lane serves no partition of the log");
    }

    @Override
    public void enclose(int peer, Consumer<byte[]> logMessages) {}
  }
}
