package obligo.backtest;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import obligo.formats.BatchBytes;
import obligo.formats.DelayedEvents;
import obligo.formats.UnsealedEvents;
import obligo.model.Batch;
import obligo.model.DelayedEvent;
import obligo.model.Position;
import obligo.model.SavedEpochs;
import obligo.storage.Outcome;
import obligo.storage.Quota;
import obligo.storage.journal.Admission;
import obligo.storage.journal.Batches;
import obligo.storage.journal.Frontier;

/**
 * A node's journal, which admits what a real one does. An epoch is out of its monitor's reach from
 * the moment that the monitor releases it.
 */
public final class MemoryJournal {
  /** Released batches are kept up to this size, to recognise one that a ledger sends again. */
  private static final int RETAINED_EVENTS = 20_000;

  /** As many as a real journal keeps decoded. */
  private static final int RECENT_BATCHES = 4;

  /** A follower is at most so many checkpoints behind. */
  private static final int OLDER_CHECKPOINTS = 8;

  /** A checkpoint, and the journal's oldest epoch when the next one came. */
  private record Replaced(Optional<byte[]> checkpoint, long first) {}

  private final List<Batch> batches = new ArrayList<>();
  private final DelayedEvents delayed = new DelayedEvents();
  private Frontier frontier;
  private long first;
  private final UnsealedEvents unsealed = new UnsealedEvents();
  private long retention;
  private boolean isShortOfRoom;
  private Optional<byte[]> checkpoint = Optional.empty();
  private long checkpointSerial;
  private long epochsRead;

  /** The checkpoints that newer ones have replaced, the newest first. */
  private final Deque<Replaced> replaced = new ArrayDeque<>();

  MemoryJournal(long firstEpoch) {
    first = firstEpoch;
    frontier = Frontier.before(firstEpoch);
  }

  /** The oldest epoch that is not released. */
  public long first() {
    return first;
  }

  /** Keeps so many of its newest epochs in reach even if they are released, as a real one does. */
  public void retain(long epochs) {
    retention = epochs;
  }

  /** Takes the late events of a source's post, ahead of the batch that will hold them. */
  public void noteUnsealed(List<DelayedEvent> late) {
    unsealed.addAll(late);
  }

  /** Tells its monitor that its disk is full. It takes batches all the same. */
  public void runShortOfRoom() {
    isShortOfRoom = true;
  }

  /** Keeps all but the newest batches as bytes, as a real journal keeps them out of the heap. */
  public void pack(BatchBytes codec) {
    for (int i = batches.size() - RECENT_BATCHES - 1;
        i >= 0 && !(batches.get(i).events() instanceof PackedEvents);
        i--) {
      batches.set(i, PackedEvents.pack(batches.get(i), codec));
    }
  }

  public Position position() {
    return frontier.next();
  }

  public boolean closed() {
    return frontier.closed();
  }

  long wholeEpochs() {
    return frontier.wholeEpochs();
  }

