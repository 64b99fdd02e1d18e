package obligo.engine.hub;

import java.util.function.Supplier;
import java.util.stream.IntStream;
import obligo.planner.Plan;
import obligo.protocol.Answerer;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;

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

  /** Owners that still ask a superseded router do so at least this often. */
  private static final int UNASKED_MS = 600;

  /** A healthy router keeps no new batch waiting for so long. */
  private static final int SLOW_MS = 300;

  /** A batch whose windows all began so long ago is of a backlog, or of a state store. */
  private static final int OLD_EPOCHS = 64;

  /** A round routes the backlog in passing, for so small a part of a step's work. */
  private static final int PARTS_OF_A_STEP = 8;

  private final Peers peers;
  private final Supplier<HubLimits> room;
  private final FeedCatalogue feeds;
  private final Agenda agenda = new Agenda(Agenda.CHEAP_NAMES);
  private final Admission admission = new Admission(agenda);
  private final Arrivals arrivals = new Arrivals();

  /** Batches about instances that are many seconds late. New ones do not wait behind them. */
  private final Arrivals backlog = new Arrivals();

  private final BacklogShare share = new BacklogShare();

  private final Flows flows;
  private HubLimits limits;

  /** What fed keys took of the room for batches, as of the last round. */
  private long lentBytes;

  /** The first step that found the oldest of the arrivals. */
  private long arrivedAtMs = Long.MAX_VALUE;

  /** How many of the arrivals are of this round, which may take several steps to route them. */
  private int leftInRound;

  private long routingSinceMs;

  /** Until then it counts as behind, since new batches have had to wait. */
  private long slowUntilMs = Long.MIN_VALUE;

  private long stepMs;
  private boolean isSuperseded;

  /** When it last routed a row about a group. */
  private long searchedAtMs;

  /** Whether the backlog is more than a round has routed in passing. */
  private boolean isBehind;

  /** The router of one of so many equal shares of the keys. */
  public Router(Peers peers, int partition, int partitions) {
    this(peers, partition, partitions, () -> HubLimits.USUAL);
  }

  /** The same, with a bound on the heap that it takes to keep what members have fed. */
  public Router(Peers peers, int partition, int partitions, Supplier<HubLimits> room) {
    this.peers = peers;
    this.room = room;
    limits = room.get();
    agenda.setLimits(limits);
    feeds = new FeedCatalogue(partition, partitions);
    flows = new Flows(agenda, peers, feeds, partition, partitions);
  }

  /** Learns a version of the rules. Obligations of versions that it lacks are forwarded. */
  public void addPlan(Plan plan) {
    feeds.add(plan);
  }

  /** A hub's answers do not outlive its session, so nothing has been answered before. */
  @Override
  public void accept(Obligations batch, long answeredThrough, Reply reply) {
    long queued = arrivals.bytes() + backlog.bytes();
    if (!admission.admits(batch, reply, queued, limits.batchBytes(), stepMs)
        && reply.handBack(() -> Answers.silence(Coverage.NOTHING))) {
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
    return IntStream.range(0, batch.size()).allMatch(row -> batch.from(row) < oldBefore);
  }

  /**
   * Says whether owners have been told to ask other routers about groups. Its feeds then end once
   * they have done so, since that is no sign that they are behind.
   */
  public void setSuperseded(boolean superseded) {
    isSuperseded = superseded;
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
    stepMs = nowMs;
    if (Math.min(arrivedAtMs, leftInRound > 0 ? routingSinceMs : Long.MAX_VALUE)
        <= nowMs - SLOW_MS) {
      slowUntilMs = nowMs + LONGEST_ROUTING_MS;
    }
    share.beginStep(nowMs, budget);
    if (!agenda.isAnswering()) {
      flows.serveWaiting(nowMs);
    }
    long before = workDone();
    long dueMs =
        share.isOwed() && !agenda.isAnswering() ? Long.MAX_VALUE : stepRound(nowMs, budget);
    if (!isBehind) {
      return flows.isAnyWaiting() ? Math.min(dueMs, nowMs + PastFeeds.LOOK_AGAIN_MS) : dueMs;
    }
    // A step serves either the round or the backlog, so the next one's time tells whose it was.
    boolean isTheBacklogs = dueMs > nowMs && workDone() == before;
    if (isTheBacklogs) {
      routeBacklog(share.work());
    }
    if (isBehind) {
      share.endStep(isTheBacklogs);
    }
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

  /** What it takes of {@link HubLimits#batchBytes}, by estimate. */
  public long takenBytes() {
    return agenda.batchBytes() + arrivals.bytes() + backlog.bytes() + lentBytes;
  }

  /** The newest epoch that some node has told of, or -1. */
  public long newestEpoch() {
    return agenda.newestEpoch();
  }

  private long newsAtMs() {
    return arrivedAtMs == Long.MAX_VALUE ? agenda.dueMs() : arrivedAtMs;
  }

  private void tendFlows() {
    limits = room.get();
    agenda.setLimits(limits);
    if (isSuperseded
        && stepMs >= searchedAtMs + UNASKED_MS
        && arrivals.isEmpty()
        && backlog.isEmpty()) {
      flows.retire();
    }
    boolean isQueued =
        stepMs < slowUntilMs
            || backlog.bytes() > RoutedBatch.ROW_BYTES * share.work() / PARTS_OF_A_STEP;
    long free = limits.batchBytes() - agenda.batchBytes() - arrivals.bytes() - backlog.bytes();
    flows.tend(limits.fedBytes(), Math.clamp(free, 0, limits.lentBytes()), isQueued, stepMs);
    lentBytes = Math.max(0, flows.bytes() - limits.fedBytes());
  }

  /** The nodes are asked only after the round's last arrival, so that each gets one packet. */
  private void routeArrivals(int budget) {
    for (long enough = workDone() + budget; workDone() < enough && leftInRound > 0; leftInRound--) {
      arrivals.routeNext(this::route);
    }
    if (leftInRound > 0) {
      flows.join();
    } else {
      routeBacklog(share.work() / PARTS_OF_A_STEP);
      agenda.askNodes(peers);
    }
  }

  /** What it forwards leaves with the next round. */
  private void routeBacklog(long budget) {
    long enough = workDone() + budget;
    while (workDone() <= enough && !backlog.isEmpty()) {
      backlog.routeNext(this::route);
    }
    flows.serveWaiting(stepMs);
    flows.join();
    isBehind = !backlog.isEmpty();
  }

  private void route(Obligations rows, Reply reply) {
    var batch = new RoutedBatch(rows, reply, agenda.closes());
    reply.onCancel(() -> agenda.drop(batch));
    agenda.add(batch);
    admission.noteRouted(reply, batch, stepMs);
    agenda.charge((long) Agenda.PARTS * rows.size());
    searchedAtMs = isSuperseded && !rows.searchesAGroup() ? searchedAtMs : stepMs;
    flows.route(batch, stepMs);
  }
}
