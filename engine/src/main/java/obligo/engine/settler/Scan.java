package obligo.engine.settler;

import java.util.List;
import java.util.function.Consumer;
import obligo.model.Batch;
import obligo.model.Epochs;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the journal, for all the batches that need epochs from before the {@link KeyIndex}.
 * What is read goes to the front of the index if that has room, as after a restart, and otherwise
 * to the {@link PastPages}. A pass that replays states keeps nothing.
 */
final class Scan {
  private final JournalReader journal;
  private final Filer filer;
  private final KeyIndex index;
  private final Join join;

  /** Null unless the settler has shed some of the past of its states. */
  final @Nullable NodeStates states;

  private final long stateBytes;
  private final @Nullable KeyIndex filed;
  private final @Nullable PastPages pages;

  Scan(
      JournalReader journal,
      Filer filer,
      KeyIndex index,
      PastPages past,
      List<OpenBatch> batches,
      @Nullable NodeStates states,
      SettlerLimits limits) {
    this.states = states;
    stateBytes = limits.stateBytes() / 2;
    this.journal = journal;
    this.filer = filer;
    this.index = index;
    long through = batches.stream().mapToLong(OpenBatch::through).min().orElseThrow();
    join = new Join(through, limits.matches(), null);
    batches.forEach(join::add);
    filed = states == null && index.hasRoomFrom(through + 1) ? index.emptyFrom(through + 1) : null;
    pages = states == null && filed == null ? past : null;
  }

  /** The heap that it takes with what is to join the index, by estimate. */
  long filedBytes() {
    return filed == null ? 0 : filed.bytes();
  }

  /** Takes one more batch, unless it has passed an epoch that the batch needs. */
  boolean admit(OpenBatch batch) {
    if (batch.through() < join.through()) {
      return false;
    }
    join.add(batch);
    return true;
  }

  boolean isOver() {
    return hasReachedIndex()
        || (filed == null && join.isEmpty())
        || (pages != null && pages.segmentOf(join.through() + 1) != null);
  }

  /** Reads on, and returns the work done. */
  long advance(long budget, Consumer<OpenBatch> stalled) {
    if (filed == null) {
      join.skipUnwanted(index.first() - 1);
    }
    long work = states == null ? 0 : states.catchUp(journal, join.through() + 1, budget);
    long last = filed == null ? join.lastWanted() : Epochs.FOREVER;
    while (work < budget && !join.isFull() && !isOver() && join.through() < last) {
      long next = join.through() + 1;
      long end = pages == null ? index.first() : pages.nextAfter(next, index.first());
      Batch epochs = journal.read(next, end - 1);
      if (states != null) {
        states.follow(epochs);
      }
      work += 1L + epochs.events().size() + join.take(epochs, file(epochs));
    }
    if (states != null) {
      join.wakeAll();
    }
    join.answer(stalled);
    if (states != null) {
      var _ = states.shed(stateBytes, join.through());
    }
    return work;
  }

  private Segment file(Batch epochs) {
    if (filed != null) {
      return filed.add(epochs, filer);
    } else if (pages != null) {
      return pages.add(epochs, filer);
    }
    return filer.file(epochs, rows -> new Segment(epochs.epoch(), rows));
  }

  /** Ends the pass where it stands, and gives up the batches that need more. */
  void end(Consumer<OpenBatch> unfinished) {
    if (filed != null && hasReachedIndex()) {
      index.prepend(filed);
    }
    join.handOver(unfinished);
  }

  private boolean hasReachedIndex() {
    return join.through() + 1 >= index.first();
  }
}
