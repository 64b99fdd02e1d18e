package obligo.engine.session;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongRBTreeMap;
import it.unimi.dsi.fastutil.ints.Int2LongSortedMap;
import java.util.BitSet;
import java.util.function.IntConsumer;
import obligo.model.Epochs;

/**
 * When a node writes to hubs: once it has dealt with each odd epoch. All nodes do so at about the
 * same time, with no clock in common, so a hub can serve them in one round. Frames do not ride on
 * other packets meanwhile, since a hub that heard of some nodes early would take the rest for late.
 *
 * <p>Two nodes write to each other in alternate epochs. So each sends a packet for every two, and
 * yet an obligation and its answer each wait for one epoch at most. A <b>full</b> packet does not
 * wait for that, but only until the node has no work left. So a node that is behind sends no more
 * packets than its turns.
 */
public final class Turns {
  /** So many obligations or matches are worth a packet: its headers are a part of their bytes. */
  public static final int FULL_ROWS = 128;

  /** A frame waits no longer than this, as the next epoch may never end. */
  static final int LONGEST_WAIT_MS = 160;

  /** An epoch that comes between these times after the last has been slow to be saved. */
  private static final int LEAST_STALL_MS = 300;

  private static final int MOST_STALL_MS = 600;

  private static final long NEVER = Long.MAX_VALUE;

  private final int self;

  /** By the parity of an epoch, the nodes whose frames leave with it. */
  private final BitSet[] nodesDue = {new BitSet(), new BitSet()};

  /** By node, the obligations and matches that wait for a turn. */
  private final Int2IntOpenHashMap unsentRows = new Int2IntOpenHashMap();

  private final BitSet full = new BitSet();

  /** By hub or lane for which something waits, when that must leave. */
  private final Int2LongSortedMap dueMs = new Int2LongRBTreeMap();

  /** The least of those. */
  private long nextMs = NEVER;

  private long turn;
  private long reached;
  private long reachedAtMs = Long.MIN_VALUE / 2;
  private boolean isHasty;

  /** When the wait for the odd epoch ends, if the last was even. Nothing waits for it twice. */
  private long turnByMs = NEVER;

  Turns(int self) {
    this.self = self;
  }

  /** A hasty node has a turn with everybody after each epoch. */
  void setHasty(boolean hasty) {
    isHasty = hasty;
  }

  void sendBy(int hub, long timeMs) {
    nextMs = Math.min(nextMs, dueMs.mergeLong(hub, Math.min(timeMs, turnByMs), Math::min));
  }

  void sendInTurn(int node, int rows) {
    dueWith(node).set(node);
    full.set(node, unsentRows.addTo(node, rows) + rows >= FULL_ROWS);
  }

  /** Notes that a packet has taken all that waited for a peer. */
  void noteSent(int peer) {
    dueWith(peer).clear(peer);
    full.clear(peer);
    unsentRows.remove(peer);
  }

  private BitSet dueWith(int node) {
    return nodesDue[(self + node + (self < node ? 1 : 0)) % 2];
  }

  /** The first epoch that the node has yet to deal with. */
  long present() {
    return reached;
  }

  /** Whether what the node deals with now has used up its time for waiting, in a slow save. */
  boolean hasStalled(long nowMs) {
    return nowMs - reachedAtMs >= LEAST_STALL_MS && nowMs - reachedAtMs < MOST_STALL_MS;
  }

  /** Whether the node has closed, so that there is no later epoch to wait for. */
  boolean areOver() {
    return turn == Epochs.FOREVER / 2;
  }

  /** The last epoch of the last turn. Hubs are waiting for anything that is told of it later. */
  long lastEpoch() {
    return isHasty && !areOver() ? reached - 1 : 2 * turn - 1;
  }

  /**
   * Notes that the node has dealt with all epochs before this one, which may be for ever, and gives
   * each other node whose frames are to leave now.
   */
  void reach(long epoch, long nowMs, IntConsumer nodes) {
    full.stream().forEach(nodes);
    full.clear();
    boolean isExtraTurn = isHasty && epoch > reached;
    for (long next = isExtraTurn ? epoch - 1 : Math.max(reached + 1, epoch - 1);
        next <= epoch;
        next++) {
      BitSet due = nodesDue[(int) (next % 2)];
      due.stream().forEach(nodes);
      due.clear();
    }
    if (epoch > reached) {
      reached = epoch;
      reachedAtMs = nowMs;
      turnByMs = epoch % 2 == 0 ? NEVER : nowMs + LONGEST_WAIT_MS;
    }
    if (epoch / 2 > turn || isExtraTurn) {
      turn = epoch / 2;
      dueMs.int2LongEntrySet().forEach(each -> each.setValue(nowMs));
      nextMs = dueMs.isEmpty() ? NEVER : nowMs;
    }
  }

  /** Gives each hub whose frames are to leave now. */
  void release(long nowMs, IntConsumer hubs) {
    if (nextMs <= nowMs) {
      for (int hub : dueMs.keySet().toIntArray()) {
        if (dueMs.get(hub) <= nowMs) {
          dueMs.remove(hub);
          hubs.accept(hub);
        }
      }
      nextMs = dueMs.values().longStream().min().orElse(NEVER);
    }
  }

  /** When to {@link #release} again. */
  long nextMs() {
    return nextMs;
  }
}
