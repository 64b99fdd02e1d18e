package obligo.monitor;

import static obligo.model.Epochs.FOREVER;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import obligo.model.Layout;
import obligo.monitor.letters.Conversation;
import obligo.monitor.letters.Conversations;
import obligo.monitor.letters.Notices;

/**
 * What a hub passes on about owners: who serves each, so that a restart is noticed even by peers
 * with nothing to say; and the floor, the first epoch that any of them can still ask about. A hub
 * tells other hubs of its own owners, and its nodes of all.
 */
final class Roster {
  private static final int CALL_EVERY_MS = 5_000;

  private final Layout layout;
  private final int self;
  private final Conversations conversations;
  private final IntPredicate ownsNothing;
  private final LongConsumer whenFloorMoves;
  private final int[] otherHubs;
  private final int[] ownNodes;
  private final Map<Integer, Notices.Lease> leases = new TreeMap<>();

  /** By participant. One that has not been heard from may need everything. */
  private final long[] floors;

  private long partitionFloor;
  private long sharedFloor;
  private long nextCallMs = Long.MIN_VALUE;

  Roster(
      Layout layout,
      int self,
      Conversations conversations,
      IntPredicate ownsNothing,
      LongConsumer whenFloorMoves) {
    this.layout = layout;
    this.self = self;
    this.conversations = conversations;
    this.ownsNothing = ownsNothing;
    this.whenFloorMoves = whenFloorMoves;
    otherHubs =
        IntStream.range(layout.nodes(), layout.participants()).filter(hub -> hub != self).toArray();
    ownNodes = layout.nodesOf(self);
    floors = new long[layout.participants()];
  }

  int[] otherHubs() {
    return otherHubs;
  }

  boolean isOwn(int participant) {
    return layout.hubOf(participant) == self;
  }

  void add(Notices.Lease lease) {
    Notices.Lease known = leases.get(lease.participant());
    if (known != null && known.incarnation() >= lease.incarnation()) {
      return;
    }
    leases.put(lease.participant(), lease);
    for (int node : ownNodes) {
      if (leases.containsKey(node)) {
        conversations.with(node).tell(lease);
      }
    }
    for (int hub : isOwn(lease.participant()) ? otherHubs : new int[0]) {
      conversations.with(hub).tell(lease);
    }
  }

  /** For another hub, this is the floor of its whole partition. */
  void setFloor(int participant, long floor) {
    floors[participant] = floor;
    long own = Math.min(floorOf(self), lowest(ownNodes));
    long shared = Math.min(own, lowest(otherHubs));
    for (int hub : own != partitionFloor ? otherHubs : new int[0]) {
      conversations.with(hub).tellFloor(own);
    }
    for (int node : shared != sharedFloor ? ownNodes : new int[0]) {
      conversations.with(node).tellFloor(shared);
    }
    if (shared != sharedFloor) {
      whenFloorMoves.accept(shared);
    }
    partitionFloor = own;
    sharedFloor = shared;
  }

  /**
   * Writes to every other hub now and then. A new hub's greeting may have reached only a deposed
   * one, which answered it; the two that lead would not find that out while both were silent.
   */
  void keepInTouch(long nowMs) {
    if (nowMs >= nextCallMs) {
      nextCallMs = nowMs + CALL_EVERY_MS;
      IntStream.of(otherHubs).forEach(hub -> conversations.with(hub).tellFloor(partitionFloor));
    }
  }

  /** Tells a new monitor all that it should know. */
  void brief(Conversation conversation, int peer) {
    if (isOwn(peer) || layout.isHub(peer)) {
      leases.values().stream()
          .filter(lease -> isOwn(peer) || isOwn(lease.participant()))
          .forEach(conversation::tell);
      conversation.tellFloor(isOwn(peer) ? sharedFloor : partitionFloor);
    }
  }

  private long lowest(int[] participants) {
    return IntStream.of(participants).mapToLong(this::floorOf).min().orElse(FOREVER);
  }

  /** A hub that said that it will never ask anything may have been given rules since. */
  private long floorOf(int participant) {
    boolean outdated =
        floors[participant] == FOREVER
            && layout.isHub(participant)
            && !ownsNothing.test(participant);
    return outdated ? 0 : floors[participant];
  }
}
