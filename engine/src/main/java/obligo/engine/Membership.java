package obligo.engine;

import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import obligo.engine.session.Sessions;
import obligo.model.Epochs;
import obligo.model.Layout;
import obligo.model.PerNode;
import obligo.planner.Plan;
import obligo.protocol.Notice;
import obligo.protocol.Notice.Ended;
import obligo.protocol.Notice.Lease;
import obligo.protocol.Notice.LowWatermark;

/**
 * What a hub passes on about the participants: who serves each, so that even a peer with nothing to
 * say notices a restart; the last epoch that any node has ended; and the low watermark, the first
 * epoch that any owner can still ask about. While that lags, it also passes on the {@link
 * JournalClaims}. A hub tells other hubs of its own partition, and its nodes of all.
 */
final class Membership {
  private static final int CALL_EVERY_MS = 5_000;

  private final Layout layout;
  private final int self;
  private final Sessions sessions;
  private final int[] otherHubs;
  private int[] ownNodes;
  private final BitSet listed = new BitSet();
  private final Map<Integer, Lease> leases = new TreeMap<>();

  /** By participant. One that has not been heard from may need everything. */
  private final long[] lowWatermarks;

  private final JournalClaims claims = new JournalClaims();
  private final long[] toldOfNodes;
  private PerNode toldClaims = PerNode.everywhere(0);
  private LowWatermark ofPartition = new LowWatermark(0);
  private LowWatermark ofCluster = ofPartition;
  private Ended endedHere = new Ended(-1, false);
  private Ended ended = endedHere;
  private long nextCallMs = Long.MIN_VALUE;

  Membership(Layout layout, int self, Sessions sessions) {
    this.layout = layout;
    this.self = self;
    this.sessions = sessions;
    otherHubs =
        IntStream.range(layout.nodes(), layout.participants()).filter(hub -> hub != self).toArray();
    ownNodes = layout.nodesOf(self);
    lowWatermarks = new long[layout.capacity()];
    toldOfNodes = new long[layout.capacity()];
  }

  /**
   * Takes the nodes of a version. The low watermark waits until each that it lists has said what it
   * needs. One that no version has listed has no instances, and so needs nothing.
   */
  void admit(int[] nodes, Plan plan, long start) {
    plan.ruleSet().topology().members("all").orElseThrow().forEach(listed::set);
    claims.addPlan(plan, start);
    if (nodes.length > ownNodes.length) {
      int known = ownNodes.length;
      ownNodes = nodes;
      IntStream.of(nodes).skip(known).filter(leases::containsKey).forEach(this::brief);
    }
  }

  /** Whether this hub has dealings with a participant besides obligations. */
  boolean listensTo(int participant) {
    return participant != self && (isOwn(participant) || layout.isHub(participant));
  }

  private boolean isOwn(int participant) {
    return layout.hubOf(participant) == self;
  }

  Ended ended() {
    return ended;
  }

  void take(int peer, Notice notice, long nowMs) {
    if (!listensTo(peer) || (notice instanceof Lease && !layout.isHub(peer))) {
      return;
    }
    switch (notice) {
      case Lease lease -> learn(lease, nowMs);
      case LowWatermark(long epoch) -> setLowWatermark(peer, epoch);
      case Notice.Claims(PerNode epochs) -> claims.take(peer, epochs);
      case Notice.Lanes _ -> {}
      case Ended news -> {
        ended = merged(ended, news);
        if (isOwn(peer) && !merged(endedHere, news).equals(endedHere)) {
          endedHere = merged(endedHere, news);
          tellHubs(endedHere);
        }
      }
    }
  }

  private static Ended merged(Ended one, Ended other) {
    return new Ended(Math.max(one.epoch(), other.epoch()), one.anyClosed() || other.anyClosed());
  }

  void learn(Lease lease, long nowMs) {
    int participant = lease.participant();
    sessions.transport().meet(participant, lease.fencingToken(), lease.replica(), nowMs);
    Lease known = leases.get(participant);
    if (known != null && known.fencingToken() >= lease.fencingToken()) {
      return;
    }
    leases.remove(participant);
    tellNodes(lease);
    leases.put(participant, lease);
    if (isOwn(participant)) {
      tellHubs(lease);
      if (known == null) {
        brief(participant);
      }
    }
  }

  /** For another hub, this is the low watermark of its whole partition. */
  void setLowWatermark(int participant, long epoch) {
    lowWatermarks[participant] = epoch;
    var own = new LowWatermark(Math.min(lowWatermarks[self], lowest(ownNodes)));
    var all = new LowWatermark(Math.min(own.epoch(), lowest(otherHubs)));
    if (!own.equals(ofPartition)) {
      ofPartition = own;
      tellHubs(own);
    }
    if (!all.equals(ofCluster)) {
      ofCluster = all;
      tellNodes(all);
    }
  }

  /**
   * Takes this hub's own claims, and passes on everybody's if they could free more than so many
   * epochs beyond the low watermark.
   */
  void claim(PerNode own, long slackEpochs) {
    claims.take(self, own);
    if (own.rest() - ofCluster.epoch() <= slackEpochs) {
      return;
    }
    PerNode here = claims.ofPartition(self, ownNodes);
    if (!here.equals(toldClaims)) {
      tellHubs(new Notice.Claims(here));
    }
    toldClaims = here;
    PerNode all = claims.ofCluster(here, otherHubs);
    for (int node : ownNodes) {
      long epoch = all.of(node);
      if (leases.containsKey(node) && epoch > Math.max(ofCluster.epoch(), toldOfNodes[node])) {
        toldOfNodes[node] = epoch;
        sessions.notify(node, new Notice.Claims(PerNode.everywhere(epoch)));
      }
    }
  }

  /**
   * Writes to every other hub now and then. A new hub's greeting may have reached only a deposed
   * one, which answered it; the two that lead would not find that out while both were silent.
   */
  void keepInTouch(long nowMs) {
    if (nowMs >= nextCallMs) {
      nextCallMs = nowMs + CALL_EVERY_MS;
      tellHubs(ofPartition);
    }
  }

  /** Tells a new monitor all that it should know. */
  void brief(int peer) {
    if (listensTo(peer)) {
      leases.values().stream()
          .filter(lease -> isOwn(peer) || isOwn(lease.participant()))
          .forEach(lease -> sessions.notify(peer, lease));
      sessions.notify(peer, isOwn(peer) ? ofCluster : ofPartition);
      sessions.notify(peer, isOwn(peer) ? ended : endedHere);
      toldOfNodes[peer] = 0;
      toldClaims = isOwn(peer) ? toldClaims : PerNode.everywhere(0);
    }
  }

  private void tellHubs(Notice notice) {
    IntStream.of(otherHubs).forEach(hub -> sessions.notify(hub, notice));
  }

  private void tellNodes(Notice notice) {
    IntStream.of(ownNodes)
        .filter(leases::containsKey)
        .forEach(node -> sessions.notify(node, notice));
  }

  private long lowest(int[] participants) {
    return IntStream.of(participants)
        .filter(each -> each < layout.participants() || listed.get(each))
        .mapToLong(each -> lowWatermarks[each])
        .reduce(Epochs.FOREVER, Math::min);
  }
}
