package obligo.cli.backtest;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Position;
import obligo.model.SavedEpochs;

/** A node's journal, which forgets an epoch the moment that its monitor allows it to. */
public final class MemoryJournal {
  /** Each epoch as one batch, by its number. One batch stands for all of its {@code through}. */
  private final TreeMap<Long, Batch> epochs = new TreeMap<>();

  private Position position = Position.START;
  private boolean closed;
  private long first;
  private Optional<byte[]> checkpoint = Optional.empty();

  /** The oldest epoch that is not forgotten. */
  public long first() {
    return first;
  }

  Position position() {
    return position;
  }

  boolean closed() {
    return closed;
  }

  /** The epoch after the last whole one. */
  long next() {
    return position.epoch() + (closed && position.offset() > 0 ? 1 : 0);
  }

  void append(Batch batch) {
    if (closed || !position.equals(new Position(batch.epoch(), batch.offset()))) {
      throw new BadInput("out of order");
    }
    epochs.merge(batch.epoch(), batch, MemoryJournal::join);
    position = batch.next();
    closed = batch.close();
  }

  private static Batch join(Batch head, Batch tail) {
    List<Event> events = new ArrayList<>(head.events());
    events.addAll(tail.events());
    boolean restate = head.restate() || tail.restate();
    return new Batch(head.epoch(), 0, events, tail.end(), tail.through(), restate, tail.close());
  }

  void keepCheckpoint(byte[] newest) {
    checkpoint = Optional.of(newest);
  }

  MemoryJournal copy() {
    var copy = new MemoryJournal();
    copy.epochs.putAll(epochs);
    copy.position = position;
    copy.closed = closed;
    copy.first = first;
    copy.checkpoint = checkpoint;
    return copy;
  }

  /** The journal as a monitor reads it. */
  SavedEpochs epochs(BiConsumer<byte[], Runnable> checkpointSaver) {
    return new View(checkpointSaver);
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
    public long next() {
      return MemoryJournal.this.next();
    }

    @Override
    public boolean closed() {
      return closed;
    }

    @Override
    public Batch read(long epoch) {
      if (epoch < first || epoch >= next()) {
        throw new IllegalArgumentException(
            "epoch %d was read from a journal that holds %d to %d"
                .formatted(epoch, first, next() - 1));
      }
      Batch saved = epochs.floorEntry(epoch).getValue();
      return saved.epoch() == epoch
          ? saved
          : new Batch(epoch, 0, List.of(), saved.end(), saved.through(), false, saved.close());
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
      first = Math.max(first, Math.min(epoch, next()));
      Long oldestNeeded = epochs.floorKey(first);
      if (oldestNeeded != null) {
        epochs.headMap(oldestNeeded).clear();
      }
    }
  }
}