  /** Saves a batch, unless the quota gives a reason not to. */
  Optional<Outcome.OverLimit> append(Batch batch, Quota quota) throws Admission.Refusal {
    var admission = new Admission(frontier, new Retained());
    try {
      admission.admit(List.of(batch));
      List<Batch> fresh = admission.admitted();
      Optional<Outcome.OverLimit> refusal =
          fresh.isEmpty() ? Optional.empty() : quota.judge(fresh, new Retained());
      if (refusal.isPresent()) {
        return refusal;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    batches.addAll(admission.admitted());
    admission.admitted().forEach(it -> delayed.addAll(it.delayed()));
    frontier = admission.frontier();
    return Optional.empty();
  }

  /** A journal saves in order, so one that was handed in earlier never replaces a later one. */
  void keepCheckpoint(long serial, byte[] saved) {
    if (serial > checkpointSerial) {
      replaced.addFirst(new Replaced(checkpoint, first));
      if (replaced.size() > OLDER_CHECKPOINTS) {
        replaced.removeLast();
      }
      checkpointSerial = serial;
      checkpoint = Optional.of(saved);
    }
  }

  /**
   * Becomes the journal of a follower that has every batch, but lacks up to so many of the newest
   * checkpoints, and so has not released what they let go.
   */
  public void fallBack(int checkpoints) {
    for (int left = checkpoints;
        left > 0 && !replaced.isEmpty() && replaced.getFirst().first() >= new Retained().first();
        left--) {
      first = replaced.getFirst().first();
      checkpoint = replaced.removeFirst().checkpoint();
    }
  }

  public Optional<byte[]> checkpoint() {
    return checkpoint;
  }

  /** Takes a checkpoint that was recorded elsewhere, and forgets the epochs that it had let go. */
  public void adopt(byte[] recorded, long firstEpoch) {
    checkpoint = Optional.of(recorded);
    first = firstEpoch;
  }

  MemoryJournal copy() {
    var copy = new MemoryJournal(first);
    copy.batches.addAll(batches);
    copy.delayed.addAll(delayed.savedAfter(-1));
    copy.frontier = frontier;
    copy.first = first;
    copy.retention = retention;
    copy.checkpoint = checkpoint;
    copy.replaced.addAll(replaced);
    return copy;
  }

  /** How many times its monitors have read an epoch. */
  public long epochsRead() {
    return epochsRead;
  }

  /** The journal as a monitor reads it. */
  SavedEpochs epochs(BiConsumer<byte[], Runnable> checkpointSaver) {
    return new View(checkpointSaver);
  }

  private void dropWhatIsNotRetained() {
    long retained = 0;
    for (int i = batches.size() - 1; i > 0; i--) {
      Batch batch = batches.get(i);
      retained += batch.through() < first ? batch.events().size() + 1 : 0;
      if (retained > RETAINED_EVENTS && batches.get(i - 1).epoch() < batch.epoch()) {
        batches.subList(0, i).clear();
        return;
      }
    }
  }

  private final class Retained implements Admission.Saved {
    @Override
    public long first() {
      return batches.isEmpty() ? first : batches.getFirst().epoch();
    }

    @Override
    public List<Batch> batchesOf(long epoch) {
      return Batches.of(epoch, batches);
    }
  }

  private final class View implements SavedEpochs {
    private final BiConsumer<byte[], Runnable> checkpointSaver;

    View(BiConsumer<byte[], Runnable> checkpointSaver) {
      this.checkpointSaver = checkpointSaver;
    }

    @Override
    public long first() {
      return first;
    }

    @Override
    public boolean isShortOfRoom() {
      return isShortOfRoom;
    }

    @Override
    public long next() {
      return wholeEpochs();
    }

    @Override
    public boolean closed() {
      return frontier.closed();
    }

    @Override
    public Batch read(long epoch) {
      if (epoch < first || epoch >= next()) {
        throw new IllegalArgumentException(
            "epoch %d was read from a journal that holds %d to %d"
                .formatted(epoch, first, next() - 1));
      }
      epochsRead++;
      return Batches.join(epoch, Batches.of(epoch, batches));
    }

    @Override
    public long unsealedAdditions() {
      return unsealed.additions();
    }

    @Override
    public List<DelayedEvent> unsealedAfter(long additions) {
      return unsealed.after(additions);
    }

    @Override
    public List<DelayedEvent> delayedAfter(long epoch) {
      return delayed.savedAfter(epoch);
    }

    @Override
    public Optional<byte[]> checkpoint() {
      return checkpoint;
    }

    @Override
    public void saveCheckpoint(byte[] newest, Runnable whenSaved) {
      checkpointSaver.accept(newest, whenSaved);
    }

    @Override
    public void releaseBefore(long epoch) {
      long before = Math.min(epoch, next() - retention);
      if (before > first) {
        first = before;
        dropWhatIsNotRetained();
      }
    }
  }
}
