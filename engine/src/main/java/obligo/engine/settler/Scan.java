package obligo.engine.settler;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import obligo.model.Batch;
import org.jspecify.annotations.Nullable;

/**
 * Reads the epochs that batches wait for from the journal into the index. It answers nothing.
 *
 * <p>It goes through the waiting batches in order of epochs, in <b>passes</b>, so that none starves
 * and neighbours share a reading. A <b>run</b> fills one segment, which then stays in the index
 * until the batches that were waiting for it have had their turns.
 */
final class Scan {
  /** A run ends after so many reads, even if its segment has room for more. */
  private static final int MOST_READS = 512;

  /** The batches that can go on. The next run waits until the settler has taken them all. */
  final Deque<OpenBatch> ready = new ArrayDeque<>();

  private final JournalReader journal;
  private final Filer filer;
  private final KeyIndex index;
  private final StateReplay states;
  private final List<OpenBatch> waiting = new ArrayList<>();

  /** This pass serves the batches whose next epochs are from the one up to the other. */
  private long passFrom;

  private long passEnd;
  private @Nullable Run run;
  private @Nullable Segment inHand;

  private static final class Run {
    final long from;
    final long last;
    final boolean lacksStates;
    int reads;

    Run(long from, long last, boolean lacksStates) {
      this.from = from;
      this.last = last;
      this.lacksStates = lacksStates;
    }
  }

  Scan(JournalReader journal, Filer filer, KeyIndex index, StateReplay states) {
    this.journal = journal;
    this.filer = filer;
    this.index = index;
    this.states = states;
  }

  void add(OpenBatch batch) {
    waiting.add(batch);
  }

  boolean hasWork() {
    return !waiting.isEmpty() || !ready.isEmpty() || inHand != null;
  }

  /**
   * Reads on until some batches are {@link #ready}, and returns the work done.
   *
   * @param present the first epoch that the settler has not followed. It reads only earlier ones
   */
  long advance(long budget, long present) {
    if (!ready.isEmpty()) {
      return 0;
    }
    run = run == null ? nextRun(present) : run;
    if (run == null) {
      return 0;
    }
    long work = 1;
    if (inHand == null) {
      hold(index.segmentOf(run.from));
    }
    while (!isFilled(run) && work < budget) {
      long next = inHand == null ? run.from : inHand.to() + 1;
      Batch epochs = journal.read(next, index.nextAfter(next, present) - 1);
      Segment filled = index.fill(epochs, filer, journal.ageOf(epochs.through()));
      work += 1L + epochs.events().size();
      run.reads = inHand == null || filled.equals(inHand) ? run.reads + 1 : MOST_READS;
      hold(inHand == null ? filled : inHand);
    }
    if (run.lacksStates && states.isNeededFor(run.from)) {
      return work + states.advance(run.from, run.from, budget);
    }
    if (inHand != null && isFilled(run)) {
      endRun(run.from, inHand.to());
    }
    return work;
  }

  private boolean isFilled(Run open) {
    return inHand != null
        && (inHand.to() >= open.last
            || open.reads >= MOST_READS
            || inHand.isFull()
            || index.has(inHand.to() + 1));
  }

  private @Nullable Run nextRun(long present) {
    hold(null);
    waiting.removeIf(OpenBatch::hasEnded);
    if (waiting.isEmpty()) {
      return null;
    }
    waiting.sort(Comparator.comparingLong(OpenBatch::through));
    if (waiting.stream().noneMatch(this::isInThisPass)) {
      passFrom = 0;
      passEnd = present;
    }
    long from = waiting.stream().filter(this::isInThisPass).findFirst().orElseThrow().through() + 1;
    long last = from - 1;
    boolean lacksStates = false;
    for (OpenBatch batch : waiting) {
      if (batch.through() >= from - 1 && batch.through() <= last) {
        last = Math.max(last, batch.lastEpoch());
        lacksStates |= batch.through() == from - 1 && batch.lacksStates();
      }
    }
    passFrom = from + 1;
    return new Run(from, Math.min(last, present - 1), lacksStates);
  }

  private boolean isInThisPass(OpenBatch batch) {
    return batch.through() + 1 >= passFrom && batch.through() + 1 < passEnd;
  }

  private void endRun(long from, long to) {
    run = null;
    waiting.removeIf(
        batch -> batch.through() >= from - 1 && batch.through() < to && ready.add(batch));
  }

  private void hold(@Nullable Segment segment) {
    index.swapInHand(inHand, segment);
    inHand = segment;
  }

  /** Frees the heap of its replay. Batches that it has let go may still be reading that. */
  void rest() {
    states.end();
  }

  /** Stops where it stands, and gives up all its batches. */
  void end(Consumer<OpenBatch> successor) {
    ready.forEach(successor);
    ready.clear();
    waiting.forEach(successor);
    waiting.clear();
    run = null;
    hold(null);
  }
}
