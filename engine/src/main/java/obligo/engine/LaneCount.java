package obligo.engine;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import obligo.model.Layout;
import obligo.protocol.Notice;

/**
 * Among how many lanes the nodes of a hub divide each hub's keys. Each hub tells the others how
 * many its load calls for, and all take the most. No answer rests on their agreeing.
 *
 * <p>The first lane costs little, since it takes over the hub's sessions. Each further one costs
 * every node as many packets again. The load is counted in rows and not in time, since a machine
 * that is short of cores would gain nothing by more threads.
 */
final class LaneCount {
  private static final int UNKNOWN = -1;
  private static final int PERIOD_MS = 500;

  /** A hub's own thread, which also has the sessions, takes this part of what a lane does. */
  private static final int PART_WITHOUT_LANES = 5;

  private static final int PERIODS_FOR_THE_FIRST = 3;

  /** Further lanes go by a mean, since a lane that is overloaded reports only every few seconds. */
  private static final int PERIODS_FOR_MORE = 20;

  /** A new lane is fed the past, which must not pass for its usual load. */
  private static final int PERIODS_TO_SETTLE = 10;

  /** A load must fit fewer lanes twice over for so many periods, which is five minutes. */
  private static final int PERIODS_FOR_FEWER = 600;

  private static final int CORES_A_LANE = 3;

  private final Layout layout;
  private final int self;
  private final LaneHost host;
  private final BiConsumer<Integer, Notice> peers;
  private final BitSet ownNodes = new BitSet();
  private final Map<Integer, Integer> neededByOthers = new HashMap<>();

  /** Until this hub has something to say, its nodes keep what they were last told. */
  private int needed = UNKNOWN;

  private int told = UNKNOWN;
  private long periodBeganMs = Long.MIN_VALUE;
  private long rowsBefore;
  private int periods;
  private long sumOfRates;
  private int calmPeriods;

  LaneCount(Layout layout, int self, LaneHost host, BiConsumer<Integer, Notice> peers) {
    this.layout = layout;
    this.self = self;
    this.host = host;
    this.peers = peers;
  }

  /** Whether this hub's nodes have been told to divide keys among another number of lanes. */
  boolean hasToldOtherThan(int lanes) {
    return told != UNKNOWN && told != lanes;
  }

  /** Notes that one of this hub's nodes has a new monitor. */
  void admit(int node) {
    ownNodes.set(node);
    brief(node);
  }

  /** Tells a peer that has forgotten it. */
  void brief(int peer) {
    int count = layout.isHub(peer) ? needed : ownNodes.get(peer) ? told : UNKNOWN;
    if (count != UNKNOWN) {
      peers.accept(peer, new Notice.Lanes(count));
    }
  }

  void take(int peer, Notice.Lanes notice) {
    if (layout.isHub(peer)) {
      neededByOthers.put(peer, notice.count());
    }
  }

  /**
   * Looks at the load, and tells whom a change concerns.
   *
   * @param rowsSearched by this hub and all its lanes so far
   * @param areLanesAsked whether nodes have written to a lane, perhaps as a predecessor told them
   */
  void step(long nowMs, long rowsSearched, boolean areLanesAsked) {
    if (periodBeganMs == Long.MIN_VALUE || nowMs - periodBeganMs >= PERIOD_MS) {
      if (periodBeganMs != Long.MIN_VALUE) {
        weigh((rowsSearched - rowsBefore) * 1_000 / (nowMs - periodBeganMs), areLanesAsked);
      }
      periodBeganMs = nowMs;
      rowsBefore = rowsSearched;
    }
    int set = host.lanesSet();
    int count =
        set == LaneHost.AS_NEEDED
            ? neededByOthers.values().stream().reduce(needed, Math::max)
            : set;
    count = count == UNKNOWN && told != UNKNOWN ? 0 : count;
    if (count != told) {
      told = count;
      ownNodes.stream().forEach(this::brief);
    }
  }

  private void weigh(long rowsASecond, boolean areLanesAsked) {
    int lanes = Math.max(0, needed);
    int more = Math.max(1, 2 * lanes);
    boolean mayGrow =
        lanes == 0
            ? host.cores() > 1
            : host.hasRoom() && more <= Math.min(Layout.MOST_LANES, host.cores() / CORES_A_LANE);
    boolean mayShrink = needed == UNKNOWN ? areLanesAsked : needed > 0;
    long calm = needed == UNKNOWN ? roomOf(0) : roomOf(lanes / 2) / 2;
    calmPeriods = mayShrink && rowsASecond < calm ? calmPeriods + 1 : 0;
    if (isBusy(rowsASecond, lanes) && mayGrow) {
      need(more);
    } else if (calmPeriods >= PERIODS_FOR_FEWER) {
      need(lanes / 2);
    }
  }

  private boolean isBusy(long rowsASecond, int lanes) {
    if (lanes == 0) {
      periods = rowsASecond > roomOf(0) ? periods + 1 : 0;
      return periods >= PERIODS_FOR_THE_FIRST;
    }
    sumOfRates += ++periods > PERIODS_TO_SETTLE ? rowsASecond : 0;
    if (periods < PERIODS_TO_SETTLE + PERIODS_FOR_MORE) {
      return false;
    }
    long mean = sumOfRates / PERIODS_FOR_MORE;
    periods = PERIODS_TO_SETTLE;
    sumOfRates = 0;
    return mean > roomOf(lanes);
  }

  private long roomOf(int lanes) {
    return lanes == 0 ? host.rowsASecond() / PART_WITHOUT_LANES : lanes * host.rowsASecond();
  }

  private void need(int lanes) {
    needed = lanes;
    periods = 0;
    sumOfRates = 0;
    calmPeriods = 0;
    IntStream.range(layout.nodes(), layout.participants())
        .filter(hub -> hub != self)
        .forEach(this::brief);
  }
}
