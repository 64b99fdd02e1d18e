package obligo.engine.hub;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.LinkedHashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.ToLongFunction;
import obligo.engine.rules.RecentPast;
import obligo.planner.Query;
import obligo.protocol.KeyDigest;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import obligo.protocol.Question;
import org.jspecify.annotations.Nullable;

/** Sorts a router's rows into {@link Flow}s, and divides its room for fed rows among those. */
final class Flows {
  /** No rule has more epochs kept for owners that may become late. */
  private static final int MOST_LATE_EPOCHS = 3 * RecentPast.STORED_AGE_EPOCHS;

  /** When room is short, so small a part of those epochs is given up at a time. */
  private static final int PART_TO_FORGET = 8;

  /**
   * Passes are planned to take this part of their room, since one that outgrows it keeps nothing.
   */
  private static final double FULLNESS = 0.8;

  /** Rows of a batch that no rendezvous serves yet, and that are routed together. */
  private record Route(Flow flow, Members place, boolean readsFields) {}

  /** How a question about a group is answered. */
  private record Way(Flow flow, boolean readsFields) {}

  private final Agenda agenda;
  private final Peers peers;
  private final FeedCatalogue feeds;
  private final int partition;
  private final int partitions;
  private final Map<FeedCatalogue.Entry, Flow> byFeed = new LinkedHashMap<>();
  private final Map<Question, Way> ways = new Object2ObjectOpenHashMap<>();
  private final Members.Directory places = new Members.Directory();

  Flows(Agenda agenda, Peers peers, FeedCatalogue feeds, int partition, int partitions) {
    this.agenda = agenda;
    this.peers = peers;
    this.feeds = feeds;
    this.partition = partition;
    this.partitions = partitions;
  }

  /** Gives each row of a new batch a route, or has it wait for one. */
  void route(RoutedBatch batch, long nowMs) {
    Obligations rows = batch.rows();
    Map<Route, IntList> unserved = new LinkedHashMap<>();
    for (int row = 0; row < rows.size(); row++) {
      int[] nodes = rows.nodesOf(row);
      agenda.countSearched(nodes.length > 1 ? 1 : 0);
      boolean mayBeFed =
          nodes.length > 1 && KeyDigest.partition(rows.keyHigh(row), partitions) == partition;
      Way way = mayBeFed ? wayOf(rows.questionOf(row)) : null;
      if (way == null) {
        agenda.forward(batch, row);
        continue;
      }
      Members place = places.of(nodes);
      if (!way.flow.offer(batch, row, place, way.readsFields)) {
        unserved
            .computeIfAbsent(new Route(way.flow, place, way.readsFields), _ -> new IntArrayList())
            .add(row);
      }
    }
    unserved.forEach(
        (route, ofRoute) ->
            route.flow.route(new Search(batch, ofRoute, route.place, route.readsFields), nowMs));
  }

  void serveWaiting(long nowMs) {
    byFeed.values().forEach(flow -> flow.serveWaiting(nowMs));
  }

  /** Whether some search waits for a route. */
  boolean isAnyWaiting() {
    for (Flow flow : byFeed.values()) {
      if (flow.past().isAnyWaiting()) {
        return true;
      }
    }
    return false;
  }

  /** Has all feeds end with the obligations that they have. */
  void retire() {
    byFeed.values().forEach(Flow::retire);
  }

  void join() {
    byFeed.values().forEach(Flow::join);
  }

  /**
   * Joins what has been fed, ends what does not pay, and keeps about so many bytes at most. What is
   * kept only for late owners goes first, the oldest of all flows alike, since it can be fed again.
   * The keys that a state has set now would be missed by every obligation.
   *
   * @param lentBytes what it may take beyond its own room while some owner is late
   * @param isQueued whether a backlog is queued at the router
   */
  void tend(long ownBytes, long lentBytes, boolean isQueued, long nowMs) {
    boolean isHeldUp = isQueued || isAnyWaiting();
    byFeed.values().forEach(flow -> flow.tend(isHeldUp, nowMs));
    long lateness = sizes(Flow::lateness).getMax();
    long mostBytes = ownBytes + (lateness > 0 ? lentBytes : 0);
    long ofAPass = mostOfEach(flow -> flow.past().bytes(), mostBytes / 2);
    byFeed.values().forEach(flow -> flow.past().trim(ofAPass, nowMs));
    double bytesAnEpoch = byFeed.values().stream().mapToDouble(Flow::bytesAnEpoch).sum();
    long epochsThatFit =
        (long) (FULLNESS * (double) (ownBytes + lentBytes) / 2 / Math.max(1, bytesAnEpoch));
    byFeed.values().forEach(flow -> flow.setEpochsThatFit(epochsThatFit));
    long room = mostBytes - sizes(flow -> flow.past().bytes()).getSum();
    long lateEpochs = Math.max(MOST_LATE_EPOCHS, lateness);
    trim(lateEpochs, Long.MAX_VALUE);
    while (lateEpochs > 0 && sizes(Flow::bytes).getSum() > room) {
      lateEpochs -= Math.ceilDiv(lateEpochs, PART_TO_FORGET);
      trim(lateEpochs, Long.MAX_VALUE);
    }
    if (lateEpochs == 0) {
      trim(0, mostOfEach(Flow::bytes, room));
    }
  }

  /** The heap that fed keys take, by estimate. */
  long bytes() {
    return sizes(flow -> flow.bytes() + flow.past().bytes()).getSum();
  }

  private void trim(long lateEpochs, long mostBytes) {
    byFeed.values().forEach(flow -> flow.trim(lateEpochs, mostBytes));
  }

  /** If they are too large together, the largest gives way. */
  private long mostOfEach(ToLongFunction<Flow> bytes, long room) {
    LongSummaryStatistics all = sizes(bytes);
    long excess = all.getSum() - room;
    return excess > 0 ? Math.max(all.getMax() / 2, all.getMax() - excess) : room;
  }

  private LongSummaryStatistics sizes(ToLongFunction<Flow> bytes) {
    return byFeed.values().stream().mapToLong(bytes).summaryStatistics();
  }

  private @Nullable Way wayOf(Question question) {
    Way way = ways.get(question);
    FeedCatalogue.Entry entry = way == null ? feeds.entryOf(question.query()) : null;
    if (entry != null) {
      boolean readsFields =
          feeds.query(question.query()) instanceof Query.Events events
              && (events.reportsEvents() || !events.filter().isEmpty());
      way =
          new Way(byFeed.computeIfAbsent(entry, _ -> new Flow(agenda, peers, entry)), readsFields);
      ways.put(question, way);
    }
    return way;
  }
}
