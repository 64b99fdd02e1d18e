package obligo.verdicts;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import obligo.model.Epochs;
import obligo.verdicts.Message.ChangeStatus;
import org.jspecify.annotations.Nullable;

/**
 * Adds a version of the rules to every partition or to none, by two-phase commit. It runs at the
 * hub of partition 0, whose state machine holds the decision, and it only ever tells the other
 * partitions to follow that. So it has no durable state of its own. Its successor aborts an attempt
 * that it finds open, and distributes any version that was committed.
 */
final class RuleChangeCoordinator {
  /** How long partitions have to name their limits, unless they have shown that they need more. */
  private static final int USUAL_PATIENCE_MS = 3_000;

  private static final int MOST_PATIENCE_MS = 12_000;

  /**
   * A margin is longer than the timeout by this much, so that the version can be sent and compiled.
   */
  private static final int SPREAD_MS = 2_000;

  private static final int REPEAT_MS = 400;
  private static final ChangeStatus UNTOUCHED = new ChangeStatus(0, 1, Epochs.FOREVER);

  private record Attempt(
      int number, Proposal proposal, long deadlineMs, Consumer<Proposal.Outcome> done) {}

  private final int epochMs;
  private final List<Message.Version> versions;
  private final BiConsumer<Integer, Message.ChangeRequest> toPartition;
  private final ChangeStatus[] statuses;
  private final Backoff backoff = new Backoff();
  private boolean informed;
  private @Nullable Attempt attempt;

  /** Whether the end of the attempt that is open is on its way through partition 0's log. */
  private boolean ending;

  private long dueMs = Long.MAX_VALUE;
  private int patienceMs = USUAL_PATIENCE_MS;

  /** The attempt that last ran out of time, until a late answer to it has come. */
  private int timedOut;

  /** The list holds partition 0's versions after the first, and grows. */
  RuleChangeCoordinator(
      int partitions,
      int epochMs,
      List<Message.Version> versions,
      BiConsumer<Integer, Message.ChangeRequest> toPartition) {
    this.epochMs = epochMs;
    this.versions = versions;
    this.toPartition = toPartition;
    statuses = new ChangeStatus[partitions];
    Arrays.fill(statuses, UNTOUCHED);
  }

  void propose(Proposal proposal, long nowMs, Consumer<Proposal.Outcome> done) {
    ChangeStatus own = statuses[0];
    if (!informed) {
      done.accept(new Proposal.Failed("partition 0 of the verdict log has only just got a leader"));
    } else if (proposal.base() != own.version()) {
      done.accept(outcomeOf(proposal));
    } else if (attempt != null || own.isOpen()) {
      done.accept(new Proposal.Failed("another change is under way"));
    } else {
      attempt = new Attempt(own.attempt() + 1, proposal, nowMs + patienceMs, done);
      toPartition.accept(0, prepare(attempt.number));
    }
  }

  void receive(int partition, ChangeStatus status, long nowMs) {
    ChangeStatus before = statuses[partition];
    statuses[partition] = status;
    if (partition == 0) {
      informed = true;
      ending &= status.equals(before);
      dueMs = 0;
      finishIfOver(status);
      IntStream.range(1, statuses.length).forEach(other -> bringUpToDate(other, nowMs));
    } else {
      if (status.isOpen() && status.attempt() == timedOut) {
        // The partition is slow and not dead, so the next attempt must wait longer.
        timedOut = 0;
        patienceMs = Math.min(2 * patienceMs, MOST_PATIENCE_MS);
      }
      bringUpToDate(partition, nowMs);
      dueMs = Math.min(dueMs, nowMs + REPEAT_MS);
    }
  }

