package obligo.engine.hub;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import obligo.model.Epochs;
import obligo.model.Prefetch;
import obligo.protocol.Gap;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import obligo.protocol.Question;
import org.jspecify.annotations.Nullable;

/** What a router's next round must ask of nodes, and pass on to owners. */
final class Agenda {
  /**
   * Only batches of one era are merged, lest an old, a long or a costly one delay the others.
   *
   * @param costly the first question of a patient batch
   */
  record Era(
      long number,
      boolean lastsLong,
      boolean isUrgent,
      boolean isDeclinable,
      @Nullable Question costly) {
    private static final int EPOCHS = 256;

    static Era of(Obligations batch) {
      return new Era(
          batch.firstEpoch() / EPOCHS,
          batch.lastEpoch() - batch.firstEpoch() > EPOCHS,
          batch.isUrgent(),
          batch.isDeclinable(),
          batch.isPatient() && batch.size() > 0 ? batch.questionOf(0) : null);
    }

    /**
     * It is paced, since an owner's batch is covered only as far as all the nodes are that it asks
     * about, whichever of its rows is due.
     */
    Obligations newBatch(int node) {
      var batch = new Obligations(new int[] {node});
      batch.setPaced();
      if (isUrgent) {
        batch.setUrgent();
      }
      if (isDeclinable) {
        batch.setDeclinable();
      }
      if (costly != null) {
        batch.setPatient();
      }
      return batch;
    }
  }

  private record Lane(Era era, int kind) {}

  /** The first node to take its turn is two epochs ahead of the rest. */
  private static final int STRAGGLER_EPOCHS = 3;

  private static final int BUNCH = 32;

  /** The batches that have ended leave the list of open ones once they are one in so many. */
  private static final int ENDED_PART = 16;

  private static final int FORWARDED_BYTES = 64;
  private static final long DROP_MS = 400;
  private static final long CREDIT_MS = 150;
  private static final long PAUSED_MS = 2_000;
  private static final long SILENCE_MS = 1_000;
  private static final long OVERLOAD_MS = 10_000;

  /** To name so many late nodes, in all open batches together, takes a small part of a round. */
  static final int CHEAP_NAMES = 8_192;

  /** Work is counted in so many parts of a unit. A fed row or a match takes one. */
  static final int PARTS = 4;

  static final int LATE_NODES_A_PART = 2;

  /** So many looks at a leg or a late member take one part. */
  static final int LOOKS_A_PART = 4;

  /** To pass over so many members or open batches in a row counts as one look. */
  static final int NEIGHBOURS_A_LOOK = 8;

  private final Set<Group> groups = new LinkedHashSet<>();
  private final List<Group> withGaps = new ArrayList<>();
  private final List<RoutedBatch> open = new ArrayList<>();
  private final List<RoutedBatch> awake = new ArrayList<>();
  private final Map<Lane, Forwarding> unsent = new LinkedHashMap<>();
  private final Rounds rounds = new Rounds();
  private final Closes closes = new Closes();

  /** The epochs that members of fed groups have passed, since batches were last answered. */
  private final EpochRanges passed = new EpochRanges();

  private final LateList behind = new LateList();
  private long dueMs = Long.MAX_VALUE;
  private final Present present = new Present();
  private final int cheapNames;

  /** The batches of this round, and how many of them have been answered. */
  private List<RoutedBatch> ofThisRound = List.of();

  private int answered;
  private int endedOfOpen;
  private long lastEndMs = Long.MIN_VALUE;
  private long overloadedUntilMs = Long.MIN_VALUE;
  private long workDone;
  private long looks;
  private long rowsSearched;
  private long batchBytes;
  private long matchesHeld;
  private long mostMatches;
  private long mostBatchBytes = Long.MAX_VALUE;

  Agenda(int cheapNames) {
    this.cheapNames = cheapNames;
  }

  Rounds rounds() {
    return rounds;
  }

  /** Has all the nodes of a row's place asked about it. */
  void forward(RoutedBatch batch, int row) {
    int[] nodes = batch.rows().nodesOf(row);
    rowsSearched += nodes.length > 1 ? nodes.length : 0;
    for (int node : nodes) {
      forward(batch, row, node, batch.rows().from(row), batch.rows().to(row));
    }
  }

  /** Has one node asked about some epochs of a row. */
  void forward(RoutedBatch batch, int row, int node, long from, long to) {
    order(batch, Forwarding.WINDOWS).add(batch, row, node, from, to, 0);
  }

