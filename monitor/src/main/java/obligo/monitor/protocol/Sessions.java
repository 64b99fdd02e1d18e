package obligo.monitor.protocol;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import obligo.language.Rulebook;
import obligo.model.BadInput;
import obligo.model.Layout;
import obligo.monitor.metrics.TrafficListener;
import obligo.monitor.obligation.GapTable;
import obligo.monitor.obligation.ObligationHandler;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Plans;
import obligo.monitor.time.FlushPolicy;
import obligo.transport.Address;
import obligo.transport.Transport;
import obligo.transport.Wire;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of a monitor's main thread, or of one {@link Shard}. Each is begun when it is first
 * needed. A hub has sessions with itself, too.
 */
public final class Sessions {
  /** A peer that has been silent for this long loses what it asked, and must ask again. */
  private static final int ABANDON_AFTER_MS = 30_000;

  private static final int TIDY_EVERY_MS = 2_000;

  /** A larger table is swept only when it has grown. */
  private static final int MOST_SWEPT_IN_TIME = 20_000;

  /** A lag is rounded down to this, so that it seldom changes. */
  private static final int LAG_UNIT_EPOCHS = 10;

  /** What answers the obligations of the sessions. */
  public interface Handlers {
    /** A new handler for the obligations of a session that has begun, or begun again. */
    ObligationHandler newHandler(Session session);

    /** The obligations of a message have been admitted, and may already be due. */
    default void admitted(Answerer answerer) {}

    /** See {@link Notices#ownerLag}. It comes with every message. */
    default void noteLag(long epochs) {}

    /** The peer has forgotten all that it was told. Its obligations have been asked again. */
    void restarted(Session session);
  }

  /** The monitor around the sessions of the main thread. */
  public interface Host extends Handlers {
    void noticed(int peer, Notices notices);

    void logMessage(Address from, byte[] message);

    /** See {@link Transport.Listener#enclose}. */
    void enclose(int peer, Consumer<byte[]> logMessages);

    default TrafficListener traffic() {
      return TrafficListener.NONE;
    }

    /** The shards that have begun. */
    default List<Shard> shards() {
      return List.of();
    }

    /** Begins the shard if it has not begun. */
    default Shard shard(int number) {
      throw new BadInput("A message is for a shard, but this monitor has none");
    }
  }

  /** Has a message leave for a peer by some time. */
  interface Sender {
    void sendBy(int peer, long timeMs);
  }

  private final Layout layout;
  private final int self;
  private final Plans plans;
  private final FlushPolicy policy;
  private final GapTable gaps;
  private final int fingerprintBits;
  private final Host host;
  private final Handlers handlers;
  private final Sender sender;
  private final boolean isMain;
  private final Transport transport;
  private final NodeSet[] singletons;

  /** By the shard at the other end, and then by the peer. */
  private final @Nullable Session[] @Nullable [] byPeer = new Session[Shard.LAST + 1][];

  private final SpareBits spareAtNodes;
  private final SpareBits spareAtHubs = SpareBits.usual();

  private final List<Session> begun = new ArrayList<>();
  private final Set<Session> outOfCredit = new LinkedHashSet<>();
  private Credit.Grants grants = Credit.Grants.UNLIMITED;
  private long assumedCredit = Long.MAX_VALUE;
  private long obligationsRead;
  private long callsToWrite;
  private long sweepAtMs = Long.MIN_VALUE;
  private long tidyAtMs = Long.MIN_VALUE;
  private int ownerLag;
  private long work;

  public Sessions(
      Layout layout,
      int self,
      Plans plans,
      FlushPolicy policy,
      GapTable gaps,
      int fingerprintBits,
      Wire wire,
      Host host) {
    this.layout = layout;
    this.self = self;
    this.plans = plans;
    this.policy = policy;
    this.gaps = gaps;
    this.fingerprintBits = fingerprintBits;
    this.host = host;
    handlers = host;
    isMain = true;
    spareAtNodes = layout.isHub(self) ? SpareBits.ofRouter() : SpareBits.usual();
    transport = new Transport(layout, self, wire, new Multiplexer(this, host));
    sender = this::sendByTransport;
    singletons = plans.singletons(layout.nodes());
  }