  /** Returns when to call again. */
  long step(long nowMs) {
    ChangeStatus own = statuses[0];
    if (own.isOpen() && !ending) {
      endIfDue(own, nowMs);
    }
    if (informed && nowMs >= dueMs) {
      int newest = Arrays.stream(statuses).mapToInt(ChangeStatus::attempt).reduce(0, Math::max);
      if (newest > own.attempt()) {
        // Partition 0 was restored. The others would ignore attempts that they have had already.
        toPartition.accept(0, new Message.Finish(newest, own.version()));
      }
      List<Integer> behind = behind();
      behind.forEach(
          partition ->
              toPartition.accept(
                  partition,
                  own.isOpen()
                      ? prepare(own.attempt())
                      : new Message.Finish(own.attempt(), own.version())));
      dueMs = behind.isEmpty() ? Long.MAX_VALUE : nowMs + REPEAT_MS;
    }
    return informed ? dueMs : Long.MAX_VALUE;
  }

  private void endIfDue(ChangeStatus own, long nowMs) {
    Attempt mine = attempt != null && attempt.number == own.attempt() ? attempt : null;
    if (mine != null && behind().isEmpty()) {
      ending = true;
      patienceMs = USUAL_PATIENCE_MS;
      toPartition.accept(0, new Message.Commit(mine.number, version(mine)));
    } else if (mine == null || nowMs >= mine.deadlineMs) {
      ending = true;
      if (mine != null) {
        attempt = null;
        timedOut = mine.number;
        mine.done.accept(
            new Proposal.Failed(
                "no answer came from these partitions of the verdict log: " + behind()));
      }
      toPartition.accept(0, new Message.Finish(own.attempt(), own.version()));
    }
  }

  private Message.Prepare prepare(int number) {
    int marginEpochs = Math.ceilDiv(patienceMs + SPREAD_MS, epochMs);
    boolean abandons = attempt != null && attempt.proposal.abandons();
    return new Message.Prepare(number, statuses[0].version(), marginEpochs, abandons);
  }

  private Message.Version version(Attempt mine) {
    Proposal proposal = mine.proposal;
    long earliest = (versions.isEmpty() ? 0 : versions.getLast().start()) + 1;
    long notice =
        Arrays.stream(statuses).mapToLong(ChangeStatus::limit).reduce(earliest, Math::max);
    return new Message.Version(
        proposal.base() + 1, notice, proposal.startAfter(notice), proposal.text(), mine.number);
  }

  private void finishIfOver(ChangeStatus own) {
    Attempt mine = attempt;
    if (mine == null) {
      return;
    }
    // If a version was adopted after a restore, the attempt may never have been opened.
    boolean isOvertaken = own.version() != mine.proposal.base();
    if (isOvertaken || own.attempt() >= mine.number + (own.isOpen() ? 1 : 0)) {
      attempt = null;
      mine.done.accept(outcomeOf(mine.proposal));
    }
  }

  /** A proposal that is made again, because its answer was lost, gets the same answer. */
  private Proposal.Outcome outcomeOf(Proposal proposal) {
    int base = proposal.base();
    if (base == statuses[0].version()) {
      return new Proposal.Failed("another change got in the way");
    }
    return base >= 1
            && base <= versions.size()
            && Arrays.equals(versions.get(base - 1).text(), proposal.text())
        ? new Proposal.Enacted(base + 1, versions.get(base - 1).start())
        : new Proposal.Stale(statuses[0].version());
  }

  /** A partition that lacks a version is still in the attempt that made it. */
  private void bringUpToDate(int partition, long nowMs) {
    ChangeStatus status = statuses[partition];
    if (status.isOpen() && status.version() >= 1 && status.version() <= versions.size()) {
      Message.Version next = versions.get(status.version() - 1);
      if (backoff.allows(partition, status.attempt(), next.text().length, nowMs)) {
        toPartition.accept(partition, new Message.Commit(status.attempt(), next));
      }
    }
  }

  /** The partitions that are not known to have the same status as partition 0. */
  private List<Integer> behind() {
    ChangeStatus own = statuses[0];
    return IntStream.range(1, statuses.length)
        .filter(
            other ->
                statuses[other].attempt() != own.attempt()
                    || statuses[other].version() != own.version()
                    || statuses[other].isOpen() != own.isOpen())
        .boxed()
        .toList();
  }
}
