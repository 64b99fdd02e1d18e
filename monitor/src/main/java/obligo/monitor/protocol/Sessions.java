package obligo.monitor.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import obligo.model.Layout;
import obligo.monitor.Address;
import obligo.monitor.Wire;
import obligo.monitor.metrics.TrafficListener;
import obligo.monitor.obligation.GapTable;
import obligo.monitor.obligation.ObligationHandler;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Plans;
import obligo.monitor.time.FlushPolicy;
import obligo.monitor.transport.Transport;
import org.jspecify.annotations.Nullable;

/** One monitor's sessions, each begun when it is first needed. A hub has one with itself, too. */
public final class Sessions {
  /** A peer that has been silent for this long loses what it asked, and must ask again. */
  private static final int ABANDON_AFTER_MS = 30_000;

  private static final int TIDY_EVERY_MS = 2_000;

  /** A larger table is swept only when it has grown. */
  private static final int MOST_SWEPT_IN_TIME = 20_000;

  /** A lag is rounded down to this, so that it seldom changes. */
  private static final int LAG_UNIT_EPOCHS = 10;

  /** The monitor around the sessions. */
  public interface Host {
    /** A new handler for the obligations of a session that has begun, or begun again. */
    ObligationHandler newHandler(Session session);

    /** The obligations of a message have been admitted, and may already be due. */
    void admitted(Answerer answerer);

    void noticed(int peer, Notices notices);

    /** The peer has forgotten all that it was told. Its obligations have been asked again. */
    void restarted(Session session);

    void logMessage(Address from, byte[] message);

    /** See {@link Transport.Listener#enclose}. */
    void enclose(int peer, Consumer<byte[]> logMessages);

    default TrafficListener traffic() {
      return TrafficListener.NONE;
    }
  }

  private final Layout layout;
  private final int self;
  private final Plans plans;
  private final FlushPolicy policy;
  private final GapTable gaps;
  private final int fingerprintBits;
  private final Host host;
  private final Transport transport;
  private final NodeSet[] singletons;
  private final @Nullable Session[] byPeer;
  private final SpareBits spareAtNodes = new SpareBits();
  private final SpareBits spareAtHubs = new SpareBits();

  private final List<Session> begun = new ArrayList<>();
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
    transport = new Transport(self, layout.participants(), wire, new Delivery());
    singletons = plans.singletons(layout.nodes());
    byPeer = new Session[layout.participants()];
  }

  public Transport transport() {
    return transport;
  }

  public Session with(int peer) {
    Session session = byPeer[peer];
    if (session == null) {
      session = new Session(this, peer);
      byPeer[peer] = session;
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

  /** Reads the message that this monitor has for itself. Returns whether there was one. */
  public boolean loopBack() {
    Session own = byPeer[self];
    return own != null && own.hasMessage() && own.read(own.write());
  }

  /** Lets go of obligations that are over, where no new ones come to push them out. */
  public void tidy() {
    if (policy.nowMs() < tidyAtMs) {
      return;
    }
    tidyAtMs = policy.nowMs() + TIDY_EVERY_MS;
    for (int i = 0; i < begun.size(); i++) {
      Session session = begun.get(i);
      if (session.asker().size() + session.answerer().size() < MOST_SWEPT_IN_TIME) {
        session.asker().sweep();
        session.answerer().sweep();
      }
      if (session.answerer().size() > 0
          && transport.silenceMs(session.peer(), policy.nowMs()) > ABANDON_AFTER_MS) {
        transport.abandon(session.peer(), policy.nowMs());
      }
    }
  }

  /** A running count of its writing and reading, in the units of {@code Monitor.workDone}. */
  public long work() {
    return work / Work.UNIT;
  }

  /** How many messages have had a fingerprint that met the wrong key. */
  public long falseMatches() {
    return begun.stream().mapToLong(session -> session.asker().falseMatches()).sum();
  }

  int ownerLag() {
    return ownerLag;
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

  int latestVersion() {
    return plans.latestVersion();
  }

  Answerer newAnswerer(Session session) {
    return new Answerer(session, policy, host.newHandler(session));
  }

  MessageCodec newCodec(int receiver) {
    return new MessageCodec(plans, singletons, isNode(receiver) ? singletons[receiver] : null);
  }

  void sendBy(int peer, long timeMs) {
    if (peer != self) {
      transport.sendBy(peer, timeMs);
    }
  }

  void admitted(Answerer answerer) {
    host.admitted(answerer);
  }

  void noticed(int peer, Notices notices) {
    host.noticed(peer, notices);
  }

  TrafficListener listenerFor(int peer) {
    return peer == self ? TrafficListener.NONE : host.traffic();
  }

  void countWork(int units) {
    work += units;
  }

  private final class Delivery implements Transport.Listener {
    @Override
    public boolean deliver(int peer, byte[] message) {
      return with(peer).read(message);
    }

    @Override
    public boolean hasMessage(int peer) {
      Session session = byPeer[peer];
      return session != null && session.hasMessage();
    }

    @Override
    public byte[] takeMessage(int peer) {
      return with(peer).write();
    }

    @Override
    public void restarted(int peer) {
      Session session = byPeer[peer];
      if (session != null) {
        session.restart();
        host.restarted(session);
      }
    }

    @Override
    public void logMessage(Address from, byte[] message) {
      host.logMessage(from, message);
    }

    @Override
    public void enclose(int peer, Consumer<byte[]> logMessages) {
      host.enclose(peer, logMessages);
    }
  }
}