  /** Those of a shard. */
  Sessions(
      Sessions main,
      Plans plans,
      FlushPolicy policy,
      GapTable gaps,
      Handlers handlers,
      Sender sender) {
    this.plans = plans;
    this.policy = policy;
    this.gaps = gaps;
    this.handlers = handlers;
    this.sender = sender;
    layout = main.layout;
    self = main.self;
    fingerprintBits = main.fingerprintBits;
    host = main.host;
    isMain = false;
    spareAtNodes = SpareBits.ofRouter();
    transport = main.transport;
    singletons = main.singletons;
    grants = main.grants;
    assumedCredit = main.assumedCredit;
  }

  public Transport transport() {
    return transport;
  }

  /** The session with a peer's main thread. */
  public Session with(int peer) {
    return with(peer, Shard.MAIN);
  }

  public Session with(int peer, int shard) {
    @Nullable Session[] ofShard = byPeer[shard];
    if (ofShard == null) {
      ofShard = new Session[layout.participants()];
      byPeer[shard] = ofShard;
    }
    Session session = ofShard[peer];
    if (session == null) {
      session = new Session(this, peer, shard);
      ofShard[peer] = session;
      begun.add(session);
    }
    return session;
  }

  /** Those that have begun. The list only grows. */
  public List<Session> all() {
    return begun;
  }

  /** See {@link Notices#ownerLag}. It goes with the messages that leave anyway. */
  public void setOwnerLag(long epochs) {
    ownerLag = Math.clamp(epochs / LAG_UNIT_EPOCHS * LAG_UNIT_EPOCHS, 0, Integer.MAX_VALUE);
  }

  /**
   * Reads the message that the main thread has for itself, and posts those for its own shards.
   * Returns whether it read one.
   */
  public boolean loopBack() {
    for (int shard = Shard.MAIN + 1; shard <= Shard.LAST; shard++) {
      Session session = ifBegun(self, shard);
      if (session != null && session.hasMessage()) {
        host.shard(shard).post(self, session.write());
      }
    }
    Session own = ifBegun(self, Shard.MAIN);
    if (own == null || !own.hasMessage()) {
      return false;
    }
    own.read(own.write());
    return true;
  }

  /** Lets go of what is over, and of what peers have asked that have long been silent. */
  public void tidy() {
    sweepIfDue();
    if (policy.nowMs() >= tidyAtMs) {
      tidyAtMs = policy.nowMs() + TIDY_EVERY_MS;
      abandonSilent(begun);
      host.shards().forEach(shard -> abandonSilent(shard.sessions().all()));
    }
  }

  /**
   * Whether a peer that is reading has yet to acknowledge as many obligations as its {@link Credit}
   * allows. An owner then opens no instances.
   */
  public boolean awaitCredit() {
    if (outOfCredit.isEmpty()) {
      return false;
    }
    long nowMs = policy.nowMs();
    outOfCredit.removeIf(each -> !each.asker().lacksCredit());
    for (Session each : outOfCredit) {
      if (transport.silenceMs(each.peer(), nowMs) == 0
          && !each.isPeerStalled()
          && each.asker().credit().isWorthAwaiting(nowMs)) {
        return true;
      }
    }
    return false;
  }

  /** The {@link Credit} that an idle peer with a heap like this one's grants. */
  public long assumedCredit() {
    return assumedCredit;
  }

  /** A running count of its writing and reading, in the units of {@code Monitor.workDone}. */
  public long work() {
    return work / Work.UNIT;
  }

  /**
   * A running count of the times that answers had no room. Whoever sees it rise must write before
   * reading more, since a few bytes of a message can be many of the heap.
   */
  public long callsToWrite() {
    return callsToWrite;
  }

  /** How many messages have had a fingerprint that met the wrong key. */
  public long falseMatches() {
    return begun.stream().mapToLong(session -> session.asker().falseMatches()).sum();
  }