  /** The same for an epoch in which it has fed the key, which so many first bits set apart. */
  void fetch(RoutedBatch batch, int row, int node, long epoch, int bits) {
    rowsSearched++;
    order(batch, Forwarding.FETCHES).add(batch, row, node, epoch, epoch, bits);
  }

  /** Makes room for one more forwarded row, and returns where it goes. */
  private Forwarding order(RoutedBatch batch, int kind) {
    batch.bytes += FORWARDED_BYTES;
    batchBytes += FORWARDED_BYTES;
    Forwarding.Reader reader = batch.readers[kind];
    return reader != null
        ? reader.forwarding()
        : unsent.computeIfAbsent(
            new Lane(batch.era(), kind), lane -> new Forwarding(this, lane.era, lane.kind));
  }

  /** It is an error to {@link #answer} while anything is left for this to send. */
  void askNodes(Peers peers) {
    unsent.values().forEach(forwarding -> forwarding.send(peers));
    unsent.clear();
  }

  /** Has the round wait if the node can reply at once. Returns what is to run when it does. */
  Runnable expectReply(int node, long firstEpoch) {
    boolean isEarly = present.newest() >= 0 && firstEpoch > present.newest();
    return isEarly || rounds.isLate(node) ? rounds.allowReply() : rounds.awaitReply();
  }

  void wake(Group group) {
    groups.add(group);
    dueMs = Long.MIN_VALUE;
  }

  void add(RoutedBatch batch) {
    open.add(batch);
    batchBytes += batch.bytes;
    wake(batch);
  }

  void setLimits(HubLimits limits) {
    mostMatches = limits.matches();
    mostBatchBytes = limits.batchBytes();
  }

  /** Notes that a batch has another match. If too many wait, all leave ahead of their coverage. */
  void noteMatch(RoutedBatch batch) {
    wake(batch);
    if (++matchesHeld > mostMatches) {
      matchesHeld = 0;
      awake.forEach(RoutedBatch::answerAhead);
      ofThisRound.subList(answered, ofThisRound.size()).forEach(RoutedBatch::answerAhead);
    }
  }

  /** When a batch last had its last answer, or was cancelled. */
  long lastEndMs() {
    return lastEndMs;
  }

  /** The heap that open batches take, by estimate. */
  long batchBytes() {
    return batchBytes;
  }

  /** Notes that a group has published gaps, which the batches of their epochs then look for. */
  void noteGaps(Group group) {
    withGaps.add(group);
    group.gaps().forEach(gap -> notePassed(gap.from() - 1, Epochs.FOREVER));
  }

  void noteClose(Gap close) {
    if (closes.add(close)) {
      notePassed(close.from() - 1, Epochs.FOREVER);
      dueMs = Long.MIN_VALUE;
    }
  }

  Closes closes() {
    return closes;
  }

  /** Has the batches answered for which some epoch after one, and through another, may be due. */
  void notePassed(long before, long through) {
    if (before < through) {
      passed.add(before + 1, through, EpochRanges.Visitor.NONE);
    }
  }

  /** Has a batch answered in this round, if silence may call for that. */
  void listIfDue(RoutedBatch batch) {
    if (batch.mayBeDue(present.newest())) {
      list(batch);
    }
  }

  void wake(RoutedBatch batch) {
    list(batch);
    dueMs = Long.MIN_VALUE;
  }

  /** Has a cancelled batch let go of its legs, which is no reason to hurry. */
  void drop(RoutedBatch batch) {
    list(batch);
    dueMs = Math.min(dueMs, rounds.nowMs() + DROP_MS);
  }

  private void list(RoutedBatch batch) {
    if (batch.wake()) {
      awake.add(batch);
    }
  }

  /** Notes that a node has reached an epoch. */
  void noteEpoch(int node, long epoch) {
    present.note(node, epoch);
  }

  /** Notes that a node which had answered through this epoch has got further. */
  void noteProgressFrom(long epoch) {
    if (epoch <= present.newest() - STRAGGLER_EPOCHS) {
      rounds.noteStraggler();
    }
  }

  /** The newest epoch that some node has told of, or -1. No answer rests on it. */
  long newestEpoch() {
    return present.newest();
  }

  /** The same for most of these nodes. Unlike that, it is not led by one that seals in advance. */
  long epochOfMost(IntStream nodes) {
    return present.reachedByMostOf(nodes);
  }

  /** Notes that many nodes get on without catching up. */
  void noteOverload(long nowMs) {
    overloadedUntilMs = nowMs + OVERLOAD_MS;
  }

