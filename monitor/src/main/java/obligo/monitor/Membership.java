package obligo.monitor;

import static obligo.model.Epochs.FOREVER;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import obligo.model.Layout;
import obligo.monitor.protocol.Notices;
import obligo.monitor.protocol.Session;

/**
 * What a hub passes on about the participants: who serves each, so that a restart is noticed even
 * by peers with nothing to say; the last epoch that any node has ended; and the low watermark, the
 * first epoch that any owner can still ask about. A hub tells other hubs of its own nodes, and its
 * nodes of all.
 */
final class Membership {
  private static final int CALL_EVERY_MS = 5_000;

  private final Layout layout;
  private final int self;
  private final IntFunction<Session> sessions;
  private final IntPredicate ownsNothing;
  private final int[] otherHubs;
  private final int[] ownNodes;
  private final Map<Integer, Notices.Lease> leases = new TreeMap<>();

  /** By participant. One that has not been heard from may need everything. */
  private final long[] lowWatermarks;

  private long partitionLowWatermark;
  private long sharedLowWatermark;
  private long endedHere = -1;
  private long ended = -1;
  private boolean closedHere;
  private boolean anyClosed;
  private long nextCallMs = Long.MIN_VALUE;

  Membership(Layout layout, int self, IntFunction<Session> sessions, IntPredicate ownsNothing) {
    this.layout = layout;
    this.self = self;
    this.sessions = sessions;
    this.ownsNothing = ownsNothing;
    otherHubs =
        IntStream.range(layout.nodes(), layout.participants()).filter(hub -> hub != self).toArray();
    ownNodes = layout.nodesOf(self);
    lowWatermarks = new long[layout.participants()];
  }

  boolean isOwn(int participant) {
    return layout.hubOf(participant) == self;
  }

  /**
   * The last epoch that any node has ended. Unless there are rules that need it, nodes say so only
   * with their low watermarks.
   */
  long ended() {
    return ended;
  }

  boolean anyClosed() {
    return anyClosed;
  }

  void add(Notices.Lease lease) {
    Notices.Lease known = leases.get(lease.participant());
    if (known != null && known.fencingToken() >= lease.fencingToken()) {
      return;
    }
    leases.put(lease.participant(), lease);
    if (known == null && isOwn(lease.participant()) && lease.participant() != self) {
      brief(sessions.apply(lease.participant()));
    }
    for (int node : ownNodes) {
      if (leases.containsKey(node) && node != lease.participant()) {
        sessions.apply(node).tell(lease);
      }
    }
    for (int hub : isOwn(lease.participant()) ? otherHubs : new int[0]) {
      sessions.apply(hub).tell(lease);
    }
  }

  void noticed(int peer, Notices notices) {
    if (peer == self || !(isOwn(peer) || layout.isHub(peer))) {
      return;
    }
    ended = Math.max(ended, notices.ended());
    anyClosed |= notices.anyClosed();
    if (isOwn(peer) && (notices.ended() > endedHere || (notices.anyClosed() && !closedHere))) {
      endedHere = Math.max(endedHere, notices.ended());
      closedHere |= notices.anyClosed();
      IntStream.of(otherHubs).forEach(hub -> sessions.apply(hub).tellEnded(endedHere, closedHere));
    }
    if (notices.lowWatermark() != Notices.NO_LOW_WATERMARK) {
      setLowWatermark(peer, notices.lowWatermark());
    }
  }

  /** For another hub, this is the low watermark of its whole partition. */
  void setLowWatermark(int participant, long lowWatermark) {
    lowWatermarks[participant] = lowWatermark;
    long own = Math.min(lowWatermarkOf(self), lowest(ownNodes));
    long shared = Math.min(own, lowest(otherHubs));
    for (int hub : own != partitionLowWatermark ? otherHubs : new int[0]) {
      sessions.apply(hub).tellLowWatermark(own);
    }
    for (int node : shared != sharedLowWatermark ? ownNodes : new int[0]) {
      // Only a low watermark above 0 shows that everybody has said how far it has come.
      sessions.apply(node).tellLowWatermark(shared, shared > 0 ? ended : -1);
    }
    partitionLowWatermark = own;
    sharedLowWatermark = shared;
  }

  /**
   * Writes to every other hub now and then. A new hub's greeting may have reached only a deposed
   * one, which answered it; the two that lead would not find that out while both were silent.
   */
  void keepInTouch(long nowMs) {
    if (nowMs >= nextCallMs) {
      nextCallMs = nowMs + CALL_EVERY_MS;
      IntStream.of(otherHubs)
          .forEach(hub -> sessions.apply(hub).tellLowWatermark(partitionLowWatermark));
    }
  }

  /** Tells a new monitor all that it should know. */
  void brief(Session session) {
    int peer = session.peer();
    if (isOwn(peer) || layout.isHub(peer)) {
      leases.values().stream()
          .filter(lease -> isOwn(peer) || isOwn(lease.participant()))
          .forEach(session::tell);
      session.tellLowWatermark(isOwn(peer) ? sharedLowWatermark : partitionLowWatermark);
    }
  }

  private long lowest(int[] participants) {
    return IntStream.of(participants).mapToLong(this::lowWatermarkOf).min().orElse(FOREVER);
  }

  /** A hub that said that it will never ask anything may have been given rules since. */
  private long lowWatermarkOf(int participant) {
    boolean outdated =
        lowWatermarks[participant] == FOREVER
            && layout.isHub(participant)
            && !ownsNothing.test(participant);
    return outdated ? 0 : lowWatermarks[participant];
  }
}