  List<Session> withThoseOfShards() {
    List<Session> sessions = new ArrayList<>();
    withShards().forEach(each -> sessions.addAll(each.all()));
    return sessions;
  }

  /** Its own and those of its shards. */
  List<Sessions> withShards() {
    List<Sessions> all = new ArrayList<>(List.of(this));
    host.shards().forEach(shard -> all.add(shard.sessions()));
    return all;
  }

  /** Before any session has begun. {@code assumed} is what a peer is expected to grant. */
  void limitCredit(Credit.Grants by, long assumed) {
    grants = by;
    assumedCredit = assumed;
  }

  Credit.Grants grants() {
    return grants;
  }

  void lacksCredit(Session session) {
    outOfCredit.add(session);
  }

  void countCallToWrite() {
    callsToWrite++;
  }

  void countRead(long obligations) {
    obligationsRead += obligations;
  }

  long obligationsRead() {
    return obligationsRead;
  }

  int ownerLag() {
    return ownerLag;
  }

  /** Lets go of obligations that are over, where no new ones come to push them out. */
  void sweepIfDue() {
    if (policy.nowMs() < sweepAtMs) {
      return;
    }
    sweepAtMs = policy.nowMs() + TIDY_EVERY_MS;
    for (int i = 0; i < begun.size(); i++) {
      Session session = begun.get(i);
      if (session.asker().size() + session.answerer().size() < MOST_SWEPT_IN_TIME) {
        session.asker().sweep();
        session.answerer().sweep();
      }
      if (session.asker().isWithholding()) {
        session.sendLazily(); // Only a message that it leaves unread shows that a peer is gone.
      }
    }
  }

  @Nullable Session ifBegun(int peer, int shard) {
    @Nullable Session[] ofShard = byPeer[shard];
    return ofShard == null ? null : ofShard[peer];
  }

  void restarted(int peer) {
    for (int shard = Shard.MAIN; shard <= Shard.LAST; shard++) {
      Session session = ifBegun(peer, shard);
      if (session != null) {
        session.restart();
        handlers.restarted(session);
      }
    }
  }

  int self() {
    return self;
  }

  int participants() {
    return layout.participants();
  }

  boolean isNode(int participant) {
    return !layout.isHub(participant);
  }

  public FlushPolicy policy() {
    return policy;
  }

  GapTable gaps() {
    return gaps;
  }

  int fingerprintBits() {
    return fingerprintBits;
  }

  SpareBits spareBitsFor(int peer) {
    return isNode(peer) ? spareAtNodes : spareAtHubs;
  }

  Rulebook rulebook() {
    return plans.rulebook();
  }

  Answerer newAnswerer(Session session) {
    return new Answerer(session, policy, handlers.newHandler(session));
  }

  MessageCodec newCodec(int receiver) {
    return new MessageCodec(plans, singletons, isNode(receiver) ? singletons[receiver] : null);
  }

  void sendBy(int peer, long timeMs) {
    sender.sendBy(peer, timeMs);
  }

  void admitted(Answerer answerer) {
    handlers.admitted(answerer);
  }

  /** Only main threads have more than their lag to tell each other. */
  void noticed(Session session, Notices notices) {
    handlers.noteLag(notices.ownerLag());
    if (isMain && session.peerShard() == Shard.MAIN) {
      host.noticed(session.peer(), notices);
    }
  }

  TrafficListener listenerFor(int peer) {
    return peer == self ? TrafficListener.NONE : host.traffic();
  }

  void lateMatch(String what) {
    host.traffic().lateMatch(what);
  }

  void countWork(int units) {
    work += units;
  }

  private void sendByTransport(int peer, long timeMs) {
    if (peer != self) {
      transport.sendBy(peer, timeMs);
    }
  }

  private void abandonSilent(List<Session> sessions) {
    for (int i = 0; i < sessions.size(); i++) {
      Session session = sessions.get(i);
      if (session.answerer().size() > 0
          && transport.silenceMs(session.peer(), policy.nowMs()) > ABANDON_AFTER_MS) {
        transport.abandon(session.peer(), policy.nowMs());
      }
    }
  }
}
