package obligo.engine.hub;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import obligo.planner.Plan;
import obligo.planner.Query;
import obligo.planner.QueryName;
import obligo.protocol.Answerer;
import obligo.protocol.Feed;
import obligo.protocol.KeyDigest;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import org.jspecify.annotations.Nullable;

/**
 * Answers obligations about groups. Each {@link Flow} of them is either {@linkplain Forwarding
 * forwarded} to every member, or joined with the members' feeds at a {@link Rendezvous}.
 *
 * <p>It works in <b>rounds</b>, so that what arrives close together shares its messages. A round
 * takes whatever has come, and waits for nobody.
 */
public final class Router implements Answerer {
  /** The least time between two rounds. */
  static final long ROUND_MS = 20;

  private static final long DEFAULT_FED_BYTES = 256L << 20;

  /** Batches that begin so many epochs apart are not merged, lest an old one delay a new one. */
  private static final int ERA_EPOCHS = 256;

  private record Arrival(Obligations batch, Reply reply) {}

  /** What batches have in common if they are forwarded together. */
  private record Destination(IntList members, long era, boolean lastsLong) {
    static Destination of(Obligations batch) {
      long first = batch.firstEpoch();
      return new Destination(
          IntList.of(batch.nodes()), first / ERA_EPOCHS, batch.lastEpoch() - first > ERA_EPOCHS);
    }
  }

  private final Peers peers;
  private final int partition;
  private final int partitions;
  private final long fedBytes;
  private final FeedCatalogue feeds;
  private final Agenda agenda = new Agenda();
  private final Deque<Arrival> arrivals = new ArrayDeque<>();
  private final Map<FeedCatalogue.Entry, Flow> flowsByFeed = new LinkedHashMap<>();

  private long nextRoundMs = Long.MIN_VALUE;

  /** The router of one of so many partitions. */
  public Router(Peers peers, int partition, int partitions) {
    this(peers, partition, partitions, DEFAULT_FED_BYTES);
  }

  /** The same, with a bound on the heap that it takes to keep what members have fed. */
  public Router(Peers peers, int partition, int partitions, long fedBytes) {
    this.peers = peers;
    this.partition = partition;
    this.partitions = partitions;
    this.fedBytes = fedBytes;
    feeds = new FeedCatalogue(partition, partitions);
  }

  /** Learns a version of the rules. Obligations of versions that it lacks are forwarded. */
  public void addPlan(Plan plan) {
    feeds.add(plan);
  }

  /** A hub's answers do not outlive its session, so nothing has been answered before. */
  @Override
  public void accept(Obligations batch, long answeredThrough, Reply reply) {
    arrivals.add(new Arrival(batch, reply));
  }

  /**
   * Runs a round if one is due, which routes about so many new obligations at most.
   *
   * @return when to call again if nothing arrives: {@code nowMs} if work is left
   */
  public long step(long nowMs, int budget) {
    if (nowMs >= dueMs()) {
      tendFlows();
      routeArrivals(budget);
      agenda.answer(nowMs);
      nextRoundMs = arrivals.isEmpty() ? nowMs + ROUND_MS : nowMs;
    }
    return dueMs();
  }

  /** A running count: about one unit for each obligation, match and answer. */
  public long workDone() {
    return agenda.workDone();
  }

  private long dueMs() {
    return arrivals.isEmpty() ? Math.max(nextRoundMs, agenda.dueMs()) : nextRoundMs;
  }

  /** If they are too large together, the largest gives way. */
  private void tendFlows() {
    long excess = flowsByFeed.values().stream().mapToLong(Flow::bytes).sum() - fedBytes;
    long largest = flowsByFeed.values().stream().mapToLong(Flow::bytes).max().orElse(0);
    long mostBytes = excess > 0 ? Math.max(largest / 2, largest - excess) : fedBytes;
    flowsByFeed.values().forEach(flow -> flow.tend(mostBytes));
  }

  private void routeArrivals(int budget) {
    Map<Destination, Forwarding> round = new LinkedHashMap<>();
    for (long routed = 0; routed < budget && !arrivals.isEmpty(); ) {
      Arrival arrival = arrivals.remove();
      if (!arrival.reply.isCancelled()) {
        routed += arrival.batch.size();
        route(arrival.batch, arrival.reply, round);
      }
    }
    round.values().forEach(forwarding -> forwarding.send(peers));
  }

  private void route(Obligations rows, Reply reply, Map<Destination, Forwarding> round) {
    @Nullable Query[] queries = new Query[rows.questions().size()];
    @Nullable Flow[] flows = new Flow[queries.length];
    for (int question = 0; question < queries.length; question++) {
      QueryName name = rows.questions().get(question).query();
      FeedCatalogue.Entry entry = feeds.entryOf(name);
      if (entry != null && rows.nodes().length > 1) {
        queries[question] = feeds.query(name);
        flows[question] = flowsByFeed.computeIfAbsent(entry, this::newFlow);
      }
    }
    var batch = new RoutedBatch(rows, queries, reply);
    reply.onCancel(() -> agenda.wake(batch));
    agenda.wake(batch);
    IntList forwarded = joinAtHub(batch, flows);
    if (!forwarded.isEmpty()) {
      round
          .computeIfAbsent(Destination.of(rows), _ -> new Forwarding(rows.nodes(), agenda))
          .add(batch, forwarded);
    }
  }

  /** Gives each row to its flow's rendezvous, and returns the rows that have none. */
  private IntList joinAtHub(RoutedBatch batch, @Nullable Flow[] flows) {
    Obligations rows = batch.rows();
    Map<Flow, IntList> rowsByFlow = new LinkedHashMap<>();
    IntList rest = new IntArrayList();
    for (int row = 0; row < rows.size(); row++) {
      Flow flow = flows[rows.question(row)];
      if (flow != null && KeyDigest.partition(rows.keyHigh(row), partitions) == partition) {
        rowsByFlow.computeIfAbsent(flow, _ -> new IntArrayList()).add(row);
      } else {
        rest.add(row);
      }
    }
    rowsByFlow.forEach((flow, ofFlow) -> flow.route(batch, ofFlow, rest));
    return rest;
  }

  private Flow newFlow(FeedCatalogue.Entry entry) {
    return new Flow(
        agenda,
        entry.longestPast,
        () -> new Rendezvous(peers, agenda, entry.feed, storeFor(entry.feed)));
  }

  private static Rendezvous.Store storeFor(Feed feed) {
    return feed.queries().getFirst() instanceof Query.Events events
        ? new FedEvents(events.index(), feed.fields())
        : new FedStates();
  }
}
