package obligo.testbed.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.cli.traffic.Sites;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Position;
import obligo.testbed.oracle.Knowledge;

/** Sends one node its batches as their epochs end, and remembers when each was saved. */
final class Ledger {
  static final int EPOCH_MS = 100;

  /** When epoch 0 begins. Until then a healthy cluster starts up. */
  static final long START_MS = 2_000;

  /** How long after the trace a ledger closes, so that what only a close brings out is late. */
  static final long CLOSE_AFTER_MS = 3_000;

  private static final int RETRY_MS = 50;
  private static final int BETWEEN_BATCHES_MS = 2;

  private final int node;
  private final List<Batch> batches;
  private final int traceEpochs;
  private final int phaseMs;
  private final VirtualTime time;
  private final VirtualCluster cluster;
  private final List<Long> firstSavedAtMs = new ArrayList<>();
  private int next;
  private long stalledUntilMs;
  private long rushingUntilMs;
  private long alarm;
  private int lagMs;
  private boolean owesAGap;
  private boolean holdsClose;

  Ledger(
      int node,
      List<Batch> batches,
      int traceEpochs,
      int phaseMs,
      VirtualTime time,
      VirtualCluster cluster) {
    this.node = node;
    this.batches = batches;
    this.traceEpochs = traceEpochs;
    this.phaseMs = phaseMs;
    this.time = time;
    this.cluster = cluster;
  }

  void sendFromTheStart() {
    next = 0;
    owesAGap = false;
    sendAt(time.nowMs());
  }

  /** For a journal that is empty again: ends as one gap every epoch that it has begun to send. */
  void giveUpWhatWasSent() {
    sendFromTheStart();
    owesAGap = !firstSavedAtMs.isEmpty();
  }

  void lag(int byMs) {
    lagMs = byMs;
  }

  void stall(long untilMs) {
    stalledUntilMs = Math.max(stalledUntilMs, untilMs);
  }

  void rush(long untilMs) {
    rushingUntilMs = Math.max(rushingUntilMs, untilMs);
    sendAt(time.nowMs());
  }

  /** Keeps back the close that follows the trace. One within the trace is sent as usual. */
  void holdClose() {
    holdsClose = true;
  }

  void releaseClose() {
    holdsClose = false;
    sendAt(time.nowMs());
  }

  /** Whether no more is left to send than the close that follows the trace. */
  boolean hasSentItsEpochs() {
    return next == batches.size() || batches.get(next).epoch() >= traceEpochs;
  }

  /** When an epoch ends in a healthy run: when its seal, or the close, is sent. */
  long endOfEpochMs(long epoch) {
    long last = batches.getLast().next().epoch() - 1;
    return Math.max(timeOfEnd(epoch, this::dueMs), endMs(Math.min(epoch, last)));
  }

  /** When the batch that ended an epoch, or else the close, was first saved. */
  long savedAtMs(long epoch) {
    return timeOfEnd(
        epoch, i -> i < firstSavedAtMs.size() ? firstSavedAtMs.get(i) : Knowledge.NEVER);
  }

  int batchesSavedBy(long timeMs) {
    return (int) firstSavedAtMs.stream().filter(savedMs -> savedMs <= timeMs).count();
  }

  private long timeOfEnd(long epoch, IntToLongFunction timeOfBatch) {
    int low = 0;
    int high = batches.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (batches.get(middle).next().epoch() > epoch) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return timeOfBatch.applyAsLong(low);
  }

  private long dueMs(int index) {
    Batch batch = batches.get(index);
    if (batch.epoch() >= traceEpochs) {
      return endMs(traceEpochs - 1L) + CLOSE_AFTER_MS;
    }
    boolean endsItsEpoch = batch.end() != Batch.End.MORE || batch.close();
    return endMs(batch.epoch()) - (endsItsEpoch ? 0 : EPOCH_MS / 2);
  }

  /** When an epoch ends by the clock. */
  static long endMs(long epoch) {
    return START_MS + (epoch + 1) * EPOCH_MS;
  }

  private void sendAt(long timeMs) {
    long mine = ++alarm;
    time.at(
        timeMs,
        () -> {
          if (mine == alarm && next < batches.size() && !(holdsClose && hasSentItsEpochs())) {
            send();
          }
        });
  }

  private void send() {
    long nowMs = time.nowMs();
    long arrivesMs = dueMs(next) + phaseMs + lagMs + Sites.SAVE_MS;
    if (nowMs < arrivesMs && nowMs >= rushingUntilMs) {
      sendAt(arrivesMs);
    } else if (nowMs < stalledUntilMs || !accepting()) {
      sendAt(nowMs + RETRY_MS);
    } else {
      cluster.save(node, moved(owesAGap ? gap() : batches.get(next++), cluster.offset()));
      while (next > firstSavedAtMs.size()) {
        firstSavedAtMs.add(nowMs);
      }
      sendAt(nowMs + BETWEEN_BATCHES_MS);
    }
  }

  /** Skips what was saved before, with the rest of its last epoch, and stands in for all that. */
  private Batch gap() {
    owesAGap = false;
    next = firstSavedAtMs.size();
    while (next < batches.size() && batches.get(next).offset() > 0) {
      next++;
    }
    return next == batches.size()
        ? Batch.closing(Position.START)
        : new Batch(0, 0, List.of(), Batch.End.GAP, batches.get(next).epoch() - 1, false, false);
  }

  /** A batch of a trace that begins at 0, for a cluster that may begin later. */
  static Batch moved(Batch batch, EpochOffset offset) {
    return new Batch(
        offset.external(batch.epoch()),
        batch.offset(),
        batch.events(),
        batch.end(),
        offset.external(batch.through()),
        batch.restate(),
        batch.close());
  }

  /** It goes on when there is no room, as batches that were on their way do. Monitors must cope. */
  private boolean accepting() {
    return cluster.leader(node).isPresent();
  }
}
