package obligo.engine.hub;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import obligo.planner.Plan;
import obligo.planner.Query;
import obligo.protocol.Answerer;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Feed;
import obligo.protocol.KeyDigest;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import obligo.protocol.Question;
import org.jspecify.annotations.Nullable;

/**
 * Answers obligations about groups, and thin flows of them about single nodes. Each {@link Flow} is
 * either {@linkplain Forwarding forwarded} to the nodes, or joined with their feeds at a {@link
 * Rendezvous}. It works in {@link Rounds}, so that what arrives close together shares its messages.
 *
 * <p>It takes whatever comes, so feeds and cancellations never wait behind obligations. Those queue
 * up to its room. A backlog of them has all the time that rounds leave, and at least half.
 */
public final class Router implements Answerer {

  /** A round routes for no longer, or owners would take a hub that is behind for absent. */
  private static final int LONGEST_ROUTING_MS = 1_000;

  /** A batch whose windows all began so long ago is of a backlog, or of a state store. */
  private static final int OLD_EPOCHS = 64;

  /** The time is looked at after so small a part of a step's budget. */
  private static final int PARTS_OF_A_STEP = 8;

  /** Rows of a batch that no rendezvous serves yet, and that are routed together. */
  private record Route(Flow flow, Members place, boolean readsFields) {}

  /** How a question about a group is answered. */
  private record Way(Flow flow, boolean readsFields) {}

  private final Peers peers;
  private final int partition;
  private final int partitions;
  private final Supplier<HubLimits> room;
  private final FeedCatalogue feeds;
  private final Agenda agenda = new Agenda(Agenda.CHEAP_NAMES);
  private final Arrivals arrivals = new Arrivals();

  /** Batches about instances that are late already. New ones do not wait behind them. */
  private final Arrivals backlog = new Arrivals();

  private final BacklogShare share = new BacklogShare();

  private final Map<FeedCatalogue.Entry, Flow> flowsByFeed = new LinkedHashMap<>();

  private final Map<Question, Way> ways = new Object2ObjectOpenHashMap<>();
  private final Members.Directory places = new Members.Directory();
  private HubLimits limits;

  /** The first step that found the oldest of the arrivals. */
  private long arrivedAtMs = Long.MAX_VALUE;

  /** How many of the arrivals are of this round, which may take several steps to route them. */
  private int leftInRound;

  private long routingSinceMs;

  /** Whether the backlog is more than a round has routed in passing. */
  private boolean isBehind;

  /** The router of one of so many equal shares of the keys. */
  public Router(Peers peers, int partition, int partitions) {
    this(peers, partition, partitions, () -> HubLimits.USUAL);
  }

  /** The same, with a bound on the heap that it takes to keep what members have fed. */
  public Router(Peers peers, int partition, int partitions, Supplier<HubLimits> room) {
    this.peers = peers;
    this.partition = partition;
    this.partitions = partitions;
    this.room = room;
    limits = room.get();
    agenda.setMostMatches(limits.matches());
    feeds = new FeedCatalogue(partition, partitions);
  }

  /** Learns a version of the rules. Obligations of versions that it lacks are forwarded. */
  public void addPlan(Plan plan) {
    feeds.add(plan);
  }

  /** A hub's answers do not outlive its session, so nothing has been answered before. */
  @Override
  public void accept(Obligations batch, long answeredThrough, Reply reply) {
    long held = agenda.batchBytes() + arrivals.bytes() + backlog.bytes();
    boolean isFull = held > limits.batchBytes() / (Agenda.Era.of(batch).lastsLong() ? 2 : 1);
    if (isFull && reply.handBack(() -> Answers.silence(Coverage.NOTHING))) {
      return;
    }
    (isOld(batch) ? backlog : arrivals).add(batch, reply);
    if (batch.isUrgent()) {
      agenda.rounds().hurry();
    } else if (batch.isOverdue() && !isBehind) {
      agenda.rounds().noteStraggler();
    }
  }

  private boolean isOld(Obligations batch) {
    long oldBefore = agenda.newestEpoch() - OLD_EPOCHS;
    return batch.isOverdue()
        || IntStream.range(0, batch.size()).allMatch(row -> batch.from(row) < oldBefore);
  }

  /** Whether a batch, such as that of a feed, serves a rule with several steps. */
  public boolean isUrgent(Obligations batch) {
    return feeds.urgent().hasAnyOf(batch);
  }

  /**
   * Does what is due, with about so many units of work for each of routing and answering.
   *
   * @return when to call again if nothing arrives: {@code nowMs} if work is left
   */
  public long step(long nowMs, int budget) {
    arrivedAtMs =
        arrivals.size() == leftInRound && (isBehind || backlog.isEmpty())
            ? Long.MAX_VALUE
            : Math.min(arrivedAtMs, nowMs);
    share.beginStep(nowMs);
    long before = workDone();
    long dueMs =
        share.isOwed() && !agenda.isAnswering() ? Long.MAX_VALUE : stepRound(nowMs, budget);
    if (!isBehind) {
      return dueMs;
    }
    // A step serves either the round or the backlog, so the next one's time tells whose it was.
    boolean isTheBacklogs = dueMs > nowMs && workDone() == before;
    if (isTheBacklogs) {
      routeBacklog(budget);
    }
    share.endStep(isTheBacklogs, isBehind);
    return nowMs;
  }

