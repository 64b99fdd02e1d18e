package obligo.engine.hub;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import obligo.model.Epochs;
import obligo.protocol.Peers;

/** What has news that a router's next step must pass on. Nothing else is looked at. */
final class Agenda {
  /** Only batches of one era are merged, lest an old or a long one delay the others. */
  record Era(long number, boolean lastsLong, boolean isUrgent) {
    private static final int EPOCHS = 256;

    static Era of(long firstEpoch, long lastEpoch, boolean isUrgent) {
      return new Era(firstEpoch / EPOCHS, lastEpoch - firstEpoch > EPOCHS, isUrgent);
    }
  }

  private static final long DROP_MS = 400;

  /** Nodes that go on are heard from more often than this. */
  private static final long STILL_MS = 300;

  private final Set<Group> groups = new LinkedHashSet<>();
  private final SequencedSet<RoutedBatch> batches = new LinkedHashSet<>();
  private final Map<Era, Forwarding> unsent = new LinkedHashMap<>();
  private final Rounds rounds = new Rounds();
  private long dueMs = Long.MAX_VALUE;
  private long newestEpoch = -1;
  private boolean hasMoved;
  private long stillAtMs = Long.MIN_VALUE;
  private long workDone;

  Rounds rounds() {
    return rounds;
  }

  /** Has all the nodes of a row's place asked about it. */
  void forward(RoutedBatch batch, int row) {
    forwardingOf(batch).add(batch, row, batch.rows().nodesOf(row));
  }

  /** Has one node asked about a row, unless it has been. */
  void forwardOnce(RoutedBatch batch, int row, int node) {
    if (batch.noteAsked(row, node)) {
      forwardingOf(batch).add(batch, row, node);
    }
  }

  private Forwarding forwardingOf(RoutedBatch batch) {
    return unsent.computeIfAbsent(batch.era(), _ -> new Forwarding(this));
  }

  /** It is an error to {@link #answer} while anything is left for this to send. */
  void askNodes(Peers peers) {
    unsent.values().forEach(forwarding -> forwarding.send(peers));
    unsent.clear();
  }

  /** Has the round wait if the node can reply at once. Returns what is to run when it does. */
  Runnable expectReply(MergedBatch batch) {
    return batch.firstEpoch() > newestEpoch || rounds.isLate(batch.node())
        ? () -> {}
        : rounds.awaitReply();
  }

  void wake(Group group) {
    groups.add(group);
    dueMs = Long.MIN_VALUE;
  }

  void wake(RoutedBatch batch) {
    batches.add(batch);
    dueMs = Long.MIN_VALUE;
  }

  /** Has a cancelled batch let go of its legs, which is no reason to hurry. */
  void drop(RoutedBatch batch) {
    batches.add(batch);
    dueMs = Math.min(dueMs, rounds.nowMs() + DROP_MS);
  }

  /** Notes that some node has reached an epoch. */
  void noteEpoch(long epoch) {
    hasMoved |= epoch > newestEpoch;
    newestEpoch = Math.max(newestEpoch, epoch);
  }

  /**
   * No member is late for want of an epoch after this. A closed node has answered for all time, but
   * that makes the others late only when all stand still, as its silence could not else be told.
   */
  long horizon(long nowMs) {
    return nowMs < stillAtMs ? newestEpoch : Epochs.FOREVER;
  }

  /** The newest epoch that some node has told of, or -1. No answer rests on it. */
  long newestEpoch() {
    return newestEpoch;
  }

  void charge(long work) {
    workDone += work;
  }

  long workDone() {
    return workDone;
  }

  /** When {@link #answer} has something to do. */
  long dueMs() {
    return dueMs;
  }

  /** Publishes coverage, and sends the answers that are due. */
  void answer(long nowMs) {
    stillAtMs = hasMoved ? nowMs + STILL_MS : stillAtMs;
    hasMoved = false;
    // A batch that is answered may urge a group on.
    do {
      publish(nowMs);
      answerBatches();
    } while (dueMs == Long.MIN_VALUE);
  }

  private void publish(long nowMs) {
    long nextMs = Long.MAX_VALUE;
    for (var each = groups.iterator(); each.hasNext(); ) {
      Group group = each.next();
      long deadlineMs = group.publish(nowMs);
      if (group.isUnsettled()) {
        nextMs = Math.min(nextMs, deadlineMs < Long.MAX_VALUE ? deadlineMs : stillAtMs);
      } else {
        each.remove();
      }
    }
    dueMs = nextMs;
  }

  private void answerBatches() {
    while (!batches.isEmpty()) {
      RoutedBatch batch = batches.removeFirst();
      batch.answer();
      if (batch.era().isUrgent()) {
        rounds.hurry();
      }
      workDone++;
    }
  }
}
