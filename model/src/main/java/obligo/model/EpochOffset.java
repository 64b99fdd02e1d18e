package obligo.model;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Translates between two numberings of epochs. Ledgers, journals, logged verdicts and operators use
 * the <b>external</b> one, which begins at the deployment's first epoch. Monitors, their records
 * and the versions of the rules use the <b>internal</b> one, which always begins at 0.
 *
 * @param hasPast whether the watched system ran before the first epoch. The epochs from 0 up to it
 *     are then a gap at every node, which starts no instances. Otherwise they count as negative
 */
public record EpochOffset(long firstEpoch, boolean hasPast) {
  public static final EpochOffset NONE = new EpochOffset(0, false);

  public EpochOffset {
    if (firstEpoch < 0 || firstEpoch > Epochs.MAX) {
      throw new BadInput("the first epoch must be from 0 to " + Epochs.MAX);
    }
  }

  /** How many epochs just before the internal epoch 0 are a gap at every node. */
  public long pastEpochs() {
    return hasPast ? firstEpoch : 0;
  }

  /** Negative for an epoch before the first. */
  public long internal(long external) {
    return Epochs.plus(external, -firstEpoch);
  }

  public long external(long internal) {
    return Epochs.plus(internal, firstEpoch);
  }

  /** A journal as a monitor reads it. */
  public SavedEpochs internal(SavedEpochs journal) {
    return firstEpoch == 0 ? journal : new InternalEpochs(this, journal);
  }

  /** A sink for verdicts with internal epochs, which passes them on with external ones. */
  public VerdictSink feeding(VerdictSink external) {
    return firstEpoch == 0
        ? external
        : (rule, node, epoch, index, verdict, evidence) ->
            external.accept(rule, node, external(epoch), index, verdict, evidence);
  }

  private record InternalEpochs(EpochOffset offset, SavedEpochs journal) implements SavedEpochs {
    @Override
    public long first() {
      return offset.internal(journal.first());
    }

    @Override
    public long released() {
      return offset.internal(journal.released());
    }

    @Override
    public boolean isShortOfRoom() {
      return journal.isShortOfRoom();
    }

    @Override
    public long next() {
      return offset.internal(journal.next());
    }

    @Override
    public boolean closed() {
      return journal.closed();
    }

    @Override
    public Batch read(long epoch) {
      return internal(epoch, journal.read(offset.external(epoch)));
    }

    @Override
    public Batch readSoFar(long epoch) {
      return internal(epoch, journal.readSoFar(offset.external(epoch)));
    }

    private Batch internal(long epoch, Batch saved) {
      return new Batch(
          epoch,
          saved.offset(),
          saved.events(),
          saved.end(),
          offset.internal(saved.through()),
          saved.restate(),
          saved.close(),
          saved.marks());
    }

    @Override
    public boolean mayHold(long epoch, Predicate<byte[]> stored) {
      return journal.mayHold(offset.external(epoch), stored);
    }

    @Override
    public long unsealedAdditions() {
      return journal.unsealedAdditions();
    }

    @Override
    public List<DelayedEvent> unsealedAfter(long additions) {
      return journal.unsealedAfter(additions).stream().map(this::renumbered).toList();
    }

    @Override
    public List<DelayedEvent> delayedAfter(long epoch) {
      List<DelayedEvent> all = journal.delayedAfter(offset.external(epoch));
      return all.isEmpty() ? all : all.stream().map(this::renumbered).toList();
    }

    private DelayedEvent renumbered(DelayedEvent late) {
      return new DelayedEvent(
          offset.internal(late.earliest()),
          offset.internal(late.saved()),
          late.event(),
          late.isExact(),
          late.mayRepeat());
    }

    @Override
    public Optional<byte[]> checkpoint() {
      return journal.checkpoint();
    }

    @Override
    public boolean mayCheckpointBeAhead() {
      return journal.mayCheckpointBeAhead();
    }

    @Override
    public void saveCheckpoint(byte[] checkpoint, Runnable whenSaved) {
      journal.saveCheckpoint(checkpoint, whenSaved);
    }

    @Override
    public void releaseBefore(long epoch) {
      journal.releaseBefore(offset.external(epoch));
    }
  }
}