  private long stepRound(long nowMs, int budget) {
    Rounds rounds = agenda.rounds();
    if (agenda.isAnswering()) {
      agenda.answer(nowMs, budget);
    } else if (leftInRound > 0) {
      leftInRound = nowMs < routingSinceMs + LONGEST_ROUTING_MS ? leftInRound : 1;
      routeArrivals(budget);
    }
    while (leftInRound == 0 && !agenda.isAnswering()) {
      switch (rounds.advance(nowMs, newsAtMs(), peers)) {
        case ASK -> {
          tendFlows();
          leftInRound = arrivals.size();
          routingSinceMs = nowMs;
          arrivedAtMs = Long.MAX_VALUE;
          routeArrivals(budget);
        }
        case ANSWER -> {
          // Feeds have gone on meanwhile, and must be joined before their coverage is told.
          tendFlows();
          agenda.askNodes(peers);
          agenda.answer(nowMs, budget);
        }
        case WAIT -> {
          return rounds.dueMs(newsAtMs());
        }
      }
    }
    return nowMs;
  }

  /** A running count: one unit for each obligation, and less for each fed row, match and answer. */
  public long workDone() {
    return agenda.workDone();
  }

  /**
   * A running count of the rows about groups that it has been asked, has been fed, and has asked of
   * members. This is the part of its work that more routers would divide.
   */
  public long rowsSearched() {
    return agenda.rowsSearched();
  }

  /** The newest epoch that some node has told of, or -1. */
  public long newestEpoch() {
    return agenda.newestEpoch();
  }

  private long newsAtMs() {
    return arrivedAtMs == Long.MAX_VALUE ? agenda.dueMs() : arrivedAtMs;
  }

  /** If they are too large together, the largest gives way. */
  private void tendFlows() {
    limits = room.get();
    agenda.setMostMatches(limits.matches());
    long fedBytes = limits.fedBytes();
    long excess = flowsByFeed.values().stream().mapToLong(Flow::bytes).sum() - fedBytes;
    long largest = flowsByFeed.values().stream().mapToLong(Flow::bytes).max().orElse(0);
    long mostBytes = excess > 0 ? Math.max(largest / 2, largest - excess) : fedBytes;
    flowsByFeed.values().forEach(flow -> flow.tend(mostBytes));
  }

  /** The nodes are asked only after the round's last arrival, so that each gets one packet. */
  private void routeArrivals(int budget) {
    for (long enough = workDone() + budget; workDone() < enough && leftInRound > 0; leftInRound--) {
      arrivals.routeNext(this::route);
    }
    if (leftInRound > 0) {
      flowsByFeed.values().forEach(Flow::join);
    } else {
      routeBacklog(budget);
      agenda.askNodes(peers);
    }
  }

  /** What it forwards leaves with the next round. */
  private void routeBacklog(int budget) {
    long enough = workDone() + budget / PARTS_OF_A_STEP;
    while (workDone() <= enough && !backlog.isEmpty()) {
      backlog.routeNext(this::route);
    }
    flowsByFeed.values().forEach(Flow::join);
    isBehind = !backlog.isEmpty();
  }

  private void route(Obligations rows, Reply reply) {
    var batch = new RoutedBatch(rows, reply, agenda.closes());
    reply.onCancel(() -> agenda.drop(batch));
    agenda.add(batch);
    agenda.charge((long) Agenda.PARTS * rows.size());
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
        (route, ofRoute) -> route.flow.route(batch, ofRoute, route.place, route.readsFields));
  }

  private @Nullable Way wayOf(Question question) {
    Way way = ways.get(question);
    FeedCatalogue.Entry entry = way == null ? feeds.entryOf(question.query()) : null;
    if (entry != null) {
      boolean readsFields =
          feeds.query(question.query()) instanceof Query.Events events
              && (events.reportsEvents() || !events.filter().isEmpty());
      way = new Way(flowsByFeed.computeIfAbsent(entry, this::newFlow), readsFields);
      ways.put(question, way);
    }
    return way;
  }

  private Flow newFlow(FeedCatalogue.Entry entry) {
    return new Flow(
        agenda, peers, entry, feed -> new Rendezvous(peers, agenda, feed, storeFor(feed)));
  }

  private Rendezvous.Store storeFor(Feed feed) {
    return feed.queries().getFirst() instanceof Query.Events
        ? new FedEvents(agenda)
        : new FedStates(agenda);
  }
}