  /** In an overload any node may be silent for seconds, so it counts as moving for longer. */
  boolean isMoving(int node, long nowMs) {
    return present.hasMovedAfter(
        node, nowMs - (nowMs < overloadedUntilMs ? OVERLOAD_MS : SILENCE_MS));
  }

  /** How many moving {@link Laggards} a batch may name. */
  int mostNamed() {
    return Math.max(Laggards.MOST_NAMED, cheapNames / Math.max(1, open.size() - endedOfOpen));
  }

  void charge(long parts) {
    workDone += parts;
  }

  void chargeLooks(long count) {
    looks += count;
  }

  /** See {@link Router#rowsSearched}. */
  void countSearched(long rows) {
    rowsSearched += rows;
  }

  long rowsSearched() {
    return rowsSearched;
  }

  long workDone() {
    return (workDone + looks / LOOKS_A_PART) / PARTS;
  }

  /** When {@link #answer} has something to do. */
  long dueMs() {
    return dueMs;
  }

  /** Whether {@link #answer} has work left. Nothing may be routed or joined until it has none. */
  boolean isAnswering() {
    return answered < ofThisRound.size();
  }

  /**
   * Publishes coverage, and sends the answers that are due, or goes on with those of its last call.
   *
   * @param budget about so many units of work
   */
  void answer(long nowMs, long budget) {
    long enough = workDone() + budget;
    if (isAnswering()) {
      answerUntil(enough);
    } else {
      // A batch that is answered may urge a group on.
      do {
        beginAnswers(nowMs);
        answerUntil(enough);
      } while (dueMs == Long.MIN_VALUE && !isAnswering());
    }
    dueMs = awake.isEmpty() ? dueMs : Math.min(dueMs, nowMs + CREDIT_MS);
  }

  private void beginAnswers(long nowMs) {
    publish(nowMs);
    if (!passed.isEmpty()) {
      looks += open.size() / NEIGHBOURS_A_LOOK;
      for (RoutedBatch batch : open) {
        if (batch.mayBeDue(passed) && !batch.hasEnded()) {
          list(batch);
        }
      }
      passed.clear();
    }
    ofThisRound = List.copyOf(awake);
    answered = 0;
    awake.clear();
    matchesHeld = 0;
  }

  private void publish(long nowMs) {
    long expected = present.at(nowMs);
    long nextMs = Long.MAX_VALUE;
    for (var each = groups.iterator(); each.hasNext(); ) {
      Group group = each.next();
      long deadlineMs = Math.min(group.publish(nowMs, expected), present.movesAtMs(nowMs));
      if (group.isUnsettled()) {
        nextMs = Math.min(nextMs, deadlineMs);
      } else {
        each.remove();
      }
    }
    dueMs = nextMs;
  }

  private static void prefetch(List<RoutedBatch> batches) {
    long sum = 0;
    for (RoutedBatch batch : batches) {
      sum += batch.prefetch();
    }
    Prefetch.keep(sum);
  }

  private void answerUntil(long enoughWork) {
    while (isAnswering()) {
      if (answered % BUNCH == 0) {
        prefetch(ofThisRound.subList(answered, Math.min(ofThisRound.size(), answered + BUNCH)));
      }
      answer(ofThisRound.get(answered++));
      if (workDone() >= enoughWork && isAnswering()) {
        return;
      }
    }
    ofThisRound = List.of();
    answered = 0;
    withGaps.forEach(Group::forgetGaps);
    withGaps.clear();
    if (ENDED_PART * endedOfOpen > open.size()) {
      open.removeIf(RoutedBatch::hasEnded);
      endedOfOpen = 0;
    }
  }

  private void answer(RoutedBatch batch) {
    boolean hadEnded = batch.hasEnded();
    boolean isPutOff = !batch.answer(behind);
    batchBytes += batch.countWithheldMatches(rounds.nowMs());
    if (isPutOff) {
      list(batch);
      // Its members will find the same matches again. An asker that is only slow might never get
      // to the end of them that way.
      if (batchBytes > mostBatchBytes && batch.hasWithheldSince(rounds.nowMs() - PAUSED_MS)) {
        var _ = batch.handBack();
      }
    }
    workDone += 1L + batch.lateNodes() / LATE_NODES_A_PART;
    looks += batch.takeLooks();
    if (batch.hasEnded() && !hadEnded) {
      batchBytes -= batch.bytes;
      endedOfOpen++;
      lastEndMs = batch.isHandedBack() ? lastEndMs : rounds.nowMs();
    }
    if (batch.isUrgent() && !batch.hasEnded()) {
      rounds.hurry();
    }
  }
}
